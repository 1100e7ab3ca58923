package memory

import (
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
	starts, err := residentStretches(true, nil)
	if full := address + skipped; err != nil || !slices.Contains(starts, full) || slices.Contains(starts, full+hugePageBytes) {
		t.Errorf("%x is full and the next is half empty, but got %x and error %v", full, starts, err)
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
