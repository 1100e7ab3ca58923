package rowtxn

import (
	"maps"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Records lists the requests' records that a range has, or at least those that have not expired. Nearly every commit is
// a first attempt, and need then not search the disk for its own. The zero value is empty.
type Records struct {
	// expiries holds 0 for a record that has none.
	expiries map[keyspace.RowID]topology.Stamp
	// kept is how many there were after the last sweep.
	kept int
}

// Note lists the row of a record, which has some chain.
func (x *Records) Note(id keyspace.RowID, chain *rows.Chain) {
	if n := len(chain.Versions); n > 0 {
		x.set(id, chain.Versions[n-1].Expires)
	}
}

func (x *Records) set(id keyspace.RowID, expiry topology.Stamp) {
	if x.expiries == nil {
		x.expiries = map[keyspace.RowID]topology.Stamp{}
	}
	x.expiries[id] = expiry
}

func (x *Records) has(id keyspace.RowID) bool {
	_, found := x.expiries[id]
	return found
}

// sweep forgets the records that have expired by the stamp of a command, whenever the list has doubled.
func (x *Records) sweep(now topology.Stamp) {
	const least = 64
	if len(x.expiries) >= 2*x.kept+least {
		maps.DeleteFunc(x.expiries, func(_ keyspace.RowID, expiry topology.Stamp) bool { return expiry != 0 && expiry < now })
		x.kept = len(x.expiries)
	}
}

// Inherit takes those in a span from a range that is being split or merged.
func (x *Records) Inherit(from *Records, span keys.Span) {
	for id, expiry := range from.expiries {
		if span.Contains(id.Device) {
			x.set(id, expiry)
		}
	}
}
