package sql_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/define"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// definitionWords has the choices for each {word} of a random definition.
var definitionWords = map[string][]string{
	"t":      {"a", "b", "c"},
	"v":      {"v", "w"},
	"r":      {"{t}", "{t}", "{v}"},
	"c":      {"id", "n", "x", "plant"},
	"name":   {"k1", "k2", "k3"},
	"type":   {"int", "int8", "text", "varchar(5)", "char(3)", "numeric(6, 2)", "timestamptz(3)", "date", "int[]", "interval day"},
	"more":   {"", "", "NOT NULL", "DEFAULT '1'", "DEFAULT 2", "DEFAULT '2026-01-01'", "UNIQUE", "CHECK ({c} > '0')"},
	"id":     {"int", "serial", "int2 GENERATED ALWAYS AS IDENTITY (START 3)"},
	"key":    {"id", "id", "n, id", "plant, id", "plant, line, device", "plant, line, device, id"},
	"rule":   {"UNIQUE ({c})", "CHECK ({c} <> '1')", "PRIMARY KEY ({key})", "FOREIGN KEY ({c}) REFERENCES {t} {action}", "FOREIGN KEY (id) REFERENCES {t} (id)"},
	"action": {"", "ON DELETE CASCADE", "ON UPDATE SET DEFAULT DEFERRABLE INITIALLY DEFERRED"},
	"query":  {"SELECT * FROM {r}", "SELECT id, {c} AS x FROM {r}", "SELECT id, n FROM {t} GROUP BY id", "SELECT id FROM {r} l JOIN {r} r USING (id)"},
	"change": {
		"ADD {c} {type} {more}", "DROP {c} CASCADE", "ALTER {c} TYPE {type}", "ALTER {c} TYPE {type} USING NULL", "ALTER {c} SET NOT NULL", "ALTER {c} DROP NOT NULL",
		"ALTER {c} SET DEFAULT '1'", "ALTER {c} DROP DEFAULT", "ALTER id DROP IDENTITY", "ADD {rule}", "ADD CONSTRAINT {name} {rule}", "DROP CONSTRAINT {name} CASCADE",
		"DROP CONSTRAINT {t}_pkey", "SET (by_plant)", "RESET (by_plant)", "SET (changes = '1 day')",
	},
	"statement": {
		"CREATE TABLE {t} (plant text, line text, device text, id {id}, n {type} {more}, PRIMARY KEY ({key}))", "CREATE TABLE {t} (LIKE {r} INCLUDING ALL)",
		"ALTER TABLE {t} {change}", "ALTER TABLE {t} {change}", "ALTER TABLE {t} {change}", "ALTER TABLE {t} {change}, {change}",
		"ALTER TABLE {r} RENAME {c} TO {c}", "ALTER TABLE {t} RENAME TO {t}", "ALTER TABLE {t} RENAME CONSTRAINT {t}_pkey TO {name}", "ALTER INDEX {name} RENAME TO {name}",
		"CREATE INDEX {name} ON {t} ({c} DESC)", "CREATE UNIQUE INDEX ON {t} ({c})", "DROP INDEX {name} CASCADE", "TRUNCATE {t} RESTART IDENTITY CASCADE",
		"CREATE OR REPLACE VIEW {v} AS {query}", "CREATE MATERIALIZED VIEW {v} WITH (refresh = '1 day') AS {query}", "GRANT SELECT ON {r} TO PUBLIC",
		"COMMENT ON COLUMN {r}.{c} IS 'it''s'", "DROP {noun} CASCADE",
	},
	"noun": {"TABLE {t}", "VIEW {v}", "MATERIALIZED VIEW {v}"},
}

var definitionWord = regexp.MustCompile(`\{\w+}`)

func expandWords(random *rand.Rand, text string) string {
	return definitionWord.ReplaceAllStringFunc(text, func(word string) string {
		choices := definitionWords[strings.Trim(word, "{}")]
		return expandWords(random, choices[random.IntN(len(choices))])
	})
}

