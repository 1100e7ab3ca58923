// Package rowtxn applies the commands that change a range's rows: commits, intents and their records,
// barriers, and rejected readings. It says what a command does, and package storage where the rows lie.
//
// Everything here belongs to the range's applier, but for the functions that read packs and records.
package rowtxn

import (
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Range is a range as one command finds it.
type Range struct {
	Rows
	Span keys.Span
	// Stamp is the command's, and Oldest the lowest that can be read.
	Stamp, Oldest topology.Stamp
	Intents       *Intents
	Records       *Records
	Gate          *Gate
}

// Rows is a range's chains. Once it has an error, what the command does no longer matters.
type Rows interface {
	// Get returns a row's newest chain.
	Get(id keyspace.RowID) rows.Chain
	// Put replaces a row's chain, which differs from the old one at stamps from changed on.
	// It returns false if the row's table was dropped.
	Put(id keyspace.RowID, chain *rows.Chain, changed topology.Stamp) (ok bool)
	// WillLog comes before the Put of an entry or a notice in a table's log.
	WillLog(table catalog.TableID, device keys.Key, stamp topology.Stamp)
	// Shelf returns where a device's rows lie, if the range has the device.
	Shelf(device keys.Key) (shelf keyspace.Shelf, found bool)
	// Add lists a table or a marker among those that the range Holds, unless it was Dropped.
	Add(table catalog.TableID)
	Holds(table catalog.TableID) bool
	Dropped(table catalog.TableID) bool
	// Note keeps the first error that is not nil, and Err returns it.
	Note(err error)
	Err() error
}

// Scan shows the encoded chains from key from up to end, while visit returns true.
type Scan = func(from, end []byte, visit func(key, chain []byte) bool) error

// Gate is what keeps commits out of a whole range. A copy is a snapshot, and both parts of a split get one.
type Gate struct {
	// barrier is the lowest version of the catalog that may have admitted a change to rows.
	barrier uint64
	fences  fences
}

// Raise has the gate admit no catalog below a version.
func (g *Gate) Raise(catalog uint64) { g.barrier = max(g.barrier, catalog) }

// Admits reports whether a version of the catalog is new enough.
func (g *Gate) Admits(catalog uint64) bool { return catalog >= g.barrier }

// Merged returns the gate of two ranges that become one.
func (g Gate) Merged(other Gate) Gate {
	return Gate{max(g.barrier, other.barrier), g.fences.with(other.fences...)}
}

// Append appends the encoding of g to dst.
func (g Gate) Append(dst []byte) []byte { return wire.AppendUint(g.fences.append(dst), g.barrier) }

// ReadGate reads the end of a range's record. One of format 4 has no barrier.
func ReadGate(in *wire.Reader) Gate {
	g := Gate{fences: readFences(in)}
	if in.Len() > 0 {
		g.barrier = in.Uint()
	}
	return g
}
