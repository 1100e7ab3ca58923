package catalog

import (
	"crypto/rand"
	"slices"
	"strings"
)

// Archive is a place in a bucket for old segments.
type Archive struct {
	Address string
	// Owner is random, so that no two clusters share a place.
	Owner string
}

func (a Archive) String() string { return a.Address + "/" + a.Owner }

// SetArchive has old segments go to an address from now on, or stay where they are if it is empty.
func (c *Catalog) SetArchive(address string) {
	c.Settings.Archive = address
	if n := len(c.Archives); address != "" && (n == 0 || c.Archives[n-1].Address != address) {
		c.addArchive(address)
	}
}

// LeaveArchive starts a new place beside the present one, which there must be.
func (c *Catalog) LeaveArchive() { c.addArchive(c.Archives[len(c.Archives)-1].Address) }

func (c *Catalog) addArchive(address string) {
	c.Archives = append(slices.Clip(c.Archives), Archive{address, strings.ToLower(rand.Text())})
}
