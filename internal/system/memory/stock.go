package memory

/*
#cgo CFLAGS: -D_GNU_SOURCE
#cgo LDFLAGS: -Wl,--wrap=mmap
#include <pthread.h>
#include <stdint.h>
#include <sys/mman.h>

enum { page = 2 << 20, shelf = 32 << 20, anonymous = MAP_PRIVATE | MAP_ANONYMOUS };

// The stock is [next, filled), in a mapping that goes on to end. It is unused while end is 0.
// The rest of that mapping is not writable, or it would count against a limit on the process's data.
static char *next, *filled, *_Atomic end;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

void *__real_mmap(void *, size_t, int, int, int, off_t);

// Go grows its heap by mapping whole huge pages at a fixed address. The result is zeroed memory, whichever step fails.
void *__wrap_mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
	if (!end || access != (PROT_READ | PROT_WRITE) || flags != (anonymous | MAP_FIXED) || ((uintptr_t)at | bytes) % page) {
		return __real_mmap(at, bytes, access, flags, file, offset);
	}
	pthread_mutex_lock(&lock);
	size_t moved = bytes < (size_t)(filled - next) ? bytes : (size_t)(filled - next);
	if (moved && mremap(next, moved, moved, MREMAP_MAYMOVE | MREMAP_FIXED, at) == MAP_FAILED) {
		moved = 0;
	}
	next += moved;
	pthread_mutex_unlock(&lock);
	// The pages stay huge. Without this, the kernel would fill in again whatever parts of them Go gives up.
	madvise(at, moved, MADV_NOHUGEPAGE);
	return moved < bytes && __real_mmap((char *)at + moved, bytes - moved, access, flags, file, offset) == MAP_FAILED ? MAP_FAILED : at;
}

// Adds a page unless the stock has so many bytes, and reports whether it did. One thread at a time may call it.
static _Bool shoal_stock(size_t wanted) {
	pthread_mutex_lock(&lock);
	if (next == end) {
		char *room = __real_mmap(0, shelf + page, PROT_NONE, anonymous | MAP_NORESERVE, -1, 0);
		if (room != MAP_FAILED) {
			madvise(room, shelf + page, MADV_HUGEPAGE);
			next = filled = room + -(uintptr_t)room % page;
			end = next + shelf;
		}
	}
	_Bool adds = filled < end && (size_t)(filled - next) < wanted;
	pthread_mutex_unlock(&lock);
	if ((adds = adds && !mprotect(filled, page, PROT_READ | PROT_WRITE))) {
		*(volatile char *)filled = 0;
		pthread_mutex_lock(&lock);
		filled += page;
		pthread_mutex_unlock(&lock);
	}
	return adds;
}
*/
import "C"

import "sync"

var stocking sync.Mutex

// addToStock keeps one more huge page ready for the heap to grow into, unless so many bytes are, and reports whether it did.
// A virtual machine's host can take 30 ms to supply one, for which no allocation should wait. A heap that outruns the stock gets small pages.
func addToStock(bytes int64) bool {
	stocking.Lock()
	defer stocking.Unlock()
	return bool(C.shoal_stock(C.size_t(bytes)))
}
