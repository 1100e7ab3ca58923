package catalog

import (
	"cmp"
	"crypto/rand"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Archive is a place in a bucket for old segments.
type Archive struct {
	Address string
	// Owner is random, so that no two clusters write to one place. The first has none until ShareArchives is called.
	Owner string
	Use   ArchiveUse `json:",omitempty"`
	// Kept is the age at which a reading in a SharedArchive has expired for the other copy too.
	Kept time.Duration `json:",omitempty"`
}

// Forever is the age at which readings expire if their table has no retention.
const Forever time.Duration = math.MaxInt64

// ArchiveUse says what a cluster may do in an Archive, besides reading.
type ArchiveUse uint8

const (
	// OwnArchive is one in which it deletes what it no longer needs.
	OwnArchive ArchiveUse = iota
	// SharedArchive is one that it had before it may have been copied. It deletes there only what the other copy cannot need.
	SharedArchive
	// LeftArchive is one that its segments are copied out of. It deletes nothing there.
	LeftArchive
)

func (a Archive) String() string { return a.Address + "/" + a.Owner }

// SetArchive has old segments go to an address from now on, or stay where they are if it is empty.
func (c *Catalog) SetArchive(address string) {
	c.Settings.Archive = address
	if n := len(c.Archives); address != "" && n == 0 {
		c.Archives = []Archive{{Address: address}}
	} else if address != "" && c.Archives[n-1].Address != address {
		c.addArchive(address, LeftArchive)
	}
}

// ArchiveIsUnused reports whether the setting names a place that segments do not go to, as a transaction of release 0.4.0 left it.
func (c *Catalog) ArchiveIsUnused() bool {
	return c.Settings.Archive != "" && (len(c.Archives) == 0 || c.Archives[len(c.Archives)-1].Address != c.Settings.Archive)
}

// LeaveArchive moves the segments to a new place beside the present one, which there must be.
func (c *Catalog) LeaveArchive() { c.addArchive(c.Archives[len(c.Archives)-1].Address, LeftArchive) }

// ShareArchives has further segments go to a new place beside the present one, which there must be.
func (c *Catalog) ShareArchives() {
	c.Archives = slices.Clone(c.Archives)
	for i := range c.Archives {
		c.Archives[i].Kept = slices.Max(slices.AppendSeq([]time.Duration{c.Archives[i].Kept}, maps.Values(c.ArchiveKeeps)))
	}
	c.addArchive(c.Archives[len(c.Archives)-1].Address, SharedArchive)
	// Only the last few signs can still stand.
	const standing = 8
	inherited, own := c.Signs()
	c.ArchiveSigns = append(lastSigns(slices.Concat(inherited, lastSigns(own, standing)), keptSigns), copiedMark)
}

// ArchiveSigns has up to keptSigns on each side of copiedMark, which stands where the cluster may last have been copied.
const keptSigns, copiedMark = 64, "-"

func lastSigns(signs []string, count int) []string { return signs[max(0, len(signs)-count):] }

// Signs returns those that the cluster has put in its archives. An inherited one may still stand for the cluster that this is a copy of.
func (c *Catalog) Signs() (inherited, own []string) {
	mark := slices.Index(c.ArchiveSigns, copiedMark)
	return c.ArchiveSigns[:max(0, mark)], c.ArchiveSigns[mark+1:]
}

// AddSign records a new one of the cluster's own.
func (c *Catalog) AddSign(sign string) {
	_, own := c.Signs()
	c.ArchiveSigns = slices.Concat(c.ArchiveSigns[:len(c.ArchiveSigns)-len(own)], lastSigns(own, keptSigns), []string{sign})
}

// ArchivedPeriods returns, for each table that may have segments in an archive, how long a stopped copy of the cluster needs
// its readings. That copy freezes nothing, so it needs them for as long as it keeps any roll-up of them.
func (c *Catalog) ArchivedPeriods(now int64) map[TableID]time.Duration {
	periods := map[TableID]time.Duration{}
	for _, table := range c.Tables {
		if _, had := c.ArchiveKeeps[table.ID]; had || table.ArchiveAfter > 0 {
			for _, reader := range append(c.FrozenTables(table.ID), table) {
				periods[table.ID] = max(periods[table.ID], cmp.Or(c.Retention(reader.ID).KeptPeriod(now), Forever))
			}
		}
	}
	return periods
}

// ClaimArchives records an operator's word, at a time, that no other copy of the cluster needs them.
func (c *Catalog) ClaimArchives(now int64) {
	c.Archives, c.ArchivesClaimed = slices.Clone(c.Archives), now
	for i := range c.Archives {
		if a := &c.Archives[i]; a.Use == SharedArchive {
			a.Use, a.Kept = OwnArchive, 0
		}
	}
}

func (c *Catalog) addArchive(address string, earlier ArchiveUse) {
	c.Archives = slices.DeleteFunc(slices.Clone(c.Archives), func(a Archive) bool { return a.Owner == "" })
	for i := range c.Archives {
		c.Archives[i].Use = max(c.Archives[i].Use, earlier)
	}
	c.Archives = append(c.Archives, Archive{Address: address, Owner: strings.ToLower(rand.Text())})
}
