package importer

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"shoal/internal/tools/client"
)

// Names are saved as they are written. A cell that was pasted from elsewhere would so split its device or sensor in two that nobody can tell apart.

// spelling is the question of how a name that looks a certain way is written. level is its place in a client.Sensor.
type spelling struct {
	level int
	looks string
}

// looksOf gives the same for names that differ only in their kinds of spaces, in characters that show nothing, or in how their accents are encoded.
func looksOf(name string) string {
	return norm.NFC.String(strings.Map(func(r rune) rune {
		switch {
		case r <= unicode.MaxASCII:
		case unicode.Is(unicode.Zs, r):
			return ' '
		case unicode.Is(unicode.Cf, r):
			return -1
		}
		return r
	}, name))
}

// agreeOnSpellings fails if one of a sensor's names looks like another that the import has.
func (d *readingsDecoder) agreeOnSpellings(sensor client.Sensor) error {
	for level, name := range sensor {
		if name == d.lastSpelled[level] || d.spelled[spelling{level, name}] {
			continue
		}
		if earlier, differs := d.differs(spelling{level, strings.Clone(looksOf(name))}, name); differs {
			return ambiguous("the names %+q and %+q look alike, and would be saved as two; write them the same, or import their rows by separate commands", earlier.text, name)
		}
		d.spelled[spelling{level, name}] = true
	}
	d.lastSpelled = sensor
	return nil
}
