package parse

import (
	"bytes"
	"iter"
	"strings"
)

// minListItems is how many literals make an IN list worth treating as one.
const minListItems = 128

// listed marks the kind of a literal that is a whole IN list. The rest is its items' kind, which for
// numbers is the widest.
const listed LiteralKind = 'a' - 'A'

// ListPlaceholder stands for such a list in a tree. No statement has that parameter, so code that does
// not expect it fails.
const ListPlaceholder = "$0"

// IsList reports whether l is a long IN list of numbers, or of plain strings. However many items
// that has, its statement has the same shape, tree and plan.
func (l Literal) IsList() bool { return l.Kind&listed == 0 }

// ItemKind returns the kind that holds all of a list's items.
func (l Literal) ItemKind() LiteralKind { return l.Kind | listed }

// Items returns those of a list.
func (l Literal) Items() iter.Seq[Literal] {
	return func(yield func(Literal) bool) {
		for i := 0; i < len(l.Source); {
			end, kind := listItem(l.Source, i)
			if !yield(Literal{Kind: kind, Start: l.Start + i, Source: l.Source[i:end]}) {
				return
			}
			i = skipSpace(l.Source, skipSpace(l.Source, end)+1)
		}
	}
}

// listItem returns Opaque unless a plain string or a decimal number starts at i.
func listItem(text string, i int) (end int, kind LiteralKind) {
	digits := i
	switch {
	case i >= len(text):
		return i, Opaque
	case text[i] == '\'':
		return skipString(text, i, false)
	case text[i] == '-':
		digits++
	}
	if digits == len(text) || !isDigit(text[digits]) {
		return i, Opaque
	}
	const surelyInt4 = 9
	switch end, kind = skipNumber(text, digits); {
	case kind != Int8:
		return end, kind
	case end-digits <= surelyInt4:
		return end, Int4
	}
	return end, NumberKind(text[i:end])
}

// scanList returns the list that starts at start, if the shape ends where one can. end is 0 if there is none.
func (s *Statement) scanList(text string, start int) (end int, kind LiteralKind) {
	before := start - 1
	for before > 0 && isSpace(text[before]) {
		before--
	}
	if len(text)-start < 2*minListItems || before < 0 || text[before] != '(' || !s.opensList() {
		return 0, 0
	}
	for i, items := start, 1; ; items++ {
		end, item := listItem(text, i)
		next := skipSpace(text, end)
		switch {
		case item == Opaque, items > 1 && (item == String) != (kind == String), next == len(text):
			return 0, 0
		case items == 1, item == Numeric, item == Int8 && kind == Int4:
			kind = item
		}
		switch {
		case text[next] == ')' && items >= minListItems:
			return end, kind &^ listed
		case text[next] != ',':
			return 0, 0
		}
		i = skipSpace(text, next+1)
		s.pacer.Step()
	}
}

// opensList reports whether the shape ends in IN and a bracket. Only statements that are bound as they
// stand qualify: a view or a prepared statement is kept as an Excerpt.
func (s *Statement) opensList() bool {
	const space = " \t\r\n"
	before, found := bytes.CutSuffix(bytes.TrimRight(s.Shape, space), []byte("("))
	before = bytes.TrimRight(before, space)
	word := len(before) - len("in")
	if !found || word < 2 || !bytes.EqualFold(before[word:], []byte("in")) {
		return false
	}
	// A name may end in those letters, or be them after a dot.
	if isNamePart(before[word-1]) && before[word-2] != literalMark || bytes.HasSuffix(bytes.TrimRight(before[:word], space), []byte(".")) {
		return false
	}
	c := cursor{rest: piece{shape: s.Shape}}
	return c.at("select") || c.at("with") || c.at("update") || c.at("delete") || c.at("insert")
}

// textWithoutLists returns the text with a placeholder and spaces for each list, so that all
// else keeps its offset.
func (s *Statement) textWithoutLists() string {
	var out strings.Builder
	for _, l := range s.Literals {
		if l.IsList() {
			out.WriteString(s.Text[out.Len():l.Start])
			out.WriteString(ListPlaceholder + strings.Repeat(" ", len(l.Source)-len(ListPlaceholder)))
		}
	}
	if out.Len() == 0 {
		return s.Text
	}
	return out.String() + s.Text[out.Len():]
}

func skipSpace(text string, i int) int {
	for i < len(text) && isSpace(text[i]) {
		i++
	}
	return i
}
