package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// filesWith lists the files under a path that have some bytes.
func filesWith(disk vfs.FS, path string, secret []byte) (found []string) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	defer must(file, err).Close()
	if !must(file.Stat()).IsDir() {
		if bytes.Contains(must(io.ReadAll(file)), secret) {
			return []string{path}
		}
		return nil
	}
	for _, name := range must(disk.List(path)) {
		found = append(found, filesWith(disk, disk.PathJoin(path, name), secret)...)
	}
	return found
}

// filesLeftWith lets all of a range's upkeep come due, closes its store, and lists the files that still have some bytes.
func filesLeftWith(t *testing.T, r *Range, stamp topology.Stamp, secret []byte) []string {
	disk := r.store.options.FS
	if len(filesWith(disk, "data", secret)) == 0 {
		t.Fatal("the bytes were never on the disk")
	}
	r.Forget(stamp + 2*erasePeriod)
	check(t, errors.Join(save(r), save(r), r.store.db.EraseFreed(t.Context()), r.store.Close()))
	return filesWith(disk, "data", secret)
}

func TestTheDeletedValueOfASilentSensorLeavesTheDisk(t *testing.T) {
	for _, leftMemory := range []bool{false, true} {
		w := startWorld(t, 1, true)
		r, readings := w.nodes[0].ranges[0], steady(deviceA, epoch, 2)
		readings[1].Value = math.Pi
		w.correct(sensorA, command.EncodeReadings(nil, readings[:1]))
		// Another group would keep the first checkpoint in use.
		w.correct(sensorA, command.EncodeReadings(nil, append(readings[1:], steady(keys.Device("z", "l", "d"), epoch, 5000)...)))
		if leftMemory {
			w.tend(r)
			r.Forget(w.stamp)
			r.Apply(w.stamp+1, command.Eviction{Span: r.span, Since: math.MaxInt64, ToDisk: true}.Encode(nil))
		}
		check(t, save(r))
		w.remove(1, 1, 1)
		if left := filesLeftWith(t, r, w.stamp, binary.LittleEndian.AppendUint64(nil, math.Float64bits(math.Pi))); len(left) > 0 {
			t.Errorf("the sensor left memory: %t, and its value is still in %v", leftMemory, left)
		}
		w.nodes[0].store = w.open(w.nodes[0].fs)
		expectCount(t, must(w.nodes[0].store.Recover())[0].Data.(*Range), w.stamp+2*erasePeriod, math.MinInt64, 5001)
		w.close()
	}
}

func TestNoSegmentGetsAReadingThatItsWriterHasBlanked(t *testing.T) {
	w := startWorld(t, 1, true)
	defer w.close()
	r := w.nodes[0].ranges[0]
	w.correct(sensorA, command.EncodeReadings(nil, []backend.Reading{{Table: readingsTable, Device: deviceA, Sensor: "s", Time: epoch, Value: 7}}))
	w.remove(0, 0, 1)
	w.stamp += 2 * erasePeriod
	r.Forget(w.stamp)
	w.proposeSealing(&command.Sealing{Kind: command.Cut, Span: r.span})
	seal, _, err := r.WriteUnsealed(t.Context(), must(r.SealTerms(r.store.expired.Load().Of)), 0, w.output())
	if check(t, err); len(seal.Added) > 0 || len(seal.Omitted) == 0 {
		t.Errorf("the seal is %+v", seal)
	}
}

// TestRandomHistoriesWithErasing leaps so far that replicas blank deleted readings, each at its own moments.
func TestRandomHistoriesWithErasing(t *testing.T) {
	runHistories(t, func(w *world) {
		if w.correctSome(); w.random.IntN(15) == 0 && len(w.prepared) == 0 {
			w.stamp += erasePeriod
			pick(w.random, pick(w.random, w.nodes).ranges).Forget(w.stamp)
		}
	})
}

func deleteSecretText(t *testing.T, restarts bool) (filesLeft []string) {
	const secret = "a text that must go"
	r := must(openOn(vfs.NewMem(), "data")).Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	writeTexts(r, 1, deviceA, 0, []string{secret})
	settledDisk(t, r)
	deleteWindow(r, 2, sensorA, scan.Window{From: epoch, To: epoch})
	reclaim(t, r, 2, 3)
	if restarts {
		check(t, errors.Join(save(r), r.store.Close()))
		r = must(must(openOn(r.store.options.FS, "data")).Recover())[0].Data.(*Range)
	}
	return filesLeftWith(t, r, 3, []byte(secret))
}

func TestASmallDictionaryThatNoReadingUsesLeavesTheDisk(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		if left := deleteSecretText(t, restarts); len(left) > 0 {
			t.Errorf("the store restarted: %t, and the text is still in %v", restarts, left)
		}
	}
}
