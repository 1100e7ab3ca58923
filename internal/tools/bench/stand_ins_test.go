package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAPoolKeepsItsSizeWhileANodeIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := idlePool(0, 0, 1, 1)
		d.Connections = 4
		d.nodes.avoid(0)
		for range 10 {
			offerNew(d, noNode)
		}
		if d.pool.addStandIn() {
			t.Error("a short stall got a stand-in")
		}
		time.Sleep(trustedPause.Duration())
		var added []*connection
		for len(added) < 10 && d.pool.addStandIn() {
			c := &connection{dashboards: d, node: 1, queue: make(chan attempt, 1), conn: new(pgconn.PgConn), standsIn: true}
			d.pool.release(c)
			if added = append(added, c); (<-c.queue).query == nil {
				t.Fatal("a stand-in got no query")
			}
		}
		if len(added) != 2 {
			t.Fatalf("two lost connections got %d stand-ins", len(added))
		}
		if d.nodes.trust(0); d.pool.addStandIn() {
			t.Error("a node that is back got a stand-in")
		}
		for _, c := range added {
			d.pool.release(c)
			if _, open := <-c.queue; open {
				t.Error("a stand-in outlasted the loss")
			}
		}
	})
}
