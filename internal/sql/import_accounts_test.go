package sql_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

func TestNoTagMapIsImportedThatAnOlderReleaseCannotRead(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	for _, statement := range []string{
		"ALTER USER admin PASSWORD 'a long secret'", "SELECT shoal.create_token('gateway', 'ingest')", "SELECT shoal.map_tags('gateway', '{site}', '{hall}', '{host}')",
		"ALTER TABLE readings RENAME TO energy", "CREATE TABLE kept AS SELECT shoal.export_accounts() AS accounts", "SELECT shoal.drop_token('gateway')",
	} {
		s.Must(statement)
	}
	for _, active := range []version.Cluster{version.V6 - 1, version.V6} {
		if err := c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
			c.ClusterVersion = active
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		_, err := s.Run("SELECT shoal.import_accounts(accounts) FROM kept")
		if refused := sqlstate.Is(err, pgerrcode.ObjectNotInPrerequisiteState); refused != (active < version.V6) || refused != (c.Catalog().Tokens["gateway"] == nil) {
			t.Errorf("at version %d, the import gave %v", active, err)
		}
	}
}
