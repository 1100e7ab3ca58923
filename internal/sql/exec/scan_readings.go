package exec

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// readingScan pushes only between visits of storage, because what it pushes to may
// read storage too. Its batches end in the same places wherever blocks do, so all replicas round their sums alike.
type readingScan struct {
	*seriesScan
	retrier
	node     *plan.ReadingScan
	own      outputs
	where    predicate
	limit    operand
	backward bool
	// timed says that times are needed. Otherwise times is empty, and so is that column.
	timed bool
	sieve *sieve
	// At most one contest is set, for a sort whose first key is that column.
	byTime, byValue *contest
	// wanted is the limit, and left what remains of it for the current sensor.
	wanted, left int64
	pass         scan.Pass
	// times and values hold what a visit has read of the current sensor, in the scan's order. paused says that
	// it was cut short, which it is at ahead rows.
	times  []int64
	values []float64
	// last is the time at which it stopped.
	last   int64
	ahead  int
	paused bool
	err    error
}

func (b builder) readingScan(n *plan.ReadingScan) operator {
	s := &readingScan{node: n, seriesScan: b.seriesScan(n.Series), retrier: b.retrier(), own: newOutputs([]plan.Column{n.Time, n.Value}), limit: b.scalar(n.Limit), backward: n.Backward}
	s.filter.retrier = s.retrier
	s.timed = n.Backward || s.bounds.hasCurves() || b.x.replica.driver == plan.Node(n)
	s.where, s.sieve, s.pass = b.predicate(n.Where, s), b.sieve(n), scan.Pass{Backward: n.Backward, Visit: s.addRun}
	if n.Contends && b.contest != nil {
		switch b.contest.first.Expr {
		case n.Time:
			s.byTime = b.contest
		case n.Value:
			if n.Value.Type != types.Text {
				s.byValue = b.contest
			}
		}
	}
	if len(s.bounds.values) > 0 || s.byValue != nil {
		s.pass.Settles = s.rulesOut
	}
	return s
}

func (s *readingScan) column(c plan.Column) *types.Vector {
	s.timed = s.timed || c.ID == s.node.Time.ID
	return sources{&s.own, s.seriesScan}.column(c)
}

func (s *readingScan) run(next sink) error {
	err := s.pushChosen(next)
	return cmp.Or(err, s.filter.failure)
}

func (s *readingScan) pushChosen(next sink) error {
	ok, err := s.begin(next)
	if !ok {
		return err
	}
	if s.wanted, err = countOf(s.limit); err != nil {
		return err
	}
	s.own.truncate()
	s.ahead = batchRows
	if err := s.readSifted(); err != nil {
		return err
	}
	_, err = s.flush(position{key: scan.AfterKeys})
	return err
}

// countsAfterFilter reports whether rows count towards the limit only once they are pushed.
func (s *readingScan) countsAfterFilter() bool {
	return s.wanted != math.MaxInt64 && len(s.where.conditions) > 0
}

func (s *readingScan) read(device, sensor int32) error {
	window := s.bounds.window
	name, from := s.names.vectors[0].Strings[sensor], s.x.replica.startOf(s.node)
	if from.inSensor && name == from.key {
		window.From = max(window.From, from.time)
	}
	if name < from.key || window.From > window.To {
		return nil
	}
	if cutoff, contends := s.byTime.cutoff(); contends {
		narrowTo(&window, s.byTime.accepts(), cutoff.Int())
	}
	s.err, s.pass.Untimed = nil, !s.timed
	for s.left, s.paused = s.wanted, true; s.paused && s.left > 0; {
		s.paused, s.times, s.values = false, s.times[:0], s.values[:0]
		if err := s.readings(sensor, device, window, s.pass); err != nil || s.err != nil {
			return cmp.Or(err, s.err)
		}
		if failure := s.failures[sensor]; failure != nil && len(s.values) > 0 {
			_, err := s.flush(position{key: name})
			return cmp.Or(err, failure)
		}
		if err := s.pushRead(device, sensor); err != nil || !s.paused {
			return err
		}
		if s.backward {
			window.To = s.last - 1
		} else {
			window.From = s.last + 1
		}
		// Each visit starts with a seek.
		const mostAhead = 8 * batchRows
		s.ahead = min(2*s.ahead, mostAhead)
	}
	return nil
}

