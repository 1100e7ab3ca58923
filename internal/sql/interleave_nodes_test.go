package sql_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

var nodeInterleavings = flag.Int("node-interleavings", 1, "how many seeds of interleaved sessions to run on real nodes")

// hooked is a real node that calls a stand-in's BeforeWrite.
type hooked struct {
	backend.Writer
	backend.Schema
	hooks *sqltest.Cluster
}

func (h hooked) beforeWrite() {
	if h.hooks.BeforeWrite != nil {
		_ = h.hooks.BeforeWrite()
	}
}

func (h hooked) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	h.beforeWrite()
	return h.Writer.Save(ctx, mutations, by)
}

func (h hooked) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	h.beforeWrite()
	return h.Writer.WriteReadings(ctx, readings, options)
}

func (h hooked) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	// Tidying after a commit that failed goes on in the background, as no statement's work.
	if ctx.Done() != nil {
		h.beforeWrite()
	}
	return h.Schema.ChangeCatalog(ctx, edit)
}

// Each session has a node of its own. One of those has no replica of the meta range, so its catalog
// lags, and a dashboard makes the ranges close ahead.
func TestInterleavedSessionsOnRealNodes(t *testing.T) {
	const nodes = 4
	for seed := range *nodeInterleavings {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := nodetest.Start(t, nodes)
			dashboard := c.Connect(0)
			ctx, stop := context.WithCancel(t.Context())
			var polling sync.WaitGroup
			defer polling.Wait()
			defer stop()
			if _, err := dashboard.Exec(ctx, "CREATE TABLE shifts (name text)"); err != nil {
				t.Fatal(err)
			}
			polling.Go(func() {
				for wait.Tick(ctx, 5*time.Millisecond) {
					_, _ = dashboard.Exec(t.Context(), "SELECT count(*) FROM equipment UNION ALL SELECT count(*) FROM shifts")
				}
			})
			hooks, next := &sqltest.Cluster{}, seed
			interleave(t, seed, 200, hooks, func() *sqltest.Session {
				n := c.Node(next % nodes)
				next++
				node := hooked{n.Router(), n.Meta(), hooks}
				hooks.Engine = sql.NewEngine(sql.Config{Reader: n.Router(), Guesser: n.Router(), Writer: node, Schema: node})
				return hooks.SessionOf(t, dashboard.Config().User)
			})
		})
	}
}
