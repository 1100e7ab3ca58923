package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// droppedViews returns those that the open transaction has dropped, with their comments. It fails unless they were as in some
// definitions from before, which only another session can still see. Any change from now on fails the commit.
func (s *schemaMaker) droppedViews(ctx context.Context, before []client.Definition, replaced []string, isLeft func(name string) bool) ([]client.Definition, error) {
	var stored []client.Definition
	err := s.target.With(ctx, 0, func(connection *pgx.Conn) (err error) {
		stored, err = client.Definitions(ctx, connection)
		return err
	})
	if err != nil {
		return nil, err
	}
	droppedOf := func(all []client.Definition) (dropped []client.Definition) {
		for _, d := range all {
			if (d.Kind == client.View || d.Kind == client.Rollup) && !isLeft(d.Name) {
				dropped = append(dropped, slices.DeleteFunc(slices.Clone(all), func(other client.Definition) bool { return !belongsTo(other, d.Name) })...)
			}
		}
		return dropped
	}
	views := droppedOf(before)
	if !slices.Equal(views, droppedOf(stored)) {
		return nil, errors.New("another session has just changed a view, so nothing was restored; run this again")
	} else if i := slices.IndexFunc(views, func(d client.Definition) bool { return isRollup(d) && !s.manifest.hasRollup(d) }); i >= 0 {
		return nil, fmt.Errorf("the cluster's roll-up %s would be lost, as it joins a table that the backup defines otherwise; rename that table first%s", client.Quote(views[i].Name),
			rebinding(before, replaced))
	}
	return views, nil
}

// viewsOf returns the views and roll-ups among some definitions that name one of some relations.
func viewsOf(definitions []client.Definition, relations []string) []client.Definition {
	return slices.DeleteFunc(slices.Clone(definitions), func(d client.Definition) bool {
		if d.Kind != client.View && d.Kind != client.Rollup {
			return true
		}
		text, _ := readView(d.Statement) // The cluster has parsed it.
		return !slices.ContainsFunc(text.tables, func(name string) bool { return slices.Contains(relations, name) })
	})
}

// viewNoun returns what statements call a view, a refreshed view or a roll-up.
func viewNoun(d client.Definition) string {
	if strings.HasPrefix(d.Statement, "CREATE VIEW ") {
		return "VIEW"
	}
	return "MATERIALIZED VIEW"
}

// rebinding ends the advice to rename some relations. Their views follow them, and would go on showing the old data.
func rebinding(definitions []client.Definition, relations []string) (advice string) {
	for _, d := range viewsOf(definitions, relations) {
		if rest, isView := strings.CutPrefix(d.Statement, "CREATE VIEW "); isView {
			advice += "\n    CREATE OR REPLACE VIEW " + rest + ";"
		} else if d.Kind == client.View {
			advice += "\n    DROP " + viewNoun(d) + " " + client.Table(d.Name) + "; " + d.Statement + ";"
		}
	}
	if advice == "" {
		return ""
	}
	return ". Views follow what is renamed, so after the restore put them on the restored data with:" + advice
}

type column struct {
	name   string
	typeID uint32
}

func listColumns(ctx context.Context, connection *pgx.Conn, table string) (all []column, _ error) {
	described, err := connection.PgConn().Prepare(ctx, "", "TABLE "+client.Table(table), nil)
	if err != nil {
		return nil, err
	}
	for _, field := range described.Fields {
		all = append(all, column{field.Name, field.DataTypeOID})
	}
	return all, nil
}

// columnsOf returns those of the tables among some of the cluster's definitions.
func columnsOf(ctx context.Context, connection *pgx.Conn, definitions []client.Definition) (all map[string][]column, err error) {
	all = map[string][]column{}
	for _, d := range definitions {
		if isTable(d) && err == nil {
			all[d.Name], err = listColumns(ctx, connection, d.Name)
		}
	}
	return all, err
}

// viewText is what a view's meaning depends on.
type viewText struct {
	tables, names []string
	// seen has how many columns it sees of some tables. It sees all those of the others.
	seen map[string]int
	// positional says that it uses columns without naming them.
	positional bool
}

func readView(statement string) (viewText, error) {
	v := viewText{seen: map[string]int{}}
	parsed, err := pg.Parse(statement)
	if err != nil {
		return v, err
	}
	err = protorange.Range(parsed.ProtoReflect(), func(path protopath.Values) error {
		message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		switch node := message.Interface().(type) {
		case *pg.RangeVar:
			v.tables, v.positional = append(v.tables, node.Relname), v.positional || len(node.GetAlias().GetColnames()) > 0
		case *pg.JoinExpr:
			v.positional = v.positional || node.IsNatural || len(node.GetAlias().GetColnames()) > 0
		case *pg.A_Star:
			v.positional = true
		case *pg.String:
			v.names = append(v.names, node.Sval)
		case *pg.DefElem:
			if node.Defnamespace == catalog.SeenColumnsOption {
				v.seen[node.Defname] = int(node.Arg.GetInteger().GetIval())
			}
		}
		return nil
	})
	return v, err
}

// checkMeaning fails if a view's text may mean something else than it did over the columns that some tables had.
func checkMeaning(ctx context.Context, connection *pgx.Conn, view client.Definition, had map[string][]column) error {
	v, err := readView(view.Statement)
	for _, table := range v.tables {
		old, replaced := had[table]
		if !replaced {
			continue
		}
		next, err := listColumns(ctx, connection, table)
		if err != nil {
			return err
		}
		if seen, limited := v.seen[table]; limited {
			old, next = old[:min(seen, len(old))], next[:min(seen, len(next))]
		}
		namesOddOne := slices.ContainsFunc(slices.Concat(old, next), func(c column) bool {
			return slices.Contains(v.names, c.name) && slices.Contains(old, c) != slices.Contains(next, c)
		})
		if namesOddOne || v.positional && !slices.Equal(old, next) {
			return fmt.Errorf("it could show something else, as the backup's %s has other columns; drop the view first", client.Quote(table))
		}
	}
	return err
}
