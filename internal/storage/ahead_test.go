package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
)

// One replica writes nearly every row ahead of its save. It must agree with the other and with
// the model, also after it has crashed in between.
func TestRandomHistoriesWithRowsWrittenAhead(t *testing.T) {
	runHistories(t, func(w *world) {
		w.nodes[0].store.maxUnsaved = w.random.Int64N(2000)
		w.step()
		w.stamp++
		switch device, roll := pick(w.random, w.devices[:4]), w.random.IntN(100); {
		case roll < 15:
			w.rejectSome(device)
		case roll < 35:
			w.changeRejected(device)
		case roll < 38:
			w.forgetRejected(device)
		}
		for _, view := range append(slices.Clone(w.nodes[0].held), w.openSome(pick(w.random, w.nodes[0].ranges))) {
			w.verifyRejected(view)
			if !slices.Contains(w.nodes[0].held, view) {
				view.Close()
			}
		}
	})
}

func TestACrashTakesBackTheRowsThatWentAheadOfASave(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	check(t, save(r))
	r.store.maxUnsaved = 0
	texts := numberedTexts(200, func(i int) int { return i })
	replay := func(r *Range) {
		expect(t, r, 2, change(command.Commit, request(2, deviceA), mutation(deviceA, 1, 2), mutation(deviceB, 0, 3)), command.Done)
		expect(t, r, 3, change(command.Commit, request(3, deviceA), mutation(deviceA, 2, 4)), command.Done)
		writeTexts(r, 3, deviceA, 0, texts)
	}
	replay(r)
	// Any other range's save makes them durable.
	check(t, r.store.writer.Submit(writer.NewJob(nil))())
	if keysOnDisk(r.store, keyspace.KindUndo) == 0 {
		t.Fatal("no row went ahead")
	}

	restarted := reopen(t, fs)[0]
	expectRows(t, restarted, 3, nil, 1)
	replay(restarted)
	expectTexts(t, restarted, 3, deviceA, 0, texts)

	saved := reopen(t, fs, r)[0]
	expectRows(t, saved, 3, nil, 4, 3)
	expectTexts(t, saved, 3, deviceA, 0, texts)
	if left := keysOnDisk(r.store, keyspace.KindUndo); left > 0 {
		t.Errorf("a save left %d undo records", left)
	}
}
