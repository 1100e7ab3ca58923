package memory

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyResidentMemoryIsOfferedForHugePages(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	// Some kernels would otherwise make a whole huge page resident at the first touch.
	_ = unix.Madvise(mapped, unix.MADV_NOHUGEPAGE)
	address := uintptr(unsafe.Pointer(&mapped[0]))
	skipped := -address % hugePageBytes
	for i := range uintptr(hugePageBytes * 3 / 2) {
		mapped[skipped+i] = 1
	}
	full := address + skipped
	if all, err := stretches(true); err != nil || !slices.Contains(all, stretch{start: full}) {
		t.Errorf("%x is not among the stretches %v, with error %v", full, all, err)
	}
	if !isResident(full) || isResident(full+hugePageBytes) {
		t.Error("one stretch is full and the next half empty, but they are not told apart")
	}
}

func TestTheHeapGrowsIntoTheStock(t *testing.T) {
	const stock = 4 * hugePageBytes
	for addToStock(stock) {
	}
	var kept [][]byte
	for !addToStock(stock) {
		if len(kept) == 32 {
			t.Fatal("the heap has grown, and the stock is whole")
		}
		grown := make([]byte, 2*stock)
		if slices.Max(grown) != 0 {
			t.Fatal("new memory is not zero")
		}
		kept = append(kept, grown)
	}
}

func TestAnEmptyShelfDoesNotCountAgainstALimitOnData(t *testing.T) {
	if os.Getenv("SHOAL_TEST_NEW_PROCESS") == "" {
		t.Setenv("SHOAL_TEST_NEW_PROCESS", "1")
		if output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	dataMiB := func() int64 { return field(read(os.DirFS("/"), "proc/self/status"), "VmData:") >> 10 }
	before := dataMiB()
	if added := addToStock(hugePageBytes); !added || dataMiB()-before > 128 {
		t.Errorf("added a page: %v, and the process's data went from %d to %d MiB", added, before, dataMiB())
	}
}
