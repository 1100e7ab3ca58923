package mix

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/tools/torture/record"
)

// Devices are numbered in key order, so a line, a plant and the fleet are all intervals.
const (
	perLine  = 8
	perPlant = 4 * perLine
	plants   = 3
	devices  = plants * perPlant
	sensors  = 2 // of each device
)

// A stream is a counter with one writer, whose parts must change together. Stream d is the
// sensors of device d. Then come work order 1 of each device, and work order 2 of each plant,
// which has a row on every device there.
const streams = 2*devices + plants

func deviceOrder(d int) int { return devices + d }
func plantOrder(d int) int  { return 2*devices + d/perPlant }

// A fleet's name prefixes its plants, which keeps a run apart from other data.
type fleet string

func (f fleet) key(d int) (plant, line, device string) {
	return fmt.Sprintf("%sp%d", f, d/perPlant), fmt.Sprintf("l%d", d%perPlant/perLine), fmt.Sprintf("d%03d", d)
}

// An instant is monotonic time since the run began.
type instant = time.Duration

const never = record.Never

// A write raises a stream to value. It lasts from its first attempt to its first acknowledgement.
type write struct {
	value       int64
	sent, acked instant
	nodes       []int // the ids of the nodes tried
}

// A read is one query over devices [lo, hi).
type read struct {
	kind               string
	node, lo, hi       int
	due, sent, replied instant // sent is never if no connection came free
	err                string  // empty, a SQLSTATE, "timeout" or "other"
	why                error
	seen               map[int]int64 // by stream
	cursor             []cursorStep  // if one gave the rows; replied is then that of its DECLARE, which takes the snapshot
	total              *[2]float64   // the count and sum of an ungrouped aggregate
}

func (r *read) String() string {
	return fmt.Sprintf("%s query of devices %d-%d on node %d [%v, %v]", r.kind, r.lo, r.hi-1, r.node, r.sent, r.replied)
}

// A fault lasts from its first step until the cluster has recovered.
type fault struct {
	kind, note string
	start, end instant
	victims    []int
	outage     *outage
	alone      [2]instant // when its one victim was troubled, if no query may wait for that
	gentle     bool       // planned work, which must cost no range its majority
	minor      bool       // a fault of one node, for which no other may report a lost majority
	skipped    error
}

// An outage is a time throughout which a device's range had no majority.
type outage struct {
	device   int
	from, to instant
	clock    bool            // the clock had none, so not even a snapshot could be taken
	lost     map[int]bool    // the devices whose ranges had none either
	spared   map[int]bool    // the devices whose ranges kept their majority, if the clock did too
	crossed  map[[2]int]bool // the lines and plants, as devices [lo, hi), with keys in a range that lost it
}

// A history is all that the clients saw. Only a stream's writer touches its writes during a run.
type history struct {
	record.Record
	writes  [streams][]write
	faults  []*fault
	starved bool // the nodes have too little CPU to be held to deadlines

	mu       sync.Mutex // guards what follows
	reads    []*read
	cursors  []*read // the listings by a cursor, whether or not they came to an end
	failures []failure
}

// untimely are the violations that a lack of CPU can explain.
var untimely = []string{"slow", "slow-backlog", "slow-script", "hang", "unavailable", "bystander", "bystander-join"}

const unjudged = "starved, so not judged: "

func (h *history) violate(kind, format string, args ...any) {
	if h.starved && slices.Contains(untimely, kind) {
		h.Count(unjudged + kind)
		return
	}
	h.Note(record.Violation{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}

// latest is the newest value sent on a stream.
func (h *history) latest(stream int) int64 {
	if w := h.writes[stream]; len(w) > 0 {
		return w[len(w)-1].value
	}
	return 0
}
