package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

var spareThreads atomic.Int64

// Cores returns how many cores the process may use: GOMAXPROCS as it was at the first call.
func Cores() int { return cores() }

// AddThreads gives the process more threads than Cores. Tasks still take only Cores of them, so a
// collection or a sync then holds up no task.
func AddThreads(spare int) {
	spareThreads.Store(int64(max(spare, 0)))
	UseOneThread(false)
}

// UseOneThread makes the process run Go code on one thread, or again on all. With one, a goroutine
// that becomes ready wakes no second thread to look for it. A change briefly stops the world.
func UseOneThread(one bool) {
	threads := Cores() + int(spareThreads.Load())
	if one {
		threads = 1
	}
	if threads != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threads)
	}
}

// ProcessTime returns the CPU that the process has used.
func ProcessTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It cannot fail with these arguments.
	return time.Duration(used.Nano())
}
