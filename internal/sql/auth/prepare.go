package auth

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// Forms returns the texts from which a password's verifier may have been made: today's, and then
// that of earlier releases, which followed the RFC, if it differs.
func Forms(password string) []string {
	earlier, forbidden := stringprep.SASLprep.Prepare(password)
	if forbidden != nil {
		earlier = password
	}
	return slices.Compact([]string{prepare(password), earlier})
}

// prepare is SASLprep as PostgreSQL and libpq do it. Unlike the RFC, they look for forbidden characters
// before they normalize, and take a zero-width space for a space. A forbidden password is used as it is.
func prepare(password string) string {
	const mongolianSoftHyphen = 0x1806 // The library's table leaves it out.
	mapped := strings.Map(func(r rune) rune {
		if stringprep.TableC1_2.Contains(r) {
			return ' '
		}
		if _, dropped := stringprep.TableB1.Map(r); dropped || r == mongolianSoftHyphen {
			return -1
		}
		return r
	}, password)
	checks := stringprep.Profile{Prohibits: stringprep.SASLprep.Prohibits, CheckBiDi: true}
	if _, err := checks.Prepare(mapped); err != nil || mapped == "" {
		return password
	}
	return normalize(mapped)
}

// normalize returns NFKC. The library's puts a grapheme joiner after every 30 combining marks, and PostgreSQL's does not.
func normalize(text string) string {
	const joiner = "\u034f"
	if normal := norm.NFKC.String(text); !strings.Contains(normal, joiner) {
		return normal
	}
	class := func(r rune) int { return int(norm.NFD.PropertiesString(string(r)).CCC()) }
	runes := []rune(strings.ReplaceAll(norm.NFKD.String(text), joiner, ""))
	for start, end := 0, 0; start < len(runes); start = end + 1 {
		for end = start; end < len(runes) && class(runes[end]) != 0; {
			end++
		}
		slices.SortStableFunc(runes[start:end], func(a, b rune) int { return class(a) - class(b) })
	}
	var composed []rune
	starter := -1
	for _, r := range runes {
		if last := len(composed) - 1; starter >= 0 && (starter == last || class(composed[last]) < class(r)) {
			pair := norm.NFC.String(string([]rune{composed[starter], r}))
			if one, size := utf8.DecodeRuneInString(pair); size == len(pair) {
				composed[starter] = one
				continue
			}
		}
		if class(r) == 0 {
			starter = len(composed)
		}
		composed = append(composed, r)
	}
	return string(composed)
}
