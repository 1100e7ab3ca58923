package parse

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/system/cpu"
)

// Statement is one statement of a text. Scan reuses its slices.
type Statement struct {
	// Text lacks the closing semicolon, and starts at Offset in the scanned text.
	Text   string
	Offset int
	// Shape is Text with empty comments, and a zero byte and a LiteralKind in the
	// place of each literal.
	Shape    []byte
	Literals []Literal
	// Parameters is the highest n of any $n.
	Parameters int
	// Path is where its names are looked up. Whoever plans the statement sets it, and scanning leaves it alone.
	Path pgcatalog.SearchPath
	// Limited says that its sender is limited to plants. It is set with Path.
	Limited bool
	// Making is the table that CREATE TABLE AS has just made. It hides nothing from a name that has no schema.
	Making string
	// Restored marks a definition that a backup has kept.
	Restored bool

	pacer cpu.Pacer
	// tokens is nil until an Excerpt needs them.
	tokens []*pg.ScanToken
	// lender is what Borrow has the slices from.
	lender *Statement
}

// Literal is a constant as it is written.
type Literal struct {
	Kind LiteralKind
	// Start is where Source lies in the statement's text.
	Start  int
	Source string
}

// LiteralKind is as much of a literal as decides its type.
type LiteralKind byte

// The kinds of literal.
const (
	// String is in plain single quotes.
	String LiteralKind = 's'
	// Int4, Int8 and Numeric are decimal numbers, in the first type that holds them.
	Int4    LiteralKind = 'i'
	Int8    LiteralKind = 'l'
	Numeric LiteralKind = 'n'
	// Opaque is any other spelling, which only the parser can read.
	Opaque LiteralKind = 'o'
)

const (
	literalMark       = 0
	emptyLineComment  = "--"
	emptyBlockComment = "/**/"

	typicalLiterals  = 8
	maxKeptLiterals  = 128
	maxKeptShape     = 16 << 10
	maxSpareLiterals = 16 << 10
	maxSpareShape    = 256 << 10
)

// Value returns the text that a literal which is not Opaque stands for.
func (l Literal) Value() string {
	if l.Kind != String {
		return l.Source
	}
	inner := l.Source[1 : len(l.Source)-1]
	if strings.IndexByte(inner, '\'') < 0 {
		return inner
	}
	return strings.ReplaceAll(inner, "''", "'")
}

// Grow makes room for scanning a text of the given length.
func (s *Statement) Grow(length int) {
	s.Shape, s.Literals = slices.Grow(s.Shape, length), slices.Grow(s.Literals, typicalLiterals)
}

// Borrow gives a statement slices until Release. They are mostly those of the last on its core, and still in the cache.
func (s *Statement) Borrow() {
	s.lender, _ = usualStatements.Get().(*Statement)
	s.Shape, s.Literals = s.lender.Shape, s.lender.Literals
}

// Release lets go of the scanned text, and of the slices.
func (s *Statement) Release() {
	if cap(s.Literals) <= maxSpareLiterals {
		clear(s.Literals[:cap(s.Literals)])
	}
	if spare := s.lender; spare != nil && cap(s.Shape) <= maxSpareShape && cap(s.Literals) <= maxSpareLiterals {
		if spare.Shape, spare.Literals = s.Shape[:0], s.Literals[:0]; cap(s.Shape) > maxKeptShape || cap(s.Literals) > maxKeptLiterals {
			spareStatements.Put(spare)
		} else {
			usualStatements.Put(spare)
		}
	}
	s.Text, s.Shape, s.Literals, s.tokens, s.lender = "", nil, nil, nil, nil
}

var (
	usualStatements = sync.Pool{New: func() any { return new(Statement) }}
	// spareStatements holds slices that are larger than usual. A gateway's INSERT needs them every time.
	spareStatements sync.Pool
)

// addLiteral borrows larger slices once the statement has outgrown the usual ones. Past those, it
// makes room for what the unscanned bytes are likely to hold, so that a long list is not copied again and again.
func (s *Statement) addLiteral(literal Literal, unscanned int) {
	if count := len(s.Literals); count == cap(s.Literals) && count >= maxSpareLiterals/4 {
		const mostFactor = 32
		more := min(count*unscanned/literal.Start+count/4, mostFactor*count)
		s.Literals, s.Shape = cpu.Grown(s.Literals, more), cpu.Grown(s.Shape, len(s.Shape)/count*more+more)
	}
	if len(s.Literals) == maxKeptLiterals/2 && cap(s.Literals) <= maxKeptLiterals {
		if spare, ok := spareStatements.Get().(*Statement); ok {
			s.Shape, s.Literals = append(spare.Shape, s.Shape...), append(spare.Literals, s.Literals...)
		}
	}
	s.Literals = append(s.Literals, literal)
}

