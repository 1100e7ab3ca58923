package feed

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// fragment stands where a read has its plan. No plan starts with its first byte. It needs cluster version 7.
var fragment = []byte{0, 1}

// IsFragment reports whether Execute is what runs a read's fragment. Its results combine by being joined.
func IsFragment(encoded []byte) bool {
	return bytes.Equal(encoded, fragment) || bytes.Equal(encoded, sweepFragment)
}

// place orders all the changes of a table. One with no device comes before the changes of its stamp.
type place struct {
	stamp  topology.Stamp
	device keys.Key
	key    string
}

func placeOf(c *scan.Change) place { return place{c.Stamp, c.Device, c.Key} }

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.stamp, other.stamp), cmp.Compare(p.device, other.device), strings.Compare(p.key, other.key))
}

func (p place) append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUint(dst, p.stamp), p.device), p.key)
}

func readPlace(in *wire.Reader) place {
	return place{topology.Stamp(in.Uint()), keys.Key(in.Text()), in.Text()}
}

// excerpt collects a table's changes from one place up to another. When those take too much room, it ends sooner.
type excerpt struct {
	table     catalog.TableID
	from, end place
	room      int
	// byDevice orders the places by their devices first.
	byDevice bool
	// readAt is the oldest snapshot from which a reader's position is.
	readAt topology.Stamp

	changes []scan.Change
	bytes   int
	doubts  doubts
}

func (e *excerpt) compare(a, b place) int {
	if e.byDevice && a.device != b.device {
		return cmp.Compare(a.device, b.device)
	}
	return a.compare(b)
}

// doubt says that a read at a stamp up to through may have missed a change that has the stamp first.
type doubt struct{ first, through topology.Stamp }

type doubts []doubt

// touch reports whether a position may lack a change.
func (all doubts) touch(p Position) bool {
	return slices.ContainsFunc(all, func(d doubt) bool { return d.first <= p.last() && p.ReadAt <= d.through })
}

func (all doubts) with(d doubt) doubts {
	i := slices.IndexFunc(all, func(other doubt) bool { return other.through == d.through })
	if i < 0 {
		return append(all, d)
	}
	all[i].first = min(all[i].first, d.first)
	return all
}

// findDoubts looks for the changes that have uncertain stamps. A restart that caught no write to the table thus ends no position.
func (e *excerpt) findDoubts(batch scan.ChangeBatch) (err error) {
	batch.EachUncertain(func(after, through topology.Stamp) {
		if through < e.readAt || err != nil {
			return
		}
		err = batch.Changes(e.table, after, func(c scan.Change) bool {
			if c.Stamp <= through {
				e.doubts = e.doubts.with(doubt{c.Stamp, through})
			}
			return false
		})
	})
	return err
}

func sizeOf(c *scan.Change) int {
	const overhead = 96
	return overhead + len(c.Device) + len(c.Key) + len(c.Old) + len(c.New)
}

// add copies a change, if it is wanted. It reports whether any later one may be.
func (e *excerpt) add(c scan.Change) (wantsLater bool) {
	at := placeOf(&c)
	if e.compare(at, e.end) >= 0 {
		return false
	}
	if e.compare(at, e.from) >= 0 {
		c.Old, c.New = bytes.Clone(c.Old), bytes.Clone(c.New)
		e.changes, e.bytes = append(e.changes, c), e.bytes+sizeOf(&c)
		if e.bytes > 2*e.room {
			e.trim()
		}
	}
	return true
}

// trim leaves the first changes in order, once each. It keeps one even if there is no room for that.
func (e *excerpt) trim() {
	order := func(a, b scan.Change) int { return e.compare(placeOf(&a), placeOf(&b)) }
	slices.SortFunc(e.changes, order)
	e.changes, e.bytes = slices.CompactFunc(e.changes, func(a, b scan.Change) bool { return order(a, b) == 0 }), 0
	for i := range e.changes {
		if at := placeOf(&e.changes[i]); e.compare(at, e.end) >= 0 || e.bytes >= e.room {
			if e.compare(at, e.end) < 0 {
				e.end = at
			}
			e.changes = slices.Delete(e.changes, i, len(e.changes))
			return
		}
		e.bytes += sizeOf(&e.changes[i])
	}
}

