package exec

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/sql/plan"
	"shoal/internal/values/wire"
)

// For EXPLAIN ANALYZE, each operator is wrapped in one that measures it. A fragment that Measures puts what its own
// have done before each page, and the gather adds that up.

// profile has what the operators of some nodes have done.
type profile map[plan.Node]*work

// work is that of one node and all below it, but not of those that take its rows.
type work struct {
	rows, loops int
	time        time.Duration
	// A gather counts the pages that its replicas have measured, and the time of the slowest.
	pages   int
	slowest time.Duration
}

func (p profile) of(n plan.Node) *work {
	if p[n] == nil {
		p[n] = new(work)
	}
	return p[n]
}

func milliseconds(d time.Duration) string { return fmt.Sprintf("%.3f ms", d.Seconds()*1000) }

// note returns what EXPLAIN shows beside a node.
func (p profile) note(n plan.Node) string {
	w := p[n]
	switch {
	case w == nil:
		return ""
	case w.pages > 0:
		return fmt.Sprintf("  (rows=%d loops=%d time=%s pages=%d slowest=%s)", w.rows, w.loops, milliseconds(w.time), w.pages, milliseconds(w.slowest))
	}
	return fmt.Sprintf("  (rows=%d loops=%d time=%s)", w.rows, w.loops, milliseconds(w.time))
}

// measured adds an operator's runs to its node's work.
type measured struct {
	operator
	*work
	next sink
}

func unmeasured(op operator) operator {
	if m, ok := op.(*measured); ok {
		return m.operator
	}
	return op
}

func (m *measured) run(next sink) error {
	m.next = next
	m.loops++
	start := time.Now()
	err := m.operator.run(m)
	m.time += time.Since(start)
	return err
}

func (m *measured) push(r rows) error {
	m.rows += r.n
	start := time.Now()
	err := m.next.push(r)
	m.time -= time.Since(start)
	return err
}

// fragmentProfile is a profile of a fragment, whose nodes both ends number alike.
type fragmentProfile struct {
	profile
	nodes []plan.Node
	// gather is set at the receiving node.
	gather *work
}

func newFragmentProfile(f plan.Fragment, all profile) *fragmentProfile {
	p := &fragmentProfile{profile: all}
	plan.Visitor{Node: func(n plan.Node) { p.nodes = append(p.nodes, n) }}.WalkNode(f.Root)
	return p
}

// putBefore inserts the work since its last call at the start of a page.
func (p *fragmentProfile) putBefore(out []byte, start int) []byte {
	var list []byte
	for number, n := range p.nodes {
		if w := p.profile[n]; w != nil {
			list = wire.AppendInt(wire.AppendUint(wire.AppendUint(wire.AppendUint(list, number), w.rows), w.loops), int64(w.time))
			*w = work{}
		}
	}
	return slices.Insert(out, start, wire.AppendBytes(append(wire.AppendUint(nil, 0), workFollows), list)...)
}

// add takes the list of one page.
func (p *fragmentProfile) add(list []byte) error {
	r := wire.NewReader(list)
	for p.gather.pages++; r.Len() > 0; {
		number, rows, loops, took := r.Uint(), int(r.Uint()), int(r.Uint()), time.Duration(r.Int())
		if number >= uint64(len(p.nodes)) {
			r.Fail()
			break
		}
		w := p.of(p.nodes[number])
		w.rows, w.loops, w.time, p.gather.slowest = w.rows+rows, w.loops+loops, w.time+took, max(p.gather.slowest, took)
	}
	return r.Err()
}