// Redacted returns the statement with a question mark for each literal.
func (s *Statement) Redacted() string {
	return strings.TrimSpace(s.fill(func(int) string { return "?" }))
}

// Scan reads the first statement of text that starts at or after from, and
// returns where the next may start. It reports false if there is none. The text
// must have passed types.CheckString. Malformed text is left for Parse to refuse.
func (s *Statement) Scan(text string, from int) (next int, found bool) {
	s.Offset = SkipEmpty(text, from)
	s.Shape, s.Literals, s.Parameters, s.pacer = s.Shape[:0], s.Literals[:0], 0, cpu.Pacer{}
	text, s.tokens = text[s.Offset:], nil
	copied, i := 0, 0
	for i < len(text) && text[i] != ';' {
		// No token that began before boundary reaches past it.
		boundary := i
		for i < len(text) && !mayStartToken[text[i]] {
			i++
		}
		if i == len(text) || text[i] == ';' {
			break
		}
		start, end, kind := token(text, boundary, i)
		i = end
		switch kind {
		case verbatim:
			continue
		case parameter:
			// A number that is out of range comes back as the highest int.
			number, _ := strconv.Atoi(text[start+1 : end])
			s.Parameters = max(s.Parameters, number)
			continue
		case comment:
			s.Shape = append(append(s.Shape, text[copied:start]...), emptied(text[start:end])...)
		default:
			s.Shape = append(s.Shape, text[copied:start]...)
			if kind != String && kind != Opaque {
				start, kind = s.classifyNumber(text, start, end, kind)
			}
			if listEnd, list := s.scanList(text, start); listEnd > 0 {
				i, end, kind = listEnd, listEnd, list
			}
			s.Shape = append(s.Shape, literalMark, byte(kind))
			s.addLiteral(Literal{Kind: kind, Start: start, Source: text[start:end]}, len(text)-end)
			s.pacer.Step()
		}
		copied = end
	}
	s.Shape = append(s.Shape, text[copied:i]...)
	s.Text = text[:i]
	return s.Offset + i, i > 0
}

// SkipEmpty returns the offset of the first byte at or after from that is not
// white space, a comment or a semicolon.
func SkipEmpty(text string, from int) int {
	for from < len(text) {
		if text[from] == ';' || isSpace(text[from]) {
			from++
		} else if end, closed := skipComment(text, from); closed {
			from = end
		} else {
			break
		}
	}
	return from
}

// The kinds of token that are not literals.
const (
	verbatim LiteralKind = iota
	comment
	parameter
)

// mayStartToken marks the bytes that the scanner has to look at.
var mayStartToken = func() (table [256]bool) {
	for _, b := range []byte(`'"$-/;0123456789`) {
		table[b] = true
	}
	return table
}()

// token returns the token that holds the byte at i.
func token(text string, boundary, i int) (start, end int, kind LiteralKind) {
	switch text[i] {
	case '\'':
		escapes := i > boundary && text[i-1]|0x20 == 'e' && (i-1 == boundary || !isNamePart(text[i-2]))
		end, kind = skipString(text, i, escapes)
		return i, end, kind
	case '"':
		return i, skipPast(text, i+1, `"`), verbatim
	case '-', '/':
		if end, closed := skipComment(text, i); closed {
			return i, end, comment
		} else if end > i {
			return i, end, Opaque
		}
		return i, i + 1, verbatim
	}
	if i > boundary && isNamePart(text[i-1]) {
		return i, skipName(text, i), verbatim
	}
	if text[i] == '$' {
		end, kind = skipDollar(text, i)
		return i, end, kind
	}
	if i > boundary && text[i-1] == '.' {
		i--
	}
	end, kind = skipNumber(text, i)
	return i, end, kind
}

func skipString(text string, i int, escapes bool) (end int, kind LiteralKind) {
	kind = String
	if escapes {
		kind = Opaque
	}
	for i++; i < len(text); i++ {
		switch {
		case text[i] == '\\' && escapes:
			i++
		case text[i] != '\'':
		case i+1 < len(text) && text[i+1] == '\'':
			i++
		default:
			next, continued := continuation(text, i+1)
			if !continued {
				return i + 1, kind
			}
			i, kind = next, Opaque
		}
	}
	return len(text), Opaque
}

// continuation finds the quote at which a string goes on after a line break.
func continuation(text string, i int) (quote int, found bool) {
	newLine := false
	for i < len(text) {
		switch {
		case isSpace(text[i]):
			newLine = newLine || text[i] == '\n' || text[i] == '\r'
			i++
		case strings.HasPrefix(text[i:], "--"):
			i, _ = skipComment(text, i)
		default:
			return i, newLine && text[i] == '\''
		}
	}
	return i, false
}

