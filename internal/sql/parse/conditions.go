package parse

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func tokenAt(tokens []*pg.ScanToken, at int32) int {
	i, _ := slices.BinarySearchFunc(tokens, at, func(t *pg.ScanToken, at int32) int { return cmp.Compare(t.Start, at) })
	return i
}

// Condition returns that of a CHECK, without brackets around the whole.
func (s *Statement) Condition(check *pg.Constraint) (Excerpt, error) {
	tokens, err := s.scanTokens()
	if err != nil {
		return Excerpt{}, err
	}
	tokens = after(tokens[tokenAt(tokens, check.Location):], '(')
	return Excerpt{s.Text, tokens[:1+end(tokens, func(*pg.ScanToken) bool { return false })]}.unbracketed(), nil
}

// NewDefault returns the text of an expression that follows SET DEFAULT.
func (s *Statement) NewDefault(value *pg.Node) (Excerpt, error) {
	tokens, err := s.scanTokens()
	if err != nil {
		return Excerpt{}, err
	}
	first := tokenAt(tokens, Location(value))
	for first > 0 && tokens[first-1].Token != pg.Token_DEFAULT {
		first--
	}
	tokens = tokens[first:]
	return Excerpt{s.Text, tokens[:1+end(tokens, func(t *pg.ScanToken) bool { return t.Token == ',' || t.Token == ';' })]}.unbracketed(), nil
}

// ColumnsOf lists the columns that an expression of one table refers to, by name.
func ColumnsOf(expression string) (names []string, err error) {
	_, err = WithColumns(expression, func(name string) string {
		names = append(names, name)
		return name
	})
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}

// WithColumns returns an expression of one table's columns, with each reference to a column written as spell has it.
func WithColumns(expression string, spell func(name string) string) (string, error) {
	const head = "SELECT "
	source := &Statement{Text: head + expression}
	tree, err := One(source.Text)
	if err != nil {
		return "", err
	}
	tokens, err := source.scanTokens()
	if err != nil {
		return "", err
	}
	var references []*pg.ColumnRef
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error { // Only this could fail it.
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if reference, ok := message.Interface().(*pg.ColumnRef); ok {
				references = append(references, reference)
			}
		}
		return nil
	})
	slices.SortFunc(references, func(a, b *pg.ColumnRef) int { return cmp.Compare(b.Location, a.Location) })
	text, words := source.Text, slices.DeleteFunc(slices.Clone(tokens), isComment)
	for _, reference := range references {
		names := Names(reference.Fields)
		last := words[tokenAt(words, reference.Location)+2*(len(names)-1)]
		written := strings.TrimRight(source.Text[:tokens[tokenAt(tokens, last.Start)+1].Start], " \t\r\n\f\v")
		text = text[:reference.Location] + spell(names[len(names)-1]) + text[len(written):]
	}
	return text[len(head):], nil
}
