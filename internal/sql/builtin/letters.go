package builtin

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// alphabet says which characters have a case, and which are letters.
type alphabet uint8

const (
	// asciiLetters is PostgreSQL's locale C.
	asciiLetters alphabet = iota
	// unicodeLetters is its locale C.UTF-8. A character's other case is one character, whatever its neighbours.
	unicodeLetters
)

// functions returns all those whose results depend on the alphabet.
func (a alphabet) functions() []*definition {
	return slices.Concat([]*definition{
		try1("lower(text) text", checked(a.lower)), try1("upper(text) text", checked(a.upper)), try1("initcap(text) text", checked(a.initcap)),
		env3("substring(text, text, text) text", a.similarSubstring),
	}, likeOperators("~~*", a.lower), a.regexpFunctions())
}

// checked bounds a result, since another case can take more bytes.
func checked(change func(string) string) func(string) (string, error) {
	return func(s string) (string, error) {
		changed := change(s)
		if len(changed) <= len(s) {
			return changed, nil
		}
		return changed, checkSize(byteLength(changed))
	}
}

func (a alphabet) has(r rune) bool { return a == unicodeLetters || r < utf8.RuneSelf }

func (a alphabet) inCase(wanted int, r rune) rune {
	if a.has(r) {
		return unicode.To(wanted, r)
	}
	return r
}

func (a alphabet) lower(s string) string {
	if a == unicodeLetters {
		return strings.ToLower(s)
	}
	return strings.Map(func(r rune) rune { return a.inCase(unicode.LowerCase, r) }, s)
}

func (a alphabet) upper(s string) string {
	if a == unicodeLetters {
		return strings.ToUpper(s)
	}
	return strings.Map(func(r rune) rune { return a.inCase(unicode.UpperCase, r) }, s)
}

func (a alphabet) initcap(s string) string {
	wanted := unicode.UpperCase
	return strings.Map(func(r rune) rune {
		r = a.inCase(wanted, r)
		if wanted = unicode.UpperCase; a.has(r) && isAlphanumeric(r) {
			wanted = unicode.LowerCase
		}
		return r
	}, s)
}

// of returns the simplest alphabet that gives the same results for a string. Go's \s lacks the vertical tab.
func (a alphabet) of(s string) alphabet {
	for i := 0; a != asciiLetters && i < len(s); i++ {
		if s[i] >= utf8.RuneSelf || s[i] == '\v' {
			return a
		}
	}
	return asciiLetters
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

// isAlphanumeric includes the digits of other scripts, which C.UTF-8 counts as letters.
func isAlphanumeric(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r >= utf8.RuneSelf && unicode.In(r, unicode.Nl, unicode.Other_Alphabetic)
}

func isWordCharacter(r rune) bool { return r == '_' || isAlphanumeric(r) }

// isSpace leaves out the spaces that do not break a line.
func isSpace(r rune) bool {
	return unicode.IsSpace(r) && !strings.ContainsRune("\u0085\u00a0\u2007\u202f", r)
}

func isPrintable(r rune) bool { return unicode.IsGraphic(r) || unicode.In(r, unicode.Cf, unicode.Co) }

func isVisible(r rune) bool { return isPrintable(r) && !isSpace(r) }
