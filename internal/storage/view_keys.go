package storage

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rows"
)

// ScanKeys uses the cache if that has the device with little patching, or if many devices are read. Otherwise it seeks.
func (b *batch) ScanKeys(read scan.RowRead, ranges []scan.KeyRange, backward bool, visit func(scan.Rows) bool) error {
	cache := &b.group.Rows
	if len(read.Devices) > 1 && !cache.Large(read.Table, read.Columns) {
		return b.ScanRows(read, visit)
	}
	if err := b.view.checkTable(read.Table); err != nil {
		return err
	}
	l, only := b.ledger(read.Table), b.first+int(read.Devices[0])
	t := tableWith(l, read.Columns)
	if t != nil && len(read.Devices) == 1 {
		// A changed device may come in several pieces, which would be in the wrong order for a backward read.
		const mostPatchedRows = 256
		if !l.Between(t.Stamp(), b.view.stamp, read.Columns).Has(only) || !backward && t.Count(only) <= mostPatchedRows {
			return b.visitLedger(l, read, only, only+1, visit)
		}
	}
	size, err := b.seekKeys(read, ranges, backward, visit)
	if err != nil || !b.mayBuild(l, read) {
		return err
	}
	const seekBytes = 512
	if t != nil {
		if b.view.stamp > t.Stamp() && t.NoteDetours(1+size/seekBytes) {
			_, err = b.patchGroup(l, read.Table)
		}
	} else if worth := cache.NoteSeeks(size + seekBytes*len(read.Devices)*len(ranges)); worth > 0 {
		_, err = b.buildGroup(l, read, min(worth, cachedBytes))
	}
	return err
}

// seekKeys returns the size of the rows that it read.
func (b *batch) seekKeys(read scan.RowRead, ranges []scan.KeyRange, backward bool, visit func(scan.Rows) bool) (size int, err error) {
	if isEmpty := func(r scan.KeyRange) bool { return r.From >= r.End }; slices.ContainsFunc(ranges, isEmpty) {
		ranges = slices.DeleteFunc(slices.Clone(ranges), isEmpty)
	}
	var failure error
	runs := func(yield func(keyRun) bool) {
		for i, more := 0, true; i < len(read.Devices) && more; i++ {
			device := int(read.Devices[i])
			more, failure = b.view.eachRun(slices.Clip(b.devicesRun(read.Table, device, device+1).from), ranges, yield)
		}
	}
	if backward {
		size, err = b.visitRunsBackward(read, slices.Collect(runs), visit)
	} else {
		size, _, err = b.visitRuns(read, runs, visit)
	}
	return size, cmp.Or(err, failure)
}

// eachRun yields the keys of one device in some ranges, none of which is empty, and returns false to stop. Many ranges are mostly other devices',
// so it skips those that lie before the next stored key. It looks for that ever less often while none do.
func (v *View) eachRun(prefix []byte, ranges []scan.KeyRange, yield func(keyRun) bool) (more bool, _ error) {
	const fewRanges = 4
	for pause, blind := 1, 0; len(ranges) > 0; ranges, blind = ranges[1:], blind-1 {
		if blind <= 0 && len(ranges) > fewRanges {
			next := scan.AfterKeys
			err := v.scanChains(append(prefix, ranges[0].From...), append(prefix, ranges[len(ranges)-1].End...), func(key, _ []byte) (bool, error) {
				next = string(key[len(prefix):])
				return false, nil
			})
			empty := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > next })
			if ranges = ranges[empty:]; err != nil || len(ranges) == 0 {
				return err == nil, err
			}
			if pause *= 2; empty > 0 {
				pause = 1
			}
			blind = pause
		}
		if !yield(keyRun{append(prefix, ranges[0].From...), append(prefix, ranges[0].End...)}) {
			return false, nil
		}
	}
	return true, nil
}

// visitRunsBackward reads ever longer stretches from the end, each of them forward.
func (b *batch) visitRunsBackward(read scan.RowRead, runs []keyRun, visit func(scan.Rows) bool) (size int, _ error) {
	const mostRows = 1024
	builder, count := rows.NewBuilder(read.Columns, b.view.stamp, b.view.known), 2
	defer builder.Release()
	for _, run := range slices.Backward(runs) {
		for !bytes.Equal(run.from, run.end) {
			start, err := b.view.keyBefore(run, count)
			if err != nil {
				return size, err
			}
			builder.Reset()
			if _, err := b.addRows(builder, read.Table, keyRun{start, run.end}, math.MaxInt); err != nil {
				return size, err
			}
			size += builder.Bytes()
			if builder.Bytes() < pieceBytes/2 {
				count = min(2*count, mostRows)
			}
			if more, err := visitPiece(builder, visit); !more {
				return size, err
			}
			run.end = start
		}
	}
	return size, nil
}

// keyBefore returns where about the last count chains of a run start.
func (v *View) keyBefore(run keyRun, count int) ([]byte, error) {
	overlay := v.contents.rows.Overlay()
	iterator, err := v.newIterator(nil)
	if err != nil {
		return nil, err
	}
	start, err := overlay.Before(iterator, run.from, run.end, count)
	if err = errors.Join(err, iterator.Close()); err != nil {
		return nil, v.store.db.ReadFailed(err)
	}
	return start, nil
}
