package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func open(t testing.TB, options Options) (*Log, Findings, []string) {
	t.Helper()
	var batches []string
	log, findings, err := Open(options, func(payload []byte) error {
		batches = append(batches, string(payload))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log, findings, batches
}

func onDisk(t testing.TB) Options {
	return Options{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "log"), SegmentBytes: 100, Salt: 7, Identify: IdentifyFile}
}

func appendSome(t *testing.T, log *Log, count int) (batches []string) {
	t.Helper()
	for range count {
		batches = append(batches, fmt.Sprintf("the batch at position %d", log.Next()))
		if err := log.Append([]byte(batches[len(batches)-1])); err != nil {
			t.Fatal(err)
		}
	}
	return batches
}

func segmentPaths(t *testing.T, options Options) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(options.Dir, "*"+segmentSuffix))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func release(log *Log, keep Position) error {
	if remove := log.Release(keep); remove != nil {
		return remove()
	}
	return nil
}

func TestBatchesSurviveReopeningUntilReleased(t *testing.T) {
	options := onDisk(t)
	var want []string
	for range 3 {
		log, findings, got := open(t, options)
		if findings != (Findings{}) || !slices.Equal(got, want) {
			t.Fatalf("found %+v and %q, want %q", findings, got, want)
		}
		want = append(want, appendSome(t, log, 7)...)
	}
	log, _, _ := open(t, options)
	must(t, release(log, 12))
	_, findings, got := open(t, options)
	if findings != (Findings{}) || !slices.Equal(got, want[10:]) {
		t.Fatalf("found %+v and %q, want the file with batch 12 and all later ones", findings, got)
	}
}

// A power cut at any file operation keeps every batch whose Append returned, and
// is never taken for damage.
func TestPowerCutAtEveryOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewCrashableMem()
	payload := func(position Position) string { return fmt.Sprint(position, strings.Repeat(" padding", 1200)) }
	var acknowledged Position
	cuts := 0
	check := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 50, 100} {
			cuts++
			clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			log, findings, got := open(t, Options{FS: clone, Dir: "/log", SegmentBytes: 1})
			if findings.Damage != nil || log.Next() <= acknowledged || len(got) > 0 && got[len(got)-1] != payload(log.Next()-1) {
				t.Fatalf("after batch %d: found %+v, next is %d", acknowledged, findings, log.Next())
			}
			next := log.Next()
			must(t, log.Append([]byte("after the cut")))
			log, findings, _ = open(t, Options{FS: clone, Dir: "/log"})
			if findings.Damage != nil || log.Next() != next+1 {
				t.Fatalf("the second start found %+v, and next is %d", findings, log.Next())
			}
		}
		return nil
	}
	log, _, _ := open(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(check)), Dir: "/log", SegmentBytes: 25_000})
	for range 14 {
		must(t, log.Append([]byte(payload(log.Next()))))
		acknowledged++
		must(t, release(log, max(acknowledged, 5)-5))
	}
	if cuts < 200 {
		t.Fatalf("only %d cuts were tried", cuts)
	}
}

func TestEveryDamagedByteIsFoundExceptInTheLastBatch(t *testing.T) {
	original := onDisk(t)
	log, _, _ := open(t, original)
	want := appendSome(t, log, 6)
	paths := segmentPaths(t, original)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		for offset := range data {
			disk := vfs.NewMem()
			_, err := vfs.Clone(vfs.Default, disk, original.Dir, "/log")
			must(t, err)
			file, err := disk.OpenReadWrite("/log/"+filepath.Base(path), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte{data[offset] ^ 0x10}, int64(offset))
			must(t, errors.Join(err, file.Close()))

			log, findings, got := open(t, Options{FS: disk, Dir: "/log"})
			if path == paths[len(paths)-1] && offset >= len(data)-batchHeaderBytes-len(want[5]) {
				if findings.Damage != nil || !slices.Equal(got, want[:5]) {
					t.Fatalf("a flaw at %d in the last batch gave %v and %q", offset, findings.Damage, got)
				}
			} else if findings.Damage == nil || log.Next() != 1 {
				t.Fatalf("a flaw at %d of %s was not found", offset, path)
			}
		}
	}
}

func TestSmallBatchesSeldomGrowTheirFile(t *testing.T) {
	options := onDisk(t)
	options.SegmentBytes = 1 << 20
	var want []string
	for segment := range 2 {
		log, findings, got := open(t, options)
		if findings != (Findings{}) || !slices.Equal(got, want) {
			t.Fatalf("found %+v and %q, want %q", findings, got, want)
		}
		sizes := map[int64]bool{}
		for range 100 {
			want = append(want, appendSome(t, log, 1)...)
			info, err := os.Stat(segmentPaths(t, options)[segment])
			must(t, err)
			sizes[info.Size()] = true
		}
		if len(sizes) > 4 {
			t.Fatalf("the file had %d sizes", len(sizes))
		}
	}
	if _, findings, got := open(t, options); findings != (Findings{}) || !slices.Equal(got, want) {
		t.Fatalf("found %+v and %q, want %q", findings, got, want)
	}
}

