package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// ErrCutAgain means that a range has no cut that can be sealed.
var ErrCutAgain = errors.New("the range needs a new cut")

// A segment takes no further sensor once it has maxSegmentBytes or maxSegmentRuns. A merge also ends one with a line, from leastLineBytes on.
const maxSegmentBytes, maxSegmentRuns, leastLineBytes = 512 << 20, 1 << 16, 32 << 20

// Output takes the segments that a range writes.
type Output interface {
	// Format is the one to write.
	Format() segment.Format
	// NewDraft starts a file.
	NewDraft() (*segment.Draft, error)
	// Keep ends the draft of a segment that has been verified. It returns once the file is synced.
	Keep(ctx context.Context, draft *segment.Draft, info segment.Info) (segment.File, error)
}

// segmentsWriter writes one table's readings to as many segments as they need.
type segmentsWriter struct {
	ctx    context.Context
	output Output
	// like has what the entries share.
	like    sealed.Entry
	entries []sealed.Entry

	draft  *segment.Draft
	writer *segment.Writer
	sensor string
	device keys.Key
}

func (w *segmentsWriter) add(sensor string, device keys.Key, times []int64, values []float64) (err error) {
	if w.writer != nil && (sensor != w.sensor || device != w.device) && (w.writer.Bytes() >= maxSegmentBytes || w.writer.Runs() >= maxSegmentRuns) {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if w.writer == nil {
		if w.draft, err = w.output.NewDraft(); err != nil {
			return err
		}
		w.writer = segment.NewWriter(w.draft, segment.NewID(), w.output.Format())
		w.writer.Pace = func() { _ = cpu.Yield(w.ctx) } // The next yield fails too.
	}
	w.sensor, w.device = sensor, device
	return cmp.Or(w.writer.Add(sensor, device, times, values), cpu.Yield(w.ctx))
}

func (w *segmentsWriter) finish() error {
	if w.writer == nil {
		return nil
	}
	info, err := w.writer.Finish()
	if err == nil {
		err = segment.Verify(w.draft, info, func() error { return cpu.Yield(w.ctx) })
	}
	if err != nil {
		return err
	}
	e := w.like
	e.Span, e.Window, w.writer = info.Span, info.Window, nil
	e.File, err = w.output.Keep(w.ctx, w.draft, info)
	w.entries = append(w.entries, e)
	return err
}

// abandon is for a writer that may not have finished.
func (w *segmentsWriter) abandon() {
	if w.writer != nil {
		_ = w.draft.Discard() // A start deletes it.
	}
}

// SealTerms are what voters must share to find the same digest.
type SealTerms struct {
	Cut sealed.Cut
	// Before holds, by table, the time below which the digest leaves readings out.
	Before map[catalog.TableID]int64
}

// SealTerms returns those of the range's cut. freed gives the time below which any voter may have freed a table's readings.
// Any goroutine may call it.
func (r *Range) SealTerms(freed func(catalog.TableID) int64) (SealTerms, error) {
	contents := r.published.Load()
	if s := contents.sealed; s == nil || s.Cut.Span.Empty() || !s.CanSeal() {
		return SealTerms{}, ErrCutAgain
	}
	terms := SealTerms{contents.sealed.Cut, map[catalog.TableID]int64{}}
	for _, table := range contents.tables {
		terms.Before[table] = max(freed(keyspace.LayerOwner(table)), r.store.expired.Load().Of(keyspace.LayerOwner(table)))
	}
	return terms, nil
}

// unsealed reads the readings that a cut is of, in their layers.
type unsealed struct {
	terms SealTerms
	// Readings that have expired here or were deleted at or below purged are left out, and omitted notes that.
	expired expiry.Times
	purged  topology.Stamp
	omitted omissions
	// digest is of those that the cut's stamp shows, so it is the same whatever each replica has purged.
	digest segment.Digest
	visit  func(table catalog.TableID, sensor string, device keys.Key, times []int64, values []float64) error
}

type omissions map[catalog.TableID]command.Omission

func (all omissions) note(table catalog.TableID, before int64, deleted topology.Stamp) {
	table = keyspace.LayerOwner(table)
	old, found := all[table]
	if !found {
		old.Before = math.MinInt64
	}
	all[table] = command.Omission{Table: table, Before: max(old.Before, before), Deleted: max(old.Deleted, deleted)}
}

func (all omissions) list() []command.Omission {
	return slices.SortedFunc(maps.Values(all), func(a, b command.Omission) int { return cmp.Compare(a.Table, b.Table) })
}

func (u *unsealed) read(ctx context.Context, r *Range) error {
	// Another voter may have blocks that this replica lacks, also where memory has all that it knows of.
	if !r.Sealed().Covers(u.terms.Cut.Span) && r.history.Holed() {
		return scan.ErrHistoryMissing
	}
	v, err := r.Open(Read{Span: u.terms.Cut.Span, Stamp: u.terms.Cut.Stamp, sealing: true})
	if err != nil {
		return err
	}
	defer v.Close()
	if s := v.contents.sealed; s == nil || s.Cut != u.terms.Cut {
		return ErrCutAgain
	}
	u.purged = max(u.purged, min(r.store.erasableBelow(r.store.pins.floorOf(r)), u.terms.Cut.Stamp))
	u.expired = *r.store.expired.Load()
	var batches []batch
	if err := v.Batches(func(visited scan.Batch) error {
		batches = append(batches, *visited.(*batch))
		return nil
	}); err != nil {
		return err
	}
	// Batches can be read only during a visit. They go a line at a time, so that each of its sensor names lies together.
	err = v.Batches(func(scan.Batch) (err error) {
		for len(batches) > 0 && err == nil {
			n := 1
			for n < len(batches) && batches[n].group.Line.Prefix == batches[0].group.Line.Prefix {
				n++
			}
			err, batches = u.readLine(ctx, batches[:n]), batches[n:]
		}
		return err
	})
	// A view does not hold the columns' sealed times still. Only a seal raises them, which ends the cut first, or one of a range that follows this one.
	switch {
	case r.Retired():
		return ErrRetired
	case r.Sealed().Cut != u.terms.Cut:
		return ErrCutAgain
	}
	return err
}

func (u *unsealed) readLine(ctx context.Context, line []batch) error {
	for _, table := range line[0].view.contents.tables {
		var sensors []string
		for i := range line {
			sensors = append(sensors, line[i].Sensors(table)...)
		}
		slices.Sort(sensors)
		for _, sensor := range slices.Compact(sensors) {
			for i := range line {
				if err := cmp.Or(u.readColumn(&line[i], table, sensor), cpu.Yield(ctx)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (u *unsealed) readColumn(b *batch, table catalog.TableID, sensor string) error {
	position, found := slices.BinarySearch(b.Sensors(table), sensor)
	if !found {
		return nil
	}
	snapshot, column := b.layout.Table(table).Columns[position].Snapshot(), target{b.group.Line, b.layout, table, sensor}
	before, compared, label := u.expired.Of(keyspace.LayerOwner(table)), int64(math.MinInt64), fmt.Sprint(table, sensor)
	if time, listed := u.terms.Before[table]; listed && time < before {
		return ErrCutAgain
	} else if listed {
		compared = time
	}
	for device, name := range b.Devices() {
		slot, key := b.slot(int32(device)), b.group.Line.Device(name)
		window := scan.Window{From: snapshot.Sealed(slot) + 1, To: math.MaxInt64}
		if before > window.From {
			window.From = before
			u.omitted.note(table, before, 0)
		}
		row, layer, err := b.layerCorrections(column, slot)
		if err != nil {
			return err
		}
		var hidden, purged corrections.DeadTimes
		if row != nil {
			hidden, purged = row.Dead(layer, u.terms.Cut.Stamp), row.Dead(layer, u.purged)
			u.omitted.note(table, math.MinInt64, row.NewestThrough(layer, u.purged))
		}
		readErr := b.readPlain(table, position, int32(device), window, false, func(times []int64, values []float64) bool {
			for times, values := range hidden.Outside(times, values) {
				first, _ := slices.BinarySearch(times, compared)
				u.digest.Add(label, key, times[first:], values[first:])
			}
			for times, values := range purged.Outside(times, values) {
				if u.visit != nil && err == nil {
					err = u.visit(table, sensor, key, times, values)
				}
			}
			return err == nil
		})
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
	}
	return nil
}

// DigestUnsealed is a voter's share in a seal. Any goroutine may call it.
func (r *Range) DigestUnsealed(ctx context.Context, terms SealTerms) (segment.Digest, error) {
	u := unsealed{terms: terms, omitted: omissions{}}
	err := u.read(ctx, r)
	return u.digest, err
}

// WriteUnsealed writes the readings of a cut, less those that were deleted at or below purged. It returns the Seal to
// propose once the voters have found the same digest. Any goroutine may call it.
func (r *Range) WriteUnsealed(ctx context.Context, terms SealTerms, purged topology.Stamp, output Output) (*command.Sealing, segment.Digest, error) {
	writers := map[catalog.TableID]*segmentsWriter{}
	u := unsealed{terms: terms, purged: min(purged, terms.Cut.Stamp), omitted: omissions{}}
	u.visit = func(table catalog.TableID, sensor string, device keys.Key, times []int64, values []float64) error {
		if writers[table] == nil {
			writers[table] = &segmentsWriter{ctx: ctx, output: output, like: sealed.Entry{Table: table, Purged: u.purged}}
		}
		return writers[table].add(sensor, device, times, values)
	}
	err := u.read(ctx, r)
	seal := &command.Sealing{Kind: command.Seal, Span: terms.Cut.Span, Stamp: terms.Cut.Stamp, Omitted: u.omitted.list()}
	for _, table := range slices.Sorted(maps.Keys(writers)) {
		w := writers[table]
		if err == nil {
			err = w.finish()
		}
		w.abandon()
		seal.Added = append(seal.Added, w.entries...)
	}
	return seal, u.digest, err
}
