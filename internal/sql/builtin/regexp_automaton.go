package builtin

import (
	"regexp/syntax"
	"unicode/utf8"
)

// automaton is a pattern's nondeterministic automaton. Any piece of it can be run by itself, in either direction.
type automaton struct {
	// edges holds, for each direction and state, the ways to go on.
	edges [2][][]edge
	// letters says what words are made of.
	letters alphabet
	// visited holds the round in which each state was last reached. The rest is scratch space.
	visited          []uint64
	round            uint64
	pending, waiting []state
}

type (
	state     int32
	direction int
)

const (
	forward direction = iota
	backward
)

// edge takes a character if it has a class, and otherwise needs what is asserted.
type edge struct {
	class    *syntax.Inst
	to       state
	asserted syntax.EmptyOp
}

// piece is a term's part of the automaton. None of its own edges leads to entry, or from exit.
type piece struct {
	entry, exit state
	traits
	// A piece that captures is divided by op among its parts.
	op    syntax.Op
	parts []*piece
	group int
	// after holds, for a repeat that can be left out, the state after each repetition. The last stands for all further ones.
	after []state
}

var assertions = map[syntax.Op]syntax.EmptyOp{
	syntax.OpBeginLine: syntax.EmptyBeginLine, syntax.OpEndLine: syntax.EmptyEndLine,
	syntax.OpBeginText: syntax.EmptyBeginText, syntax.OpEndText: syntax.EmptyEndText,
	syntax.OpWordBoundary: syntax.EmptyWordBoundary, syntax.OpNoWordBoundary: syntax.EmptyNoWordBoundary,
}

func (a *automaton) states() int { return len(a.edges[forward]) }

func (a *automaton) newState() state {
	a.edges[forward], a.edges[backward] = append(a.edges[forward], nil), append(a.edges[backward], nil)
	return state(a.states() - 1)
}

func (a *automaton) link(from state, e edge) state {
	back := e
	back.to = from
	a.edges[forward][from], a.edges[backward][e.to] = append(a.edges[forward][from], e), append(a.edges[backward][e.to], back)
	return e.to
}

// follow adds an edge to a new state.
func (a *automaton) follow(from state, e edge) state {
	e.to = a.newState()
	return a.link(from, e)
}

// add builds a term from a state on. Unless it is divided, it captures nothing. Past maxStates the result is of no use.
func (a *automaton) add(t *term, entry state, divided bool) *piece {
	p := &piece{entry: entry, exit: entry, traits: t.traits, op: t.Op, group: t.Cap}
	p.captures = p.captures && divided
	if a.states() > maxStates {
		return p
	}
	switch t.Op {
	case syntax.OpConcat, syntax.OpCapture:
		parts := t.parts
		if p.captures && t.Op == syntax.OpConcat {
			parts = t.runs()
		}
		for _, part := range parts {
			p.extend(a.add(part, p.exit, divided))
		}
	case syntax.OpAlternate:
		p.exit = a.newState()
		for _, part := range t.parts {
			branch := a.add(part, a.follow(entry, edge{}), divided)
			a.link(branch.exit, edge{to: p.exit})
			p.parts = append(p.parts, branch)
		}
	case syntax.OpRepeat:
		if !p.captures || t.Min == 0 {
			a.repeat(p, t.parts[0], t.Min, t.Max)
			break
		}
		// All repetitions but the last take their share as one.
		earlier := &piece{entry: entry, exit: entry, traits: traits{prefers: t.prefers}}
		a.repeat(earlier, t.parts[0], t.Min-1, max(t.Max-1, -1))
		p.op = syntax.OpConcat
		p.extend(earlier)
		p.extend(a.add(t.parts[0], p.exit, true))
	default:
		p.exit = a.addLeaf(t.Regexp, entry)
	}
	if !p.captures {
		p.parts, p.after = nil, nil
	}
	return p
}

func (p *piece) extend(next *piece) { p.parts, p.exit = append(p.parts, next), next.exit }

