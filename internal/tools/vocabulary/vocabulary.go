// Package vocabulary says what a heading of a file, or a key of a message, stands for: a time, a name, a value or a status.
//
// It is the only list of such words, so that shoal import and shoal mqtt read them alike. A word is a claim, which its reader
// still checks against the values. Case, spaces and punctuation do not count. Any goroutine may call its functions.
package vocabulary

import (
	"slices"
	"strings"
	"unicode"
)

// Plain drops a heading's case, spaces and punctuation.
func Plain(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsNumber(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

// Words are some plain headings.
type Words []string

func words(list string) Words { return strings.Fields(list) }

// Has reports whether a heading is one of them.
func (w Words) Has(heading string) bool { return slices.Contains(w, Plain(heading)) }
