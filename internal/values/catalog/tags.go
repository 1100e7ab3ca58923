package catalog

import (
	"fmt"
	"iter"
	"regexp"
	"strings"
)

// TagMap makes readings of the lines of a sender that has a hierarchy of its own.
type TagMap struct {
	// Names gives the plant, the line and the device.
	Names [DeviceKeyLength]Template
	// Table takes all the lines. A measurement with another name starts its sensors' names.
	Table string
}

// Template is a name in which {tag} stands for a tag's value, and {tag|default} has one for lines without the tag.
type Template string

// Part is some text, or else a tag with its default, which may be empty.
type Part struct{ Tag, Text string }

// Parts yields those of a template that is valid.
func (t Template) Parts() iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for rest := string(t); rest != ""; {
			var part Part
			if inside, isTag := strings.CutPrefix(rest, "{"); isTag {
				inside, rest, _ = strings.Cut(inside, "}")
				part.Tag, part.Text, _ = strings.Cut(inside, "|")
			} else {
				part.Text, _, _ = strings.Cut(rest, "{")
				rest = rest[len(part.Text):]
			}
			if !yield(part) {
				return
			}
		}
	}
}

var validTemplate = regexp.MustCompile(`^([^{}]|\{[^{}|]+(\|[^{}]+)?\})+$`)

// Check says what is wrong with a template, if anything.
func (t Template) Check() error {
	if !validTemplate.MatchString(string(t)) {
		return fmt.Errorf("%.80q is no template: write text, {tag} or {tag|default}, one after another", t)
	}
	return nil
}
