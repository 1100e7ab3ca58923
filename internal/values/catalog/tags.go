package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"strings"

	"shoal/internal/values/version"
)

// TagMap makes readings of the lines of a sender that has a hierarchy of its own.
type TagMap struct {
	// Names gives the plant, the line and the device.
	Names [DeviceKeyLength]Template
	// Table takes all the lines. MappedAs is the name that it had when the map was made, if that was another.
	Table    string
	MappedAs string `json:",omitzero"`
}

// Measurement returns the one that names only the table. Any other starts its sensors' names.
func (m TagMap) Measurement() string { return cmp.Or(m.MappedAs, m.Table) }

// renamed returns the map of the same sensors, in a table that has a new name.
func (m TagMap) renamed(table string, cluster version.Cluster) *TagMap {
	if m.MappedAs, m.Table = m.Measurement(), table; m.MappedAs == table || cluster < version.V6 {
		m.MappedAs = ""
	}
	return &m
}

// moveTagMaps lets the tokens' maps follow the tables that the changes are about to rename in c.
func (ch Changes) moveTagMaps(c *Catalog) {
	for _, token := range c.Tokens {
		if token.Tags == nil || c.Tables[token.Tags.Table] == nil {
			continue
		}
		old := c.Tables[token.Tags.Table]
		for name, next := range ch.Relations {
			if next.Table != nil && next.Table.ID == old.ID && name != old.Name {
				token.Tags = token.Tags.renamed(name, c.ClusterVersion)
			}
		}
	}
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
