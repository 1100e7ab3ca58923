package parse

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Excerpt is a part of a statement that is kept as the user wrote it, such as a view's query.
// The library's deparser is no substitute, because it drops brackets and quotes that matter.
type Excerpt struct {
	text string
	// tokens ends with the first that is not in the excerpt. Only their starts are reliable.
	tokens []*pg.ScanToken
}

// scanTokens returns the statement's tokens, and one more for its end. It must have no lists.
func (s *Statement) scanTokens() ([]*pg.ScanToken, error) {
	if s.tokens == nil {
		scanned, err := pg.Scan(s.Text)
		if err != nil {
			return nil, s.translate(err, s.Text)
		}
		s.tokens = append(scanned.Tokens, &pg.ScanToken{Start: int32(len(s.Text))})
	}
	return s.tokens, nil
}

// Body returns the query of CREATE [MATERIALIZED] VIEW or of PREPARE.
func (s *Statement) Body() (Excerpt, error) {
	tokens, err := s.scanTokens()
	if err != nil {
		return Excerpt{}, err
	}
	tokens = after(tokens, pg.Token_AS)
	tokens = tokens[:1+end(tokens, func(t *pg.ScanToken) bool { return t.Token == ';' })]
	// No query ends in WITH DATA or WITH NO DATA.
	words := slices.DeleteFunc(slices.Clone(tokens[:len(tokens)-1]), func(t *pg.ScanToken) bool { return isComment(t) || t.Token == pg.Token_NO })
	if n := len(words); n > 2 && words[n-3].Token != '.' && words[n-2].Token == pg.Token_WITH && words[n-1].Token == pg.Token_DATA_P {
		tokens = tokens[:1+slices.Index(tokens, words[n-2])]
	}
	return Excerpt{s.Text, tokens}.trimmed(), nil
}

// Default returns the expression of a column's DEFAULT, without brackets around the whole.
func (s *Statement) Default(column *pg.ColumnDef, constraint *pg.Constraint) (Excerpt, error) {
	tokens, err := s.scanTokens()
	if err != nil {
		return Excerpt{}, err
	}
	tokens = after(tokens[tokenAt(tokens, constraint.Location):], pg.Token_DEFAULT)
	return Excerpt{s.Text, tokens[:1+end(tokens, func(t *pg.ScanToken) bool {
		return t.Token == ',' || t.Token == ';' || t.Start == column.CollClause.GetLocation() ||
			slices.ContainsFunc(column.Constraints, func(next *pg.Node) bool { return t.Start == next.GetConstraint().Location })
	})]}.unbracketed(), nil
}

// unbracketed drops the comments and the brackets around the whole.
func (e Excerpt) unbracketed() Excerpt {
	e = e.trimmed()
	for e.tokens[0].Token == '(' && end(e.tokens[1:], func(*pg.ScanToken) bool { return false }) == len(e.tokens)-3 {
		e = Excerpt{e.text, e.tokens[1 : len(e.tokens)-1]}.trimmed()
	}
	return e
}

// after returns the tokens that follow a keyword outside of brackets. After a dot, any keyword is a name.
func after(tokens []*pg.ScanToken, keyword pg.Token) []*pg.ScanToken {
	dotted := false
	return tokens[1+end(tokens, func(t *pg.ScanToken) bool {
		found := t.Token == keyword && !dotted
		dotted = t.Token == '.' || dotted && isComment(t)
		return found
	}):]
}

// end returns the position of the first token outside of brackets that passes a test or closes a
// bracket, or else of the last.
func end(tokens []*pg.ScanToken, test func(*pg.ScanToken) bool) int {
	depth := 0
	for i, t := range tokens {
		if depth == 0 && test(t) {
			return i
		}
		switch t.Token {
		case '(', '[':
			depth++
		case ')', ']':
			depth--
		default:
		}
		if depth < 0 {
			return i
		}
	}
	return len(tokens) - 1
}

func isComment(t *pg.ScanToken) bool {
	return t.Token == pg.Token_SQL_COMMENT || t.Token == pg.Token_C_COMMENT
}

// trimmed drops the comments at both ends, so that other text can follow on the same line.
func (e Excerpt) trimmed() Excerpt {
	for isComment(e.tokens[0]) {
		e.tokens = e.tokens[1:]
	}
	for isComment(e.tokens[len(e.tokens)-2]) {
		e.tokens = e.tokens[:len(e.tokens)-1]
	}
	return e
}

// Text returns the excerpt, with the strings that start at some offsets given other values.
func (e Excerpt) Text(values map[int32]string) string {
	const space = " \t\r\n\f\v"
	var out strings.Builder
	// replaced says that the last token was, and so has no more use for a UESCAPE and its string.
	replaced := false
	for i, t := range e.tokens[:len(e.tokens)-1] {
		if replaced && (t.Token == pg.Token_UESCAPE || t.Token == pg.Token_SCONST) {
			continue
		}
		replaced = replaced && isComment(t)
		written := e.text[t.Start:e.tokens[i+1].Start]
		if value, ok := values[t.Start]; ok {
			replaced = true
			written = "'" + strings.ReplaceAll(value, "'", "''") + "'" + written[len(strings.TrimRight(written, space)):]
		}
		out.WriteString(written)
	}
	return strings.TrimRight(out.String(), space)
}

// WithStrings is Excerpt.Text for the whole of a query that has been kept.
func WithStrings(query string, values map[int32]string) (string, error) {
	tokens, err := (&Statement{Text: query}).scanTokens()
	if err != nil {
		return "", err
	}
	return Excerpt{query, tokens}.Text(values), nil
}

// WithCasts returns a query that has been kept, with the strings that start at some offsets cast to the types of some names.
func WithCasts(query string, typeNames map[int32]string) (string, error) {
	tokens, err := (&Statement{Text: query}).scanTokens()
	if err != nil {
		return "", err
	}
	words := slices.DeleteFunc(slices.Clone(tokens), isComment)
	for i := len(words) - 2; i >= 0; i-- {
		name, isCast := typeNames[words[i].Start]
		if !isCast {
			continue
		}
		last := words[i]
		if words[i+1].Token == pg.Token_UESCAPE {
			last = words[i+2]
		}
		end := len(strings.TrimRight(query[:tokens[tokenAt(tokens, last.Start)+1].Start], " \t\r\n\f\v"))
		query = query[:end] + "::" + name + query[end:]
	}
	return query, nil
}

// WithArgument returns a query that has been kept, with another text for an argument of the call that starts at an offset.
// The argument keeps its name, if it has one.
func WithArgument(query string, call int32, position int, isNamed bool, change func(old string) string) (string, error) {
	tokens, err := (&Statement{Text: query}).scanTokens()
	if err != nil {
		return "", err
	}
	rest := after(tokens[tokenAt(tokens, call):], '(')
	length := func() int { return end(rest, func(t *pg.ScanToken) bool { return t.Token == ',' || t.Token == ')' }) }
	for range position {
		rest = rest[length()+1:]
	}
	if rest = rest[:length()+1]; isNamed {
		rest = rest[1+slices.IndexFunc(rest, func(t *pg.ScanToken) bool {
			return t.Token == pg.Token_EQUALS_GREATER || t.Token == pg.Token_COLON_EQUALS
		}):]
	}
	from, to := rest[0].Start, rest[len(rest)-1].Start
	return query[:from] + change(query[from:to]) + query[to:], nil
}
