package cpu

import (
	"runtime"
	"sync"
)

var cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// Cores returns how many cores the process may use: GOMAXPROCS as it was at the first call.
func Cores() int { return cores() }

// UseOneThread makes the process run Go code on one thread, or again on Cores. With one, a goroutine
// that becomes ready wakes no second thread to look for it. A change briefly stops the world.
func UseOneThread(one bool) {
	threads := Cores()
	if one {
		threads = 1
	}
	if threads != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threads)
	}
}
