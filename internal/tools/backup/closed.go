package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// closedTables holds the ids of those that only the restore can use, by their names.
type closedTables map[string]int64

// closes reports whether the restore closes a table. One of a backup before format 4 must write its readings as any client does.
func (s *schemaMaker) closes(d client.Definition) bool {
	if slices.ContainsFunc(s.manifest.Parts, func(p Part) bool { return p.Series && !p.hasSegments() }) {
		return false
	}
	return isTable(d)
}

// closing returns what must follow a definition's statement, for its tables to be closed from their first moment.
func (s *schemaMaker) closing(made client.Definition) (statements string) {
	kinds := tableKinds{}
	for _, d := range s.manifest.Definitions {
		if !isTable(made) || !isTable(d) {
			continue
		}
		// A companion follows its owner.
		if kinds[d.Name] = d.Kind; kinds.head(d.Name) == made.Name && s.closes(d) {
			statements += "; SELECT shoal.begin_restore(" + literal(d.Name) + ")"
		}
	}
	return statements
}

// owing returns what must follow a table's statement, so that no TRUNCATE opens it before it has its rules.
func (s *schemaMaker) owing(table client.Definition) string {
	if !s.canOwe || table.Kind != client.RowTable || !s.closes(table) {
		return ""
	}
	var owed []string
	for _, d := range s.manifest.Definitions {
		if d.Kind == client.Rule && s.tableOfRule(d) == table.Name {
			owed = append(owed, literal(d.Statement))
		}
	}
	if owed == nil {
		return ""
	}
	return fmt.Sprintf("; SELECT shoal.owe_rules(%s, ARRAY[%s])", literal(table.Name), strings.Join(owed, ", "))
}

// tableOfRule parses each statement once.
func (s *schemaMaker) tableOfRule(d client.Definition) string {
	if _, known := s.ruleTables[d.Statement]; !known {
		s.ruleTables[d.Statement] = ruleOf(d).table
	}
	return s.ruleTables[d.Statement]
}

// mustWait is false for the options that say how a closed table reads what is sent to it, on which no load depends.
func (s *schemaMaker) mustWait(d client.Definition) bool {
	for _, option := range []string{".quality_codes", ".good_statuses", ".late_readings", ".reorder_window"} {
		if table, isOne := strings.CutSuffix(d.Name, option); isOne && d.Kind == client.Setting && s.closed[table] != 0 {
			return false
		}
	}
	return true
}

// closeTables closes any among some definitions that are still open.
func (s *schemaMaker) closeTables(ctx context.Context, connection *pgx.Conn, definitions []client.Definition) error {
	s.closed = closedTables{}
	for _, d := range definitions {
		if s.closes(d) {
			var id int64
			if err := connection.QueryRow(ctx, "SELECT shoal.begin_restore($1)", d.Name).Scan(&id); err != nil {
				return err
			}
			s.closed[d.Name] = id
		}
	}
	return nil
}

// joined returns work whose connection can use closed tables.
func joined(ctx context.Context, work func(*pgx.Conn) error) func(*pgx.Conn) error {
	return afterCall(ctx, "join_restore()", work)
}

// confined is joined for work on one table. It fails if another has taken the closed one's place.
func (c closedTables) confined(ctx context.Context, table string, work func(*pgx.Conn) error) func(*pgx.Conn) error {
	if c[table] == 0 {
		return joined(ctx, work)
	}
	return afterCall(ctx, fmt.Sprintf("load_restore(%d)", c[table]), work)
}

// exec runs a statement that may change only one table, if that is closed. It leaves the connection joined.
func (c closedTables) exec(ctx context.Context, connection *pgx.Conn, table, statement string) error {
	run := func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, statement)
		return err
	}
	if c[table] == 0 {
		return run(connection)
	}
	return cmp.Or(c.confined(ctx, table, run)(connection), joined(ctx, func(*pgx.Conn) error { return nil })(connection))
}

func afterCall(ctx context.Context, call string, work func(*pgx.Conn) error) func(*pgx.Conn) error {
	return func(connection *pgx.Conn) error {
		if _, err := connection.Exec(ctx, "SELECT shoal."+call); err != nil {
			return err
		}
		return work(connection)
	}
}

func (c closedTables) open(ctx context.Context, connection *pgx.Conn) error {
	if _, err := connection.Exec(ctx, "SET statement_timeout = 0"); err != nil {
		return err
	}
	for _, id := range c {
		if _, err := connection.Exec(ctx, "SELECT shoal.end_restore($1)", id); err != nil {
			return err
		}
	}
	return nil
}
