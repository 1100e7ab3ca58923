package erase_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/erase"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const orders = `CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (1);
	CREATE TABLE orders (plant text, line text, device text, id int, phone text, part int REFERENCES parts, n int, PRIMARY KEY (plant, line, device, id)) WITH (changes = '1 day');
	CREATE UNIQUE INDEX ON orders (n);
	INSERT INTO orders SELECT 'p', 'l', 'd' || n % 7, n, 'secret', 1, n FROM generate_series(1, 600) n;
	ALTER TABLE orders ADD COLUMN later int DEFAULT 5`

// secrets counts the stored values that are the secret, in any column.
func secrets(t *testing.T, c *sqltest.Cluster, table string) (count int) {
	t.Helper()
	snapshot, _ := c.Snapshot(t.Context())
	query, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, bind.Rows(snapshot.Catalog.Tables[table]))
	if err == nil {
		err = query.Run(t.Context(), &exec.Env{Functions: new(builtin.Env), Reader: c, Snapshot: snapshot}, func(rows [][]types.Value) error {
			for _, row := range rows {
				for _, value := range row {
					if value.Kind() == types.KindText && value.Text() == "secret" {
						count++
					}
				}
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func onFakeClock(t *testing.T, test func(*testing.T, *sqltest.Cluster, *sqltest.Session, func())) {
	synctest.Test(t, func(t *testing.T) {
		// The watcher of sessions ends a while after the last of them.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := sqltest.New(t)
		c.Cut(keys.Device("p", "l", "d3"))
		eraser := c.Engine.Eraser()
		test(t, c, c.Session(t), func() {
			t.Helper()
			for range 3 {
				if err := eraser.Run(t.Context()); err != nil {
					t.Fatal(err)
				}
				time.Sleep(erase.Delay)
			}
		})
	})
}

func TestADroppedColumnsValuesLeaveTheRowsAndNothingElseChanges(t *testing.T) {
	onFakeClock(t, func(t *testing.T, c *sqltest.Cluster, s *sqltest.Session, await func()) {
		s.Must(orders + "; CREATE TABLE notes (body text, phone text, mail text); INSERT INTO notes VALUES ('kept', 'secret', 'secret'), (NULL, NULL, 'secret')")
		s.Must("ALTER TABLE orders DROP COLUMN phone; ALTER TABLE notes DROP COLUMN phone")
		const all = "TABLE orders ORDER BY id"
		before, position := s.Must(all).String(), s.Must("SELECT max(position) FROM shoal.changes('orders', after => 'now')").String()
		if got := secrets(t, c, "orders"); got != 600 {
			t.Fatalf("at first, %d values are stored", got)
		}

		await()
		if inOrders, inNotes := secrets(t, c, "orders"), secrets(t, c, "notes"); inOrders != 0 || inNotes != 2 {
			t.Errorf("%d and %d values are stored", inOrders, inNotes)
		}
		for query, want := range map[string]string{
			all: before, "SELECT id FROM orders WHERE n = 77": "77", "SELECT count(*), count(body), count(mail) FROM notes": "2|1|2",
			fmt.Sprintf("SELECT count(*) FROM shoal.changes('orders', after => '%s') WHERE diff <> 0", position): "0",
		} {
			if got := s.Must(query).String(); got != want {
				t.Errorf("%s gives %.100s", query, got)
			}
		}

		reads := 0
		c.BeforeRead = func() error { reads++; return nil }
		if await(); reads > 0 {
			t.Errorf("tables that were done were read %d times", reads)
		}
		s.Must("ALTER TABLE notes DROP COLUMN mail")
		if await(); secrets(t, c, "notes") != 0 {
			t.Error("the values of a second column are stored")
		}
	})
}

func TestErasingAColumnUndoesNoWriteThatComesBetweenItsReadAndItsCommit(t *testing.T) {
	onFakeClock(t, func(t *testing.T, c *sqltest.Cluster, s *sqltest.Session, await func()) {
		s.Must(orders)
		s.Must("ALTER TABLE orders DROP COLUMN phone")
		c.BeforeWrite = func() error {
			c.BeforeWrite = nil
			s.Must("ALTER TABLE orders ADD COLUMN newest int")
			s.Must("DELETE FROM orders WHERE id % 3 = 0; UPDATE orders SET n = -n, newest = 1 WHERE id % 3 = 1")
			return nil
		}
		await()
		if got := s.Must("SELECT count(*), count(*) FILTER (WHERE n < 0), sum(newest), sum(later) FROM orders").String(); got != "400|200|200|2000" || secrets(t, c, "orders") != 0 {
			t.Errorf("the table has %s, and %d values", got, secrets(t, c, "orders"))
		}
	})
}

func TestATransactionThatHasReadAnErasedValueCannotStoreItAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T, c *sqltest.Cluster, s *sqltest.Session, await func()) {
		s.Must(orders)
		s.Must("ALTER TABLE orders DROP COLUMN phone")
		s.Must("BEGIN; UPDATE orders SET later = later + 1 WHERE id = 1")
		await()
		if _, err := s.Run("COMMIT"); !sqlstate.Is(err, sqlstate.Conflict) || secrets(t, c, "orders") != 0 {
			t.Errorf("its commit gave %v, and left %d values", err, secrets(t, c, "orders"))
		}
	})
}

func TestNoRowIsStoredAgainWhileARecoveryHasTheColumnsInDoubt(t *testing.T) {
	onFakeClock(t, func(t *testing.T, c *sqltest.Cluster, s *sqltest.Session, await func()) {
		s.Must(orders)
		s.Must("ALTER TABLE orders DROP COLUMN phone")
		for _, inDoubt := range []bool{true, false} {
			if err := c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { c.ColumnsInDoubt = inDoubt; return nil }); err != nil {
				t.Fatal(err)
			}
			if await(); (secrets(t, c, "orders") == 600) != inDoubt {
				t.Errorf("with doubt %v, %d values are stored", inDoubt, secrets(t, c, "orders"))
			}
		}
	})
}

func TestErasingLeavesMostOfATightDisksRoomAndGoesOnOnceThereIsMore(t *testing.T) {
	onFakeClock(t, func(t *testing.T, c *sqltest.Cluster, s *sqltest.Session, _ func()) {
		s.Must(`CREATE TABLE notes (id int PRIMARY KEY, body text, phone text);
			INSERT INTO notes SELECT n, repeat('x', 10000), 'secret' FROM generate_series(1, 200) n; ALTER TABLE notes DROP COLUMN phone`)
		eraser, load := c.Engine.Eraser(), backend.NodeLoad{Replicas: 1, DiskBytes: 1 << 30, Room: backend.Room{Measured: true, Bytes: 16 << 20}}
		eraser.Nodes = func() map[topology.NodeID]backend.NodeLoad { return map[topology.NodeID]backend.NodeLoad{1: load} }
		var err error
		for range 5 {
			err = eraser.Run(t.Context())
			time.Sleep(erase.Delay)
		}
		if left := secrets(t, c, "notes"); err == nil || left < 90 || left == 200 {
			t.Errorf("with room for about half of them, %d values are left, and the error is %v", left, err)
		}
		load.Room.Bytes = 64 << 20
		if err = eraser.Run(t.Context()); err != nil || secrets(t, c, "notes") != 0 {
			t.Errorf("with room for all, some are left, and the error is %v", err)
		}
	})
}
