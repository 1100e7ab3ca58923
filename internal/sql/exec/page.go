package exec

import (
	"errors"

	"shoal/internal/keys"
	"shoal/internal/sql/plan"
	"shoal/internal/sqlstate"
	"shoal/internal/wire"
)

// A fragment's result comes in pages. One normally ends between devices, and the router
// asks for the rest. When a single device overfills a page, the page ends with a note of
// the device and of how many of its rows have been sent. The receiving node then runs the
// fragment again on that device, at the same snapshot, and has those rows skipped.
const (
	// A page ends between devices once it has pageBytes, or once the fragment has gathered
	// pageMemoryBytes more than one step needs.
	pageBytes       = 1 << 20
	pageMemoryBytes = 16 << 20
	// overfullBytes ends a page within a device. A fragment that cannot do that fails at
	// maxPageBytes, which fits in one message between nodes.
	overfullBytes = 16 << 20
	maxPageBytes  = 56 << 20
)

var errOverfull = errors.New("BUG: an overfull page was not caught")

// page is the sink of a fragment.
type page struct {
	encoder *encoder
	// repeatable says that every replica returns a device's rows in the same order.
	repeatable bool
	// inDevice is false for a Single fragment that found no device.
	inDevice bool
	out      []byte
	// start is where the page begins in out, and full where it should end.
	start, full int
	// resume is the first key that the page does not cover.
	resume keys.Key
	// stepRows counts the rows of the current step, of which the first skip are not sent.
	stepRows, skip int
	picked         []int32
}

func isRepeatable(f plan.Fragment) bool {
	top := f.Root
	for project, ok := top.(*plan.Project); ok; project, ok = top.(*plan.Project) {
		top = project.Input
	}
	_, streams := top.(*plan.EachBatch)
	repeatable := (streams || f.Single) && !plan.NodeTraits(f.Root).Volatile
	plan.Visitor{Node: func(n plan.Node) {
		// Replicas cut readings into blocks differently. That changes how sums are rounded,
		// and where a join that tests its pairs puts the rows that had none.
		switch n := n.(type) {
		case *plan.SummaryScan:
			repeatable = false
		case *plan.Join:
			repeatable = repeatable && (n.Kind == plan.InnerJoin || n.Kind != plan.FullJoin && n.On == nil)
		}
	}}.WalkNode(f.Root)
	return repeatable
}

func (p *page) push(r rows) error {
	skipped := min(max(p.skip-p.stepRows, 0), r.n)
	if p.stepRows += r.n; skipped == r.n {
		return nil
	}
	if err := p.encoder.push(r.slice(skipped, r.n, &p.picked)); err != nil {
		return err
	}
	switch size := len(p.out) - p.start; {
	case size > maxPageBytes:
		return sqlstate.Errorf(sqlstate.PastLimit, "one device gives this query more than %d MiB of rows; narrow the time window", maxPageBytes>>20)
	case size > overfullBytes && p.repeatable && p.inDevice:
		return errOverfull
	}
	return nil
}

// endWithin ends the page within the device that overfilled it.
func (p *page) endWithin(device keys.Key) {
	p.out = wire.AppendUint(wire.AppendBytes(wire.AppendUint(p.out, 0), device), p.stepRows)
	p.resume = device.Next()
}

// remainder is the rows of a device that a page had no room for.
type remainder struct {
	device keys.Key
	skip   int
}

// readRemainder reads what endWithin wrote after its count of no rows.
func readRemainder(r *wire.Reader) remainder { return remainder{keys.Key(r.Text()), int(r.Uint())} }
