package exec

import (
	"iter"
	"maps"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// withRows is the rows of a With's definition that have been computed.
type withRows struct {
	input   operator
	stored  store
	vectors []*types.Vector
	// ready says that there are no more.
	ready bool
	// lazy says that the definition runs as a coroutine, which stops after each batch until a scan wants
	// another. Otherwise the first scan computes all of it.
	lazy bool
	// resume and end are set once the coroutine has started. pause is for use within it.
	resume func() (struct{}, bool)
	end    func()
	pause  func(struct{}) bool
	// failure is what ended the definition. Each scan that gets so far returns it.
	failure error
	unread  stop
	// streamed is the definition if its one scan runs it, and nothing is stored.
	streamed plan.Node
}

func (w *withRows) push(r rows) error {
	if err := w.stored.push(r); err != nil || !w.lazy || w.pause(struct{}{}) {
		return err
	}
	return &w.unread
}

func (w *withRows) compute(pause func(struct{}) bool) {
	w.pause = pause
	w.failure = w.input.run(w)
	w.ready = true
}

// extend adds some rows, or sets ready.
func (w *withRows) extend() {
	if !w.lazy {
		w.compute(nil)
		return
	}
	if w.resume == nil {
		w.resume, w.end = iter.Pull(w.compute)
	}
	w.resume()
}

// finish ends a run, and gives up the rows that no scan has asked for.
func (w *withRows) finish() {
	if w.end != nil {
		w.end()
	}
	w.resume, w.end, w.pause, w.failure = nil, nil, nil, nil
}

type with struct {
	operator
	shared *withRows
}

// isReadOnceBelowLimit reports whether a With has one scan, which runs once for each run of the body, and which a limit may end.
func isReadOnceBelowLimit(n *plan.With) bool {
	scans, limited := 0, false
	plan.Visitor{Node: func(below plan.Node) {
		if scan, ok := below.(*plan.WithScan); ok && scan.ID == n.ID {
			scans++
		}
	}}.WalkNode(n.Body)
	for below := n.Body; ; {
		switch node := below.(type) {
		case *plan.Limit:
			below, limited = node.Input, limited || node.Count != nil
		case *plan.Project:
			below = node.Input
		case *plan.Filter:
			below = node.Input
		case *plan.WithScan:
			return node.ID == n.ID && scans == 1 && limited
		default:
			return false
		}
	}
}

// mayPause reports whether a definition should wait for its scans. A read that waits for a slow one outlives its snapshot.
// So a definition with a read runs to its end, unless that could make calls that nobody wants, or never come.
func (b builder) mayPause(definition plan.Node) bool {
	reads, recurs := false, false
	plan.Visitor{Node: func(n plan.Node) {
		switch n.(type) {
		case *plan.Gather:
			reads = true
		case *plan.Recursion:
			recurs = true
		}
	}}.WalkNode(definition)
	return !reads || recurs || b.changesSession && treeMayCallSession(definition)
}

func (b builder) with(n *plan.With) operator {
	shared, inner := &withRows{}, b
	if b.stops || hasEarlyStop(n.Body) {
		inner = b.stopping()
	}
	if plan.NodeTraits(n.Definition).Volatile && isReadOnceBelowLimit(n) {
		shared.streamed = n.Definition
	} else {
		shared.lazy, shared.input = (inner.stops || inner.singly) && b.mayPause(n.Definition), inner.operator(n.Definition)
		shared.stored = b.store(shared.input)
		shared.vectors = columnsOf(&shared.stored, n.Definition.Output())
	}
	withs := map[int]*withRows{}
	maps.Copy(withs, b.withs)
	withs[n.ID], b.withs = shared, withs
	return &with{b.operator(n.Body), shared}
}

func (w *with) run(next sink) error {
	w.shared.stored.reset()
	w.shared.ready = false
	defer w.shared.finish()
	return w.operator.run(next)
}

type withScan struct {
	outputs
	pager
	shared *withRows
}

func (b builder) withScan(n *plan.WithScan) operator {
	if definition := b.withs[n.ID].streamed; definition != nil {
		renamed := &plan.Project{Input: definition}
		for i, c := range definition.Output() {
			renamed.Columns = append(renamed.Columns, plan.Projection{ID: n.Columns[i].ID, Expr: c})
		}
		return b.operator(renamed)
	}
	return &withScan{outputs: outputs{n.Columns, b.withs[n.ID].vectors}, shared: b.withs[n.ID]}
}

func (s *withScan) run(next sink) error {
	shared, sent := s.shared, 0
	for {
		switch stored := &shared.stored; {
		case sent == 0 && shared.ready && shared.failure == nil:
			return s.pushAll(stored.x, stored.n, next)
		case sent < stored.n:
			// Another scan may add rows during the push, so these are listed.
			for s.picked = s.picked[:0]; sent < stored.n && len(s.picked) < batchRows; sent++ {
				s.picked = append(s.picked, int32(sent))
			}
			if err := stored.x.pushPicked(s.picked, next); err != nil {
				return err
			}
		case shared.ready:
			return shared.failure
		default:
			shared.extend()
		}
	}
}
