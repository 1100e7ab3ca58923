package sql_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// weighing is a node that adds up what its commits say of the rows that they replace.
type weighing struct {
	*sqltest.Cluster
	excess int
}

func (c *weighing) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return c.SaveAfter(ctx, mutations, backend.Prelude{}, by)
}

func (c *weighing) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	for _, m := range mutations {
		c.excess += m.StoredExcess
	}
	return c.Cluster.SaveAfter(ctx, mutations, after, by)
}

func TestACommitSaysHowLargeTheRowsAreThatItReplaces(t *testing.T) {
	for _, text := range []string{"DELETE FROM docs", "UPDATE docs SET body = ''", "BEGIN; DELETE FROM docs; INSERT INTO docs VALUES (1); COMMIT", "TRUNCATE docs; INSERT INTO equipment VALUES ('p', 'l', 'd')"} {
		c := sqltest.New(t)
		c.Session(t).Must("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, repeat('x', 100000) FROM generate_series(1, 10) g")
		node := &weighing{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: node, Schema: c})
		if c.Session(t).Must(text); node.excess < 950_000 || node.excess > 1_050_000 {
			t.Errorf("%s named %d bytes", text, node.excess)
		}
	}
}

// metering is a node that adds up the results of its reads.
type metering struct {
	*sqltest.Cluster
	bytes int
}

func (c *metering) Read(ctx context.Context, read *backend.Read, take func([]byte) error) (backend.ReadStats, error) {
	return c.Cluster.Read(ctx, read, func(result []byte) error {
		c.bytes += len(result)
		return take(result)
	})
}

func TestLargeRowsThatAConstraintFindsAreCountedAsTheyAreRead(t *testing.T) {
	const budget = 64 << 20
	c := sqltest.New(t)
	c.Session(t).Must(`CREATE TABLE folders (id int PRIMARY KEY); INSERT INTO folders VALUES (1);
		CREATE TABLE docs (id int PRIMARY KEY, name int UNIQUE, folder int REFERENCES folders ON DELETE CASCADE ON UPDATE SET NULL, body text);
		INSERT INTO docs SELECT g, g, 1, g || repeat('x', 100000) FROM generate_series(1, 1000) g`)
	for _, text := range []string{
		"DELETE FROM folders", "UPDATE folders SET id = 2", "INSERT INTO docs SELECT -g, g FROM generate_series(1, 1000) g ON CONFLICT (name) DO UPDATE SET name = NULL",
	} {
		node := &metering{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: c, Schema: c, Memory: memory.New(budget)})
		if _, err := c.Session(t).Run(text); !sqlstate.Is(err, sqlstate.PastLimit) || node.bytes > budget {
			t.Errorf("%s read %d MiB, and ended with %v", text, node.bytes>>20, err)
		}
	}
}

func TestLargeRowsThatAnUpsertLeavesAloneDoNotFillItsTransaction(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must(`CREATE TABLE docs (id int PRIMARY KEY, name int UNIQUE, body text);
		INSERT INTO docs SELECT g, g, g || repeat('x', 500000) FROM generate_series(1, 150) g`)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Memory: memory.New(64 << 20)})
	for upsert, fits := range map[string]bool{
		"(0, %d) ON CONFLICT (name) DO NOTHING":                          true,
		"(%d, 0) ON CONFLICT (id) DO NOTHING":                            true,
		"(0, %d), (-1, -1) ON CONFLICT DO NOTHING":                       true,
		"(0, %d) ON CONFLICT (name) DO UPDATE SET body = '' WHERE false": true,
		"(0, %d) ON CONFLICT (name) DO UPDATE SET body = ''":             false,
	} {
		s := c.Session(t)
		_, err := s.Run("BEGIN")
		for i := 1; i <= 150 && err == nil; i++ {
			_, err = s.Run(fmt.Sprintf("INSERT INTO docs VALUES "+upsert, i))
		}
		if s.Must("ROLLBACK"); fits && err != nil || !fits && !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%s ended with %v", upsert, err)
		}
	}
}

// shortOfRoom is a node whose commits of several rows first meet some errors.
type shortOfRoom struct {
	*sqltest.Cluster
	errors chan error
}

func (c *shortOfRoom) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return c.SaveAfter(ctx, mutations, backend.Prelude{}, by)
}

func (c *shortOfRoom) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	if len(mutations) > 100 && len(c.errors) > 0 {
		return 0, <-c.errors
	}
	return c.Cluster.SaveAfter(ctx, mutations, after, by)
}

func TestBuildingAnIndexWaitsForTheRoomThatItsEarlierRowsHaveTaken(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE docs (id int PRIMARY KEY, n int); INSERT INTO docs SELECT g, g FROM generate_series(1, 100) g")
	node := &shortOfRoom{Cluster: c, errors: make(chan error, 2)}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: node, Schema: c, Admin: c})
	node.errors <- sqlstate.Errorf(pgerrcode.DiskFull, "the disks are full")
	_, err := c.Session(t).Run("CREATE INDEX ON docs (n)")
	expectCode(t, err, pgerrcode.DiskFull)
	node.errors <- backend.ErrNoLoan([]topology.NodeID{1})
	node.errors <- memory.ErrFull(1)
	c.Session(t).Must("CREATE INDEX ON docs (n)")
	if expect(t, c.Session(t), "SELECT id FROM docs WHERE n = 7", "7"); len(node.errors) > 0 {
		t.Error("the build met no refusal")
	}
}
