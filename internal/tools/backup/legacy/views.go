// Package legacy reads what is particular to backups of formats 1 and 2. A restore of a later format calls none of it.
package legacy

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// NarrowView makes a view whose text says which columns it saw. For any other it returns the ways in which it may have changed.
func NarrowView(ctx context.Context, connection *pgx.Conn, view client.Definition, all []client.Definition) (made bool, doubts []error, err error) {
	if narrowed, ok := withSeenColumns(view.Statement); ok {
		if _, err := connection.Exec(ctx, narrowed); !client.IsRefusal(err) {
			return err == nil, nil, err
		}
	}
	doubts, err = doubtWidths(ctx, connection, view, all)
	return false, doubts, err
}

// Before format 3, a view with a star was wrapped in a WITH query for each relation that had gained columns.
const (
	anyName      = `(?:"(?:[^"]|"")*"|[^\s",()]+)`
	anyNames     = anyName + `(?:, ` + anyName + `)*`
	anyNarrowing = `(` + anyName + `) AS \(SELECT (` + anyNames + `) FROM ` + anyName + `\)`
)

var (
	namePattern      = regexp.MustCompile(anyName)
	narrowingPattern = regexp.MustCompile(anyNarrowing)
	wrapperPattern   = regexp.MustCompile(`(?s)^(CREATE VIEW ` + anyName + ` \(` + anyNames + `\)) AS WITH ((?:` + anyNarrowing + `,? )+)SELECT \* FROM \(.*\) original$`)
)

// withSeenColumns extends such a wrapper to the relations that the view names with their schema.
func withSeenColumns(statement string) (_ string, ok bool) {
	match := wrapperPattern.FindStringSubmatch(statement)
	if match == nil {
		return "", false
	}
	var options []string
	for _, narrowing := range narrowingPattern.FindAllStringSubmatch(match[2], -1) {
		options = append(options, fmt.Sprintf("%s.%s = %d", catalog.SeenColumnsOption, narrowing[1], len(namePattern.FindAllString(narrowing[2], -1))))
	}
	return match[1] + " WITH (" + strings.Join(options, ", ") + ")" + statement[len(match[1]):], true
}
