package parse

/*
#define _GNU_SOURCE
#include <pthread.h>

// A thread's stack follows RLIMIT_STACK, and is 2 MiB if that is unlimited. This runs before Go starts any thread.
__attribute__((constructor)) static void shoal_widen_stacks(void) {
	const size_t least = 8 << 20;
	pthread_attr_t attr;
	size_t size = 0;
	if (pthread_getattr_default_np(&attr) != 0) {
		return;
	}
	pthread_attr_getstacksize(&attr, &size);
	if (size < least && pthread_attr_setstacksize(&attr, least) == 0) {
		pthread_setattr_default_np(&attr);
	}
	pthread_attr_destroy(&attr);
}
*/
import "C"

import (
	"os"
	"runtime"
	"syscall"
)

var mainThread = os.Getpid()

// onWideStack runs f where C code has 8 MiB of stack. That is any thread but the process's first,
// which the kernel has sized.
func onWideStack(f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if syscall.Gettid() != mainThread {
		f()
		return
	}
	// No other goroutine can have this thread while it is locked.
	ended := make(chan any)
	go func() {
		defer func() { ended <- recover() }()
		f()
	}()
	if cause := <-ended; cause != nil {
		panic(cause)
	}
}
