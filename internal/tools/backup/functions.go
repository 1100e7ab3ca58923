package backup

import (
	"context"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// Cluster version 7 revised some functions. A view from before then is restored with the old ones, since
// a roll-up's frozen parts were made by them.

func hasRevisedViews(ctx context.Context, connection *pgx.Conn) (bool, error) {
	cluster, err := client.ClusterVersion(ctx, connection)
	return cluster >= version.V7, err
}

// viewHead matches CREATE VIEW up to its options, and the start of those if it has any.
var viewHead = regexp.MustCompile(`^(CREATE (?:MATERIALIZED )?VIEW (?:"[^"]*"|[^"])*?)( WITH \(| AS )`)

// keepOldFunctions changes the definitions of an earlier cluster's views for one that has the revised functions.
func keepOldFunctions(ctx context.Context, connection *pgx.Conn, manifest *Manifest) error {
	if manifest.Revised || manifest.Format == 0 {
		return nil
	}
	if revised, err := hasRevisedViews(ctx, connection); !revised {
		return err
	}
	for i, d := range manifest.Definitions {
		if d.Kind == client.Rollup || d.Kind == client.View && strings.Contains(strings.ToLower(d.Statement), "time_bucket") {
			manifest.Definitions[i].Statement = withOldFunctions(d.Statement)
		}
	}
	manifest.Revised = true
	return nil
}

func withOldFunctions(statement string) string {
	head := viewHead.FindStringSubmatch(statement)
	if head == nil {
		return statement
	}
	rest := ", "
	if head[2] == " AS " {
		rest = ") AS "
	}
	return head[1] + " WITH (" + catalog.UnrevisedOption + rest + statement[len(head[0]):]
}
