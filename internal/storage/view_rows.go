package storage

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/values/catalog"
)

const (
	// cachedBytes bounds a group's table in the cache.
	cachedBytes = 8 << 20
	// Rows from the disk come in pieces that double in size, so a reader that stops early reads little.
	firstPieceBytes = 2 << 10
	pieceBytes      = 128 << 10
	// A read of fewer than one in narrowShare of a group's devices is narrow.
	narrowShare = 4
)

var _ scan.DerivingBatch = (*batch)(nil)

// ledger returns what is cached of a table for the view's stamp, or nil.
func (b *batch) ledger(table catalog.TableID) *rows.Ledger {
	return b.group.Rows.Ledger(table, b.view.stamp, len(b.layout.Names))
}

// wholeLedger is ledger for a batch that has all of its group's devices.
func (b *batch) wholeLedger(table catalog.TableID) *rows.Ledger {
	if b.first > 0 || b.end < len(b.layout.Names) || b.view.checkTable(table) != nil {
		return nil
	}
	return b.ledger(table)
}

func (b *batch) Derived(read scan.RowRead, key scan.DerivedKey) scan.Derived {
	l := b.wholeLedger(read.Table)
	if l == nil {
		return scan.Derived{}
	}
	if r := &b.reading; r.derivedCount < len(r.derived) {
		r.derived[r.derivedCount] = derivedRead{read.Table, key.Hash}
		r.derivedCount++
	}
	return b.group.Rows.Derived(l, read.Columns, key, b.view.stamp)
}

func (b *batch) KeepDerived(read scan.RowRead, key scan.DerivedKey, value scan.DerivedValue, bytes int) {
	if l := b.wholeLedger(read.Table); l != nil {
		b.view.store.rowCache.KeepDerived(&b.group.Rows, l, read, key, b.view.stamp, value, bytes)
	}
}

// tableWith returns a ledger's table if that has some columns, or nil.
func tableWith(l *rows.Ledger, columns scan.Columns) *rows.Table {
	if l == nil || l.Table == nil || !l.Table.Decoded().Covers(columns) {
		return nil
	}
	return l.Table
}

func (b *batch) ScanRows(read scan.RowRead, visit func(scan.Rows) bool) error {
	if err := b.view.checkTable(read.Table); err != nil {
		return err
	}
	b.reading.rows = true
	first, end, count := b.first, b.end, b.end-b.first
	if len(read.Devices) > 0 {
		first, end, count = b.first+int(read.Devices[0]), b.first+int(read.Devices[len(read.Devices)-1])+1, len(read.Devices)
	}
	l := b.ledger(read.Table)
	if tableWith(l, read.Columns) != nil {
		return b.visitLedger(l, read, first, end, visit)
	}
	if b.mayBuild(l, read) && (narrowShare*count >= len(b.layout.Names) || b.group.Rows.NoteMiss()) {
		switch l, built, err := b.loadGroup(read); {
		case err != nil:
			return err
		case l != nil:
			return b.visitLedger(l, read, first, end, visit)
		case built != nil && len(built.Intents) == 0:
			b.visitCached(built, first, end, visit)
			return nil
		}
	}
	size, more, err := b.visitRuns(read, b.runsOf(read, first, end), visit)
	if more && count == len(b.layout.Names) {
		b.group.Rows.SetLarge(read.Table, read.Columns, size > cachedBytes)
	}
	return err
}

// runsOf returns the keys of a read's devices, which lie among the group's from first up to end.
func (b *batch) runsOf(read scan.RowRead, first, end int) iter.Seq[keyRun] {
	return func(yield func(keyRun) bool) {
		if len(read.Devices) == 0 || narrowShare*len(read.Devices) >= end-first {
			yield(b.devicesRun(read.Table, first-b.first, end-b.first))
			return
		}
		for _, device := range read.Devices {
			if !yield(b.devicesRun(read.Table, int(device), int(device)+1)) {
				return
			}
		}
	}
}

