package catalog

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// FrozenTimes has, by frozen table, the end of a step below which some replicas have all the parts. It is replaced, not changed.
type FrozenTimes map[TableID]int64

// Of returns NoCutoff if nothing is known of a roll-up.
func (f FrozenTimes) Of(frozen TableID) int64 {
	if before, known := f[frozen]; known {
		return before
	}
	return NoCutoff
}

// Min returns what holds for the replicas of both.
func (f FrozenTimes) Min(other FrozenTimes) FrozenTimes {
	both := FrozenTimes{}
	for id, before := range f {
		both[id] = min(before, other.Of(id))
	}
	return both
}

// Mending is a span that a recovery has set back, and that may lack frozen parts.
type Mending struct {
	Start, End []byte
	// Version is that of the catalog to which it was added, and tells two recoveries of one span apart.
	Version uint64
	// Whole is what its survivor was known to have.
	Whole FrozenTimes `json:",omitempty"`
	// Failed is for how long its leaders have tried in vain.
	Failed time.Duration `json:",omitzero"`
}

// Span returns its keys.
func (m Mending) Span() keys.Span { return keys.Span{Start: keys.Key(m.Start), End: keys.Key(m.End)} }

func (m Mending) is(other Mending) bool {
	return m.Span() == other.Span() && m.Version == other.Version
}

// Buckets is those of a roll-up that start from one time through another.
type Buckets struct {
	Frozen   TableID
	From, To int64
}

func (b Buckets) overlap(other Buckets) bool {
	return b.Frozen == other.Frozen && max(b.From, other.From) <= min(b.To, other.To)
}

// Gap is buckets that a span may lack parts of, and cannot freeze again. They are refused until an operator accepts that.
type Gap struct {
	Start, End []byte
	Buckets
}

// Span returns its keys.
func (g Gap) Span() keys.Span { return keys.Span{Start: keys.Key(g.Start), End: keys.Key(g.End)} }

// Equal reports whether two are the same.
func (g Gap) Equal(other Gap) bool { return g.Span() == other.Span() && g.Buckets == other.Buckets }

// OpenGaps leaves out those whose buckets have been dropped or freed.
func (c *Catalog) OpenGaps() []Gap {
	return slices.DeleteFunc(slices.Clone(c.Gaps), func(g Gap) bool { return c.TableByID(g.Frozen) == nil || g.To < c.Retention(g.Frozen).Freed })
}

// DescribeGap names the buckets of one that is open.
func (c *Catalog) DescribeGap(g Gap) string {
	format := func(at int64) string { return types.Format(types.Timestamptz, types.NewTimestamp(at), nil) }
	times := "before " + format(g.To+1)
	if g.From != NoCutoff {
		times = "from " + format(g.From) + " and " + times
	}
	return fmt.Sprintf("the buckets of the roll-up %q for %s that start %s", c.TableByID(g.Frozen).RollupName(), g.Span(), times)
}

// BeginMending replaces any earlier Mending of the span.
func (c *Catalog) BeginMending(span keys.Span, whole FrozenTimes) {
	for _, m := range c.Mendings {
		if m.Span() == span {
			whole = whole.Min(m.Whole)
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.Mendings), func(m Mending) bool { return m.Span() == span })
	c.Mendings = slices.Concat(others, []Mending{{Start: []byte(span.Start), End: []byte(span.End), Version: c.Version, Whole: whole}})
}

// NoteFailedMending adds to the time for which one has failed.
func (c *Catalog) NoteFailedMending(failing Mending, more time.Duration) {
	if i := slices.IndexFunc(c.Mendings, failing.is); i >= 0 {
		c.Mendings = slices.Clone(c.Mendings)
		c.Mendings[i].Failed += more
	}
}

// EndMending records that all the parts of one were stored at or below a stamp, but for those of some buckets. It returns the new gaps.
func (c *Catalog) EndMending(done Mending, stamp topology.Stamp, lacking []Buckets) (added []Gap) {
	if !slices.ContainsFunc(c.Mendings, done.is) {
		return nil
	}
	for _, b := range lacking {
		if gap := (Gap{done.Start, done.End, b}); c.TableByID(b.Frozen) != nil && !slices.ContainsFunc(c.Gaps, gap.Equal) {
			added = append(added, gap)
		}
	}
	c.Mendings, c.Mended = slices.DeleteFunc(slices.Clone(c.Mendings), done.is), max(c.Mended, stamp)
	c.Gaps = slices.Concat(c.OpenGaps(), added)
	return added
}

// CheckMended fails if a read of some buckets and spans at a stamp may have missed frozen parts. As a snapshot
// may be older than the recovery, c must be the node's newest catalog after that read.
func (c *Catalog) CheckMended(stamp topology.Stamp, read []Buckets, spans ...keys.Span) error {
	for _, m := range c.Mendings {
		if slices.ContainsFunc(spans, m.Span().Overlaps) {
			return sqlstate.Errorf(sqlstate.Unavailable, "a recovered range is freezing again the buckets of roll-ups that it had missed; try again")
		}
	}
	if stamp < c.Mended {
		return sqlstate.Errorf(sqlstate.Unavailable, "this snapshot lacks buckets of roll-ups that a recovered range has frozen again; start again")
	}
	for _, gap := range c.Gaps {
		if !slices.ContainsFunc(read, gap.overlap) || !slices.ContainsFunc(spans, gap.Span().Overlaps) {
			continue
		} else if c.TableByID(gap.Frozen) == nil {
			return sqlstate.LostConflict()
		}
		return sqlstate.Errorf(sqlstate.Unavailable, "a recovered range may lack some of %s, and cannot freeze them again; to go on with what is left, run shoal recover once more", c.DescribeGap(gap))
	}
	return nil
}

// CheckPositions fails while no position of a feed could be relied on.
func (c *Catalog) CheckPositions() error {
	if c.GivingUp {
		return sqlstate.Errorf(sqlstate.Unavailable, "changes cannot be followed until shoal recover has given up the lost history; if it has stopped, run it again")
	}
	return nil
}
