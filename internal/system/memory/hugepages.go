package memory

import (
	"context"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"shoal/internal/system/wait"
)

const (
	hugePageBytes = 2 << 20
	// A node that is short of CPU rests shortRests times as long.
	shortRests = 8
	// A pass over all memory is made every passInterval, and after forgetPasses they check anew
	// for huge pages that were split and filled again in between.
	passInterval = 2 * time.Second
	forgetPasses = 256
	// A process that allocates less than leastAllocatedBytes between passes is idle, and has nothing to gain.
	leastAllocatedBytes = 4 << 20
	// A heap under leastHeapBytes is left as it is.
	leastHeapBytes = 64 << 20
	// A larger one has 1/stockRatio of its size in stock, up to maxStockBytes, which is made up every stockInterval,
	// and up to hasteRatio times as often while it is being used.
	stockRatio, maxStockBytes = 16, 16 << 20
	stockInterval, hasteRatio = 500 * time.Millisecond, 16
)

// KeepHugePages moves the process's memory and code into huge pages until ctx ends. A query touches many
// places once each, and in a virtual machine much of that time goes on translating addresses.
//
// It is for a kernel that gives huge pages only on request. The heap grows into a small stock of them. Other memory is
// collapsed once it is resident, slowly while short reports that the node lacks CPU.
func KeepHugePages(ctx context.Context, short func() bool) {
	if !strings.Contains(read(os.DirFS("/"), "sys/kernel/mm/transparent_hugepage/enabled"), "[madvise]") {
		return
	}
	go keepStock(ctx)
	tried, allocated := map[uintptr]bool{}, takeSample().allocated
	for pass := 1; wait.Tick(ctx, passInterval); pass++ {
		if pass%forgetPasses == 0 {
			clear(tried)
		}
		before, now := allocated, takeSample()
		allocated = now.allocated
		if allocated-before < leastAllocatedBytes {
			continue
		}
		all, err := stretches(now.mapped >= leastHeapBytes)
		if err != nil {
			return
		}
		next := make(map[uintptr]bool, len(all))
		for _, s := range all {
			// A pass can take a minute, and collapsing would bring back what Go has given up meanwhile. So this is checked last.
			if next[s.start] = tried[s.start] || s.code || isResident(s.start); tried[s.start] || !next[s.start] {
				continue
			}
			rest := collapse(s)
			if short() {
				rest *= shortRests
			}
			if !wait.Sleep(ctx, rest) {
				return
			}
		}
		tried = next
	}
}

func keepStock(ctx context.Context) {
	for takeSample().mapped < leastHeapBytes {
		if !wait.Tick(ctx, time.Second) {
			return
		}
	}
	for interval := time.Duration(0); wait.Sleep(ctx, interval); {
		interval = min(max(2*interval, stockInterval/hasteRatio), stockInterval)
		wanted := min(takeSample().mapped/stockRatio, maxStockBytes)
		// It leaves a lone core half of its time.
		for began := time.Now(); addToStock(wanted) && wait.Sleep(ctx, time.Since(began)); {
			began, interval = time.Now(), stockInterval/hasteRatio
		}
	}
}

// stretch is where a huge page could replace small ones.
type stretch struct {
	start uintptr
	// code is set for the program's code and constants, which all nodes of a machine share.
	code bool
}

func stretches(withHeap bool) (all []stretch, _ error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	mappings, err := self.ProcMaps()
	program, _ := os.Executable()
	for _, m := range mappings {
		heap, code := withHeap && m.Inode == 0 && m.Perms.Write, m.Inode != 0 && !m.Perms.Write && m.Pathname == program
		if !m.Perms.Private || !heap && !code {
			continue
		}
		for start := (m.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); start+hugePageBytes <= m.EndAddr; start += hugePageBytes {
			all = append(all, stretch{start, code})
		}
	}
	return all, err
}

// isResident reports whether nearly all the small pages of a stretch are in use.
func isResident(start uintptr) bool {
	resident := make([]byte, max(hugePageBytes/os.Getpagesize(), 1))
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, start, hugePageBytes, uintptr(unsafe.Pointer(&resident[0])))
	count := 0
	for _, state := range resident {
		count += int(state & 1)
	}
	return failure == 0 && count >= len(resident)*7/8
}