func TestReleasedFilesAreWrittenAgainAndShowNothingOld(t *testing.T) {
	options := onDisk(t)
	options.SegmentBytes = 10_000
	log, _, _ := open(t, options)
	inodes := map[uint64]bool{}
	var want []string
	for range 40 {
		want = append(want, appendSome(t, log, 50)...)
		must(t, release(log, max(log.Next(), 300)-300))
		for _, path := range segmentPaths(t, options) {
			// A link keeps the inode's number from being given to a new file.
			_ = os.Link(path, options.Dir+filepath.Base(path))
			identity, err := IdentifyFile(path)
			must(t, err)
			inodes[identity.Inode] = true
		}
	}
	if len(inodes) != 3 {
		t.Errorf("%d files were made", len(inodes))
	}
	if _, findings, got := open(t, options); findings != (Findings{}) || !slices.Equal(got, want[log.segments[0]-1:]) {
		t.Fatalf("found %+v and %q", findings, got)
	}
}

func TestAMissingFileIsDamage(t *testing.T) {
	for _, missing := range []int{1, 2} {
		options := onDisk(t)
		log, _, _ := open(t, options)
		appendSome(t, log, 9)
		must(t, os.Remove(segmentPaths(t, options)[missing]))
		if _, findings, _ := open(t, options); findings.Damage == nil {
			t.Errorf("the loss of file %d of 3 was not found", missing+1)
		}
		if _, findings, got := open(t, options); findings.Damage != nil || len(got) != 0 {
			t.Errorf("the log was not set aside: %v, %q", findings.Damage, got)
		}
	}
}

func TestACopyIsNoticedUntilItIsWrittenTo(t *testing.T) {
	options := onDisk(t)
	log, _, _ := open(t, options)
	want := appendSome(t, log, 4)
	copied := options
	copied.Dir += "-copy"
	must(t, os.CopyFS(copied.Dir, os.DirFS(options.Dir)))
	for range 2 {
		if _, findings, got := open(t, copied); findings != (Findings{Copied: true}) || !slices.Equal(got, want) {
			t.Fatalf("the copy gave %+v and %q", findings, got)
		}
	}
	log, _, _ = open(t, copied)
	appendSome(t, log, 1)
	if _, findings, _ := open(t, copied); findings.Copied {
		t.Error("files that the log wrote were taken for a copy")
	}

	renamed := options
	renamed.Dir += "-renamed"
	must(t, os.Rename(options.Dir, renamed.Dir))
	if _, findings, _ := open(t, renamed); findings.Copied {
		t.Error("a renamed folder was taken for a copy")
	}
}

func TestAChangeOfModeIsNoCopyAndWritingOverTheFilesIs(t *testing.T) {
	options := onDisk(t)
	log, _, _ := open(t, options)
	appendSome(t, log, 1)
	seal := log.path(log.segments[0], sealSuffix)
	made, err := IdentifyFile(seal)
	if must(t, err); made.Born == 0 {
		t.Skip("files have no time of birth here")
	}
	// The times of files advance in steps.
	for now := made; now.Changed == made.Changed; {
		must(t, os.Chmod(seal, 0o660))
		now, err = IdentifyFile(seal)
		must(t, err)
	}
	if _, findings, _ := open(t, options); findings.Copied {
		t.Error("a new mode was taken for a copy")
	}
	must(t, os.WriteFile(seal, nil, 0o600))
	if _, findings, _ := open(t, options); !findings.Copied {
		t.Error("a copy over the same files went unseen")
	}
}

func TestANewerFormatIsRefusedByName(t *testing.T) {
	options := onDisk(t)
	log, _, _ := open(t, options)
	appendSome(t, log, 1)
	preamble := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion+1)
	must(t, os.WriteFile(segmentPaths(t, options)[0], binary.LittleEndian.AppendUint32(preamble, checksum(0, preamble)), 0o600))
	if _, _, err := Open(options, nil); err == nil || !strings.Contains(err.Error(), "log format 2") {
		t.Fatalf("got %v", err)
	}
}

func TestAFailureSticks(t *testing.T) {
	var failure error
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return failure }))
	log, _, _ := open(t, Options{FS: disk, Dir: "/log", SegmentBytes: 1 << 20})
	appendSome(t, log, 1)
	for _, failure = range []error{syscall.ENOSPC, nil} {
		if err := log.Append([]byte("refused")); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("got %v", err)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{1 << 10, 32 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			options := onDisk(b)
			options.SegmentBytes = 16 << 20
			log, _, _ := open(b, options)
			payload := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				if err := errors.Join(log.Append(payload), release(log, log.Next())); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