// repeat makes an empty piece into one of so many repetitions. most is -1 if there is no limit.
func (a *automaton) repeat(p *piece, body *term, least, most int) {
	copies, at, exit := most, p.entry, a.newState()
	if most < 0 {
		copies = max(least, 1)
	}
	for i := range copies {
		if i >= least {
			a.link(at, edge{to: exit})
		}
		one := a.add(body, a.follow(at, edge{}), p.captures && i == 0)
		at = a.follow(one.exit, edge{})
		if most < 0 && i == copies-1 {
			a.link(at, edge{to: one.entry})
		}
		if p.captures && i == 0 {
			p.parts = []*piece{one}
		}
		if p.captures {
			p.after = append(p.after, at)
		}
	}
	p.exit = a.link(at, edge{to: exit})
}

func (a *automaton) addLeaf(leaf *syntax.Regexp, at state) state {
	class := &syntax.Inst{Rune: leaf.Rune}
	switch leaf.Op {
	case syntax.OpLiteral:
		for i := range leaf.Rune {
			at = a.follow(at, edge{class: &syntax.Inst{Rune: leaf.Rune[i : i+1], Arg: uint32(leaf.Flags & syntax.FoldCase)}})
		}
		return at
	case syntax.OpAnyChar:
		class.Rune = []rune{0, utf8.MaxRune}
	case syntax.OpAnyCharNotNL:
		class.Rune = []rune{0, '\n' - 1, '\n' + 1, utf8.MaxRune}
	case syntax.OpCharClass, syntax.OpNoMatch:
	case syntax.OpEmptyMatch:
		return at
	default:
		return a.follow(at, edge{asserted: assertions[leaf.Op]})
	}
	return a.follow(at, edge{class: class})
}

// run runs a piece over s[start:end], from one end of both. At each position it calls visit, which
// can ask what has been reached, until that returns false or no state is left.
func (a *automaton) run(env *Env, p *piece, way direction, s string, start, end int, visit func(at int) bool) error {
	return a.sweep(env, p, way, s, start, end, func() bool { return false }, visit)
}

// sweep is run, except that the piece also starts anew at each further position, for as long as again says so.
func (a *automaton) sweep(env *Env, p *piece, way direction, s string, start, end int, again func() bool, visit func(at int) bool) error {
	first, goal, at, limit := p.entry, p.exit, start, end
	if way == backward {
		first, goal, at, limit = goal, first, limit, at
	}
	for a.pending = append(a.pending[:0], first); len(a.pending) > 0; {
		before, beforeSize := utf8.DecodeLastRuneInString(s[:at])
		after, afterSize := utf8.DecodeRuneInString(s[at:])
		if beforeSize == 0 {
			before = -1
		}
		if afterSize == 0 {
			after = -1
		}
		next, size := after, afterSize
		if way == backward {
			next, size = before, -beforeSize
		}
		if err := env.spend(a.advance(way, goal, a.between(before, after), next)); err != nil {
			return err
		}
		if !visit(at) || at == limit {
			break
		}
		if at += size; again() {
			a.pending = append(a.pending, first)
		}
	}
	return nil
}

// between returns what can be asserted between two characters, of which -1 is none.
func (a *automaton) between(before, after rune) syntax.EmptyOp {
	if a.letters == unicodeLetters && isWordCharacter(before) {
		before = '_'
	}
	if a.letters == unicodeLetters && isWordCharacter(after) {
		after = '_'
	}
	return syntax.EmptyOpContext(before, after)
}

// advance reaches all that the pending states lead to at one position, and makes pending those that follow its character.
func (a *automaton) advance(way direction, goal state, holds syntax.EmptyOp, next rune) (steps int) {
	a.round++
	pending, waiting := a.pending, a.waiting[:0]
	for len(pending) > 0 {
		from := pending[len(pending)-1]
		pending, steps = pending[:len(pending)-1], steps+1
		if a.reached(from) {
			continue
		}
		if a.visited[from] = a.round; from == goal {
			continue
		}
		for _, e := range a.edges[way][from] {
			if e.class == nil && e.asserted&^holds == 0 {
				pending = append(pending, e.to)
			} else if e.class != nil && e.class.MatchRune(next) {
				waiting = append(waiting, e.to)
			}
		}
	}
	a.pending, a.waiting = waiting, pending
	return steps
}

func (a *automaton) reached(s state) bool { return a.visited[s] == a.round }