// pushRead adds what a visit has read to the batch, and pushes that whenever it is full.
func (s *readingScan) pushRead(device, sensor int32) error {
	allTimes, allValues := s.own.vectors[0], s.own.vectors[1]
	next := position{key: s.names.vectors[0].Strings[sensor], inSensor: true}
	step := batchRows
	if allValues.Kind == types.KindText {
		step = textStep
	}
	for from, to := 0, 0; from < len(s.values); from = to {
		to = min(from+step-len(s.owners)%step, len(s.values))
		if s.timed {
			allTimes.Ints, next.time = append(allTimes.Ints, s.times[from:to]...), s.times[to-1]+1
		}
		allValues.Floats, s.owners = append(allValues.Floats, s.values[from:to]...), column.Extended(s.owners, len(s.owners)+to-from, device)
		s.labelRows(sensor)
		if allValues.Kind == types.KindText {
			if err := s.decodeTexts(allValues, sensor); err != nil {
				return err
			}
		}
		isFull := len(s.owners) == batchRows || s.textBytes >= batchTextBytes && len(s.owners)%step == 0
		if !isFull && (to < len(s.values) || !s.countsAfterFilter()) {
			continue
		}
		passed, err := s.flush(next)
		if err != nil {
			return err
		}
		if !s.countsAfterFilter() {
			continue
		}
		if s.left -= int64(passed); s.left <= 0 {
			break
		}
	}
	return nil
}

func (s *readingScan) addRun(times []int64, values []float64) bool {
	// A filter may pass none of a long history.
	s.err = s.x.pace(len(times) / 16)
	if s.err != nil || len(times) == 0 {
		return s.err == nil
	}
	if s.last = times[len(times)-1]; s.backward {
		s.last = times[0]
	} else if !s.timed {
		times = nil
	}
	times, values, s.err = s.bounds.keep(times, values)
	if s.err != nil {
		return false
	}
	if n := int(min(s.left, int64(len(values)))); !s.countsAfterFilter() {
		s.left -= int64(n)
		if s.backward {
			times, values = times[len(times)-n:], values[len(values)-n:]
		} else {
			times, values = times[:min(n, len(times))], values[:n]
		}
	}
	old := len(s.values)
	s.times, s.values = append(s.times, times...), append(s.values, values...)
	if s.backward {
		slices.Reverse(s.times[old:])
		slices.Reverse(s.values[old:])
	}
	s.paused = len(values) > 0 && (len(s.owners)+len(s.values) >= s.ahead || s.countsAfterFilter())
	return !s.paused && s.left > 0
}

// flush pushes the rows that have gathered. next is what follows them.
func (s *readingScan) flush(next position) (passed int, err error) {
	s.key.fillSorted(s.owners)
	r, err := s.take()
	if err == nil {
		passed, err = s.pushPassing(r)
	}
	if s.x.replica.follows(s.node, err) {
		s.x.replica.next = next
	}
	s.clear()
	s.own.truncate()
	return passed, err
}

func (s *readingScan) pushPassing(r rows) (int, error) {
	passed, err := s.where.filter(r)
	if s.countsAfterFilter() && isOfOneRow(err) {
		r = s.untilLimit(r)
		passed, err = s.where.filter(r)
	}
	if err != nil {
		return 0, s.retry(err, r, func(one rows) error {
			_, err := s.pushPassing(one)
			return err
		})
	}
	return passed.n, pushAny(s.next, passed)
}

// untilLimit leaves out the rows of a sensor that come after all those that are wanted, or after one that fails.
func (s *readingScan) untilLimit(r rows) rows {
	var first []int32
	for left := s.left; left > 0 && len(first) < r.n; {
		first = append(first, r.at(len(first)))
		passed, err := s.where.filter(pick(first[len(first)-1:]))
		if left -= int64(passed.n); err != nil {
			break
		}
	}
	return pick(first)
}
