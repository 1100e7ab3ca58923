package acceptance

import (
	"net/http"
	"testing"
)

func TestALocalClusterReopensAfterItsAdminHasANewPassword(t *testing.T) {
	dir := t.TempDir()
	c := startCluster(t, dir, 1)
	_, err := c.connect(t, 0).Exec(t.Context(), "ALTER USER admin PASSWORD 'another'")
	check(t, err)
	check(t, stop(c.process))
	if status, reply := startCluster(t, dir, 1).post(t, 0, "readings,plant=p,line=l,device=d s=1"); status != http.StatusNoContent {
		t.Errorf("got %d %s", status, reply)
	}
}
