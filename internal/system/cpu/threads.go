package cpu

import (
	"runtime"
	"sync"
)

var cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// Cores returns how many cores the process may use: GOMAXPROCS as it was at the first call.
func Cores() int { return cores() }

// threads says how many threads run Go code. While one is idle, each goroutine that becomes ready wakes it, often for
// nothing, and moves work to a cold core. A change briefly stops the world, and waits for any collection to end.
var threads struct {
	sync.Mutex
	// limit is 0 for all of them, which is Cores and spare.
	limit, spare int
	// collecting puts changes off.
	collecting bool
}

func mostThreads() int {
	threads.Lock()
	defer threads.Unlock()
	return Cores() + threads.spare
}

func setThreadsLocked(limit int) {
	wanted := Cores() + threads.spare
	if limit > 0 {
		wanted = min(wanted, limit)
	}
	if !threads.collecting && wanted != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(wanted)
	}
}

// AddThreads gives the process more threads than Cores. Long tasks still take only Cores of them, so a
// collection or a sync then holds up none.
func AddThreads(spare int) {
	threads.Lock()
	defer threads.Unlock()
	threads.spare = max(spare, 0)
	setThreadsLocked(threads.limit)
}

// LimitThreads makes the process run Go code on at most so many threads, or with 0 on all.
func LimitThreads(limit int) {
	threads.Lock()
	defer threads.Unlock()
	threads.limit = limit
	setThreadsLocked(limit)
}

// Collect collects garbage on so many more threads, since none can be added meanwhile.
func Collect(more int) {
	threads.Lock()
	defer threads.Unlock()
	if threads.limit > 0 {
		setThreadsLocked(threads.limit + more)
	}
	threads.collecting = true
	threads.Unlock()
	runtime.GC()
	threads.Lock()
	threads.collecting = false
	setThreadsLocked(threads.limit)
}
