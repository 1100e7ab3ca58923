// Package rows holds the pieces that row tables are made of: a row's chain of
// versions, the overlay of chains that are not on disk yet, and a cache of rows in
// columns.
//
// A row is one key, whose value is its Chain. Older versions that would make it long are
// spilled to chains of their own, which never change. Any copy of a chain that is new
// enough gives the same answer at a reader's stamp, so a reader may combine an older
// overlay with a newer disk. Each type says which goroutines may use it.
package rows

import (
	"bytes"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Version is a row from one stamp on.
type Version struct {
	Stamp topology.Stamp
	// Expires is the last stamp at which the version shows, or 0 for no limit. A deletion is kept until then.
	Expires topology.Stamp
	// Row is empty if the row was deleted.
	Row []byte
	// Moves says that the row before this one has left for another key. It is stored only
	// for an intent.
	Moves bool
}

func (v *Version) rowAt(stamp topology.Stamp) []byte {
	if len(v.Row) == 0 || v.Expires != 0 && stamp > v.Expires {
		return nil
	}
	return v.Row
}

// Chain is what is kept under one key. It belongs to one goroutine.
type Chain struct {
	// Intent is a change that Request may still commit. It exists if Locked is set.
	Locked  bool
	Request command.Request
	Intent  Version
	// Versions are oldest first. Spilled says that earlier ones are in other chains.
	Versions []Version
	Spilled  bool
	// Moved is the last stamp at which a row left for another key, or 0 once Prune has passed it.
	Moved topology.Stamp
}

// The bits of a chain's first byte.
const (
	flagLocked = 1 << iota
	flagIntentMoves
	flagSpilled
	flagMoved
)

// Decode makes c the chain that Append wrote, or an empty one if data is empty.
// Its rows alias data.
func (c *Chain) Decode(data []byte) error {
	versions := c.Versions[:0]
	*c = Chain{}
	c.Versions = versions
	if len(data) == 0 {
		return nil
	}
	in := wire.NewReader(data)
	flags := in.Byte()
	c.Locked, c.Spilled = flags&flagLocked != 0, flags&flagSpilled != 0
	if c.Locked {
		c.Request = command.ReadRequest(&in)
		c.Intent.read(&in)
		c.Intent.Moves = flags&flagIntentMoves != 0
	}
	if flags&flagMoved != 0 {
		c.Moved = topology.Stamp(in.Uint())
	}
	for in.Len() > 0 {
		c.Versions = append(c.Versions, Version{})
		c.Versions[len(c.Versions)-1].read(&in)
	}
	return in.Err()
}

// Append appends the encoding of c to dst.
func (c *Chain) Append(dst []byte) []byte {
	const headerBytes, versionBytes = 64, 12
	size := 1
	if c.Locked {
		size += headerBytes + len(c.Intent.Row)
	}
	for i := range c.Versions {
		size += versionBytes + len(c.Versions[i].Row)
	}
	dst = append(slices.Grow(dst, size), bit(c.Locked, flagLocked)|bit(c.Locked && c.Intent.Moves, flagIntentMoves)|bit(c.Spilled, flagSpilled)|bit(c.Moved != 0, flagMoved))
	if c.Locked {
		dst = appendVersion(c.Request.Append(dst), c.Intent)
	}
	if c.Moved != 0 {
		dst = wire.AppendUint(dst, c.Moved)
	}
	for _, v := range c.Versions {
		dst = appendVersion(dst, v)
	}
	return dst
}

func bit(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (v *Version) read(in *wire.Reader) {
	v.Stamp, v.Expires, v.Row = topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), in.Bytes()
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

// Stamp returns that of the newest version, or 0.
func (c *Chain) Stamp() topology.Stamp {
	if len(c.Versions) == 0 {
		return 0
	}
	return c.Versions[len(c.Versions)-1].Stamp
}

// SpilledAbove returns the stamp below which the row must be read from spilled chains, or 0.
func (c *Chain) SpilledAbove() topology.Stamp {
	if !c.Spilled || len(c.Versions) == 0 {
		return 0
	}
	return c.Versions[0].Stamp
}

// lastChanged returns the columns in which the newest version may differ from the one before.
func (c *Chain) lastChanged() (columns scan.Columns) {
	n := len(c.Versions)
	if n < 2 || len(c.Versions[n-2].Row) == 0 || len(c.Versions[n-1].Row) == 0 {
		return scan.AllColumns
	}
	width, old, err := cutWidth(c.Versions[n-2].Row)
	newWidth, now, newErr := cutWidth(c.Versions[n-1].Row)
	for i := 0; i < width && err == nil && newErr == nil; i++ {
		a, b := old, now
		old, err = types.SkipValue(old)
		now, newErr = types.SkipValue(now)
		if !bytes.Equal(a[:len(a)-len(old)], b[:len(b)-len(now)]) {
			columns |= scan.Column(i)
		}
	}
	if width != newWidth || err != nil || newErr != nil {
		return scan.AllColumns
	}
	return columns
}

// cutWidth returns how many values an encoded row has, and their bytes.
func cutWidth(row []byte) (width int, values []byte, _ error) {
	in := wire.NewReader(row)
	width = in.Count()
	return width, row[len(row)-in.Len():], in.Err()
}

// Add makes v the newest version.
func (c *Chain) Add(v Version) {
	if n := len(c.Versions); n > 0 && c.Versions[n-1].Stamp == v.Stamp {
		c.Versions = c.Versions[:n-1]
	}
	c.Versions = append(c.Versions, v)
	if v.Moves {
		c.Moved = v.Stamp
	}
}

// Resolve ends the intent as decided. An intent that is not older than the commit is a
// stray repeat of one that was resolved already.
func (c *Chain) Resolve(decision command.Decision) {
	if decision.Outcome == command.Committed && c.Intent.Stamp < decision.Stamp {
		c.Add(Version{Stamp: decision.Stamp, Row: c.Intent.Row, Moves: c.Intent.Moves})
	}
	c.Locked = false
}

// spillBytes is the size of the older versions that a change to a row may have to copy.
const spillBytes = 1 << 10

// Spill takes out all versions but the newest, if they are large. They come back as a chain
// whose row is deleted at the newest's stamp, so that Prune empties it in time.
func (c *Chain) Spill() (past Chain, spilled bool) {
	const versionBytes = 8
	older, size := c.Versions[:max(len(c.Versions)-1, 0)], 0
	for i := range older {
		size += versionBytes + len(older[i].Row)
	}
	if size <= spillBytes {
		return Chain{}, false
	}
	past.Versions = append(slices.Clip(older), Version{Stamp: c.Stamp()})
	c.Versions, c.Spilled = c.Versions[len(older):], true
	return past, true
}

// Prune drops the versions that no reader at or above oldest can see, and reports whether
// there were any.
func (c *Chain) Prune(oldest topology.Stamp) bool {
	if c.Moved <= oldest {
		c.Moved = 0
	}
	if len(c.Versions) == 0 || c.Versions[0].Stamp > oldest {
		return false
	}
	first := 0
	for first+1 < len(c.Versions) && c.Versions[first+1].Stamp <= oldest {
		first++
	}
	if v := &c.Versions[first]; v.rowAt(oldest) == nil && (v.Expires == 0 || v.Expires < oldest) {
		first++
	}
	c.Versions, c.Spilled = append(c.Versions[:0], c.Versions[first:]...), false
	return first > 0
}

// Empty reports whether nothing is left of the row.
func (c *Chain) Empty() bool { return !c.Locked && len(c.Versions) == 0 }

// Settled reports whether c has no intent, and nothing that Prune will ever drop.
func (c *Chain) Settled() bool {
	return c.Empty() || !c.Locked && len(c.Versions) == 1 && c.Versions[0].Expires == 0 && len(c.Versions[0].Row) > 0
}

// HasDeletion reports whether one of the versions deletes the row.
func (c *Chain) HasDeletion() bool {
	return slices.ContainsFunc(c.Versions, func(v Version) bool { return len(v.Row) == 0 })
}

// ClearsValue reports whether the newest version, or one at or below oldest, has NULL in place of a value of the version before.
func (c *Chain) ClearsValue(oldest topology.Stamp) bool {
	for i := 1; i < len(c.Versions); i++ {
		if (c.Versions[i].Stamp <= oldest || i == len(c.Versions)-1) && clearsValue(c.Versions[i-1].Row, c.Versions[i].Row) {
			return true
		}
	}
	return false
}

func clearsValue(before, after []byte) bool {
	_, old, err := cutWidth(before)
	_, now, newErr := cutWidth(after)
	for err == nil && newErr == nil && len(old) > 0 && len(now) > 0 {
		if types.Kind(now[0]) == types.KindNull && types.Kind(old[0]) != types.KindNull {
			return true
		}
		old, err = types.SkipValue(old)
		now, newErr = types.SkipValue(now)
	}
	return false
}
