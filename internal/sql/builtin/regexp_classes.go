package builtin

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Go's classes and its edges of words know only ASCII. This file has those of C.UTF-8.

// maxLetterClasses bounds the classes in one pattern, each of which is spelled out in hundreds of ranges.
const maxLetterClasses = 256

// classRanges holds, for each class that reaches beyond ASCII, what stands for it between brackets, and for its complement.
var classRanges = map[string]func() [2]string{
	"alnum": rangesOf(isAlphanumeric),
	"alpha": rangesOf(func(r rune) bool { return isAlphanumeric(r) && !isDigit(r) }),
	"graph": rangesOf(isVisible),
	"lower": rangesOf(func(r rune) bool {
		return unicode.In(r, unicode.Ll, unicode.Other_Lowercase) || unicode.ToUpper(r) != r
	}),
	"print": rangesOf(isPrintable),
	"punct": rangesOf(func(r rune) bool { return isVisible(r) && !isAlphanumeric(r) }),
	"space": rangesOf(isSpace),
	"upper": rangesOf(func(r rune) bool {
		return unicode.In(r, unicode.Lu, unicode.Other_Uppercase) || unicode.ToLower(r) != r
	}),
	"word":  rangesOf(isWordCharacter),
	"cntrl": rangesOf(unicode.IsControl),
}

func rangesOf(holds func(rune) bool) func() [2]string {
	spell := func(r rune) string {
		if r < utf8.RuneSelf || !utf8.ValidRune(r) {
			return fmt.Sprintf(`\x{%x}`, r)
		}
		return string(r)
	}
	return sync.OnceValue(func() [2]string {
		var sides [2]strings.Builder
		for first, last := rune(0), rune(0); first <= unicode.MaxRune; first = last + 1 {
			inside, side := holds(first), &sides[1]
			for last = first; last < unicode.MaxRune && holds(last+1) == inside; {
				last++
			}
			if inside {
				side = &sides[0]
			}
			side.WriteString(spell(first) + "-" + spell(last))
		}
		return [2]string{sides[0].String(), sides[1].String()}
	})
}

var (
	classToken   = regexp.MustCompile(`(?s)\\.|\[:\^?\w+:\]`)
	classEscapes = map[string]string{`\w`: "word", `\W`: "^word", `\s`: "space", `\S`: "^space"}
)

// widenClasses spells out the classes of a pattern in Go's syntax, and reports whether it looks for the edges of words.
func widenClasses(pattern string, ignoresCase bool) (_ string, edges bool, err error) {
	spelled := 0
	widen := func(token string) string {
		name, isEscape := classEscapes[token]
		if !isEscape {
			name = strings.Trim(token, "[:]")
		}
		name, negated := strings.CutPrefix(name, "^")
		if ignoresCase && (name == "lower" || name == "upper") {
			name = "alpha"
		}
		if classRanges[name] == nil {
			return token
		}
		if name != "space" {
			spelled++
		}
		switch {
		case spelled > maxLetterClasses || ignoresCase && spelled > maxWideRanges:
			err = errComplexPattern()
			return token
		case negated:
			return classRanges[name]()[1]
		}
		return classRanges[name]()[0]
	}
	pattern = regexpToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token[0] == '[':
			return "[" + classToken.ReplaceAllStringFunc(token[1:], widen)
		case classEscapes[token] != "":
			return "[" + widen(token) + "]"
		}
		edges = edges || token == `\b` || token == `\B`
		return token
	})
	return pattern, edges, err
}
