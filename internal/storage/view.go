package storage

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Read says what a View shows.
type Read struct {
	// Span must lie within the range's.
	Span keys.Span
	// Stamp must be closed: the range has applied every write at or below it.
	Stamp topology.Stamp
	// Known holds the decisions of requests, as of Stamp. Reading rows fails with a
	// *command.IntentError if they have an intent of any other request.
	Known map[command.RequestID]command.Decision
	// Task, if set, yields between archived blocks, of which one read may need any number.
	Task *cpu.Task
	// Uncertain may be nil.
	Uncertain scan.Uncertain
	// sealing admits the stamp of the range's cut, however old that is. The view then lacks the sensors that have left memory.
	sealing bool
}

// View is a scan.View of one range. It stays right while the range is written, saved,
// split or merged. If the range is dropped, it stays right or fails with ErrRetired.
type View struct {
	pin
	store     *Store
	contents  *contents
	task      *cpu.Task
	known     map[command.RequestID]command.Decision
	scope     scan.Scope
	uncertain scan.Uncertain
	sealing   bool
	// flattenings is from before contents.
	flattenings *flatteningLink
	source      *Range
	lacksBlocks bool
	// from is the start of the window that was read last.
	from int64

	// whole says that the span is all of the range's. next is the view that will be read after this one, if
	// known, and prefetched counts the groups from this view's first that have been prefetched.
	whole      bool
	rangeSpan  keys.Span
	next       *View
	prefetched int

	// scratch is set while Batches runs. The views of one query then use the same memory in turn.
	*scratch
	blocks blockCursor
	texts  textReader
}

// scratch is the memory of one call of Batches.
type scratch struct {
	line wholeLine
	// unoffered counts the last groups, which ShortLines has not looked at.
	unoffered int
	batch     batch
	reader    series.Reader
	segments  segmentCursor
	totals    lineTotals
	wanted    []series.Slot
	cells     []scan.Summary
	// idleMemory is for the columns that the batch has loaded.
	idleMemory memory.Reservation
	// Visits of rows nest, so several of spareRows may be in use.
	spareRows []*scan.Rows
}

var _ scan.View = (*View)(nil)

var (
	views     = sync.Pool{New: func() any { return new(View) }}
	scratches = sync.Pool{New: func() any { return new(scratch) }}
)

// Open returns a view, which the caller must close. It fails with ErrRetired or
// ErrTooOld. Any goroutine may call it.
func (r *Range) Open(read Read) (*View, error) {
	s, v := r.store, views.Get().(*View)
	v.span, v.stamp = read.Span, read.Stamp
	if err := s.pins.add(&v.pin, r); err != nil {
		return nil, err
	}
	v.store, v.known, v.task, v.blocks.view = s, read.Known, read.Task, v
	v.sealing, v.uncertain = read.sealing, read.Uncertain
	v.source, v.lacksBlocks = r, !r.history.Complete() && !IsMigrated(r)
	v.flattenings = s.flattenings.end.Load()
	stall.Here()
	v.contents, v.whole, v.rangeSpan, v.prefetched = r.published.Load(), read.Span == r.span, r.span, 0
	stall.Here()
	if err := s.Err(); err != nil {
		v.Close()
		return nil, err
	}
	// The range may have moved on since the pin was opened.
	if read.Stamp < v.contents.oldest && !read.sealing {
		v.Close()
		return nil, ErrTooOld
	}
	return v, nil
}

// Close ends the view. It must be called once, and nothing may be used after it.
func (v *View) Close() {
	v.blocks.release()
	v.texts, v.uncertain = textReader{}, nil
	v.store.pins.remove(&v.pin)
	v.store, v.contents, v.known, v.blocks.target = nil, nil, nil, target{}
	v.source, v.next, v.task, v.scope, v.flattenings = nil, nil, nil, nil, nil
	views.Put(v)
}

// Precede is a hint that another view is read after this one, by the same goroutine. That view
// must stay open for as long as this one is read.
func (v *View) Precede(next scan.View) { v.next, _ = next.(*View) }

// groups returns those that may have devices in the view's span.
func (v *View) groups() group.Index {
	if v.whole {
		return v.contents.groups
	}
	return v.contents.groups.Overlapping(v.span)
}

// Span implements scan.View.
func (v *View) Span() keys.Span { return v.span }

// Batches implements scan.View.
func (v *View) Batches(visit func(scan.Batch) error) error {
	if err := v.checkFreed(v.contents.freed); err != nil {
		return err
	}
	err := v.eachBatch(visit)
	if err == nil && v.scope == nil {
		err = v.checkUnscoped()
	}
	// A reader may stop with an error because it has its answer.
	return cmp.Or(v.checkWhole(), err)
}

