// Package rows holds the pieces that row tables are made of: a row's chain of
// versions, the overlay of chains that are not on disk yet, and a cache of rows in
// columns.
//
// A row is one key, whose value is its whole Chain. Any copy of a chain that is new
// enough gives the same answer at a reader's stamp, so a reader may combine an older
// overlay with a newer disk. Each type says which goroutines may use it.
package rows

import (
	"shoal/internal/storage/command"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// Version is a row from one stamp on.
type Version struct {
	Stamp topology.Stamp
	// Expires is the last stamp at which the version shows, or 0 for no limit.
	Expires topology.Stamp
	// Row is empty if the row was deleted.
	Row []byte
}

func (v *Version) rowAt(stamp topology.Stamp) []byte {
	if len(v.Row) == 0 || v.Expires != 0 && stamp > v.Expires {
		return nil
	}
	return v.Row
}

// Chain is all that is kept of one row. It belongs to one goroutine.
type Chain struct {
	// Intent is a change that Request may still commit. It exists if Locked is set.
	Locked  bool
	Request command.Request
	Intent  Version
	// Versions are oldest first.
	Versions []Version
}

// Decode makes c the chain that Append wrote, or an empty one if data is empty.
// Its rows alias data.
func (c *Chain) Decode(data []byte) error {
	c.Locked, c.Versions = false, c.Versions[:0]
	if len(data) == 0 {
		return nil
	}
	in := wire.NewReader(data)
	if c.Locked = in.Bool(); c.Locked {
		c.Request, c.Intent = command.ReadRequest(&in), readVersion(&in)
	}
	for in.Len() > 0 {
		c.Versions = append(c.Versions, readVersion(&in))
	}
	return in.Err()
}

// Append appends the encoding of c to dst.
func (c *Chain) Append(dst []byte) []byte {
	if dst = wire.AppendBool(dst, c.Locked); c.Locked {
		dst = appendVersion(c.Request.Append(dst), c.Intent)
	}
	for _, v := range c.Versions {
		dst = appendVersion(dst, v)
	}
	return dst
}

func readVersion(in *wire.Reader) Version {
	return Version{topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), in.Bytes()}
}

func appendVersion(dst []byte, v Version) []byte {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(dst, v.Stamp), v.Expires), v.Row)
}

// At returns the committed row at a stamp, or nil if there is none.
func (c *Chain) At(stamp topology.Stamp) []byte {
	for i := len(c.Versions) - 1; i >= 0; i-- {
		if c.Versions[i].Stamp <= stamp {
			return c.Versions[i].rowAt(stamp)
		}
	}
	return nil
}

// Add makes v the newest version.
func (c *Chain) Add(v Version) {
	if n := len(c.Versions); n > 0 && c.Versions[n-1].Stamp == v.Stamp {
		c.Versions = c.Versions[:n-1]
	}
	c.Versions = append(c.Versions, v)
}

// Resolve ends the intent as decided. An intent that is not older than the commit is a
// stray repeat of one that was resolved already.
func (c *Chain) Resolve(decision command.Decision) {
	if c.Locked = false; decision.Outcome == command.Committed && c.Intent.Stamp < decision.Stamp {
		c.Add(Version{Stamp: decision.Stamp, Row: c.Intent.Row})
	}
}

// Prune drops the versions that no reader at or above oldest can see.
func (c *Chain) Prune(oldest topology.Stamp) {
	first := 0
	for first+1 < len(c.Versions) && c.Versions[first+1].Stamp <= oldest {
		first++
	}
	if first < len(c.Versions) && c.Versions[first].Stamp <= oldest && c.Versions[first].rowAt(oldest) == nil {
		first++
	}
	c.Versions = append(c.Versions[:0], c.Versions[first:]...)
}

// Empty reports whether nothing is left of the row.
func (c *Chain) Empty() bool { return !c.Locked && len(c.Versions) == 0 }

// Settled reports whether c has no intent, and nothing that Prune will ever drop.
func (c *Chain) Settled() bool {
	return c.Empty() || !c.Locked && len(c.Versions) == 1 && c.Versions[0].Expires == 0 && len(c.Versions[0].Row) > 0
}