// visitLedger visits the group's devices from first up to end. Those that have changed since the ledger's table are
// patched for this reader alone, until that has cost as much as a new table.
func (b *batch) visitLedger(l *rows.Ledger, read scan.RowRead, first, end int, visit func(scan.Rows) bool) (err error) {
	b.group.Rows.UseTables()
	t, stamp := l.Table, b.view.stamp
	stale, detours := l.Between(t.Stamp(), stamp, read.Columns), 0
	isRead := func(device int) bool {
		_, found := slices.BinarySearch(read.Devices, int32(device-b.first))
		return found || len(read.Devices) == 0
	}
	for device := stale.Next(first); device < end; device = stale.Next(device + 1) {
		if isRead(device) {
			detours++
		}
	}
	if stamp > t.Stamp() && (detours > 0 && t.NoteDetours(detours) || l.IsFarBehind(stamp)) {
		if newer, err := b.patchGroup(l, read.Table); err != nil {
			return err
		} else if newer != nil && len(newer.Intents) == 0 {
			t, stale = newer, scan.DeviceSet{}
		}
	}
	for more := true; first < end && more; first++ {
		next := min(stale.Next(first), end)
		if more = next == first || b.visitCached(t, first, next, visit); more && next < end && isRead(next) {
			more, err = b.visitPatched(l, read, next, visit)
		}
		first = next
	}
	return err
}

// visitCached visits the group's devices from first up to end, and returns false to stop.
func (b *batch) visitCached(t *rows.Table, first, end int, visit func(scan.Rows) bool) (more bool) {
	scratch := take(&b.view.spareRows)
	part := t.Slice(b.first, first, end, scratch)
	more = len(part.Device) == 0 || visit(part)
	b.view.spareRows = append(b.view.spareRows, scratch)
	return more
}

// visitPatched is visitCached for a device that the ledger's table does not show rightly.
func (b *batch) visitPatched(l *rows.Ledger, read scan.RowRead, device int, visit func(scan.Rows) bool) (more bool, err error) {
	builder := rows.NewBuilder(read.Columns, b.view.stamp, b.view.known)
	defer builder.Release()
	if done, err := builder.Patch(l, device, b.first); err != nil {
		return false, err
	} else if done {
		return visitPiece(builder, visit)
	}
	_, more, err = b.visitRuns(read, slices.Values([]keyRun{b.devicesRun(read.Table, device-b.first, device-b.first+1)}), visit)
	return more, err
}

// devicesRun returns the keys of the batch's devices from first up to end.
func (b *batch) devicesRun(table catalog.TableID, first, end int) keyRun {
	l, names, prefix := b.group.Line, b.Devices(), slices.Clip(keyspace.RowPrefix(b.group.Shelf, table))
	return keyRun{l.AppendDevice(prefix, names[first]), keyspace.AppendBound(prefix, l.Device(names[end-1]).Next())}
}

