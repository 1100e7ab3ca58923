package memory

/*
#include <errno.h>
#include <stdint.h>
#include <sys/mman.h>
#include <time.h>

static int64_t shoal_nanoseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000000000LL + now.tv_nsec;
}

// A virtual machine's host can take 20 ms to supply a huge page, and a collapse holds up the process's page faults
// meanwhile. So one is first touched and freed, which holds up nobody. The same core is then given it again.
// Any step fails on an old kernel or when no huge page is free, which only costs speed.
// Memory that may have been stocked is closed to huge pages, and is opened only for the moment.
static int64_t shoal_collapse(uintptr_t start, size_t bytes, int collapse, _Bool stocked) {
	char *room = mmap(0, 2 * bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (room != MAP_FAILED) {
		madvise(room, 2 * bytes, MADV_HUGEPAGE);
		*(volatile char *)(room + -(uintptr_t)room % bytes) = 1;
		munmap(room, 2 * bytes);
	}
	int64_t began = shoal_nanoseconds();
	if (madvise((void *)start, bytes, collapse) && errno == EINVAL && stocked) {
		madvise((void *)start, bytes, MADV_HUGEPAGE);
		madvise((void *)start, bytes, collapse);
		madvise((void *)start, bytes, MADV_NOHUGEPAGE);
	}
	return shoal_nanoseconds() - began;
}
*/
import "C"

import (
	"time"

	"golang.org/x/sys/unix"
)

// collapse moves a stretch into a huge page, and returns how long to rest. Collapsing then takes
// under a third of a core, and holds up page faults for under an eighth of the time.
func collapse(s stretch) (rest time.Duration) {
	began := time.Now()
	heldUp := time.Duration(C.shoal_collapse(C.uintptr_t(s.start), hugePageBytes, unix.MADV_COLLAPSE, C._Bool(!s.code)))
	return 2*time.Since(began) + 5*heldUp
}