func (v *View) eachBatch(visit func(scan.Batch) error) error {
	outer := v.scratch
	v.scratch = scratches.Get().(*scratch)
	b := &v.batch
	v.segments.blockCursor = &v.blocks
	defer func() {
		v.reader.Release()
		v.segments.release()
		*b = batch{}
		if v.line.Line != nil {
			v.line = wholeLine{}
		}
		scratches.Put(v.scratch)
		v.scratch = outer
	}()
	groups := v.groups()
	v.unoffered = len(groups)
	for i := 0; i < len(groups); i++ {
		e := groups[i]
		l := e.Layout.Load()
		*b = batch{view: v, group: e.Group, layout: l, end: len(l.Names), rest: groups[i:], startsLine: i == 0 || groups[i-1].Line.Prefix != e.Line.Prefix}
		if i == 0 && !v.whole {
			b.first = l.Below(e.Line, v.span.Start)
		}
		if i == len(groups)-1 && !v.whole {
			b.end = l.Below(e.Line, v.span.End)
		}
		if b.first >= b.end {
			continue
		}
		err := visit(b)
		if b.layout != l {
			v.idleMemory.Release()
			err = cmp.Or(b.failure, err)
		}
		if err != nil {
			return err
		}
		if skipped := len(groups) - len(b.rest); skipped > i {
			i = skipped
		} else if i+1 >= v.prefetched {
			v.prefetchAfter(groups, i+1, &b.reading)
		}
	}
	return nil
}

// take returns a spare item, or a new one.
func take[T any](spare *[]*T) *T {
	n := len(*spare)
	if n == 0 {
		return new(T)
	}
	item := (*spare)[n-1]
	*spare = (*spare)[:n-1]
	return item
}

// Decision returns a request's record as of the view's stamp or, if it was pending then, the newest
// that the replica has. The view's span must hold the request's anchor.
func (v *View) Decision(request command.Request) (command.Decision, error) {
	if !v.span.Contains(request.Anchor) {
		return command.Decision{}, ErrRetired
	}
	i := group.Locate(v.contents.groups, request.Anchor)
	if i < 0 {
		return command.Decision{}, nil
	}
	var decision command.Decision
	key := rowtxn.RecordID(request).DiskKey(v.contents.groups[i].Shelf)
	err := v.scanChains(key, append(slices.Clip(key), 0), func(_, encoded []byte) (bool, error) {
		var chain rows.Chain
		err := chain.Decode(encoded)
		if decision = rowtxn.DecodeRecord(chain.At(v.stamp)); decision.Outcome.Pending() {
			decision = rowtxn.DecodeRecord(chain.Versions[len(chain.Versions)-1].Row)
		}
		return false, err
	})
	return decision, err
}

// newIterator returns an iterator that sees all of the view's data on disk.
func (v *View) newIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	iterator, err := v.store.db.NewIter(options)
	if err == nil && v.lost(v.scope) {
		return nil, errors.Join(ErrRetired, iterator.Close())
	}
	return iterator, err
}

// scanChains visits the rows' chains from key from up to end, while visit returns true.
func (v *View) scanChains(from, end []byte, visit func(key, chain []byte) (bool, error)) error {
	return v.scanAlike(from, end, visit, nil)
}

// scanAlike is scanChains with the short cut of rowtxn.ScanPacked.
func (v *View) scanAlike(from, end []byte, visit rowtxn.Visit, alike func([]int64, []float64)) error {
	if rowtxn.HasPacks(v.contents.tables, keyspace.TableOfRow(from)) {
		return rowtxn.ScanPacked(v.scanStored, from, end, visit, alike)
	}
	return v.scanStored(from, end, visit)
}

// scanStored is scanChains, except that it shows a pack as it is.
func (v *View) scanStored(from, end []byte, visit func(key, chain []byte) (bool, error)) error {
	overlay := v.contents.rows.Overlay()
	iterator, err := v.newIterator(nil)
	if err != nil {
		return err
	}
	// Any number of rows may be hidden from the visitor's caller, or go into the cache before it sees one.
	const yieldBytes, rowBytes = 64 << 10, 256
	var visitErr error
	unpaced := 0
	err = overlay.Scan(iterator, from, end, func(key, chain []byte) (more bool) {
		unpaced += rowBytes + len(chain)
		if unpaced >= yieldBytes {
			unpaced = 0
			yield(v.task)
		}
		more, visitErr = visit(key, chain)
		return more && visitErr == nil
	})
	if err = errors.Join(err, visitErr, iterator.Close()); err != nil {
		return v.store.db.ReadFailed(err)
	}
	return nil
}

