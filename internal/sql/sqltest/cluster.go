// Package sqltest runs the SQL engine for tests, on real storage and the real
// executor in one process, with no replication or network.
//
// Any goroutine may use a Cluster. A Session belongs to one.
package sqltest

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql"
	"shoal/internal/sql/exec"
	"shoal/internal/storage/storagetest"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Admin is the name of a new Cluster's one user.
const Admin = "admin"

// Cluster implements the interfaces of package backend.
type Cluster struct {
	Engine *sql.Engine
	// Snapshots counts the reads of the clock.
	Snapshots atomic.Int64
	// These may be set while no statement runs. BeforeWrite is called at the start of
	// each commit, write of readings or change to the catalog, and can fail it.
	BeforeWrite func() error
	// BeforeRead is the same for each read.
	BeforeRead func() error
	// AfterCatalogChange is called once a change to the catalog is stored, and gives its error.
	AfterCatalogChange func() error
	Observe            func(monitor.Statement)
	// Remote has every read encoded, as if its ranges were on other nodes.
	Remote bool
	// Program is what its one member is said to run.
	Program version.Program

	executor *exec.Executor
	catalog  atomic.Pointer[catalog.Catalog]

	mu    sync.Mutex
	store *storagetest.Store
	// starts holds the first key of each range, in order.
	starts []keys.Key
}

// New returns a cluster with empty tables, and one range for all the devices.
func New(t testing.TB) *Cluster {
	first, err := sql.NewCatalog()
	if err != nil {
		t.Fatal(err)
	}
	first.Users[Admin] = &catalog.User{Name: Admin, Role: catalog.AdminRole}
	c := &Cluster{Program: version.Own(), executor: exec.NewExecutor(), store: storagetest.New(t), starts: []keys.Key{keys.Min, keys.FirstDevice}}
	c.catalog.Store(first)
	c.SetLeastLine(8)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Executor: c.executor, Writer: c, Schema: c, Admin: c, Observe: func(o monitor.Statement) {
		if c.Observe != nil {
			c.Observe(o)
		}
	}})
	return c
}

// SetScanMemory has fragments draw on a budget, as a node's do.
func (c *Cluster) SetScanMemory(budget *memory.Budget) { c.executor.Memory = budget }

// SetLeastLine sets the executor's. It starts low, so that tests of few devices read whole lines.
func (c *Cluster) SetLeastLine(devices int) { c.executor.LeastLine = devices }

// SetPlain sets the executor's.
func (c *Cluster) SetPlain(plain bool) { c.executor.Plain = plain }

// DisableIndexes keeps storage from indexing any readings by time.
func (c *Cluster) DisableIndexes() { c.store.Indexes.SetLimit(0) }

// Doubt is that of storagetest.Store.
func (c *Cluster) Doubt(after, through topology.Stamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store.Doubt(after, through)
}

// Cut makes each key the start of a range. Every range answers a read by itself.
func (c *Cluster) Cut(starts ...keys.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.starts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.starts, starts))))
}

func (c *Cluster) spans() (spans []keys.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, end := range append(slices.Clone(c.starts[1:]), keys.Max) {
		spans = append(spans, keys.Span{Start: c.starts[i], End: end})
	}
	return spans
}

// Catalog implements backend.Schema.
func (c *Cluster) Catalog() *catalog.Catalog { return c.catalog.Load() }

// ChangeCatalog implements backend.Schema.
func (c *Cluster) ChangeCatalog(_ context.Context, edit func(*catalog.Catalog) error) error {
	if err := c.beforeWrite(); err != nil {
		return err
	}
	for {
		old := c.Catalog()
		next := old.Clone()
		if err := edit(next); err != nil {
			return err
		}
		next.Version++
		if !c.catalog.CompareAndSwap(old, next) {
			continue
		}
		if c.AfterCatalogChange != nil {
			return c.AfterCatalogChange()
		}
		return nil
	}
}

// Now implements backend.Schema.
func (*Cluster) Now() int64 { return time.Now().UnixMicro() }

