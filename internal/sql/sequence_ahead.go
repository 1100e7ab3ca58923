package sql

import (
	"bytes"
	"strings"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sequence"
)

// This file counts the rows and the repeats that an INSERT draws serial values for at once. See sequence.Ahead.

// Lookahead knows what has arrived behind the running statement.
type Lookahead interface {
	// Repeats counts the next statements of the message that differ from it only in their values, up to most.
	Repeats(most int) int
}

// SetLookahead names the Lookahead of the statements that run from now on, or none.
func (s *Session) SetLookahead(ahead Lookahead) { s.ahead = ahead }

// HasText reports whether the statement was prepared from a text like this one.
func (p *Prepared) HasText(text string) bool {
	const around = "; \t\r\n"
	return p.source != nil && strings.Trim(p.source.Text, around) == strings.Trim(text, around)
}

// countRepeats returns how many statements the running one draws for, beside itself.
func (x *execution) countRepeats() int {
	if x.session.ahead == nil || x.last || x.longInsert != nil || !x.change.readsNothing() {
		return 0
	}
	return x.session.ahead.Repeats(shortMessage - 1)
}

// readsNothing reports whether a change, which may be nil, is an INSERT of listed rows that shows nothing of any table.
func (c *change) readsNothing() bool {
	if c == nil || c.Listed == 0 || c.OnConflict == bind.DoUpdate {
		return false
	}
	reads := false
	for _, root := range append([]plan.Node{c.query.logical, c.Returning}, c.Kept...) {
		if root != nil {
			plan.Visitor{Node: func(n plan.Node) {
				_, scans := n.(*plan.Scan)
				reads = reads || scans
			}}.WalkNode(root)
		}
	}
	return !reads
}

// listedRows returns the length of an INSERT's VALUES list, or 0. The change and the long list may be nil.
func (c *change) listedRows(long *parse.Rows) int64 {
	switch {
	case long != nil:
		return int64(long.Len())
	case c != nil:
		return int64(c.Listed)
	}
	return 0
}

// listedDraws counts the rows of an INSERT's VALUES list that take their default from a sequence.
func (c *change) listedDraws(name string, long *parse.Rows) int64 {
	if c == nil {
		return 0
	}
	switch draws, owned := c.Draws[name]; {
	case !owned || long == nil:
		return int64(draws.Rows)
	case draws.Item < 0:
		return c.listedRows(long)
	default:
		return int64(long.Defaults(draws.Item))
	}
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
		if next, found = later.Scan(r.text, next); !found || !bytes.Equal(sequence.RepeatShape(&later), sequence.RepeatShape(r.running)) {
			break
		}
	}
	return count
}
