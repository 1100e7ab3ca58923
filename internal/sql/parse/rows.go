package parse

import (
	"bytes"
	"strings"
)

// minRowLiterals is how many literals make an INSERT worth taking apart.
const minRowLiterals = 24

// Rows is an INSERT with a long VALUES list, seen as one INSERT for each row. Those
// have a few shapes between them, however many rows there are.
type Rows struct {
	whole *Statement
	// head and tail are what comes before and after the rows.
	head, tail piece
	rows       []piece
}

// piece is a part of a statement.
type piece struct {
	shape    []byte
	literals []Literal
}

// Rows takes s apart, or returns nil if it is not INSERT ... VALUES with many literals,
// no parameters, and rows of one length. The result is valid until s is scanned again.
func (s *Statement) Rows() *Rows {
	if len(s.Literals) < minRowLiterals || s.Parameters > 0 {
		return nil
	}
	c := &cursor{rest: piece{s.Shape, s.Literals}}
	if !c.at("insert") {
		return nil
	}
	for !c.at("values") {
		if c.at("select") || c.at("with") || c.at("table") || c.done() {
			return nil
		}
		c.skipToken()
	}
	c.skipToken()
	r, width := &Rows{whole: s, head: c.cut()}, 0
	for {
		if !c.at("(") {
			return nil
		}
		items := c.skipToken()
		if items == 0 || width != 0 && items != width {
			return nil
		}
		if width == 0 {
			r.rows = make([]piece, 0, len(s.Literals)/items)
		}
		r.rows, width = append(r.rows, c.cut()), items
		s.pacer.Step()
		if !c.at(",") {
			break
		}
		c.skipToken()
		c.cut()
	}
	r.tail = c.rest
	if !c.done() && !c.at("on") && !c.at("returning") {
		return nil
	}
	return r
}

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.rows) }

// Defaults counts the rows whose item at a position is DEFAULT.
func (r *Rows) Defaults(item int) (count int) {
	for _, row := range r.rows {
		c := cursor{rest: row}
		if c.at("(") {
			c.bytes++
		}
		for passed := 0; passed < item && !c.done(); c.skipToken() {
			if c.at(",") {
				passed++
			}
		}
		if c.at("default") {
			count++
		}
	}
	return count
}

// Select makes s the INSERT of one row. Its text is still that of all the rows, so
// it must be Rebuilt before it is parsed.
func (r *Rows) Select(row int, s *Statement) {
	s.Text, s.Path, s.Limited = r.whole.Text, r.whole.Path, r.whole.Limited
	s.Shape, s.Literals = s.Shape[:0], s.Literals[:0]
	for _, p := range [...]piece{r.head, r.rows[row], r.tail} {
		s.Shape, s.Literals = append(s.Shape, p.shape...), append(s.Literals, p.literals...)
	}
}

// Rebuilt returns the statement that has the shape and the literals of s.
func (s *Statement) Rebuilt() *Statement {
	rebuilt := &Statement{Path: s.Path, Limited: s.Limited}
	rebuilt.Scan(s.fill(func(literal int) string { return s.Literals[literal].Source }), 0)
	return rebuilt
}

// fill returns the shape with some text in the place of each literal.
func (s *Statement) fill(text func(literal int) string) string {
	var out strings.Builder
	rest := s.Shape
	for i := range s.Literals {
		before, after, _ := bytes.Cut(rest, []byte{literalMark})
		out.Write(before)
		out.WriteString(text(i))
		rest = after[1:]
	}
	out.Write(rest)
	return out.String()
}

// cursor reads the tokens of a shape. It has passed some bytes and literals of rest.
type cursor struct {
	rest            piece
	bytes, literals int
}

// cut returns what has been passed since the last cut.
func (c *cursor) cut() piece {
	passed := piece{c.rest.shape[:c.bytes], c.rest.literals[:c.literals]}
	*c = cursor{rest: piece{c.rest.shape[c.bytes:], c.rest.literals[c.literals:]}}
	return passed
}

// done passes white space and comments, and reports whether nothing else is left.
func (c *cursor) done() bool {
	for c.bytes < len(c.rest.shape) {
		switch ahead := c.rest.shape[c.bytes:]; {
		case isSpace(ahead[0]):
			c.bytes++
		case bytes.HasPrefix(ahead, []byte(emptyLineComment)):
			c.bytes += len(emptyLineComment)
		case bytes.HasPrefix(ahead, []byte(emptyBlockComment)):
			c.bytes += len(emptyBlockComment)
		default:
			return false
		}
	}
	return true
}

// at reports whether the next token is the given keyword or punctuation.
func (c *cursor) at(token string) bool {
	if c.done() {
		return false
	}
	ahead := c.rest.shape[c.bytes:]
	return strings.EqualFold(string(ahead[:min(max(nameLength(ahead), 1), len(token)+1)]), token)
}

func nameLength(text []byte) (n int) {
	for n < len(text) && isNamePart(text[n]) {
		n++
	}
	return n
}

// skipToken passes a token. If that opens a bracket, it passes the whole list and
// returns the number of its items, or 0 if it is not closed.
func (c *cursor) skipToken() (items int) {
	for depth := 0; c.bytes < len(c.rest.shape); {
		ahead := c.rest.shape[c.bytes:]
		c.bytes++
		switch ahead[0] {
		case literalMark:
			c.bytes, c.literals = c.bytes+1, c.literals+1
		case '"':
			c.bytes += bytes.IndexByte(ahead[1:], '"') + 1
		case '(', '[':
			depth++
		case ')', ']':
			depth--
		case ',':
			if depth == 1 {
				items++
			}
		default:
			c.bytes += max(nameLength(ahead)-1, 0)
		}
		if depth <= 0 {
			return items + 1
		}
	}
	return 0
}
