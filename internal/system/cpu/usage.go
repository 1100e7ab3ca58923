package cpu

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// On a full machine, or beside a collection, a cheap query can lose its core for many milliseconds. That must not make it
// costly. A thread's CPU time takes a system call to read, so a task reads it only once it has worked for a turn.

// usage is what one thread has used. The zero value is of no thread.
type usage struct {
	thread int
	cpu    time.Duration
	// blocks counts those that it has read from a disk.
	blocks int64
}

// gauge is a Runtime that knows the calling thread's usage.
type gauge interface{ usage() usage }

func (*process) usage() usage {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &used) // It cannot fail.
	return usage{thread: unix.Gettid(), cpu: readClock(unix.CLOCK_THREAD_CPUTIME_ID), blocks: used.Inblock}
}

// ProcessTime returns the CPU that the process has used.
func ProcessTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(id uintptr) time.Duration {
	var used unix.Timespec
	// It cannot fail or block, and an ordinary call would wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

func (t *Task) measure() {
	if t.scheduler.gauge != nil {
		t.used, t.usedAt = t.scheduler.gauge.usage(), t.worked
	}
}

// charge adds a step of the given length to the task's work. A long one counts for the CPU that it took,
// unless it waited for a disk, which kept its turn from others too.
func (t *Task) charge(step time.Duration) {
	if step <= turnLength || t.scheduler.gauge == nil {
		t.worked += step
		return
	}
	now := t.scheduler.gauge.usage()
	switch known := now.thread == t.used.thread; {
	case known && now.blocks == t.used.blocks:
		step = min(max(now.cpu-t.used.cpu-(t.worked-t.usedAt), 0), step)
	case !known && t.worked < CostlyWork && !t.indivisible && t.tier != background:
		// Loops yield several times a turn, so it was most likely a stall. If not, the next step shows that.
		step = turnLength
	}
	t.worked += step
	t.used, t.usedAt = now, t.worked
}
