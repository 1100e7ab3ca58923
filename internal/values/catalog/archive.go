package catalog

import (
	"crypto/rand"
	"slices"
	"strings"
)

// Archive is a place in a bucket for old segments.
type Archive struct {
	Address string
	// Owner is random, so that no two clusters write to one place. The first has none until ShareArchives is called.
	Owner string
	Use   ArchiveUse `json:",omitempty"`
}

// ArchiveUse says what a cluster may do in an Archive, besides reading.
type ArchiveUse uint8

const (
	// OwnArchive is one in which it deletes what it no longer needs.
	OwnArchive ArchiveUse = iota
	// SharedArchive is one that it had before it may have been copied. It deletes nothing there, as the other copy may need that.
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

// LeaveArchive moves the segments to a new place beside the present one, which there must be.
func (c *Catalog) LeaveArchive() { c.addArchive(c.Archives[len(c.Archives)-1].Address, LeftArchive) }

// ShareArchives has further segments go to a new place beside the present one, which there must be.
func (c *Catalog) ShareArchives() { c.addArchive(c.Archives[len(c.Archives)-1].Address, SharedArchive) }

// ClaimArchives records an operator's word, at a time, that no other copy of the cluster needs them.
func (c *Catalog) ClaimArchives(now int64) {
	c.Archives, c.ArchivesClaimed = slices.Clone(c.Archives), now
	for i := range c.Archives {
		if a := &c.Archives[i]; a.Use == SharedArchive {
			a.Use = OwnArchive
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
