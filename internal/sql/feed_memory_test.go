package sql_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// meteredCluster counts the bytes that reads have given since the last commit, and the most of those.
type meteredCluster struct {
	*lateCluster
	read, mostRead int
}

func (c *meteredCluster) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	return c.lateCluster.Read(ctx, read, func(result []byte) error {
		c.read += len(result)
		c.mostRead = max(c.mostRead, c.read)
		return consume(result)
	})
}

func (c *meteredCluster) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	c.read = 0
	return c.lateCluster.Save(ctx, mutations, by)
}

// withALargeCommit returns a cluster whose feed of notes has one commit of 32 MB, and the query that reads it.
func withALargeCommit(t *testing.T) (_ *meteredCluster, query string) {
	c := &meteredCluster{lateCluster: &lateCluster{Cluster: sqltest.New(t)}}
	s := c.Session(t)
	s.Must("CREATE TABLE notes (plant text, line text, device text, id int, body text, PRIMARY KEY (plant, line, device, id)) WITH (changes = '1 hour')")
	position := s.Must("SELECT position FROM shoal.changes('notes', after => 'now')").String()
	s.Must("INSERT INTO notes SELECT 'p', 'l', 'd' || g % 7, g, repeat('x', 32000) FROM generate_series(1, 1000) g")
	return c, fmt.Sprintf("SELECT count(*), sum(id) FROM shoal.changes('notes', after => '%s') WHERE diff <> 0", position)
}

func TestAReaderPaysForALargeCommitBeforeItHasIt(t *testing.T) {
	c, query := withALargeCommit(t)
	expect(t, c.Session(t), query, "1000|500500")
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: memory.New(16 << 20)})
	_, err := c.Session(t).Run(query)
	if expectCode(t, err, sqlstate.PastLimit); c.mostRead > 16<<20 {
		t.Errorf("it was refused only once it had %d MiB", c.mostRead>>20)
	}
}

func TestALargeCommitExpiresInPieces(t *testing.T) {
	c, query := withALargeCommit(t)
	expirer := feed.Expirer{Reader: c, Writer: c, Schema: c}
	for _, pause := range []time.Duration{0, 2 * time.Hour} {
		c.by += pause
		noError(t, expirer.Advance(t.Context()))
		noError(t, expirer.Free(t.Context(), []feed.Log{{Table: c.Catalog().Tables["notes"].ID, Span: keys.Prefix()}}))
	}
	if c.mostRead == 0 || c.mostRead > 8<<20 {
		t.Errorf("it held %d bytes at once", c.mostRead)
	}
	// With the expiry undone, what is left of the log shows.
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { c.FeedExpiries = nil; return nil }))
	expect(t, c.Session(t), "SELECT count FROM ("+query+") q", "0")
}
