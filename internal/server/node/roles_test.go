package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/replication/replica"
	"shoal/internal/router/choose/roles"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

// startWithHubs returns a cluster, and the slots of its hubs and of the nodes that use them.
func startWithHubs(t *testing.T, adjust ...func(*node.Config)) (c *nodetest.Cluster, hubs, quiet []int) {
	const nodes = roles.DirectLimit + 4
	c = nodetest.Start(t, nodes, adjust...)
	c.Eventually(func(context.Context) error {
		hubs, quiet = nil, nil
		// Until the cluster has a table, each node goes by one of its own, which may differ.
		table := c.Node(0).Meta().View().Roles
		if table == nil || len(table.Teams) == 0 {
			return errors.New("no table has been dealt")
		}
		for slot := range nodes {
			n := c.Node(slot)
			if forwards := n.Router().Forwards(); forwards == slices.Contains(table.Teams[0].Servers[0], n.ID()) {
				return fmt.Errorf("node %d does not follow the table", n.ID())
			} else if forwards {
				quiet = append(quiet, slot)
			} else {
				hubs = append(hubs, slot)
			}
		}
		if len(hubs) < 3 || len(hubs) > nodes/2 {
			return fmt.Errorf("%d nodes have no hubs", len(hubs))
		}
		return nil
	})
	return c, hubs, quiet
}

func TestQuietNodesWorkThroughHubs(t *testing.T) {
	c, hubs, quiet := startWithHubs(t)
	writer, reader := c.Connect(quiet[len(quiet)-1]), c.Connect(quiet[len(quiet)-2])
	exec := func(statement string) {
		t.Helper()
		if _, err := writer.Exec(t.Context(), statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
	ask := func(query string) ([]string, error) {
		rows, _ := reader.Query(t.Context(), query, pgx.QueryExecModeSimpleProtocol)
		return pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
			values, err := row.Values()
			return fmt.Sprint(values), err
		})
	}
	expect := func(query string, want ...string) {
		t.Helper()
		if got, err := ask(query); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%s\ngave %v and %v, want %v", query, got, err, want)
		}
	}
	exec(`SELECT shoal.split('p', 'l1', 'd')`)
	written := 0
	writeAndRead := func() {
		t.Helper()
		written++
		exec(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l' || n, 'd', 's', to_timestamp(1700000000 + %d), 1 FROM generate_series(0, 1) n`, written))
		expect(`SELECT count(*) FROM readings`, fmt.Sprintf("[%d]", 2*written))
	}
	for range 5 {
		writeAndRead()
	}
	if stats := c.Node(quiet[len(quiet)-2]).Router().Stats(); stats.Forwarded < 5 {
		t.Errorf("a quiet node's queries did not go to a hub: %+v", stats)
	}

	// The reader hears of each change of the catalog only from the read that its hub makes.
	exec(`CREATE TABLE shifts (id int PRIMARY KEY)`)
	exec(`INSERT INTO shifts VALUES (1)`)
	for i := range 5 {
		exec(fmt.Sprintf(`ALTER TABLE shifts ADD COLUMN c%d int`, i))
		row := append([]any{1}, make([]any, i+1)...)
		expect(`SELECT * FROM shifts`, fmt.Sprint(row))
		exec(fmt.Sprintf(`CREATE OR REPLACE VIEW early AS SELECT %d AS n UNION ALL SELECT id FROM shifts`, i))
		expect(`SELECT n FROM early LIMIT 1`, fmt.Sprintf("[%d]", i))
	}
	exec(`DROP VIEW early`)
	exec(`DROP TABLE shifts`)
	_, err := ask(`SELECT * FROM shifts`)
	if coded, ok := errors.AsType[*pgconn.PgError](err); !ok || coded.Code != pgerrcode.UndefinedTable {
		t.Errorf("a query of a dropped table ended with %v", err)
	}

	c.AwaitReplication()
	for _, slot := range hubs[len(hubs)-3:] {
		c.Crash(slot)
		writeAndRead()
		c.Restart(slot)
		c.AwaitReplication()
	}
}

func TestServersKeepTheirSharesBeforeAnyoneReads(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, roles.DirectLimit+4, func(config *node.Config) { config.StandingShares = 2 })
	// Two shares may need most of the nodes as servers.
	var quiet int
	c.Eventually(func(context.Context) error {
		for quiet = range roles.DirectLimit + 4 {
			if n := c.Node(quiet); n.Meta().View().Roles != nil && n.Router().Forwards() {
				return nil
			}
		}
		return errors.New("no node uses the cluster's servers")
	})
	client := c.Connect(quiet)
	for _, statement := range []string{
		`SELECT shoal.split('p', 'l1', 'd')`,
		`INSERT INTO readings SELECT 'p', 'l' || n, 'd', 's', now(), n FROM generate_series(0, 2) n`,
	} {
		if _, err := client.Exec(t.Context(), statement); err != nil {
			t.Fatal(err)
		}
	}
	c.Eventually(func(context.Context) error {
		table := c.Node(0).Meta().View().Roles
		if table == nil || table.Shares == nil {
			return fmt.Errorf("the table is %v", table)
		}
		for slot := range roles.DirectLimit + 4 {
			for _, key := range []keys.Key{keys.Prefix("p", "l0").Start, keys.Prefix("p", "l2").Start} {
				holds := func(local *replica.Local) bool { return local.Range.Span.Contains(key) }
				n := c.Node(slot)
				if slices.Contains(table.Teams[0].Servers[table.Shares.Of(key)], n.ID()) && n.Host().Lookup(key) == nil && !slices.ContainsFunc(n.Copies(), holds) {
					return fmt.Errorf("server %d has no copy of %v", n.ID(), key)
				}
			}
		}
		return nil
	})
	var sum float64
	if err := client.QueryRow(t.Context(), `SELECT sum(value) FROM readings`).Scan(&sum); err != nil || sum != 3 {
		t.Errorf("the sum is %v, and the error %v", sum, err)
	}
}
