package txn_test

import (
	"context"
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/router/txn"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	accountColumns = " (plant text, line text, device text, n int, s serial, PRIMARY KEY (plant, line, device))"
	transfer       = "BEGIN; UPDATE a SET n = n - 1; UPDATE b SET n = n + 1; COMMIT"
)

func openAccounts(t *testing.T, plantOfB string) *nodetest.Cluster {
	c := nodetest.Start(t, 1)
	run(t, c.Connect(0), "SELECT shoal.split('q')", "CREATE TABLE a"+accountColumns, "CREATE TABLE b"+accountColumns,
		"INSERT INTO a VALUES ('p', 'l', 'd', 10)", fmt.Sprintf("INSERT INTO b VALUES ('%s', 'l', 'd', 0)", plantOfB))
	return c
}

func rebuild(empty string) string {
	return "BEGIN; CREATE TABLE x" + accountColumns + "; INSERT INTO x TABLE a; " + empty + "; INSERT INTO a TABLE x; DROP TABLE x"
}

// savedBy is a Writer whose plain commits go through another Coordinator, with no statement's deadline.
type savedBy struct {
	backend.Writer
	coordinator *txn.Coordinator
}

func (s savedBy) Save(_ context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return s.coordinator.Save(context.Background(), mutations, by)
}

// overtaken runs a transaction whose commit is admitted before meanwhile, and reaches its ranges after.
func overtaken(t *testing.T, c *nodetest.Cluster, text string, meanwhile func()) error {
	n := c.Node(0)
	stalling := n.Router().Stalling(meanwhile)
	defer stalling.Close()
	s, err := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: savedBy{n.Router(), stalling}, Schema: n.Meta()}).NewSession(c.Connect(0).Config().User, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	return s.Run(t.Context(), text, &sqltest.Sink{})
}

func TestATransactionThatARebuildOvertakesLeavesNothing(t *testing.T) {
	const drop = "DROP TABLE a; CREATE TABLE a" + accountColumns
	for name, each := range map[string]struct {
		plantOfB, empty string
		freed           bool
	}{
		"one range":         {"p", drop, false},
		"two ranges":        {"q", drop, false},
		"restart":           {"q", "TRUNCATE a RESTART IDENTITY", false},
		"its data is freed": {"p", drop, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := openAccounts(t, each.plantOfB)
			conn, n := c.Connect(0), c.Node(0)
			old := n.Meta().Catalog().Tables["a"].ID
			err := overtaken(t, c, transfer, func() {
				run(t, conn, rebuild(each.empty), "COMMIT")
				if !each.freed {
					return
				}
				if err := n.Router().DropTable(t.Context(), old); err != nil {
					t.Fatal(err)
				}
			})
			if whole := count(t, conn, "a, b WHERE a.n = 10 AND b.n = 0") == 1; !whole || !sqlstate.Is(err, sqlstate.Conflict) {
				t.Errorf("the transfer gave %v, and that it left nothing is %v", err, whole)
			}
		})
	}
}

func TestATableTakesWritesOnceItsRebuildIsRolledBack(t *testing.T) {
	c := openAccounts(t, "q")
	conn := c.Connect(0)
	for range 3 {
		if err := overtaken(t, c, transfer, func() { run(t, conn, rebuild("TRUNCATE a"), "ROLLBACK") }); err != nil {
			t.Fatal(err)
		}
	}
	if count(t, conn, "a, b WHERE a.n = 7 AND b.n = 3") != 1 {
		t.Error("a transfer is missing, or was made twice")
	}
}

func TestAStatementThatATruncationOvertakesWritesToTheNewTable(t *testing.T) {
	for _, rows := range []string{"VALUES ('p', 'l', 'new')", "VALUES ('p', 'l', 'new'), ('q', 'l', 'new')"} {
		c := openAccounts(t, "q")
		conn := c.Connect(0)
		if err := overtaken(t, c, "INSERT INTO a "+rows, func() { run(t, conn, "TRUNCATE a") }); err != nil || count(t, conn, "a WHERE plant = 'p'") != 1 {
			t.Errorf("%s gave %v", rows, err)
		}
	}
}

const insertBoth = "INSERT INTO a VALUES ('p', 'l', 'new', 1, 7); INSERT INTO b VALUES ('p', 'l', 'new', 1, 7)"

func TestATransactionThatEmptiesTwoTablesInTwoWaysLeavesNoHalfOfAnother(t *testing.T) {
	c := openAccounts(t, "p")
	conn := c.Connect(0)
	err := overtaken(t, c, insertBoth, func() { run(t, conn, "BEGIN; TRUNCATE a RESTART IDENTITY; TRUNCATE b; COMMIT") })
	if a, b := count(t, conn, "a"), count(t, conn, "b"); a+b != 0 || !sqlstate.Is(err, sqlstate.Conflict) {
		t.Errorf("the tables have %d and %d rows, and the insertion gave %v", a, b, err)
	}
}

func TestNoRowsOfAWriteAppearAfterALoneDropOfOneOfItsTables(t *testing.T) {
	c := openAccounts(t, "p")
	conn := c.Connect(0)
	err := overtaken(t, c, insertBoth, func() { run(t, conn, "DROP TABLE a") })
	if b := count(t, conn, "b"); b != 1 || !sqlstate.Is(err, sqlstate.Conflict) {
		t.Errorf("the other table has %d rows, and the write gave %v", b, err)
	}
}

// A range names one of them at a time, and half a second for each would outlast the statement.
func TestABarrierWaitsOnceForAllTheCommitsOfADeadNode(t *testing.T) {
	router, rows := nodetest.Start(t, 1).Node(0).Router(), inserts("a", 30)
	for i, row := range rows {
		if err := router.Abandon(t.Context(), command.RequestID{byte(i + 1)}, row); err != nil {
			t.Fatal(err)
		}
	}
	if err := router.Barrier(t.Context(), []*catalog.Table{{ID: rows[0].Table, Kind: catalog.GlobalTable}}); err != nil {
		t.Error(err)
	}
}
