package exec

import (
	"errors"

	"shoal/internal/sql/plan"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// A fragment's result comes in pages. One normally ends between devices, and the router
// asks for the rest. When a single device overfills a page, the page ends with a note of
// the device and of how far it got. The receiving node then runs the fragment again on that
// device, at the same snapshot. One that only filters and projects a scan goes on from the
// last key. Any other starts again, and skips the rows that have been sent.
const (
	// A page ends between devices once it has pageBytes, or once the fragment has gathered
	// pageMemoryBytes more than one step needs.
	pageBytes       = 1 << 20
	pageMemoryBytes = 16 << 20
	// overfullBytes ends a page within a device, or resumableBytes if the next can go on from
	// there. A fragment that can do neither fails at maxPageBytes,
	// which fits in one message between nodes.
	overfullBytes  = 16 << 20
	resumableBytes = 4 << 20
	maxPageBytes   = 56 << 20
)

var errOverfull = errors.New("BUG: an overfull page was not caught")

// page is the sink of a fragment.
type page struct {
	encoder *encoder
	// repeatable says that every replica returns a device's rows in the same order.
	// resumable says that each push of its one scan goes straight to the page.
	repeatable, resumable bool
	// inDevice is false for a Single fragment that found no device.
	inDevice bool
	out      []byte
	// start is where the page begins in out, and full where it should end.
	start, full int
	// resume is the first key that the page does not cover.
	resume keys.Key
	// from is where the run starts within its device. A scan that overfills the page sets
	// next to what follows its last push.
	from, next position
	// stepRows counts the rows of the current step.
	stepRows int
	picked   []int32
}

// position is a place in one device's result. The zero position is its start.
type position struct {
	// key is the lowest row key, or the sensor and time is its earliest reading.
	key  string
	time int64
	// skip is how many rows are not sent.
	skip int
}

func (p position) append(dst []byte) []byte {
	dst = wire.AppendBool(dst, p != position{})
	if p == (position{}) {
		return dst
	}
	return wire.AppendUint(wire.AppendInt(wire.AppendBytes(dst, p.key), p.time), p.skip)
}

func readPosition(r *wire.Reader) position {
	if !r.Bool() {
		return position{}
	}
	return position{r.Text(), r.Int(), int(r.Uint())}
}

func isResumable(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Project, *plan.Filter, *plan.EachBatch:
		return !plan.ExprTraits(plan.Exprs(n)...).HasSubquery && isResumable(plan.Inputs(n)[0])
	case *plan.ReadingScan:
		return n.Limit == nil && !n.Backward && !plan.NodeTraits(n).HasSubquery
	case *plan.RowScan:
		return !n.Backward && !plan.NodeTraits(n).HasSubquery
	}
	return false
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
	skipped := min(max(p.from.skip-p.stepRows, 0), r.n)
	p.stepRows += r.n
	if skipped == r.n {
		return nil
	}
	if err := p.encoder.push(r.slice(skipped, r.n, &p.picked)); err != nil {
		return err
	}
	switch size := len(p.out) - p.start; {
	case size > maxPageBytes:
		return sqlstate.Errorf(sqlstate.PastLimit, "one device gives this query more than %d MiB of rows; narrow the time window", maxPageBytes>>20)
	case p.inDevice && (p.resumable && size > resumableBytes || p.repeatable && size > overfullBytes):
		return errOverfull
	}
	return nil
}

// endWithin ends the page within the device that overfilled it.
func (p *page) endWithin(device keys.Key) {
	if !p.resumable {
		p.next = position{skip: p.stepRows}
	}
	p.out = p.next.append(wire.AppendBytes(wire.AppendUint(p.out, 0), device))
	p.resume = device.Next()
}

// remainder is the rows of a device that a page had no room for.
type remainder struct {
	device keys.Key
	from   position
}

// readRemainder reads what endWithin wrote after its count of no rows.
func readRemainder(r *wire.Reader) remainder { return remainder{keys.Key(r.Text()), readPosition(r)} }
