package acceptance

import (
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestALocalClusterReopensAfterItsAdminHasANewPassword(t *testing.T) {
	reopenAfter(t, "ALTER USER admin PASSWORD 'another'")
}

func TestALocalClusterReopensAfterItsFirstUserIsLimitedToAPlant(t *testing.T) {
	reopenAfter(t, "CREATE USER boss PASSWORD 'secret' IN ROLE admin; SELECT shoal.drop_token('admin')", "REVOKE admin FROM admin; SELECT shoal.limit_to_plants('admin', ARRAY['p'])")
}

// reopenAfter runs a text as the first user, and any others as boss.
func reopenAfter(t *testing.T, first string, others ...string) {
	dir := t.TempDir()
	c := startCluster(t, dir, 1)
	admin := c.connect(t, 0)
	_, err := admin.Exec(t.Context(), first)
	check(t, err)
	for _, text := range others {
		config := admin.Config()
		config.User, config.Password = "boss", "secret"
		boss, err := pgx.ConnectConfig(t.Context(), config)
		check(t, err)
		_, err = boss.Exec(t.Context(), text)
		check(t, err)
		check(t, boss.Close(t.Context()))
	}
	check(t, stop(c.process))
	if reopened := startCluster(t, dir, 1); reopened.Nodes[0].ID != c.Nodes[0].ID {
		t.Errorf("it reopened as %+v", reopened.Nodes)
	}
}
