package sql_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// lostAtASave is a node that loses every majority with its first commit of rows.
type lostAtASave struct {
	*sqltest.Cluster
	down    atomic.Bool
	once    atomic.Bool
	refusal func(outage error) error
}

func waitForMajority() error {
	time.Sleep(deadline.GiveUpAfter)
	return sqlstate.Errorf(sqlstate.Unavailable, "there is no majority")
}

func (c *lostAtASave) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if !c.once.Swap(true) {
		c.down.Store(true)
	}
	if c.down.Load() {
		return 0, c.refusal(waitForMajority())
	}
	return c.Cluster.Save(ctx, mutations, by)
}

func (c *lostAtASave) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if c.down.Load() {
		return waitForMajority()
	}
	return c.Cluster.ChangeCatalog(ctx, edit)
}

func TestAnOutageEndsTheBuildingOfAnIndexInTimeAndLeavesNone(t *testing.T) {
	for name, refusal := range map[string]func(error) error{
		"refused":       func(outage error) error { return outage },
		"left in doubt": func(outage error) error { return sqlstate.Partly("it may have been saved", outage) },
	} {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
			node := &lostAtASave{Cluster: c, refusal: refusal}
			c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
			s, began := c.Session(t), time.Now()
			_, err := s.Run("CREATE UNIQUE INDEX ON t (v)")
			if took := time.Since(began); !sqlstate.Is(err, sqlstate.Unavailable) || took > backend.RefusalLimit {
				t.Errorf("with its entries %s, it got %v after %v", name, err, took)
			}
			time.Sleep(20 * time.Second)
			node.down.Store(false)
			time.Sleep(2 * time.Second)
			s.Must("INSERT INTO t VALUES (2, 2), (3, 2)")
		})
	}
}

// The failed statement's node drops the index late, when its repeat has already joined in.
func TestAnIndexThatIsDroppedBeforeItsFillingIsStillBuiltBesideWrites(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		s.Must(recipesWithRows)
		c.AfterCatalogChange = func() error {
			if len(c.Catalog().Tables["recipes"].Rules.Indexes) == 0 || len(c.Catalog().Pending) > 0 {
				return nil
			}
			c.AfterCatalogChange = nil
			_, err := other.Run("DROP INDEX i")
			whenBuilding(c, "recipes", func() error {
				_, err := other.Run("INSERT INTO recipes VALUES (3)")
				return err
			})
			return err
		}
		s.Must("CREATE INDEX i ON recipes (revision)")
		expect(t, s, "SELECT count(*) FROM recipes WHERE revision = 1", "3")
	})
}

// lostAtAnEdit is a node that loses every majority with one of its changes of the catalog, and is not told why that has no answer.
type lostAtAnEdit struct {
	*sqltest.Cluster
	editsLeft atomic.Int32
}

func (c *lostAtAnEdit) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	left := c.editsLeft.Add(-1)
	if left > 0 {
		return c.Cluster.ChangeCatalog(ctx, edit)
	}
	if err := waitForMajority(); left < 0 {
		return err
	}
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the change may or may not have been saved")
}

func TestAnIndexThatIsLeftInDoubtDoesNotWaitForItsDropping(t *testing.T) {
	for edits, isBuilt := int32(1), false; !isBuilt; edits++ {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
			node := &lostAtAnEdit{Cluster: c}
			node.editsLeft.Store(edits)
			c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: node, Admin: c})
			s, began := c.Session(t), time.Now()
			_, err := s.Run("CREATE INDEX ON t (v)")
			if took := time.Since(began); took > backend.RefusalLimit {
				t.Errorf("with an outage from edit %d, it got %v after %v", edits, err, took)
			}
			isBuilt = node.editsLeft.Load() > 0
			// The node gives the dropping up.
			time.Sleep(2 * time.Minute)
		})
	}
}
