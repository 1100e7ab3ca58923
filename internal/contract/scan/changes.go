package scan

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// ChangeBatch is a Batch that can read a table's log of changes.
type ChangeBatch interface {
	Uncertain
	// Changes visits those stamped above after, in no order, and a few of them twice. If visit returns false, it wants no
	// later change of that device, but may still get some. A Change is valid only during its visit.
	Changes(table catalog.TableID, after topology.Stamp, visit func(Change) bool) error
	// ChangesFrom is Changes for a reader that wants none of one device's before a stamp and a key, which first has,
	// and none of earlier devices up to that stamp. It may still get some.
	ChangesFrom(table catalog.TableID, after topology.Stamp, first Change, visit func(Change) bool) error
}

// Uncertain knows the stamps at which a read of a range may have missed a write that has since kept a stamp among them.
// Only restarts of most of its voters leave any, and no read is answered at them afterwards.
type Uncertain interface {
	// EachUncertain visits each run of them: those above after, up to through.
	EachUncertain(visit func(after, through topology.Stamp))
}

// Change is all that the commits of one stamp did to one row.
type Change struct {
	Stamp  topology.Stamp
	Device keys.Key
	Key    string
	// Old and New are as types.AppendRow writes them, or empty if there was no row.
	Old, New []byte
}
