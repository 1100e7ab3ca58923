package reserve

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const mib = 1 << 20

// smallDisk has a capacity. A write that does not fit is cut short, as on a real one.
type smallDisk struct {
	vfs.FS
	capacity int64
	sizes    map[string]int64
}

func (d *smallDisk) free() int64 {
	free := d.capacity
	for _, size := range d.sizes {
		free -= size
	}
	return free
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free()), TotalBytes: uint64(d.capacity)}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return smallFile{file, d, name}, err
}

func (d *smallDisk) Remove(name string) error {
	delete(d.sizes, name)
	return d.FS.Remove(name)
}

type smallFile struct {
	vfs.File
	disk *smallDisk
	name string
}

func (f smallFile) Preallocate(_, length int64) error {
	f.disk.sizes[f.name] += length
	return nil
}

func (f smallFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(bytes.Clone(data[:min(int64(len(data)), f.disk.free())]))
	f.disk.sizes[f.name] += int64(n)
	if err == nil && n < len(data) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestWritesGoOnFromTheReserveUntilItIsUsedUp(t *testing.T) {
	small := &smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{}}
	d := Open(small, "reserve")
	d.Tend(15*mib, 0)
	if d.Full() || small.free() > 985*mib {
		t.Fatalf("full is %t, with %d bytes free", d.Full(), small.free())
	}
	small.sizes["intruder"] = small.free() - 100

	// A restart finds the reserve again.
	d = Open(small, "reserve")
	log, _ := d.Create("log", vfs.WriteCategoryUnspecified)
	want := bytes.Repeat([]byte("0123456789"), mib)
	if n, err := log.Write(want); n != len(want) || err != nil || !d.Full() {
		t.Fatalf("wrote %d bytes, with %v; full is %t", n, err, d.Full())
	}
	written, _ := d.Open("log")
	if got, _ := io.ReadAll(written); !bytes.Equal(got, want) {
		t.Error("the file differs from what was written")
	}
	if _, err := log.Write(want); !IsFull(err) {
		t.Errorf("past the reserve, a write got %v", err)
	}

	for _, step := range []struct {
		freed int64
		full  bool
	}{{0, true}, {55 * mib, true}, {20 * mib, false}} {
		small.sizes["intruder"] -= step.freed
		d.Tend(15*mib, 0)
		if d.Full() != step.full {
			t.Errorf("with %d MiB free and %d pieces, full is %t", small.free()/mib, d.pieces, d.Full())
		}
	}
}

func TestADiskIsFullBeforeAWriteFails(t *testing.T) {
	small := &smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{"data": 960 * mib}}
	d := Open(small, "reserve")
	d.Tend(15*mib, 0)
	if !d.Full() || d.pieces != 0 {
		t.Errorf("full is %t, with %d pieces", d.Full(), d.pieces)
	}
}

func TestAReserveThatIsTooLargeShrinks(t *testing.T) {
	small := &smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{}}
	d := Open(small, "reserve")
	d.Tend(60*mib, 0)
	d.Tend(mib, 0)
	if small.free() < 996*mib || small.free() > 999*mib {
		t.Errorf("%d bytes are free", small.free())
	}
}

func TestWhatIsOwedCountsAsWritten(t *testing.T) {
	d := Open(&smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{"data": 800 * mib}}, "reserve")
	for _, owed := range []int64{150 * mib, 100 * mib} {
		if d.Tend(15*mib, owed); d.Full() != (owed == 150*mib) {
			t.Errorf("with %d MiB owed, full is %t", owed/mib, d.Full())
		}
	}
}

func TestCompactionsLeaveSomeOfTheReserveToOthers(t *testing.T) {
	small := &smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{}}
	d := Open(small, "reserve")
	d.Tend(15*mib, 0)
	small.sizes["intruder"] = small.free()
	table, _ := d.Create("table", Compaction)
	if n, err := table.Write(make([]byte, 20*mib)); n < 7*mib || !IsFull(err) {
		t.Errorf("the compaction took %d bytes, with %v", n, err)
	}
	log, _ := d.Create("log", vfs.WriteCategoryUnspecified)
	if _, err := log.Write(make([]byte, 7*mib)); err != nil {
		t.Error(err)
	}
}

func TestAFullDiskLendsItsFreeSpaceAndHalfOfItsReserve(t *testing.T) {
	small := &smallDisk{vfs.NewMem(), 1000 * mib, map[string]int64{}}
	d := Open(small, "reserve")
	d.Tend(15*mib, 0)
	small.sizes["intruder"] = small.free() - 2*mib
	log, _ := d.Create("log", vfs.WriteCategoryUnspecified)
	for _, want := range []int64{10 * mib, 6 * mib, 2 * mib, 0} {
		if d.Tend(15*mib, 0); d.Lendable() != want {
			t.Errorf("it lends %d bytes, want %d", d.Lendable(), want)
		}
		if _, err := log.Write(make([]byte, 4*mib)); err != nil {
			t.Fatal(err)
		}
	}
}
