package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
)

// meteredFS counts the bytes that are read from its files.
type meteredFS struct {
	vfs.FS
	read atomic.Int64
}

type meteredFile struct {
	vfs.File
	read *atomic.Int64
}

func (fs *meteredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return meteredFile{file, &fs.read}, err
}

func (f meteredFile) ReadAt(into []byte, offset int64) (int, error) {
	f.read.Add(int64(len(into)))
	return f.File.ReadAt(into, offset)
}

// Many first reads at once must not overload a cluster. This counts their work, as the refusals would depend on the machine.
func TestAColdReadOfHalfAnHourCostsAboutAsLittleAsOneOfTheWhole(t *testing.T) {
	// bytesRead returns how much of the segments the first sum over some minutes of an hour reads.
	bytesRead := func(fromMinute, toMinute int64) int64 {
		const minute, hour = 60 * second, 3600 * second
		fs := &meteredFS{FS: vfs.Default}
		p := newPlantOn(t, fs, 100)
		p.now -= p.now % hour
		window := scan.Window{From: p.now + fromMinute*minute, To: p.now + toMinute*minute - 1}
		p.seal(t)
		p.run(time.Hour, 15*time.Minute)
		p.seal(t)
		p.run(time.Hour, 15*time.Minute)
		p.seal(t)
		p.run(time.Minute, 20*time.Second)
		check(t, save(p.Range))
		fs.read.Store(0)
		p.read(t, p.lineSpan(0), func(b scan.Batch) error {
			return b.Summarize(readingsTable, 0, allDevices(b), window, scan.NeedSum, make([]scan.Summary, len(b.Devices())))
		})
		return fs.read.Load()
	}
	whole, half := bytesRead(0, 60), bytesRead(15, 45)
	if whole == 0 {
		t.Fatal("no segment was read, so the history was not cold")
	}
	if half > 2*whole {
		t.Errorf("half an hour took %d bytes, and the whole %d", half, whole)
	}
}
