package storage

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pausing is a context that runs meanwhile when it is first asked whether it has ended.
type pausing struct {
	context.Context
	meanwhile func()
}

func (p pausing) Err() error {
	p.meanwhile()
	return nil
}

func TestExpirySparesWhatANewPieceIsGivenMeanwhile(t *testing.T) {
	const count, kept = 20_000, 5_000
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	appendReadings(r, 1, steady(deviceA, epoch, count))
	check(t, save(r))
	cutoff := epoch + (count-kept)*5*second
	var left, right *Range
	check(t, r.store.Expire(pausing{t.Context(), sync.OnceFunc(func() {
		left, right = splitAt(r, deviceB)
		appendReadings(right, 2, steady(deviceB, cutoff, kept))
		check(t, save(right))
	})}, readingsTable, cutoff))
	pieces := reopen(t, fs, left, right)
	expectCount(t, pieces[0], 2, cutoff, kept)
	expectCount(t, pieces[1], 2, cutoff, kept)
}