// skipComment returns i if no comment starts there.
func skipComment(text string, i int) (end int, closed bool) {
	if strings.HasPrefix(text[i:], "--") {
		if n := strings.IndexAny(text[i:], "\r\n"); n >= 0 {
			return i + n, true
		}
		return len(text), true
	}
	if !strings.HasPrefix(text[i:], "/*") {
		return i, false
	}
	for depth := 0; i+1 < len(text); {
		switch text[i : i+2] {
		case "/*":
			depth, i = depth+1, i+2
		case "*/":
			depth, i = depth-1, i+2
			if depth == 0 {
				return i, true
			}
		default:
			i++
		}
	}
	return len(text), false
}

func emptied(comment string) string {
	if comment[0] == '-' {
		return emptyLineComment
	}
	return emptyBlockComment
}

// skipDollar skips a parameter or a dollar-quoted string.
func skipDollar(text string, start int) (end int, kind LiteralKind) {
	end = skipDigits(text, start+1)
	if end > start+1 {
		return end, parameter
	}
	for end < len(text) && text[end] != '$' && isNamePart(text[end]) {
		end++
	}
	if end == len(text) || text[end] != '$' {
		return start + 1, verbatim
	}
	return skipPast(text, end+1, text[start:end+1]), Opaque
}

// skipNumber returns Int8 for every whole number.
func skipNumber(text string, i int) (end int, kind LiteralKind) {
	i, kind = skipDigits(text, i), Int8
	if i < len(text) && text[i] == '.' {
		i, kind = skipDigits(text, i+1), Numeric
	}
	if i+1 < len(text) && text[i]|0x20 == 'e' {
		digits := i + 1
		if text[digits] == '+' || text[digits] == '-' {
			digits++
		}
		if end := skipDigits(text, digits); end > digits {
			i, kind = end, Numeric
		}
	}
	if i == len(text) || text[i] == '$' || !isNamePart(text[i]) {
		return i, kind
	}
	for i < len(text) && text[i] != '$' && isNamePart(text[i]) {
		i++
	}
	return i, Opaque
}

// classifyNumber takes the number's minus sign, if it has one, back out of the
// shape, and returns where the number then starts and its kind.
func (s *Statement) classifyNumber(text string, start, end int, kind LiteralKind) (int, LiteralKind) {
	if s.endsInSign() && endsOperand(text[end:]) {
		s.Shape = s.Shape[:len(s.Shape)-1]
		start--
	}
	if kind == Numeric {
		return start, Numeric
	}
	return start, NumberKind(text[start:end])
}

// NumberKind returns the kind of a number, given its digits and sign.
func NumberKind(number string) LiteralKind {
	value, err := strconv.ParseInt(number, 10, 64)
	switch {
	case err != nil:
		return Numeric
	case value < math.MinInt32 || value > math.MaxInt32:
		return Int8
	}
	return Int4
}

// endsInSign reports whether the shape ends in a minus that can only be a sign.
func (s *Statement) endsInSign() bool {
	before, found := bytes.CutSuffix(s.Shape, []byte("-"))
	if !found {
		return false
	}
	trimmed := bytes.TrimRight(before, " \t\r\n")
	if len(trimmed) == 0 {
		return false
	}
	last := trimmed[len(trimmed)-1]
	spaced := len(trimmed) < len(before)
	return last == '(' || last == ',' || spaced && (last == '=' || last == '<' || last == '>')
}

// endsOperand reports that nothing in rest can bind more tightly than a sign.
func endsOperand(rest string) bool {
	rest = strings.TrimLeft(rest, " \t\r\n")
	return rest == "" || rest[0] == ',' || rest[0] == ')' || rest[0] == ';' || isNamePart(rest[0])
}

func skipPast(text string, i int, delimiter string) int {
	if n := strings.Index(text[i:], delimiter); n >= 0 {
		return i + n + len(delimiter)
	}
	return len(text)
}

func skipDigits(text string, i int) int {
	for i < len(text) && isDigit(text[i]) {
		i++
	}
	return i
}

func skipName(text string, i int) int {
	for i < len(text) && isNamePart(text[i]) {
		i++
	}
	return i
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

func isSpace(b byte) bool { return b == ' ' || '\t' <= b && b <= '\r' }

func isNamePart(b byte) bool {
	return 'a' <= b|0x20 && b|0x20 <= 'z' || isDigit(b) || b == '_' || b == '$' || b >= 0x80
}
