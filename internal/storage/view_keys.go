package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
)

// ScanKeys uses the cache if that is current, or if many devices are read. Otherwise it seeks,
// since after any write a large table would have to be read whole to be cached again.
func (b *batch) ScanKeys(table catalog.TableID, devices []int32, ranges []scan.KeyRange, backward bool, visit func(scan.Rows) bool) error {
	cache, count := &b.group.Rows, len(b.layout.Names)
	if len(devices) > 1 && !cache.Large(table) {
		return b.ScanRows(table, visit)
	}
	if err := b.view.checkTable(table); err != nil {
		return err
	}
	var scratch [scan.MaxBatchDevices]rows.Validity
	base, valid := cache.Base(table, count, scratch[:0])
	if only := b.first + int(devices[0]); len(devices) == 1 && base != nil && valid[only].Holds(b.view.stamp) {
		b.visitCached(base, only, only+1, visit)
		return nil
	}
	size, err := b.seekKeys(table, devices, ranges, backward, visit)
	if err != nil || cache.Large(table) || base != nil && base.NewerThan(b.view.stamp) {
		return err
	}
	const seekBytes = 512
	if worth := cache.NoteSeeks(size + seekBytes*len(devices)*len(ranges)); worth > 0 {
		_, err = b.buildGroup(table, base, valid, min(worth, cachedBytes))
	}
	return err
}

// seekKeys returns the size of the rows that it read.
func (b *batch) seekKeys(table catalog.TableID, devices []int32, ranges []scan.KeyRange, backward bool, visit func(scan.Rows) bool) (size int, err error) {
	runs := func(yield func(keyRun) bool) {
		for _, device := range devices {
			prefix := slices.Clip(b.devicesRun(table, int(device), int(device)+1).from)
			for _, r := range ranges {
				if r.From < r.End && !yield(keyRun{append(prefix, r.From...), append(prefix, r.End...)}) {
					return
				}
			}
		}
	}
	if backward {
		return b.visitRunsBackward(table, slices.Collect(runs), visit)
	}
	size, _, err = b.visitRuns(table, runs, visit)
	return size, err
}

// visitRunsBackward reads ever longer stretches from the end, each of them forward.
func (b *batch) visitRunsBackward(table catalog.TableID, runs []keyRun, visit func(scan.Rows) bool) (size int, _ error) {
	const mostRows = 1024
	count := 2
	for _, run := range slices.Backward(runs) {
		for !bytes.Equal(run.from, run.end) {
			start, err := b.view.keyBefore(run, count)
			if err != nil {
				return size, err
			}
			builder := rows.NewBuilder(table, b.end-b.first, b.view.stamp, b.view.known)
			if _, err := b.addRows(builder, table, keyRun{start, run.end}, math.MaxInt); err != nil {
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
