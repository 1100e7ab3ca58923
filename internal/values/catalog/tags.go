package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"strings"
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

// SetTags replaces a token's map, or removes it. Its sensors keep their names if the table is the same.
func (t *Token) SetTags(m *TagMap) {
	if m != nil && t.Tags != nil && m.Table == t.Tags.Table {
		m = &TagMap{Names: m.Names, Table: m.Table, MappedAs: t.Tags.MappedAs}
	}
	t.Tags = m
}

// Renamed returns the map of the same sensors, in a table that has a new name.
func (m TagMap) Renamed(table string) *TagMap {
	if m.MappedAs, m.Table = m.Measurement(), table; m.MappedAs == table {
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
				token.Tags = token.Tags.Renamed(name)
			}
		}
	}
}

// StrandedTable returns the stored name of a mapped table that the draft both renames and replaces, or "". Its Changes cannot show where that went.
func (d Draft) StrandedTable() string {
	for name, token := range d.Edited.Tokens {
		stored := d.Base.Tokens[name]
		if token.Tags == nil || stored == nil || stored.Tags == nil || token.Tags.Table == stored.Tags.Table {
			continue
		}
		if old, next := d.Base.Tables[stored.Tags.Table], d.Edited.Tables[token.Tags.Table]; old != nil && next != nil && old.ID != next.ID {
			return old.Name
		}
	}
	return ""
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
