package exec

import (
	"errors"
	"fmt"
	"time"

	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// A fragment's result comes in pages. One normally ends between devices, and the router
// asks for the rest. When a single device overfills a page, the page ends with a note of
// the device and of how far it got. The receiving node then runs the fragment again on that
// device, at the same snapshot. One whose rows stream from a scan, also through joins,
// goes on from that scan's last key. Any other starts again. Both skip the rows that have been sent since.
const (
	// A page ends between devices once it has pageBytes, or once the fragment has gathered
	// pageMemoryBytes more than one step needs.
	pageBytes       = 1 << 20
	pageMemoryBytes = 16 << 20
	// overfullBytes ends a page within a device, or resumableBytes if the next can go on from
	// there. A fragment that can do neither is run again on fewer devices at maxPageBytes,
	// which fits in one message between nodes, and fails if it had only one.
	overfullBytes  = 16 << 20
	resumableBytes = 4 << 20
	maxPageBytes   = 56 << 20
)

var errOverfull = errors.New("BUG: an overfull page was not caught")

// errResumable is errOverfull for a page that has taken all the rows of the push, and whose scan will go on after them.
var errResumable = fmt.Errorf("%w", errOverfull)

// errPageTooLarge has the fragment run again on fewer devices.
var errPageTooLarge = errors.New("BUG: a page that is too large was not caught")

// page is the sink of a fragment.
type page struct {
	encoder *encoder
	// taker, if set, gets the rows in its place.
	taker sink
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
	// driver is the scan that the rows stream from, or nil.
	driver plan.Node
	// from is where the run starts within its device, and next where another would have to.
	from, next position
	// unskipped is what remains of from.skip.
	unskipped int
	picked    []int32
}

// position is a place in one device's result. The zero position is its start.
type position struct {
	// key is the lowest row key or sensor. If inSensor is set, time is that sensor's earliest reading.
	key      string
	inSensor bool
	time     int64
	// skip is how many rows from there on are not sent.
	skip int
}

func (p position) append(dst []byte) []byte {
	dst = wire.AppendBool(dst, p != position{})
	if p == (position{}) {
		return dst
	}
	return wire.AppendUint(wire.AppendInt(wire.AppendBool(wire.AppendBytes(dst, p.key), p.inSensor), p.time), p.skip)
}

func readPosition(r *wire.Reader) position {
	if !r.Bool() {
		return position{}
	}
	return position{r.Text(), r.Bool(), r.Int(), int(r.Uint())}
}

// driverOf returns the scan that n's rows stream from, if it has one. All that comes of one of that
// scan's pushes reaches the page before the next. joined says that a join lies between.
func driverOf(n plan.Node) (driver plan.Node, joined bool) {
	switch n := n.(type) {
	case *plan.Project, *plan.Filter, *plan.EachBatch:
		if !plan.ExprTraits(plan.Exprs(n)...).HasSubquery {
			return driverOf(plan.Inputs(n)[0])
		}
	case *plan.Join:
		if n.Kind != plan.FullJoin && (n.Devices == nil || !n.Devices.LeftFirst) {
			driver, _ = driverOf(n.Left)
			return driver, true
		}
	case *plan.ReadingScan:
		if n.Limit == nil && !n.Backward && !plan.NodeTraits(n).HasSubquery {
			return n, false
		}
	case *plan.RowScan:
		if !n.Backward && !plan.NodeTraits(n).HasSubquery {
			return n, false
		}
	}
	return nil, false
}

// prepare says how a fragment's pages may end within a device. It comes before the operators are built.
func (p *page) prepare(f plan.Fragment) {
	driver, joined := driverOf(f.Root)
	p.repeatable, p.resumable = isRepeatable(f), driver != nil && !joined
	if p.repeatable || p.resumable {
		p.driver = driver
	}
}

// sizeFor returns the size of a page for a statement that has cost so much. Rows that stream start with a
// small one, since their client may never read on.
func (p *page) sizeFor(task *cpu.Task) int {
	const firstPageBytes, firstPageWork = 128 << 10, 100 * time.Microsecond
	if p.driver != nil && task != nil && task.Worked() < firstPageWork {
		return firstPageBytes
	}
	return pageBytes
}

// startOf returns the key and time from which a scan reads.
func (p *page) startOf(scan plan.Node) position {
	if scan != p.driver {
		return position{}
	}
	return p.from
}

// beginStep comes before the rows of some devices.
func (p *page) beginStep() {
	p.next, p.unskipped = p.from, p.from.skip
	p.next.skip = 0
}

// follows reports whether the page must be told where a scan has got to, after a push that returned err.
func (p *page) follows(scan plan.Node, err error) bool {
	if p.resumable {
		return errors.Is(err, errOverfull)
	}
	return scan == p.driver && err == nil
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
		case *plan.SummaryScan, *plan.RollupScan:
			repeatable = false
		case *plan.Join:
			repeatable = repeatable && (n.Kind == plan.InnerJoin || n.Kind != plan.FullJoin && n.On == nil)
		}
	}}.WalkNode(f.Root)
	return repeatable
}

func (p *page) push(r rows) error {
	if p.taker != nil {
		return p.taker.push(r)
	}
	skipped := min(p.unskipped, r.n)
	p.unskipped, p.next.skip = p.unskipped-skipped, p.next.skip+r.n
	if skipped == r.n {
		return nil
	}
	if err := p.encoder.push(r.slice(skipped, r.n, &p.picked)); err != nil {
		return err
	}
	switch size := len(p.out) - p.start; {
	case size > maxPageBytes:
		return errPageTooLarge
	case p.inDevice && p.resumable && size > resumableBytes:
		return errResumable
	case p.inDevice && p.repeatable && size > overfullBytes:
		return errOverfull
	}
	return nil
}

// endWithin ends the page within the device that overfilled it.
func (p *page) endWithin(device keys.Key) {
	p.out = p.next.append(wire.AppendBytes(append(wire.AppendUint(p.out, 0), remainderFollows), device))
	p.resume = device.Next()
}

// endWithError ends the page with the error of its next row. It stands for all the rest, as no reader gets past it.
func (p *page) endWithError(err error) {
	p.out = sqlstate.From(err).Append(append(wire.AppendUint(p.out, 0), errorFollows))
	p.resume = keys.Max
}

// remainder is the rows of a device that a page had no room for.
type remainder struct {
	device keys.Key
	from   position
}

// readRemainder reads what endWithin wrote after its count of no rows and its flag.
func readRemainder(r *wire.Reader) remainder { return remainder{keys.Key(r.Text()), readPosition(r)} }
