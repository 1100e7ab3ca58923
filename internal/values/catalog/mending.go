package catalog

import (
	"slices"

	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Mending is a span that a recovery has set back, and that may lack frozen parts.
type Mending struct {
	Start, End []byte
	// Version is that of the catalog to which it was added, and tells two recoveries of one span apart.
	Version uint64
}

// Span returns its keys.
func (m Mending) Span() keys.Span { return keys.Span{Start: keys.Key(m.Start), End: keys.Key(m.End)} }

// BeginMending replaces any earlier Mending of the span.
func (c *Catalog) BeginMending(span keys.Span) {
	others := slices.DeleteFunc(slices.Clone(c.Mendings), func(m Mending) bool { return m.Span() == span })
	c.Mendings = slices.Concat(others, []Mending{{[]byte(span.Start), []byte(span.End), c.Version}})
}

// EndMending records that all the parts of one were stored at or below a stamp.
func (c *Catalog) EndMending(done Mending, stamp topology.Stamp) {
	c.Mendings = slices.DeleteFunc(slices.Clone(c.Mendings), func(m Mending) bool { return m.Span() == done.Span() && m.Version == done.Version })
	c.Mended = max(c.Mended, stamp)
}

// CheckMended fails if a read of some spans at a stamp may have missed frozen parts. As a snapshot
// may be older than the recovery, c must be the node's newest catalog after that read.
func (c *Catalog) CheckMended(stamp topology.Stamp, spans ...keys.Span) error {
	for _, m := range c.Mendings {
		if slices.ContainsFunc(spans, m.Span().Overlaps) {
			return sqlstate.Errorf(sqlstate.Unavailable, "a recovered range is freezing again the buckets of roll-ups that it had missed; try again")
		}
	}
	if stamp < c.Mended {
		return sqlstate.Errorf(sqlstate.Unavailable, "this snapshot lacks buckets of roll-ups that a recovered range has frozen again; start again")
	}
	return nil
}