// visitRuns visits stored rows a piece at a time. It returns their size, and false to stop.
func (b *batch) visitRuns(read scan.RowRead, runs iter.Seq[keyRun], visit func(scan.Rows) bool) (size int, more bool, err error) {
	builder, limit := rows.NewBuilder(read.Columns, b.view.stamp, b.view.known), firstPieceBytes
	defer builder.Release()
	for run := range runs {
		for {
			if run.from, err = b.addRows(builder, read.Table, run, limit); err != nil {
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
			builder.Reset()
			limit = min(2*limit, pieceBytes)
		}
	}
	more, err = visitPiece(builder, visit)
	return size + builder.Bytes(), more, err
}

// visitPiece fails with the requests of the intents that the builder has left out, if there are any.
func visitPiece(builder *rows.Builder, visit func(scan.Rows) bool) (more bool, err error) {
	piece, intents := builder.Piece()
	if len(intents) == 0 {
		return len(piece.Device) == 0 || visit(piece), nil
	}
	var requests []command.Request
	for _, request := range intents {
		requests = union(requests, request)
	}
	return false, &command.IntentError{Requests: requests}
}

// keptColumns returns those of a read, and those that a ledger's table has already. The ledger may be nil.
func keptColumns(l *rows.Ledger, read scan.RowRead) scan.Columns {
	if l == nil {
		return read.Columns
	}
	return read.Columns | l.Table.Decoded()
}

// mayBuild reports whether the cache would keep what buildGroup makes.
func (b *batch) mayBuild(l *rows.Ledger, read scan.RowRead) bool {
	cache := &b.group.Rows
	return !cache.IsAhead(read.Table, b.view.stamp, len(b.layout.Names)) && !cache.Large(read.Table, keptColumns(l, read))
}

// wholeGroup returns a batch of all the group's devices.
func (b *batch) wholeGroup() *batch {
	return &batch{view: b.view, group: b.group, layout: b.layout, end: len(b.layout.Names)}
}

// loadGroup is buildGroup once for all the readers who come together. Those who have waited get the ledger in place of a table.
func (b *batch) loadGroup(read scan.RowRead) (_ *rows.Ledger, built *rows.Table, err error) {
	const mostWaits, patience = 2, 100 * time.Millisecond
	cache, l := &b.group.Rows, b.ledger(read.Table)
	for range mostWaits {
		other := cache.StartLoading()
		if other == nil {
			defer cache.EndLoading()
			built, err = b.buildGroup(l, read, cachedBytes)
			return nil, built, err
		}
		b.view.blocks.Await(other, patience)
		if l = b.ledger(read.Table); tableWith(l, read.Columns) != nil {
			return l, nil, nil
		} else if !b.mayBuild(l, read) {
			break
		}
	}
	return nil, nil, nil
}

// buildGroup reads the whole group's table from the disk, caches it and returns it. It returns nil if that passes limit bytes.
func (b *batch) buildGroup(l *rows.Ledger, read scan.RowRead, limit int) (*rows.Table, error) {
	v, whole, columns := b.view, b.wholeGroup(), keptColumns(l, read)
	v.store.rowCache.Expect(&b.group.Rows, read.Table, whole.end)
	builder := rows.NewLastingBuilder(columns, v.stamp, rowtxn.HasPacks(v.contents.tables, read.Table))
	defer builder.Release()
	if resume, err := whole.addRows(builder, read.Table, whole.devicesRun(read.Table, 0, whole.end), limit); err != nil {
		return nil, err
	} else if resume != nil {
		b.group.Rows.SetLarge(read.Table, columns, limit == cachedBytes)
		return nil, nil
	}
	return v.store.rowCache.Put(&b.group.Rows, read.Table, whole.end, builder, true, v.contents.change), nil
}

// patchGroup brings a ledger's table up to the view's stamp, caches it and returns it. It returns nil if that is too large.
func (b *batch) patchGroup(l *rows.Ledger, table catalog.TableID) (*rows.Table, error) {
	v, whole, base := b.view, b.wholeGroup(), l.Table
	if b.group.Rows.Large(table, base.Decoded()) {
		return nil, nil
	}
	builder := rows.NewLastingBuilder(base.Decoded(), v.stamp, !base.IsKeyed() || rowtxn.HasPacks(v.contents.tables, table))
	defer builder.Release()
	stale := l.Between(base.Stamp(), v.stamp, base.Decoded())
	for first := 0; first < whole.end; first++ {
		next := min(stale.Next(first), whole.end)
		builder.Copy(base, first, next)
		if first = next; next == whole.end {
			break
		}
		done, err := builder.Patch(l, next, 0)
		if !done && err == nil {
			_, err = whole.addRows(builder, table, whole.devicesRun(table, next, next+1), cachedBytes)
		}
		if err != nil {
			return nil, err
		}
		if builder.Bytes() > cachedBytes {
			b.group.Rows.SetLarge(table, base.Decoded(), true)
			return nil, nil
		}
	}
	return v.store.rowCache.Put(&b.group.Rows, table, whole.end, builder, false, v.contents.change), nil
}

// addRows reads a run of the batch's keys. If the builder passes limit bytes, it stops and
// returns the key at which to resume.
func (b *batch) addRows(builder *rows.Builder, table catalog.TableID, run keyRun, limit int) (resume []byte, err error) {
	if !slices.Contains(b.view.contents.tables, table) {
		return nil, nil
	}
	l, names, device, before := b.group.Line, b.Devices(), 0, 0
	global := l.Global()
	err = b.view.scanAlike(run.from, run.end, func(key, chain []byte) (bool, error) {
		if before = builder.Rows(); builder.Bytes() > limit {
			resume = bytes.Clone(key)
			return false, nil
		}
		own := key[keyspace.RowPrefixLength+len(l.Prefix):]
		if !global {
			name := own[:bytes.IndexByte(own, 0)]
			if names[device] != string(name) {
				for names[device] < string(name) {
					device++
				}
				// The disk may hold a device that was added after the view's stamp.
				if names[device] != string(name) {
					return true, nil
				}
			}
			own = own[len(name)+1:]
		}
		spilled, err := builder.Add(int32(device), own, chain)
		if spilled {
			err = cmp.Or(err, b.addSpilled(builder, int32(device), keyspace.ParseRowKey(key)))
		}
		return true, err
	}, func(times []int64, values []float64) {
		if builder.Rows() > before {
			builder.RepeatReading(times, values)
		}
	})
	return resume, err
}