// describeCatalog has all that a catalog's tables and views mean, without their ids and what has been dropped.
func describeCatalog(c *catalog.Catalog) string {
	var lines []string
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for name, t := range c.Tables {
		add("%s: %d %t %v %v %v", name, t.Kind, t.ByPlant, t.Feed.Period, t.Readers, t.Comments)
		if !t.HasHiddenKey() {
			add("%s: %s %v", name, t.KeyName(), t.ColumnNames(t.PrimaryKey))
		}
		for i, column := range slices.DeleteFunc(slices.Clone(t.Columns), func(c catalog.Column) bool { return c.Hidden }) {
			if s := column.Sequence; s != nil {
				// A restore gives the sequence its name by an option.
				column.Default = fmt.Sprint(s.Start, s.Increment, s.Identity)
			}
			add("%s: column %d %s %v %v %t %s", name, i, column.Name, column.Type, column.Modifiers, column.NotNull, column.Default)
		}
		for _, check := range t.Rules.Checks {
			add("%s: %s %s %v", name, check.Name, check.Condition, t.ColumnNames(check.Columns))
		}
		for _, index := range slices.DeleteFunc(slices.Clone(t.Rules.Indexes), func(i catalog.Index) bool { return i.Name == "" }) {
			add("%s: %s %v %v %t %t", name, index.Name, t.ColumnNames(index.Columns), index.Options, index.Unique, index.Constraint)
		}
		for _, k := range t.Rules.ForeignKeys {
			add("%s: %s %v %s %v %s%s %t %t", name, k.Name, t.ColumnNames(k.Columns), k.Parent, c.Tables[k.Parent].ColumnNames(k.ParentColumns),
				k.OnDelete, k.OnUpdate, k.Deferrable, k.Deferred)
		}
	}
	for name, v := range c.Views {
		add("%s: %s %v %v %v %v %v", name, v.Query, v.Columns, v.Uses, v.Readers, v.Comments, v.Refresh.Every)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// madeAgain runs a cluster's definitions in another, which first loses all its tables, as a restore would.
func madeAgain(t *testing.T, from *sqltest.Session, into *sqltest.Cluster) (*catalog.Catalog, error) {
	_ = into.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Tables, c.Views, c.Restoring = map[string]*catalog.Table{}, map[string]*catalog.View{}, nil
		return nil
	})
	s := into.Session(t)
	defer s.Close()
	s.Must("SELECT shoal.join_restore()")
	for _, row := range from.Must("SELECT statement, kind, name FROM shoal.definitions WHERE statement IS NOT NULL ORDER BY position").Rows {
		statement := row[0].Text()
		if row[1].Text() == "rows" {
			statement += "; SELECT shoal.begin_restore('" + row[2].Text() + "')"
		}
		if _, err := s.Run(statement); err != nil {
			return nil, fmt.Errorf("%s: %w", statement, err)
		}
	}
	return into.Catalog(), nil
}

// A backup keeps definitions as SQL, so whatever that cannot say is lost.
func TestTheDefinitionsOfAnyCatalogMakeItAgain(t *testing.T) {
	const steps = 120
	empty, _ := sql.NewCatalog()
	into := sqltest.New(t)
	for seed := range uint64(tier.Seeds(20)) {
		c, random := sqltest.New(t), rand.New(rand.NewPCG(seed, 71))
		s := c.Session(t)
		s.Must("DROP TABLE readings, equipment, work_orders")
		var done []string
		for range steps {
			statement := expandWords(random, "{statement}")
			if _, err := s.Run(statement); sqlstate.Is(err, sqlstate.Internal) {
				t.Fatalf("seed %d: after %q, %s gave %v", seed, done, statement, err)
			} else if err != nil {
				continue
			}
			done = append(done, statement)
			if err := define.Validate(catalog.Draft{Base: empty, Edited: c.Catalog()}); err != nil {
				t.Fatalf("seed %d: after %q, %v", seed, done, err)
			}
			again, err := madeAgain(t, s, into)
			if err != nil {
				t.Fatalf("seed %d: after %q, %v", seed, done, err)
			}
			if want, got := describeCatalog(c.Catalog()), describeCatalog(again); got != want {
				t.Fatalf("seed %d: after %q, the tables %v were\n%s\nand came back as\n%s", seed, done, slices.Collect(maps.Keys(again.Tables)), want, got)
			}
		}
	}
}
