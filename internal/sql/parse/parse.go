// Package parse turns SQL text into shapes and syntax trees.
//
// Statement.Scan is the fast path that every statement takes. It cuts text into
// statements and separates each one's literals from its shape. Two statements
// with one shape differ only in their comments and in the values of their
// literals, so a plan can be looked up by shape.
//
// Statement.Parse runs PostgreSQL's own grammar, which costs a hundred times
// more. That C code recurses without checking its stack, so Parse first refuses
// any statement whose tree could be too deep.
//
// A Statement belongs to one goroutine. Trees are never changed once parsed.
package parse

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"shoal/internal/values/sqlstate"
)

const (
	// MaxShapeBytes bounds a statement's size, with each literal counted as two
	// bytes, and so the memory that its tree takes.
	MaxShapeBytes = 1 << 20
	// MaxChainTokens bounds the tokens that can lie along one path from the root of
	// a tree to a leaf. A chain of 50,000 overflows the stack that onWideStack gives.
	MaxChainTokens = 8000

	// maxOperatorWork is what a run of MaxChainTokens operator characters costs.
	maxOperatorWork = MaxChainTokens * MaxChainTokens
)

// Parse returns the statement's syntax tree. Locations in it are byte offsets
// into s.Text. Each literal that is a list shows as ListPlaceholder.
func (s *Statement) Parse() (*pg.Node, error) {
	text := s.textWithoutLists()
	if err := s.checkSize(text); err != nil {
		return nil, err
	}
	var result *pg.ParseResult
	var err error
	onWideStack(func() { result, err = pg.Parse(text) })
	if err != nil {
		return nil, s.translate(err, text)
	}
	if len(result.Stmts) != 1 {
		return nil, sqlstate.Errorf(pgerrcode.SyntaxError, "syntax error: expected one statement")
	}
	return result.Stmts[0].Stmt, nil
}

// One returns the tree of a text that holds exactly one statement, such as a
// stored view.
func One(text string) (*pg.Node, error) {
	s := Statement{Text: text, Shape: []byte(text)}
	return s.Parse()
}

// Position converts a byte offset into text to the position that errors report.
// It returns 0 for the negative offset that marks an unknown location.
func Position(text string, offset int) int {
	if offset < 0 || offset > len(text) {
		return 0
	}
	return utf8.RuneCountInString(text[:offset]) + 1
}

func (s *Statement) checkSize(parsed string) error {
	if len(s.Shape) > MaxShapeBytes {
		err := sqlstate.Errorf(sqlstate.PastLimit, "statement is longer than %d bytes, not counting its literals", MaxShapeBytes)
		err.Hint = "Use COPY for bulk loads."
		return err
	}
	if len(s.Text) <= MaxChainTokens {
		return nil
	}
	if s.operatorWork() > maxOperatorWork {
		return sqlstate.Errorf(sqlstate.PastLimit, "statement has too long a run of operator characters")
	}
	scanned, err := pg.Scan(parsed)
	if err != nil {
		return s.translate(err, parsed)
	}
	if longestChain(scanned.Tokens) > MaxChainTokens {
		return errTooDeep()
	}
	return nil
}

// operatorWork bounds the lexer's steps on operator characters outside of literals.
// In a run such as ++++ or /*/*/*, it reads to the end again for each token.
func (s *Statement) operatorWork() (work int) {
	count := func(text string) {
		run := 0
		for i := range len(text) {
			run++
			if strings.IndexByte("+-*/<>=~!@#%^&|`?", text[i]) < 0 {
				run = 0
			}
			work += 2 * run
		}
	}
	from := 0
	for _, literal := range s.Literals {
		// A comment that is never closed counts as a literal.
		if literal.Source[0] != '/' {
			count(s.Text[from:literal.Start])
			from = literal.Start + len(literal.Source)
		}
	}
	count(s.Text[from:])
	return work
}

// bracket measures the tokens between one pair of brackets, or between CASE and END.
type bracket struct {
	isCase bool
	// setOperations chain queries together across commas.
	setOperations int
	// own and nested describe the current list item: its tokens outside of brackets,
	// and the longest chain inside any.
	own, nested int
	// longest covers the finished items.
	longest int
}

func (b *bracket) endItem() {
	b.longest = max(b.longest, b.own+b.nested)
	b.own, b.nested = 0, 0
}

// longestChain bounds the depth of the tokens' tree. The items of a list are
// siblings, so only the deepest one counts.
func longestChain(tokens []*pg.ScanToken) int {
	const caseTokens = 3 // CASE, WHEN and END.
	open := []bracket{{}}
	closeBracket := func() int {
		inner := open[len(open)-1]
		inner.endItem()
		open = open[:len(open)-1]
		chain := inner.longest + inner.setOperations
		if len(open) > 0 {
			outer := &open[len(open)-1]
			outer.nested = max(outer.nested, chain)
		}
		return chain
	}
	tokens = slices.DeleteFunc(tokens, func(t *pg.ScanToken) bool { return t.Token == pg.Token_C_COMMENT || t.Token == pg.Token_SQL_COMMENT })
	for i, token := range tokens {
		current, kind := &open[len(open)-1], token.Token
		if i > 0 && tokens[i-1].Token == '.' && token.KeywordKind != pg.KeywordKind_NO_KEYWORD {
			kind = pg.Token_IDENT
		}
		// Outside an expression, these words can also be the names of a result's columns.
		switch {
		case kind == pg.Token_CASE && (current.isCase || i+1 < len(tokens) && tokens[i+1].Token == pg.Token_WHEN):
			current.own += caseTokens
			open = append(open, bracket{isCase: true})
			continue
		case kind == pg.Token_WHEN && current.isCase:
			kind = ','
		case kind == pg.Token_END_P && current.isCase:
			kind = ')'
		}
		switch kind {
		case '(', '[':
			current.own += 2
			open = append(open, bracket{})
		case ')', ']':
			if len(open) > 1 {
				closeBracket()
			}
		case ',':
			current.endItem()
		case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT:
			current.setOperations++
			current.endItem()
		default:
			current.own++
		}
	}
	chain := 0
	for len(open) > 0 {
		chain = closeBracket()
	}
	return chain
}

func errTooDeep() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "statement is too deeply nested: an expression may chain at most %d tokens", MaxChainTokens)
}

// translate gives a parser's error the code that the library drops, and its position in the statement's own text.
func (s *Statement) translate(err error, parsed string) error {
	cause, ok := errors.AsType[*parser.Error](err)
	// The only other failure is the tree decoder's own depth limit.
	if !ok || strings.HasPrefix(cause.Message, "memory exhausted") {
		return errTooDeep()
	}
	code := pgerrcode.SyntaxError
	if strings.Contains(cause.Message, "not implemented") || strings.Contains(cause.Message, "not supported") {
		code = sqlstate.Unsupported
	} else if strings.HasPrefix(cause.Message, "frame start") || strings.HasPrefix(cause.Message, "frame end") {
		code = pgerrcode.WindowingError
	}
	position, offset := cause.Cursorpos, 0
	if position > 0 && parsed != s.Text {
		// Spaces have taken the place of a list's bytes, not of its characters.
		for range position - 1 {
			_, size := utf8.DecodeRuneInString(parsed[offset:])
			offset += size
		}
		position = Position(s.Text, offset)
	}
	return &sqlstate.Error{Code: code, Message: cause.Message, Position: position}
}