func (v *View) checkTable(table catalog.TableID) error {
	if slices.Contains(v.contents.dropped, table) {
		return sqlstate.Errorf(pgerrcode.UndefinedTable, "a table was dropped after the statement's snapshot was taken")
	}
	return nil
}

// batch is the devices of one group, from position first up to end.
type batch struct {
	view       *View
	group      *group.Group
	layout     *group.Layout
	first, end int
	// rest holds the view's groups from this one on.
	rest       group.Index
	startsLine bool
	reading    reading
	held       heldCorrections
	// failure is that of loadIdle.
	failure error
}

func (b *batch) Line() (plant, line string) { return b.group.Line.Plant, b.group.Line.Name }

func (b *batch) Devices() []string { return b.layout.Names[b.first:b.end:b.end] }

func (b *batch) Sensors(table catalog.TableID) []string {
	if b.layout.IdleThrough != nil {
		b.loadIdle()
	}
	if t := b.layout.Table(table); t != nil {
		return t.Sensors
	}
	return nil
}

func (b *batch) slot(device int32) series.Slot { return b.layout.Slots[b.first:b.end][device] }

// read points the view's reader at a column. It fails if some of the window has expired.
func (b *batch) read(table catalog.TableID, sensor int, window scan.Window) (*series.Reader, error) {
	v, t := b.view, b.layout.Table(table)
	v.from = window.From
	if b.end-b.first == 1 {
		b.prefetchDevice(t.Columns[sensor:], window.From)
	}
	b.reading.columns, b.reading.table, b.reading.sensor = b.reading.columns+1, table, sensor
	v.point(target{b.group.Line, b.layout, table, t.Sensors[sensor]}, t.Columns[sensor])
	return &v.reader, v.checkUnexpired(table)
}

func (v *View) point(at target, column *series.Column) {
	v.blocks.target = at
	v.reader.Reset(column, v.stamp, &v.segments, &v.store.caches)
}

func (b *batch) Summarize(table catalog.TableID, sensor int, devices []int32, window scan.Window, need scan.Need, out []scan.Summary) error {
	switch column, err := b.correctedColumn(table, sensor, window); {
	case err != nil:
		return err
	case column != nil:
		return b.summarizeCorrected(column, table, sensor, devices, window, need, out)
	}
	return b.summarizePlain(table, sensor, devices, window, need, out)
}

func (b *batch) SummarizeBuckets(table catalog.TableID, sensor int, device int32, window scan.Window, origin, width int64, need scan.Need, visit func(int64, *scan.Summary)) error {
	switch layers, err := b.correctedSensor(table, sensor, device, window); {
	case err != nil:
		return err
	case layers != nil:
		return b.bucketLayers(layers, device, window, origin, width, need, visit)
	}
	return b.bucketPlain(table, sensor, device, window, origin, width, need, visit)
}

func (b *batch) Readings(table catalog.TableID, sensor int, device int32, window scan.Window, backward bool, visit func([]int64, []float64) bool) error {
	return b.Pass(table, sensor, device, window, scan.Pass{Backward: backward, Visit: visit})
}

var _ scan.PassBatch = (*batch)(nil)

func (b *batch) Pass(table catalog.TableID, sensor int, device int32, window scan.Window, pass scan.Pass) error {
	switch layers, err := b.correctedSensor(table, sensor, device, window); {
	case err != nil:
		return err
	case layers != nil:
		return b.readLayers(layers, device, window, pass.Backward, pass.Visit)
	}
	reader, err := b.read(table, sensor, window)
	if err != nil {
		return err
	}
	return reader.Pass(b.slot(device), window, pass)
}

// The plain reads take a column as it is stored, without its corrections.

func (b *batch) summarizePlain(table catalog.TableID, sensor int, devices []int32, window scan.Window, need scan.Need, out []scan.Summary) error {
	b.reading.from, b.reading.need = window.From, need
	reader, err := b.read(table, sensor, window)
	if err != nil {
		return err
	}
	return reader.Summarize(b.slotsOf(devices), window, need, out)
}

func (b *batch) bucketPlain(table catalog.TableID, sensor int, device int32, window scan.Window, origin, width int64, need scan.Need, visit func(int64, *scan.Summary)) error {
	reader, err := b.read(table, sensor, window)
	if err != nil {
		return err
	}
	return reader.Buckets(b.slot(device), window, origin, width, need, visit)
}

func (b *batch) readPlain(table catalog.TableID, sensor int, device int32, window scan.Window, backward bool, visit func([]int64, []float64) bool) error {
	reader, err := b.read(table, sensor, window)
	if err != nil {
		return err
	}
	return reader.Readings(b.slot(device), window, backward, visit)
}