// appendRequest asks each replica for no more than some room.
func (e *excerpt) appendRequest(dst []byte, room int) []byte {
	return wire.AppendUint(wire.AppendUint(e.end.append(e.from.append(wire.AppendUint(dst, e.table))), room), e.readAt)
}

func (e *excerpt) appendResult(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(e.doubts))
	for _, d := range e.doubts {
		dst = wire.AppendUint(wire.AppendUint(dst, d.first), d.through)
	}
	dst = wire.AppendUint(e.end.append(dst), len(e.changes))
	for i := range e.changes {
		c := &e.changes[i]
		dst = wire.AppendBytes(wire.AppendBytes(placeOf(c).append(dst), c.Old), c.New)
	}
	return dst
}

// merge adds what other spans have given.
func (e *excerpt) merge(results []byte) error {
	in := wire.NewReader(results)
	for in.Len() > 0 {
		for range in.Count() {
			e.doubts = e.doubts.with(doubt{topology.Stamp(in.Uint()), topology.Stamp(in.Uint())})
		}
		if end := readPlace(&in); e.compare(end, e.end) < 0 {
			e.end = end
		}
		for range in.Count() {
			at := readPlace(&in)
			e.add(scan.Change{Stamp: at.stamp, Device: at.device, Key: at.key, Old: in.Bytes(), New: in.Bytes()})
		}
	}
	return in.Err()
}

// noReadings is the cutoff of a reader of the log alone, from which no freeing of readings takes anything.
const noReadings = math.MaxInt64

var errNoLog = errors.New("this store keeps no log of changes")

// Execute is scan.Executor's for the fragments that read a feed. It covers all its views.
func Execute(encoded, args []byte, views []scan.View, out []byte) ([]byte, error) {
	if bytes.Equal(encoded, sweepFragment) {
		return executeSweep(args, views, out)
	}
	in := wire.NewReader(args)
	e := excerpt{table: catalog.TableID(in.Uint()), from: readPlace(&in), end: readPlace(&in), room: int(in.Uint()), readAt: topology.Stamp(in.Uint())}
	if err := in.End(); err != nil {
		return nil, err
	}
	narrow(views, e.table)
	add, first := e.add, scan.Change{Stamp: e.from.stamp, Device: e.from.device, Key: e.from.key}
	err := eachView(views, func(view scan.View) error {
		return eachLog(view, func(log scan.ChangeBatch) error {
			return cmp.Or(e.findDoubts(log), log.ChangesFrom(e.table, e.from.stamp-1, first, add))
		})
	})
	if err != nil {
		return nil, err
	}
	e.trim()
	return e.appendResult(out), nil
}

// narrow says what a read of a table's log needs of some views.
func narrow(views []scan.View, table catalog.TableID) {
	scan.Narrow(views, scan.TableScope{Table: table, Cutoff: noReadings})
}

// eachView returns the first error. It goes on after a view with undecided changes, so that a commit
// which has left some in every range costs one more scan, and not one for each.
func eachView(views []scan.View, read func(scan.View) error) (first error) {
	for _, view := range views {
		err := read(view)
		first = cmp.Or(first, err)
		if _, isUndecided := errors.AsType[*command.IntentError](err); err != nil && !isUndecided {
			break
		}
	}
	return first
}

func eachLog(view scan.View, visit func(scan.ChangeBatch) error) error {
	return view.Batches(func(batch scan.Batch) error {
		log, ok := batch.(scan.ChangeBatch)
		if !ok {
			return errNoLog
		}
		return visit(log)
	})
}
