package builtin

import (
	"cmp"
	"regexp"
	"regexp/syntax"
	"strings"
)

// preference is the length of match that a part of a pattern takes when it has a choice.
type preference uint8

const (
	indifferent preference = iota
	longest
	shortest
)

// term is a part of a pattern as it was written, with what PostgreSQL's rules of matching ask about it.
type term struct {
	// Regexp is a concatenation, an alternation, a capture, a repeat or a leaf. Its own Sub is not used.
	*syntax.Regexp
	parts []*term
	traits
}

type traits struct {
	prefers preference
	// mixed says that both preferences occur.
	mixed, captures bool
}

// then returns the traits of two terms in a row. The first preference wins.
func (t traits) then(next traits) traits {
	clash := t.prefers != indifferent && next.prefers != indifferent && t.prefers != next.prefers
	return traits{cmp.Or(t.prefers, next.prefers), t.mixed || next.mixed || clash, t.captures || next.captures}
}

// Go's parser merges groups that do not capture, and alternatives that start alike, and reads {2} as {2,2}.
// All of that matters here, so captures with these names stand in its way.
const plainName, exactName = "plain", "exact"

var structureToken = regexp.MustCompile(`(?s)\\x\{\w*\}|\\.|` + bracketExpression + `|\(\?:?|[()|]|\{\d+\}\??`)

// parseTerm takes a pattern that Go accepts, and the options that go before it.
func parseTerm(mode, pattern string) (_ *term, err error) {
	const plain = "(?P<" + plainName + ">"
	marks := map[string]string{"(": "(" + plain, "(?:": plain + plain, "|": ")|" + plain, ")": "))"}
	marked := structureToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token == "(?" || token == `\Q`:
			err = &syntax.Error{Code: syntax.ErrorCode("unexpected " + token)}
		case token[0] == '{':
			return token + "(?P<" + exactName + ">)"
		}
		return cmp.Or(marks[token], token)
	})
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(mode+plain+marked+")", syntax.Perl)
	if err != nil {
		return nil, err
	}
	return new(termReader).read(tree, false), nil
}

// termReader numbers the pattern's own groups.
type termReader struct{ groups int }

// read converts a tree. exact says that it is a repeat with one count, which has no preference of its own.
func (r *termReader) read(tree *syntax.Regexp, exact bool) *term {
	t := &term{Regexp: tree}
	switch tree.Op {
	case syntax.OpCapture:
		if tree.Name != "" {
			return r.read(tree.Sub[0], false)
		}
		r.groups++
		t.Cap, t.captures = r.groups, true
	case syntax.OpAlternate:
		t.prefers = longest
	case syntax.OpStar, syntax.OpPlus, syntax.OpQuest, syntax.OpRepeat:
		if counts, ok := map[syntax.Op][2]int{syntax.OpStar: {0, -1}, syntax.OpPlus: {1, -1}, syntax.OpQuest: {0, 1}}[tree.Op]; ok {
			t.Op, t.Min, t.Max = syntax.OpRepeat, counts[0], counts[1]
		}
		if !exact {
			t.prefers = longest
			if tree.Flags&syntax.NonGreedy != 0 {
				t.prefers = shortest
			}
		}
	}
	for i, sub := range tree.Sub {
		part := r.read(sub, i+1 < len(tree.Sub) && tree.Sub[i+1].Name == exactName)
		if i == len(tree.Sub)-1 && part.Op == syntax.OpRepeat && part.Min == 1 && part.Max == 1 &&
			part.parts[0].prefers == indifferent && (part.captures || t.prefers != indifferent) {
			// At the end of a branch, PostgreSQL forgets a {1,1} that has nothing to choose.
			part = part.parts[0]
		}
		t.parts, t.traits = append(t.parts, part), t.then(part.traits)
	}
	if t.Op == syntax.OpRepeat && t.Max == 0 {
		return &term{Regexp: &syntax.Regexp{Op: syntax.OpEmptyMatch}}
	}
	return t
}

// runs returns the parts of a concatenation among which a match is divided. Neighbours that
// capture nothing, and agree in their preference, take their share as one.
func (t *term) runs() (runs []*term) {
	var open *term
	for _, part := range t.parts {
		if open == nil {
			open = &term{Regexp: &syntax.Regexp{Op: syntax.OpConcat}}
		}
		if joined := open.then(part.traits); joined.mixed || joined.captures {
			runs, open = append(runs, part), nil
			continue
		}
		if open.parts == nil {
			runs = append(runs, open)
		}
		open.parts, open.traits = append(open.parts, part), open.then(part.traits)
	}
	return runs
}

var embeddedOptions = regexp.MustCompile(`^\(\?[a-fh-z]+\)`)

// withoutOptions moves the options at the start of a pattern to its flags.
func (k patternKey) withoutOptions() patternKey {
	options := embeddedOptions.FindString(k.pattern)
	k.pattern, k.flags = k.pattern[len(options):], k.flags+strings.Trim(options, "(?)")
	return k
}
