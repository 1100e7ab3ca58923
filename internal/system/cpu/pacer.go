package cpu

import "time"

const (
	// A Pacer reads the clock once in stepsPerCheck steps. Handling stepBytes counts as a step.
	stepsPerCheck = 64
	stepBytes     = 1 << 10
)

// poller serves the Pacers of the whole process.
var poller = RealRuntime()

// Pacer breaks up a long loop that is no Task, or that cannot reach its own. It waits for no turn: it
// only lets the node attend to its network and to whatever else is ready, as a Task does between
// turns. The zero value is ready. It belongs to one goroutine, which must hold no lock that
// queries need.
type Pacer struct {
	// Task, if set, is yielded instead. Many loops that have none would queue in Go's scheduler.
	Task *Task

	turns int
	steps int
	since time.Duration
}

// Step counts up to a few microseconds of work. A short loop never reads the clock.
func (p *Pacer) Step() { p.Add(0) }

// Add is Step for work that also handles so many bytes.
func (p *Pacer) Add(bytes int) {
	p.steps += 1 + bytes/stepBytes
	if p.steps >= stepsPerCheck {
		p.check()
	}
}

func (p *Pacer) check() {
	p.steps = 0
	if p.Task != nil {
		_ = p.Task.Yield() // Its owner's next yield fails too.
		return
	}
	now := poller.Now()
	if p.since == 0 {
		p.since = now
	}
	if now-p.since < turnLength {
		return
	}
	p.turns++
	if p.turns%int(idleInterval/turnLength) == 0 {
		poller.Idle()
	} else {
		poller.Yield()
	}
	p.since = poller.Now()
}
