package retention

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/values/catalog"
)

const frozenVersion = 1

// wholeParts remembers how far all of a node's replicas have had the frozen parts. A part does not say where it
// ends, and an absent one leaves no trace, so nothing else tells a recovery what its survivor has missed.
type wholeParts struct {
	times atomic.Pointer[catalog.FrozenTimes]
	// The rest belongs to the job.
	file  durable.File
	saved catalog.FrozenTimes
}

// LoadWhole reads the file in which the node keeps what Whole returns. If it fails, nothing is known.
func (e *Expirer) LoadWhole(disk vfs.FS, path string) error {
	w := &e.whole
	w.file = durable.File{FS: disk, Path: path, Version: frozenVersion}
	encoded, err := w.file.Read()
	if err == nil {
		err = json.Unmarshal(encoded, &w.saved)
	}
	if w.times.Store(new(w.saved)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// follow takes the newest catalog, and frozenHere.reached.
func (w *wholeParts) follow(current, reached *catalog.Catalog) error {
	times := *w.times.Load()
	if reached != nil && reached.Mended == current.Mended {
		times = catalog.FrozenTimes{}
		for id, state := range reached.Freezes {
			times[id] = state.Before
		}
	}
	// The node may be given a replica of any range that is being mended.
	for _, m := range current.Mendings {
		times = times.Min(m.Whole)
	}
	if w.times.Store(&times); maps.Equal(times, w.saved) {
		return nil
	}
	encoded, err := json.Marshal(times)
	if err == nil {
		err = w.file.Write(encoded)
	}
	if err == nil {
		w.saved = times
	}
	return err
}

// Whole implements recovery.Rollups.
func (e *Expirer) Whole() catalog.FrozenTimes { return *e.whole.times.Load() }
