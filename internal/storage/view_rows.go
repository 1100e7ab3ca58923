package storage

import (
	"bytes"
	"iter"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
)

const (
	// cachedBytes bounds a group's table in the cache.
	cachedBytes = 8 << 20
	// Rows from the disk come in pieces that double in size, so a reader that stops early reads little.
	firstPieceBytes = 2 << 10
	pieceBytes      = 128 << 10
	// A batch with fewer than one in narrowShare of its group's devices is narrow.
	narrowShare = 4
)

var _ scan.DerivingBatch = (*batch)(nil)

// wholeTable returns the cached table if it has exactly the batch's rows, or nil.
func (b *batch) wholeTable(table catalog.TableID) *rows.Table {
	if b.first > 0 || b.end < len(b.layout.Names) || b.view.checkTable(table) != nil {
		return nil
	}
	if t := b.group.Rows.Get(table, b.view.stamp, b.end); t != nil && len(t.Intents) == 0 {
		return t
	}
	return nil
}

func (b *batch) Derived(table catalog.TableID, key scan.DerivedKey) (value scan.DerivedValue, wanted bool) {
	if t := b.wholeTable(table); t != nil {
		if r := &b.reading; r.derivedCount < len(r.derived) {
			r.derived[r.derivedCount] = derivedRead{table, key.Hash}
			r.derivedCount++
		}
		return t.Derived(key)
	}
	return nil, false
}

func (b *batch) KeepDerived(table catalog.TableID, key scan.DerivedKey, value scan.DerivedValue, bytes int) {
	if t := b.wholeTable(table); t != nil {
		b.view.store.rowCache.KeepDerived(&b.group.Rows, t, key, value, bytes)
	}
}

func (b *batch) ScanRows(table catalog.TableID, visit func(scan.Rows) bool) error {
	if err := b.view.checkTable(table); err != nil {
		return err
	}
	b.reading.rows = true
	cache, devices := &b.group.Rows, len(b.layout.Names)
	if t := cache.Get(table, b.view.stamp, devices); t != nil && len(t.Intents) == 0 {
		b.visitCached(t, b.first, b.end, visit)
		return nil
	}
	var scratch [scan.MaxBatchDevices]rows.Validity
	base, valid := cache.Base(table, devices, scratch[:0])
	if b.shouldBuild(table, base, valid) {
		built, err := b.buildGroup(table, base, valid, cachedBytes)
		if err != nil {
			return err
		}
		if built != nil && len(built.Intents) == 0 {
			b.visitCached(built, b.first, b.end, visit)
			return nil
		}
	}
	for first, more := b.first, true; first < b.end && more; {
		end, cached := b.runOf(valid, first, b.end)
		var err error
		if cached {
			more = b.visitCached(base, first, end, visit)
		} else if more, err = b.visitStored(table, first, end, visit); err != nil {
			return err
		}
		first = end
	}
	return nil
}

// keyspace.RunOf returns the end of the run of devices, from first, that a cached table all shows
// rightly or all wrongly, and which of the two. valid is empty if there is no table.
func (b *batch) runOf(valid []rows.Validity, first, limit int) (end int, cached bool) {
	if len(valid) == 0 {
		return limit, false
	}
	cached = valid[first].Holds(b.view.stamp)
	for end = first + 1; end < limit && valid[end].Holds(b.view.stamp) == cached; {
		end++
	}
	return end, cached
}

// shouldBuild reports whether the group's table should be brought up to date. If not, the
// devices that base lacks are read from the disk, and forgotten.
func (b *batch) shouldBuild(table catalog.TableID, base *rows.Table, valid []rows.Validity) bool {
	cache, devices := &b.group.Rows, len(b.layout.Names)
	if end, cached := b.runOf(valid, b.first, b.end); cached && end == b.end {
		return false
	}
	// An older table would not be kept, and one that is current can only have intents.
	if base != nil && (base.NewerThan(b.view.stamp) || cache.Get(table, b.view.stamp, devices) != nil) {
		return false
	}
	return !cache.Large(table) && (narrowShare*(b.end-b.first) >= devices || cache.NoteMiss())
}

// visitCached visits the group's devices from first up to end, and returns false to stop.
func (b *batch) visitCached(t *rows.Table, first, end int, visit func(scan.Rows) bool) (more bool) {
	scratch := take(&b.view.spareRows)
	part := t.Slice(b.first, first, end, scratch)
	more = len(part.Device) == 0 || visit(part)
	b.view.spareRows = append(b.view.spareRows, scratch)
	return more
}

