package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

func withLostColumn(t *testing.T) (*sqltest.Cluster, *sqltest.Session) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE pumps (id int PRIMARY KEY, lost float8); INSERT INTO pumps VALUES (1, 250.5)")
	if err := c.ChangeCatalog(t.Context(), func(old *catalog.Catalog) error {
		old.ClusterVersion, old.Tables["pumps"].Columns = version.V6-1, old.Tables["pumps"].Columns[:1]
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return c, s
}

func TestANewColumnShowsNoValueOfOneThatAnEarlierReleaseLost(t *testing.T) {
	_, s := withLostColumn(t)
	s.Must("SELECT shoal.finalize_upgrade()")
	s.Must("ALTER TABLE pumps ADD COLUMN hottest float8 NOT NULL DEFAULT 80")
	expect(t, s, "TABLE pumps", "1|80")
	expect(t, s, "UPDATE pumps SET hottest = hottest + 1 RETURNING *", "1|81")
}

func TestNoColumnIsAddedAfterAnUpgradeThatCouldNotLookForLostOnes(t *testing.T) {
	c, s := withLostColumn(t)
	c.BeforeRead = func() error { return sqlstate.Errorf(sqlstate.Unavailable, "a range is down") }
	s.Must("SELECT shoal.finalize_upgrade()")
	c.BeforeRead = nil
	_, err := s.Run("ALTER TABLE pumps ADD COLUMN hottest float8")
	expectCode(t, err, sqlstate.Unavailable)
}
