package builtin

import (
	"regexp/syntax"

	"shoal/internal/values/sqlstate"
)

const (
	// maxStates bounds a divider's automaton.
	maxStates = 1 << 19
	// maxDivisionBits bounds a match's length times the parts that it is divided among.
	maxDivisionBits = 1 << 28
)

// divider applies PostgreSQL's rules to a match that Go has found. Go, like Perl, takes the first way
// to match. In PostgreSQL each part, from the left and the outside, takes the longest or the shortest
// text that lets the rest match. So the rest is run backward to find where it can start, and then the part forward.
type divider struct {
	automaton
	whole *piece
}

func newDivider(t *term) (*divider, error) {
	d := &divider{}
	d.whole = d.add(t, d.newState(), true)
	if d.states() > maxStates {
		return nil, errComplexPattern()
	}
	d.visited = make([]uint64, d.states())
	return d, nil
}

// division is the work on one match. After an error, its runs do nothing.
type division struct {
	*divider
	env   *Env
	s     string
	match []int
	err   error
}

// correct sets a match's end and groups. The match must start where PostgreSQL's does, and not end before it.
func (d *divider) correct(env *Env, s string, match []int) error {
	v := division{divider: d, env: env, s: s, match: match}
	if d.whole.prefers == shortest {
		match[1] = v.take(d.whole, match[0], match[1], func(int) bool { return true })
	}
	for i := 2; i < len(match); i++ {
		match[i] = -1
	}
	v.divide(d.whole, match[0], match[1])
	return v.err
}

// divide sets the groups in a piece that matches s[start:end].
func (v *division) divide(p *piece, start, end int) {
	if !p.captures || v.err != nil {
		return
	}
	switch p.op {
	case syntax.OpCapture:
		v.match[2*p.group], v.match[2*p.group+1] = start, end
		v.divide(p.parts[0], start, end)
	case syntax.OpAlternate:
		for _, branch := range p.parts {
			if v.matches(branch, start, end) {
				v.divide(branch, start, end)
				return
			}
		}
	case syntax.OpConcat:
		for i, cut := range v.cuts(p, start, end) {
			v.divide(p.parts[i], start, cut)
			start = cut
		}
	default:
		if last := v.lastRepetition(p, start, end); last >= 0 {
			v.divide(p.parts[0], last, end)
		}
	}
}

// cuts returns where each part of a concatenation ends.
func (v *division) cuts(p *piece, start, end int) []int {
	exits := make([]state, len(p.parts)-1)
	for i := range exits {
		exits[i] = p.parts[i].exit
	}
	canFinish := v.finishes(p, exits, start, end)
	cuts := make([]int, 0, len(p.parts))
	for i := range exits {
		start = v.take(p.parts[i], start, end, func(at int) bool { return canFinish(i, at) })
		cuts = append(cuts, start)
	}
	return append(cuts, end)
}

// lastRepetition returns where that starts, or -1 if there is none. The repeated piece's own preference
// divides the text. A repetition is empty only if it is the only one, and then only if that is not the shortest.
func (v *division) lastRepetition(p *piece, start, end int) (last int) {
	body := p.parts[0]
	if start == end {
		if body.prefers != shortest && v.matches(body, start, end) {
			return start
		}
		return -1
	}
	canFinish := v.finishes(p, p.after, start, end)
	for i := 0; start < end && v.err == nil; i = min(i+1, len(p.after)-1) {
		last, start = start, v.take(body, start, end, func(at int) bool { return at > start && canFinish(i, at) })
	}
	return last
}

func (v *division) matches(p *piece, start, end int) bool {
	return v.take(p, start, end, func(at int) bool { return at == end }) == end
}

// take returns the allowed end that a piece prefers, or -1.
func (v *division) take(p *piece, start, end int, allowed func(at int) bool) int {
	taken := -1
	if v.err == nil {
		v.err = v.run(v.env, p, forward, v.s, start, end, func(at int) bool {
			if v.reached(p.exit) && allowed(at) {
				taken = at
			}
			return taken < 0 || p.prefers != shortest
		})
	}
	return taken
}

// finishes returns a test of whether a piece that is in the nth of some states at a position can end just at end.
func (v *division) finishes(p *piece, states []state, start, end int) func(nth, at int) bool {
	size := len(states) * (end - start + 1)
	if size > maxDivisionBits {
		v.err = sqlstate.Errorf(sqlstate.PastLimit, "a match of %d bytes is too long to divide among %d parts of a regular expression", end-start, len(states))
		return nil
	}
	bits := make([]byte, size/8+1)
	place := func(nth, at int) int { return (at-start)*len(states) + nth }
	v.err = v.run(v.env, p, backward, v.s, start, end, func(at int) bool {
		for nth, s := range states {
			if v.reached(s) {
				bits[place(nth, at)/8] |= 1 << (place(nth, at) % 8)
			}
		}
		return true
	})
	return func(nth, at int) bool { return bits[place(nth, at)/8]&(1<<(place(nth, at)%8)) != 0 }
}
