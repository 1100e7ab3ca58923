package balance_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

const fleet = `INSERT INTO readings SELECT 'p', 'l' || n % 4, 'd' || n, 's', now(), n FROM generate_series(1, 2000) n`

func run(t *testing.T, connection *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
}

// holds returns an error unless a query's one value is true.
func holds(ctx context.Context, connection *pgx.Conn, query string, args ...any) error {
	var ok bool
	if err := connection.QueryRow(ctx, query, args...).Scan(&ok); err != nil || ok {
		return err
	}
	return errors.New("not so: " + query)
}

func await(cluster *nodetest.Cluster, connection *pgx.Conn, query string, args ...any) {
	cluster.Eventually(func(ctx context.Context) error { return holds(ctx, connection, query, args...) })
}

// keepQuerying checks the answer for a line of the fleet.
func keepQuerying(t *testing.T, connections ...*pgx.Conn) (stop func()) {
	return keepAsking(t, "SELECT count(*) = 500 AND sum(value * value) = 666666000 FROM readings WHERE plant = 'p' AND line = 'l2'", connections...)
}

// keepAsking checks that a query holds, again and again until the function that it returns
// is called.
func keepAsking(t *testing.T, query string, connections ...*pgx.Conn) (stop func()) {
	running, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, connection := range connections {
		group.Go(func() (err error) {
			for err == nil && running.Err() == nil {
				err = holds(t.Context(), connection, query)
			}
			return err
		})
	}
	return func() {
		cancel()
		if err := group.Wait(); err != nil {
			t.Error(err)
		}
	}
}

func TestSplitMoveAndMergeByHand(t *testing.T) {
	cluster := nodetest.Start(t, 4)
	connection := cluster.Connect(3)
	run(t, connection, "ALTER SYSTEM SET shoal.balancing = off", fleet)
	defer keepQuerying(t, cluster.Connect(0))()

	var right, again, from, to int64
	err := errors.Join(
		connection.QueryRow(t.Context(), "SELECT shoal.split('p', 'l2', 'd5')").Scan(&right),
		connection.QueryRow(t.Context(), "SELECT shoal.split('p', 'l2', 'd5')").Scan(&again),
		connection.QueryRow(t.Context(), `SELECT leader, node_id FROM shoal.ranges, shoal.nodes
			WHERE start_key = '/p/l2/d5' AND leader IS NOT NULL AND node_id <> ALL (voters)`).Scan(&from, &to))
	if err != nil || right != again {
		t.Fatalf("ranges %d and %d, %v", right, again, err)
	}
	run(t, connection, fmt.Sprintf("SELECT shoal.move(%d, %d, %d)", right, from, to))
	if err := holds(t.Context(), connection, "SELECT $2 <> ALL (voters) AND $3 = ANY (voters) FROM shoal.ranges WHERE range_id = $1", right, from, to); err != nil {
		t.Error(err)
	}
	for statement, cause := range map[string]string{
		fmt.Sprintf("SELECT shoal.move(%d, %d, %d)", right, from, to): "not a voter",
		fmt.Sprintf("SELECT shoal.move(%d, %d, 99)", right, to):       "node 99 does not exist",
		fmt.Sprintf("SELECT shoal.merge(%d)", right):                  "last one",
		"SELECT shoal.merge(999)":                                     "range 999 does not exist",
	} {
		if _, err := connection.Exec(t.Context(), statement); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", statement, err)
		}
	}
	run(t, connection, "SELECT shoal.merge(3)")
	await(cluster, connection, "SELECT end_key = 'max' FROM shoal.ranges WHERE range_id = 3")
	await(cluster, connection, "SELECT count(DISTINCT kind) = 3 FROM shoal.events WHERE kind IN ('split', 'move', 'merge') AND reason LIKE 'by hand%'")
}

func TestHotLineIsSetApartAndSpread(t *testing.T) {
	cluster := nodetest.Start(t, 4)
	connection := cluster.Connect(0)
	run(t, connection, fleet)
	var dashboards []*pgx.Conn
	for i := range 8 {
		dashboards = append(dashboards, cluster.Connect(i%4))
	}
	defer keepQuerying(t, dashboards...)()
	await(cluster, connection, `SELECT count(*) = 1 FROM shoal.ranges
		WHERE start_key = '/p/l2' AND end_key = '/p/l3' AND cardinality(read_replicas) = 1 AND queries_per_s > 0`)
	await(cluster, connection, "SELECT count(DISTINCT kind) = 2 FROM shoal.events WHERE kind IN ('split', 'add_read_replica') AND reason LIKE 'load%'")
}

func TestAReadReplicaFetchesTheHistoryThatItsReadsNeed(t *testing.T) {
	cluster := nodetest.Start(t, 4)
	connection := cluster.Connect(0)
	run(t, connection, `INSERT INTO readings SELECT 'p', 'l2', 'd' || n % 50, 's', now() - n * interval '1 second', 2 FROM generate_series(1, 100000) n`)
	const wholeDay = "SELECT sum(value * value) = 400000 FROM readings WHERE plant = 'p' AND line = 'l2'"
	var dashboards []*pgx.Conn
	for i := range 8 {
		dashboards = append(dashboards, cluster.Connect(i%4))
	}
	defer keepAsking(t, wholeDay, dashboards...)()
	await(cluster, connection, "SELECT count(*) > 0 FROM shoal.ranges WHERE cardinality(read_replicas) > 0 AND start_key >= '/'")
	// Each node then answers alone.
	for _, each := range []*pgx.Conn{connection, cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)} {
		cluster.Eventually(func(ctx context.Context) error {
			rows, _ := each.Query(ctx, "EXPLAIN ANALYZE "+wholeDay)
			lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
			if plan := strings.Join(lines, "\n"); err == nil && !strings.Contains(plan, " on 1 node ") {
				err = errors.New(plan)
			}
			return err
		})
	}
}

func TestJoinDrainAndRepair(t *testing.T) {
	cluster := nodetest.Start(t, 3, func(config *node.Config) { config.DeadAfter = 3 * time.Second })
	connection := cluster.Connect(2)
	run(t, connection, fleet, "SELECT shoal.split('p', 'l' || n, 'd') FROM generate_series(1, 3) n")
	if _, err := connection.Exec(t.Context(), "SELECT shoal.drain(1)"); err == nil || !strings.Contains(err.Error(), "add a node first") {
		t.Fatalf("draining one of three gave %v", err)
	}
	defer keepQuerying(t, cluster.Connect(2))()

	cluster.Add()
	await(cluster, connection, "SELECT count(*) > 0 FROM shoal.ranges WHERE 4 = ANY (voters)")
	run(t, connection, "SELECT shoal.drain(1)")
	await(cluster, connection, "SELECT state = 'removed' FROM shoal.nodes WHERE node_id = 1")

	cluster.Add()
	cluster.Crash(1)
	await(cluster, connection, "SELECT bool_and(cardinality(voters) = 3 AND 2 < ALL (voters) AND problem IS NULL) FROM shoal.ranges")
}
