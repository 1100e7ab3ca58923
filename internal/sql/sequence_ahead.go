package sql

import (
	"bytes"
	"strings"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sequence"
)

// A message that repeats one INSERT takes the serial values of all its repeats in one draw, as a VALUES list does. They have
// all arrived by then, and read nothing, so nobody can tell that from a draw for each.

// Lookahead knows what has arrived behind the running statement.
type Lookahead interface {
	// Repeats counts the next statements of the message that differ from it only in their values, up to most.
	Repeats(most int) int
}

// SetLookahead names the Lookahead of the statements that run from now on, or none.
func (s *Session) SetLookahead(ahead Lookahead) { s.ahead = ahead }

// repeats is what an INSERT leaves to the statement after it.
type repeats struct {
	// count is how many statements its values were drawn for.
	count      int
	shape      string
	allotments map[string]*sequence.Allotment
}

// repeatShape is what a statement and its repeats have in common.
func repeatShape(s *parse.Statement) []byte { return bytes.TrimSpace(s.Shape) }

// HasText reports whether the statement was prepared from a text like this one.
func (p *Prepared) HasText(text string) bool {
	const around = "; \t\r\n"
	return p.source != nil && strings.Trim(p.source.Text, around) == strings.Trim(text, around)
}

// takeRepeats starts a statement with what the one before has drawn for it.
func (x *execution) takeRepeats() {
	m := &x.session.message
	if left := m.repeats; left.count > 0 && x.source != nil && left.shape == string(repeatShape(x.source)) {
		x.repeated, x.repeats = left, left.count-1
	}
	m.repeats = repeats{}
}

// leaveRepeats ends a statement that has succeeded.
func (x *execution) leaveRepeats() {
	if x.repeats > 0 {
		x.session.message.repeats, x.allotments = repeats{x.repeats, string(repeatShape(x.source)), x.allotments}, nil
	}
}

// countRepeats returns how many statements the running one draws for, beside itself.
func (x *execution) countRepeats() int {
	if x.repeated.count > 0 {
		return x.repeats
	}
	if x.session.ahead == nil || x.last || x.longInsert != nil || x.change == nil || x.change.Listed == 0 || x.change.OnConflict == bind.DoUpdate {
		return 0
	}
	reads := false
	for _, root := range append([]plan.Node{x.change.query.logical, x.change.Returning}, x.change.Kept...) {
		if root != nil {
			plan.Visitor{Node: func(n plan.Node) {
				_, scans := n.(*plan.Scan)
				reads = reads || scans
			}}.WalkNode(root)
		}
	}
	if reads {
		return 0
	}
	return x.session.ahead.Repeats(shortMessage - 1)
}

// restOfText is the Lookahead of the simple protocol.
type restOfText struct {
	running *parse.Statement
	text    string
	next    int
}

func (r *restOfText) Repeats(most int) (count int) {
	var later parse.Statement
	for next, found := r.next, false; count < most; count++ {
		if next, found = later.Scan(r.text, next); !found || !bytes.Equal(repeatShape(&later), repeatShape(r.running)) {
			break
		}
	}
	return count
}
