package archive

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// file is a segment.Source.
type file struct{ bytes.Buffer }

func (f *file) ReadFrames(_ segment.Ref, frames []byte, offset int64) error {
	copy(frames, f.Bytes()[offset:])
	return nil
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadsAreRightWhateverBecomesOfTheCache(t *testing.T) {
	var whole file
	random, w := rand.New(rand.NewPCG(1, 0)), segment.NewWriter(&whole, segment.NewID(), segment.Summarized)
	for at := range int64(400_000) {
		check(t, w.Add("s", keys.Device("p", "l", "d"), []int64{at}, []float64{random.Float64()}))
	}
	info, err := w.Finish()
	check(t, err)
	bucket, disk, room := t.TempDir(), vfs.NewMem(), int64(0)
	config := Config{Address: func(context.Context, segment.Bin) (string, error) { return bucket, nil }, FS: disk, Dir: "cache", Room: func() int64 { return room }}
	a, ref := Open(config), info.Ref
	ref.Bin = segment.ArchiveBin(0)
	// An object that is there already counts only if it is sound.
	check(t, os.WriteFile(filepath.Join(bucket, ref.ID.String()), whole.Bytes()[:blockBytes], 0o600))
	check(t, a.Upload(t.Context(), &whole, info.Ref, ref.Bin, func(int) error { return nil }))
	for range 500 {
		switch names, _ := disk.List(config.Dir); random.IntN(20) {
		case 0:
			a.Close()
			a = Open(config)
		case 1:
			room = random.Int64N(cacheShare*ref.Bytes) - ref.Bytes
			a.TrimCache()
		case 2:
			for _, name := range names {
				spoiled, err := disk.Create(disk.PathJoin(config.Dir, name), vfs.WriteCategoryUnspecified)
				check(t, err)
				_, _ = spoiled.Write(bytes.Clone(whole.Bytes()[:random.IntN(2*blockBytes)])) // Memory takes every write.
			}
		}
		offset := random.Int64N(ref.Bytes) / segment.FrameBytes * segment.FrameBytes
		frames := make([]byte, min(ref.Bytes-offset, segment.FrameBytes<<random.IntN(10)))
		if err := a.ReadFrames(ref, frames, offset); err != nil || !bytes.HasPrefix(whole.Bytes()[offset:], frames) {
			t.Fatalf("%d bytes from %d on are wrong: %v", len(frames), offset, err)
		}
	}
	room = -1 << 30
	if a.TrimCache(); a.CacheBytes() > blockBytes {
		t.Errorf("on a full disk, the cache has %d bytes", a.CacheBytes())
	}
}
