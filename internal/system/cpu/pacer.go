package cpu

import "time"

// poller serves the Pacers of the whole process.
var poller = RealRuntime()

// Pacer breaks up a long loop that is no Task, or that cannot reach its own. It waits for no turn: it
// only lets the node attend to its network and to whatever else is ready, as a Task does between
// turns. The zero value is ready. It belongs to one goroutine, which must hold no lock that
// queries need.
type Pacer struct {
	steps int
	since time.Duration
}

// Step counts a few microseconds of work. A short loop never reads the clock.
func (p *Pacer) Step() {
	const stepsPerCheck = 32
	p.steps++
	if p.steps%stepsPerCheck == 0 {
		p.Check()
	}
}

// Check is Step for work that may have taken longer.
func (p *Pacer) Check() {
	now := poller.Now()
	if p.since == 0 {
		p.since = now
	} else if now-p.since >= turnLength {
		poller.Yield()
		p.since = poller.Now()
	}
}
