package memory

/*
#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>

// glibc reserves 64 MiB of addresses for each further thread's arena, which would take those that the heap was promised.
__attribute__((constructor)) static void shoal_bound_arenas(void) {
#ifdef __GLIBC__
	struct rlimit addresses;
	if (!getrlimit(RLIMIT_AS, &addresses) && addresses.rlim_cur != RLIM_INFINITY) {
		mallopt(M_ARENA_MAX, 4);
	}
#endif
}

static size_t shoal_thread_stack(void) {
	size_t bytes = 0;
	pthread_attr_t defaults;
	pthread_attr_init(&defaults);
	pthread_attr_getstacksize(&defaults, &bytes);
	pthread_attr_destroy(&defaults);
	return bytes;
}
*/
import "C"

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

const (
	// A limit on data or address space also counts heap that was given back.
	rlimitPercent = 75
	// A heap never unmaps anything, so it must leave room for the threads that a burst of work starts.
	spareThreads = 8
	// Go reserves addresses for its heap so many at a time.
	heapArenaBytes = 64 << 20
)

func threadStackBytes() int64 { return int64(C.shoal_thread_stack()) }

// limitWithin returns what a limit on one of the process's resources allows. Each thread's whole stack counts against it.
func limitWithin(root fs.FS, resource int, bytes, stackBytes int64) int64 {
	status := read(root, "proc/self/status")
	bytes -= stackBytes * (field(status, "Threads:") + spareThreads)
	if resource == unix.RLIMIT_AS {
		// Go and the C library reserve over a gigabyte of addresses that hold no data.
		bytes -= kib*(field(status, "VmSize:")-field(status, "VmData:")) + heapArenaBytes
	}
	return bytes / 100 * rlimitPercent
}
