package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

func isGrant(d client.Definition) bool {
	return d.Kind == client.Setting && strings.HasPrefix(d.Statement, "GRANT ")
}

// grantedRelation returns the table or view of a grant.
func grantedRelation(grant client.Definition) string { return strings.TrimSuffix(grant.Name, ".grant") }

func hasTable(definitions []client.Definition, name string) bool {
	return slices.ContainsFunc(definitions, func(d client.Definition) bool { return isTable(d) && d.Name == name })
}

// presentGrants returns those among the cluster's definitions that are on the manifest's tables.
func (m *Manifest) presentGrants(cluster []client.Definition) []client.Definition {
	return slices.DeleteFunc(slices.Clone(cluster), func(d client.Definition) bool { return !isGrant(d) || !hasTable(m.Definitions, grantedRelation(d)) })
}

// restoreSettings leaves out the grants of accounts that the cluster lacks. A table that is restored over its namesake
// keeps the grants of that, so that none comes back after it was revoked. It returns what the cluster's version cannot store.
func (s *schemaMaker) restoreSettings(ctx context.Context, connection *pgx.Conn) (omitted []error, _ error) {
	for _, d := range s.manifest.Definitions {
		if d.Kind != client.Setting || d.Name == oldRetention || s.isPartial && isGrant(d) && hasTable(s.found, grantedRelation(d)) {
			continue
		}
		_, err := connection.Exec(ctx, d.Statement)
		switch code := client.Code(err); {
		case err == nil, code == pgerrcode.UndefinedObject && isGrant(d):
		case code == pgerrcode.ObjectNotInPrerequisiteState && strings.Contains(err.Error(), "shoal upgrade finalize"):
			omitted = append(omitted, fmt.Errorf("%s: %w", d.Statement, err))
		default:
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
	}
	return omitted, nil
}
