package cpu

import "time"

// workerLinger is how long an idle goroutine keeps its grown stack for the next task.
const workerLinger = time.Second

// Workers runs tasks on goroutines that have run others, since growing a stack can cost more than a task. Any goroutine may call it.
type Workers struct{ idle chan func() }

// NewWorkers returns Workers that have no goroutine yet.
func NewWorkers() Workers { return Workers{make(chan func())} }

// Go starts a task at once.
func (w Workers) Go(task func()) {
	select {
	case w.idle <- task:
	default:
		go w.work(task)
	}
}

func (w Workers) work(task func()) {
	linger := time.NewTimer(workerLinger)
	defer linger.Stop()
	for {
		task()
		select {
		case task = <-w.idle:
		case <-linger.C:
			return
		}
	}
}