// Snapshot implements backend.Reader.
func (c *Cluster) Snapshot(context.Context) (backend.Snapshot, error) {
	c.Snapshots.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	return backend.Snapshot{Stamp: c.store.Stamp(), Now: c.Now(), SafeNow: c.Now(), Catalog: c.Catalog()}, nil
}

// Read implements backend.Reader. Ranges answer in reverse order unless the read is ordered.
func (c *Cluster) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (stats backend.ReadStats, err error) {
	if c.BeforeRead != nil {
		if err := c.BeforeRead(); err != nil {
			return stats, err
		}
	}
	ranges, args := c.spans(), read.Args
	if read.Own != nil {
		if c.readOwn(ctx, read, ranges) {
			return backend.ReadStats{Ranges: 1, Nodes: 1}, read.Own.Consume()
		}
		if args, err = read.Own.Args(); err != nil {
			return stats, err
		}
	}
	if !read.Ordered {
		slices.Reverse(ranges)
	}
	for _, rest := range ranges {
		if len(clip(read.Spans, rest)) > 0 {
			stats.Ranges, stats.Nodes = stats.Ranges+1, 1
		}
		for spans := clip(read.Spans, rest); len(spans) > 0; spans = clip(read.Spans, rest) {
			var result []byte
			c.mu.Lock()
			err := c.store.Read(read.Snapshot.Stamp, spans, func(views []scan.View) (err error) {
				result, rest.Start, err = c.executor.Execute(ctx, read.Fragment, args, views, nil)
				return err
			})
			c.mu.Unlock()
			if err == nil {
				err = consume(result)
			}
			if err != nil {
				return stats, err
			}
		}
	}
	return stats, nil
}

// readOwn takes a read of one range for one that the node's own copies serve.
func (c *Cluster) readOwn(ctx context.Context, read *backend.Read, ranges []keys.Span) (served bool) {
	extent := keys.Span{Start: read.Spans[0].Start, End: read.Spans[len(read.Spans)-1].End}
	if c.Remote || read.Ordered || !slices.ContainsFunc(ranges, func(r keys.Span) bool { return r.Covers(extent) }) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.store.Read(read.Snapshot.Stamp, read.Spans, func(views []scan.View) error { return read.Own.Run(ctx, views) }) == nil
}

func clip(spans []keys.Span, to keys.Span) (clipped []keys.Span) {
	for _, span := range spans {
		if span.Overlaps(to) {
			clipped = append(clipped, span.Intersect(to))
		}
	}
	return clipped
}

func (c *Cluster) beforeWrite() error {
	if c.BeforeWrite == nil {
		return nil
	}
	return c.BeforeWrite()
}

// Save implements backend.Writer.
func (c *Cluster) Save(_ context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if err := c.beforeWrite(); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := backend.AdmitWrite(by, c.Catalog(), backend.TablesChangedBy(mutations)...); err != nil {
		return 0, err
	}
	mutations = slices.Clone(mutations)
	backend.MarkLogged(c.Catalog(), backend.TablesChangedBy(mutations), mutations)
	err := c.store.Commit(mutations)
	return c.store.Stamp(), err
}

// SaveAfter implements backend.Writer. Nothing holds the rows during the step.
func (c *Cluster) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	if after.Step == nil {
		return c.Save(ctx, mutations, by)
	}
	// A mutation that expects a row which never exists makes a commit that only checks.
	doomed := backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, Old: []types.Value{types.Null()}}
	_, err := c.Save(ctx, append(slices.Clip(mutations), doomed), by)
	found, checked := errors.AsType[*backend.ConflictError](err)
	if !checked {
		return 0, err
	}
	if found.Conflicts = found.Conflicts[:len(found.Conflicts)-1]; len(found.Conflicts) > 0 {
		return 0, found
	}
	if err := after.Step(); err != nil {
		return 0, err
	}
	return c.Save(ctx, mutations, by)
}

// Barrier implements backend.Writer. A Save is admitted and applied under one lock.
func (c *Cluster) Barrier(context.Context, []*catalog.Table) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return nil
}

// SetLogging implements backend.Writer.
func (c *Cluster) SetLogging(_ context.Context, table *catalog.Table, version uint64, _ keys.Span) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store.SetLogging(table, version)
	return nil
}

