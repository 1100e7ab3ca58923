package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// everyPurpose makes a table of each purpose, whose name ends with that of the relation that stands for it.
const everyPurpose = `CREATE TABLE plain (id int PRIMARY KEY, n int); CREATE INDEX ON plain (n);
	CREATE TABLE series (LIKE readings INCLUDING ALL);
	CREATE MATERIALIZED VIEW rolled WITH (timescaledb.continuous) AS SELECT time_bucket('1 h', ts), count(*) AS n FROM series GROUP BY 1;
	CREATE MATERIALIZED VIEW renewed WITH (refresh = '1 day') AS SELECT n FROM plain`

// specimen is the table of one purpose. A statement reaches it through relation, and source is where its data come from.
type specimen struct{ name, relation, source string }

var specimens = map[catalog.Purpose]specimen{
	catalog.OfRows:      {"plain", "plain", "plain"},
	catalog.OfEntries:   {"plain", "plain", "plain"},
	catalog.OfReadings:  {"series", "series", "series"},
	catalog.OfRejected:  {"rejected_series", "rejected_series", "series"},
	catalog.OfFrozen:    {"frozen_rolled", "rolled", "series"},
	catalog.OfViewRows:  {"renewed", "renewed", "plain"},
	catalog.OfViewState: {"renewed", "renewed", "plain"},
}

type scene struct {
	specimen
	purpose catalog.Purpose
	cluster *sqltest.Cluster
	admin   *sqltest.Session
}

func (s scene) find() *catalog.Table {
	c := s.cluster.Catalog()
	for table := range c.Stored() {
		if table.Name == s.name && c.PurposeOf(table) == s.purpose {
			return table
		}
	}
	return nil
}

// fate says what a statement does to the table, or else gives its error's code.
func (s scene) fate(statement string) string {
	id := s.find().ID
	if _, err := s.admin.Run(statement); err != nil {
		return sqlstate.From(err).Code
	}
	switch c := s.cluster.Catalog(); {
	case !c.Dropped(id) && c.TableByID(id).Name != s.name:
		return "renamed"
	case !c.Dropped(id):
		return "kept"
	case s.find() != nil:
		return "replaced"
	}
	return "dropped"
}

func (s scene) read(by *sqltest.Session) string {
	if _, err := by.Run("TABLE " + s.relation); err != nil {
		return sqlstate.From(err).Code
	}
	return "read"
}

func TestEveryPurposeOfATableIsProvidedForInEveryEvent(t *testing.T) {
	// The outcomes are of rows, readings, rejected readings, frozen parts, entries, and a refreshed view's rows and state.
	for event, test := range map[string]struct {
		happen   func(scene) string
		outcomes string
	}{
		"its source is dropped": {
			func(s scene) string { return s.fate("DROP TABLE " + s.source + " CASCADE") }, "dropped dropped dropped dropped dropped dropped dropped",
		},
		"its source is truncated": {
			func(s scene) string { return s.fate("TRUNCATE " + s.source) }, "replaced replaced kept replaced replaced kept kept",
		},
		"its source is stored again": {
			func(s scene) string {
				return s.fate("ALTER TABLE " + s.source + " DROP CONSTRAINT " + s.source + "_pkey")
			}, "replaced 0A000 0A000 0A000 replaced kept kept",
		},
		"its source is renamed": {
			func(s scene) string { return s.fate("ALTER TABLE " + s.source + " RENAME TO other") }, "renamed renamed renamed kept renamed kept kept",
		},
		"its relation is renamed": {
			func(s scene) string { return s.fate("ALTER TABLE " + s.relation + " RENAME TO other") }, "renamed renamed 42809 renamed renamed renamed renamed",
		},
		"it is dropped by its name": {
			func(s scene) string { return s.fate("DROP TABLE " + s.name) }, "2BP01 2BP01 2BP01 42809 2BP01 42809 42809",
		},
		"it is given a column": {
			func(s scene) string { return s.fate("ALTER TABLE " + s.name + " ADD more int") }, "kept 0A000 0A000 0A000 kept 0A000 0A000",
		},
		"a limited user reads it": {
			func(s scene) string { return s.read(s.cluster.SessionOf(t, "contractor")) }, "42501 read read read 42501 42501 42501",
		},
		"a restore has closed it": {
			func(s scene) string {
				_ = s.cluster.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
					c.Restoring = []catalog.TableID{c.Tables[s.source].ID, c.Tables[s.source].Rejected}
					return nil
				})
				return s.read(s.admin)
			}, "58000 58000 58000 58000 58000 58000 58000",
		},
		"a backup lists it": {
			func(s scene) string {
				return s.admin.Must(fmt.Sprintf("SELECT kind FROM shoal.definitions WHERE name = '%s'", s.name)).String()
			}, "rows series rejected frozen rows view view",
		},
	} {
		outcomes := strings.Fields(test.outcomes)
		if len(outcomes) != int(catalog.Purposes) || len(specimens) != len(outcomes) {
			t.Fatalf("%q does not say what becomes of each of the %d purposes", event, catalog.Purposes)
		}
		for purpose, specimen := range specimens {
			c, admin, _ := withContractor(t, everyPurpose)
			admin.Must("REFRESH MATERIALIZED VIEW renewed")
			if got := test.happen(scene{specimen, purpose, c, admin}); got != outcomes[purpose] {
				t.Errorf("when %s, purpose %d (%s) has the outcome %s, and not %s", event, purpose, specimen.name, got, outcomes[purpose])
			}
		}
	}
}
