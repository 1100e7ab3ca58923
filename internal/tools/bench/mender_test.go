package bench

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/team"
)

// idlePool runs under faults, and has one connection for each of nodes, which were freed in that order.
func idlePool(nodes ...int) (*dashboards, []*connection) {
	d := idleDashboards()
	count := slices.Max(nodes) + 1
	d.nodes, d.queues = newNodes(d.clock, make([]client.Place, count), team.Solo()), make([]nodeQueue, count)
	d.nodes.avoidFor, d.pool = fleet.Length(untilItAnswers), newPool(d.run)
	for _, node := range nodes {
		c := &connection{dashboards: d, node: node, queue: make(chan attempt, 1), conn: new(pgconn.PgConn)}
		d.connections = append(d.connections, c)
		d.pool.release(c)
	}
	return d, d.connections
}

// offerNew makes an attempt of a new query.
func offerNew(d *dashboards, except int) *query {
	q := &query{kind: &kind{}, due: d.clock.now()}
	d.send(q, except, q.due)
	return q
}

func takers(queries ...*query) (nodes []int) {
	for _, q := range queries {
		nodes = append(nodes, int(q.takenBy.Load())-1)
	}
	return nodes
}

func TestRepeatsSpreadOverTheNodesThatAnsweredLast(t *testing.T) {
	d, _ := idlePool(0, 1, 2, 3, 4)
	if got := takers(offerNew(d, 4), offerNew(d, 4), offerNew(d, noNode)); !slices.Equal(got, []int{3, 2, 0}) {
		t.Errorf("two repeats and a first attempt went to nodes %v", got)
	}
}

func TestQueriesKeepTheirOrderPastASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, connections := idlePool(0, 0, 0, 1)
		d.nodes.avoid(0)
		first, second, third, repeat := offerNew(d, noNode), offerNew(d, noNode), offerNew(d, noNode), offerNew(d, 0)
		for _, want := range []*query{first, repeat, second, third} {
			if got := <-connections[3].queue; got.query != want {
				t.Fatal("a query was overtaken by a younger one")
			}
			d.pool.release(connections[3])
		}
	})
}

func TestAFullPoolRepeatsOnlyTheQueriesOfANodeThatIsLongSilent(t *testing.T) {
	d, _ := idlePool(0, 1)
	slow, lost := offerNew(d, noNode), offerNew(d, noNode)
	d.queues[0].owedSince.Store(int64(lost.due + longSilence/2))
	d.queues[1].owedSince.Store(int64(lost.due))
	if d.resendSilent(lost.due + longSilence + 1); slow.attempts.Load() != 1 || lost.attempts.Load() != 2 {
		t.Errorf("the slow query has %d attempts, and the lost one %d", slow.attempts.Load(), lost.attempts.Load())
	}
}

func TestALateAnswerBringsANodesConnectionsBackAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, connections := idlePool(0, 0, 0)
		offerNew(d, noNode)
		d.nodes.avoid(0)
		waiting := []*query{offerNew(d, noNode), offerNew(d, noNode), offerNew(d, noNode)}
		<-connections[0].queue
		d.noteReply(0, d.clock.now())
		if d.pool.release(connections[0]); slices.Contains(takers(waiting...), noNode) {
			t.Errorf("the waiting queries went to nodes %v", takers(waiting...))
		}
	})
}

func TestANodeThatReturnsGetsOneLoginAtATimeAndNoQueryOnAnUncheckedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, login, outage = 20, 10 * time.Millisecond, 10 * time.Second
		d, connections := idlePool(make([]int, count)...)
		connections[0].conn = nil
		d.nodes.avoid(0)
		offerNew(d, noNode).settled.Store(true)

		back, pings, checked := time.Now().Add(outage), 0, map[*connection]bool{}
		go d.pool.mend(t.Context(), 0, func(c *connection, _ context.Context) error {
			if time.Now().Before(back) {
				pings++
				return errors.New("refused")
			}
			time.Sleep(login)
			c.conn, checked[c] = new(pgconn.PgConn), true
			d.noteReply(0, d.clock.now())
			return nil
		})
		time.Sleep(outage + 5*login + login/2)
		synctest.Wait()
		if pings != 40 || len(checked) != 5 || len(d.pool.idle) != 5 {
			t.Errorf("%d pings in the outage; then %d connections were checked, and %d are in the pool", pings, len(checked), len(d.pool.idle))
		}
		time.Sleep(count * login)
		if synctest.Wait(); len(checked) != count || len(d.pool.idle) != count {
			t.Errorf("in the end %d connections were checked, and %d are in the pool", len(checked), len(d.pool.idle))
		}
	})
}
