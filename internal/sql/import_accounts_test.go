package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestATagMapThatHasFollowedARenamingIsImported(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	for _, statement := range []string{
		"ALTER USER admin PASSWORD 'a long secret'", "SELECT shoal.create_token('gateway', 'ingest')", "SELECT shoal.map_tags('gateway', '{site}', '{hall}', '{host}')",
		"ALTER TABLE readings RENAME TO energy", "CREATE TABLE kept AS SELECT shoal.export_accounts() AS accounts", "SELECT shoal.drop_token('gateway')",
	} {
		s.Must(statement)
	}
	s.Must("SELECT shoal.import_accounts(accounts) FROM kept")
	if token := c.Catalog().Tokens["gateway"]; token == nil || token.Tags.Table != "energy" || token.Tags.MappedAs != "readings" {
		t.Errorf("got %+v", token)
	}
}