// visitStored is visitCached for rows that are read from the disk.
func (b *batch) visitStored(table catalog.TableID, first, end int, visit func(scan.Rows) bool) (more bool, err error) {
	size, more, err := b.visitRuns(table, slices.Values([]keyRun{b.devicesRun(table, first-b.first, end-b.first)}), visit)
	if more && end-first == len(b.layout.Names) {
		b.group.Rows.SetLarge(table, size > cachedBytes)
	}
	return more, err
}

// devicesRun returns the keys of the batch's devices from first up to end.
func (b *batch) devicesRun(table catalog.TableID, first, end int) keyRun {
	l, names, prefix := b.group.Line, b.Devices(), slices.Clip(keyspace.RowPrefix(b.group.Shelf, table))
	return keyRun{l.AppendDevice(prefix, names[first]), keyspace.AppendBound(prefix, l.Device(names[end-1]).Next())}
}

// visitRuns visits stored rows a piece at a time. It returns their size, and false to stop.
func (b *batch) visitRuns(table catalog.TableID, runs iter.Seq[keyRun], visit func(scan.Rows) bool) (size int, more bool, err error) {
	newPiece := func() *rows.Builder { return rows.NewBuilder(table, b.end-b.first, b.view.stamp, b.view.known) }
	builder, limit := newPiece(), firstPieceBytes
	for run := range runs {
		for {
			if run.from, err = b.addRows(builder, table, run, limit); err != nil {
				return size, false, err
			}
			if run.from == nil {
				break
			}
			size += builder.Bytes()
			more, err = visitPiece(builder, visit)
			if !more {
				return size, false, err
			}
			builder, limit = newPiece(), min(2*limit, pieceBytes)
		}
	}
	more, err = visitPiece(builder, visit)
	return size + builder.Bytes(), more, err
}

func visitPiece(builder *rows.Builder, visit func(scan.Rows) bool) (more bool, err error) {
	piece := builder.Finish()
	err = unknownIntents(piece.Intents)
	return err == nil && (len(piece.Device) == 0 || visit(piece.Rows)), err
}

// unknownIntents returns an error that names the intents' requests, if there are any.
func unknownIntents(intents []rows.Intent) error {
	var requests []command.Request
	for _, intent := range intents {
		requests = union(requests, intent.Request)
	}
	if requests == nil {
		return nil
	}
	return &command.IntentError{Requests: requests}
}

// buildGroup caches and returns the whole group's table, or nil if that passes limit bytes. It reads
// only the devices that base, which may be nil, does not show rightly.
func (b *batch) buildGroup(table catalog.TableID, base *rows.Table, valid []rows.Validity, limit int) (*rows.Table, error) {
	v := b.view
	whole := batch{view: v, group: b.group, layout: b.layout, end: len(b.layout.Names)}
	builder := rows.NewBuilder(table, whole.end, v.stamp, nil)
	if base != nil {
		builder.Rebase(base)
	}
	for first := 0; first < whole.end; {
		end, cached := b.runOf(valid, first, whole.end)
		if cached {
			builder.Copy(first, end, valid)
		} else if resume, err := whole.addRows(builder, table, whole.devicesRun(table, first, end), limit); err != nil {
			return nil, err
		} else if resume != nil {
			b.group.Rows.SetLarge(table, limit == cachedBytes)
			return nil, nil
		}
		first = end
	}
	built := builder.Finish()
	v.store.rowCache.Put(&b.group.Rows, built, v.contents.change)
	return built, nil
}

// addRows reads a run of the batch's keys. If the builder passes limit bytes, it stops and
// returns the key at which to resume.
func (b *batch) addRows(builder *rows.Builder, table catalog.TableID, run keyRun, limit int) (resume []byte, err error) {
	if !slices.Contains(b.view.contents.tables, table) {
		return nil, nil
	}
	l, names, device, before := b.group.Line, b.Devices(), 0, 0
	err = b.view.scanAlike(run.from, run.end, func(key, chain []byte) (bool, error) {
		if before = builder.Rows(); builder.Bytes() > limit {
			resume = bytes.Clone(key)
			return false, nil
		}
		if !l.Global() {
			name, _, _ := bytes.Cut(key[keyspace.RowPrefixLength+len(l.Prefix):], []byte{0})
			for names[device] < string(name) {
				device++
			}
			// The disk may hold a device that was added after the view's stamp.
			if names[device] != string(name) {
				return true, nil
			}
		}
		spilled, err := builder.Add(int32(device), chain)
		if spilled {
			err = b.addSpilled(builder, int32(device), keyspace.ParseRowKey(key))
		}
		return true, err
	}, func(times []int64, values []float64) {
		if builder.Rows() > before {
			builder.RepeatReading(times, values)
		}
	})
	return resume, err
}
