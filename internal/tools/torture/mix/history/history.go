// Package history holds what the clients of a mix sent and got, and judges it against the promises. It does no I/O.
//
// Any goroutine may count and note violations. The checks of the whole history run once the clients have ended.
package history

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/record"
)

// An Instant is monotonic time since the run began.
type Instant = time.Duration

// Never is the time of a reply that did not come.
const Never = record.Never

// A Write raises a stream to value. It lasts from its first attempt to its first acknowledgement.
type Write struct {
	Value       int64
	Sent, Acked Instant
	Nodes       []int // the ids of the nodes tried
}

// A Read is one query over devices [lo, hi).
type Read struct {
	Kind               string
	Node, Lo, Hi       int
	Due, Sent, Replied Instant // sent is never if no connection came free
	Err                string  // empty, a SQLSTATE, "timeout" or "other"
	Why                error
	Seen               map[int]int64 // by stream
	Cursor             []CursorStep  // if one gave the rows; replied is then that of its DECLARE, which takes the snapshot
	Total              *[2]float64   // the count and sum of an ungrouped aggregate
}

func (r *Read) String() string {
	return fmt.Sprintf("%s query of devices %d-%d on node %d [%v, %v]", r.Kind, r.Lo, r.Hi-1, r.Node, r.Sent, r.Replied)
}

// A Fault lasts from its first step until the cluster has recovered.
type Fault struct {
	Kind, Note string
	Start, End Instant
	Victims    []int
	Outage     *Outage
	Alone      [2]Instant // when its one victim was troubled, if no query may wait for that
	Gentle     bool       // planned work, which must cost no range its majority
	Minor      bool       // a fault of one node, for which no other may report a lost majority
	Skipped    error
}

// An Outage is a time throughout which a device's range had no majority.
type Outage struct {
	Device   int
	From, To Instant
	Clock    bool            // the clock had none, so not even a snapshot could be taken
	Lost     map[int]bool    // the devices whose ranges had none either
	Spared   map[int]bool    // the devices whose ranges kept their majority, if the clock did too
	Crossed  map[[2]int]bool // the lines and plants, as devices [lo, hi), with keys in a range that lost it
}

// A History is all that the clients saw. Only a stream's writer touches its writes during a run.
type History struct {
	record.Record
	Writes  [fleet.Streams][]Write
	Faults  []*Fault
	Starved bool // the nodes have too little CPU to be held to deadlines

	Mutex    sync.Mutex // guards what follows
	Reads    []*Read
	Cursors  []*Read // the listings by a cursor, whether or not they came to an end
	Failures []Failure
}

// Untimely are the violations that a lack of CPU can explain.
var Untimely = []string{"slow", "slow-backlog", "slow-script", "hang", "unavailable", "bystander", "bystander-join"}

const unjudged = "starved, so not judged: "

// Violate notes a broken promise, unless a lack of CPU explains it in a run that is Starved.
func (h *History) Violate(kind, format string, args ...any) {
	if h.Starved && slices.Contains(Untimely, kind) {
		h.Count(unjudged + kind)
		return
	}
	h.Note(record.Violation{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}

// Latest is the newest value sent on a stream.
func (h *History) Latest(stream int) int64 {
	if w := h.Writes[stream]; len(w) > 0 {
		return w[len(w)-1].Value
	}
	return 0
}

// touches reports whether the fault overlaps the whole seconds that hold from and to.
func (f *Fault) touches(from, to Instant) bool {
	return from/time.Second <= f.End/time.Second && to/time.Second >= f.Start/time.Second
}

// Quiet reports whether no fault touches a stretch of time.
func (h *History) Quiet(from, to Instant) bool {
	return from != Never && !slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.touches(from, to) })
}
