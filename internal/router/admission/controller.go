// Package admission decides which work a node takes on.
//
// Every queue in it is bounded, and what does not fit gets code 53000. It never affects an
// answer. Any goroutine may call a Controller.
package admission

import (
	"sync/atomic"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

// Controller decides which work a node takes on.
type Controller struct {
	node      topology.NodeID
	cores     int
	scheduler sched.Scheduler
	// line may be nil.
	line *cpu.Line

	cheap, moderate                             readQueue
	liveQueue, backlogQueue, backfillWriteQueue writeQueue
	livePace                                    pace
	// refusals has the times at which this node's clients are told of theirs.
	refusals timetable
	// reading and writing count the reads and the writes that this node's clients have under way.
	reading, writing atomic.Int64
	// reads counts all those that clients have begun.
	reads     atomic.Uint64
	shedCount atomic.Uint64
}

// New returns the Controller of a node that may use so many cores.
func New(node topology.NodeID, cores int, scheduler sched.Scheduler) *Controller {
	c := &Controller{node: node, cores: cores, scheduler: scheduler}
	c.cheap, c.moderate, c.backlogQueue.eases = newReadQueue(cores), newReadQueue(cores), true
	return c
}

// CountLine has the statements that wait in line count toward the backlog. It must be the first call.
func (c *Controller) CountLine(line *cpu.Line) { c.line = line }

func (c *Controller) now() time.Duration { return c.scheduler.Now() }

// Backlog estimates how long a read that is not costly may now wait for its turn on this node.
func (c *Controller) Backlog() time.Duration {
	return max(c.cheap.backlog()+c.line.Backlog(), c.moderate.backlog())
}

// RefusedAfter reports whether the node has refused such a read since the given time.
func (c *Controller) RefusedAfter(moment time.Duration) bool {
	return c.cheap.refusedAfter(moment) || c.moderate.refusedAfter(moment)
}

// BeginRead counts a client's read, unless there are too many. EndRead follows.
func (c *Controller) BeginRead() error {
	c.reads.Add(1)
	return c.admitTo(&c.reading)
}

// EndRead undoes BeginRead.
func (c *Controller) EndRead() { c.reading.Add(-1) }

// ResumeRead counts a read again that was ended only to wait for its client. It cannot be refused.
func (c *Controller) ResumeRead() { c.reading.Add(1) }

// BeginWrite counts a client's write, unless there are too many. EndWrite follows.
func (c *Controller) BeginWrite() error { return c.admitTo(&c.writing) }

// EndWrite undoes BeginWrite.
func (c *Controller) EndWrite() { c.writing.Add(-1) }

// ShedCount returns how many requests the node has refused because it was overloaded.
func (c *Controller) ShedCount() uint64 { return c.shedCount.Load() }
