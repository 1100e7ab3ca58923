package migrate_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

const versionQuery = "SELECT cluster_version FROM shoal.cluster"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stopAll(c *nodetest.Cluster, nodes int) {
	for slot := range nodes {
		c.Stop(slot)
	}
}

// awaitClosed returns once a node refuses a login, a post and /ready with a reason. It fails the test if any is served.
func awaitClosed(t *testing.T, c *nodetest.Cluster, slot int, reason string) {
	t.Helper()
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(slot))
		if err == nil {
			t.Fatal("a client got in", connection.Close(ctx))
		} else if client.Code(err) != pgerrcode.CannotConnectNow || !strings.Contains(err.Error(), reason) {
			return err
		}
		for path, method := range map[string]string{"/write": http.MethodPost, "/console/sql": http.MethodPost, "/ready": http.MethodGet} {
			request, err := http.NewRequestWithContext(ctx, method, c.HTTPURL(slot)+path, strings.NewReader("readings,plant=p,line=l,device=d s=1"))
			check(t, err)
			request.Header.Set("Authorization", "Token "+c.Keys.Admin.Token)
			reply, err := http.DefaultClient.Do(request)
			check(t, err)
			body, err := io.ReadAll(reply.Body)
			check(t, err)
			if check(t, reply.Body.Close()); reply.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("%s got %s", path, reply.Status)
			} else if !strings.Contains(string(body), reason) {
				return fmt.Errorf("%s got %s", path, body)
			}
		}
		return nil
	})
}

// So no DELETE, restore or renaming is ever carried out by the rules of an earlier release.
func TestNoClientIsServedBelowVersion6(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.OfEarlierRelease)
	c.Await(0, "5", versionQuery)
	stopAll(c, 3)
	c.Upgrade(0)
	awaitClosed(t, c, 0, "a majority of the nodes")
	c.Upgrade(1)
	// No earlier release has left proof that the disks are current.
	awaitClosed(t, c, 0, "shoal vouch")
	c.Vouch(0, 1)
	c.Await(0, "6", versionQuery)
	c.Upgrade(2)
	c.Await(2, "1", "SELECT count(*) FROM shoal.events WHERE kind = 'upgrade'")
	c.Finalize(2)
	c.Await(1, fmt.Sprint(version.Own().Newest), versionQuery)
}

func TestANodeThatNeverReturnsDoesNotKeepTheVersionDown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.OfEarlierRelease)
	absent, _ := c.Node(0).Meta().View().Node(c.Node(2).ID())
	c.Stop(2)
	absent.Program = version.Program{Release: "0.4.0", Oldest: 5, Newest: 5}
	c.Eventually(func(ctx context.Context) error { return c.Node(0).Meta().Register(ctx, absent) })
	stopAll(c, 2)
	c.Upgrade(0, 1)
	c.Vouch(0, 1)
	c.Await(0, "6", versionQuery)
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT shoal.finalize_upgrade()"); err == nil || !strings.Contains(err.Error(), "node 3 runs shoal 0.4.0") {
		t.Errorf("finalizing without it gave %v", err)
	}
	c.Upgrade(2)
	c.Finalize(0)
}

// loseColumn leaves values in rows that no column of their table names, as a recovery by release 0.2.0 could.
func loseColumn(t *testing.T, c *nodetest.Cluster) {
	c.Await(0, "", "CREATE TABLE pumps (plant text, line text, device text, lost float8, PRIMARY KEY (plant, line, device))")
	c.Await(0, "", "INSERT INTO pumps VALUES ('p', 'l', 'd', 250.5) ON CONFLICT DO NOTHING")
	check(t, c.Node(0).Meta().ChangeCatalog(t.Context(), func(old *catalog.Catalog) error {
		old.Tables["pumps"].Columns = old.Tables["pumps"].Columns[:3]
		return nil
	}))
}

func TestANewColumnShowsNoValueOfOneThatAnEarlierReleaseLost(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.OfEarlierRelease)
	loseColumn(t, c)
	c.Stop(0)
	c.Upgrade(0)
	c.Await(0, "", "ALTER TABLE pumps ADD COLUMN hottest float8 NOT NULL DEFAULT 80")
	c.Await(0, "80", "SELECT hottest FROM pumps")
	c.Await(0, "81", "UPDATE pumps SET hottest = 81 RETURNING hottest")
}