// AwaitVisible implements backend.Writer. Every write is visible at once.
func (*Cluster) AwaitVisible(context.Context, topology.Stamp) error { return nil }

// WriteReadings implements backend.Writer. It rejects as late every reading that is
// not newer than its sensor's newest, and does not keep those.
func (c *Cluster) WriteReadings(_ context.Context, readings []backend.Reading, options backend.WriteOptions) (rejections []backend.Rejection, _ error) {
	if err := c.beforeWrite(); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := backend.AdmitWrite(options.By, c.Catalog(), backend.TablesOf(nil, readings)...); err != nil {
		return nil, err
	}
	for _, skipped := range c.store.Append(readings) {
		rejections = append(rejections, backend.Rejection{Line: skipped.Line, Reason: backend.RejectedLate})
	}
	return rejections, nil
}

// StreamReadings implements backend.Writer.
func (c *Cluster) StreamReadings(options backend.WriteOptions) backend.ReadingStream {
	return stream{c, options}
}

// DeleteReadings implements backend.Corrector, and refuses.
func (*Cluster) DeleteReadings(context.Context, backend.Snapshot, catalog.TableID, []backend.Deletion, backend.Author) error {
	return sqlstate.NotSupported("deleting readings in a cluster for tests")
}

// BackfillReadings implements backend.Corrector, but rejects late readings as any write does.
func (c *Cluster) BackfillReadings(options backend.WriteOptions) backend.ReadingStream {
	return stream{c, options}
}

type stream struct {
	cluster *Cluster
	options backend.WriteOptions
}

func (s stream) Write(ctx context.Context, readings []backend.Reading) ([]backend.Rejection, error) {
	return s.cluster.WriteReadings(ctx, readings, s.options)
}

func (s stream) WriteTogether(ctx context.Context, batches iter.Seq2[[]backend.Reading, error]) ([]backend.Rejection, error) {
	var all []backend.Reading
	for batch, err := range batches {
		if err != nil {
			return nil, err
		}
		all = append(all, batch...)
	}
	return s.Write(ctx, all)
}

func (stream) Finish(context.Context) error { return nil }

// Ranges implements backend.Admin. A range's id is its position, from 1.
func (c *Cluster) Ranges(context.Context) (ranges []backend.RangeStatus, _ error) {
	for i, span := range c.spans() {
		r := &topology.Range{ID: topology.RangeID(i + 1), Span: span, Replicas: []topology.Replica{{ID: 1, Node: 1}}}
		ranges = append(ranges, backend.RangeStatus{Range: r, Leader: 1})
	}
	return ranges, nil
}

// Nodes implements backend.Admin.
func (c *Cluster) Nodes(context.Context) ([]backend.NodeStatus, error) {
	return []backend.NodeStatus{{Node: topology.Node{ID: 1, Program: c.Program}, State: backend.NodeLive}}, nil
}

// Events implements backend.Admin.
func (*Cluster) Events(context.Context, backend.Log) ([]backend.Event, error) { return nil, nil }

// Split implements backend.Admin.
func (c *Cluster) Split(_ context.Context, at keys.Key) (topology.RangeID, error) {
	c.Cut(at)
	return topology.RangeID(1 + slices.IndexFunc(c.spans(), func(s keys.Span) bool { return s.Start == at })), nil
}

// Merge implements backend.Admin, and refuses.
func (*Cluster) Merge(context.Context, topology.RangeID) error { return errOneNode() }

// Move implements backend.Admin, and refuses.
func (*Cluster) Move(context.Context, topology.RangeID, topology.NodeID, topology.NodeID) error {
	return errOneNode()
}

// Drain implements backend.Admin, and refuses.
func (*Cluster) Drain(context.Context, topology.NodeID) error { return errOneNode() }

func errOneNode() error { return sqlstate.NotSupported("moving data in a cluster for tests") }

// Segments implements backend.Admin. Nothing is sealed.
func (*Cluster) Segments(context.Context, bool) ([]backend.SegmentStatus, error) { return nil, nil }

// Archives implements backend.Admin.
func (*Cluster) Archives(context.Context) backend.ArchiveStatus { return backend.ArchiveStatus{} }
