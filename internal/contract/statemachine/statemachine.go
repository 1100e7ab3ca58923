// Package statemachine is the contract between Raft replicas and the data that they
// replicate. Commands, results and the replica's own state are opaque bytes.
//
// Every call that takes a done function changes memory at once, and changes the
// disk later, atomically and in the order of the calls across the whole Store.
// So the disk always holds, for each range, exactly the data that goes with the
// state last saved, and replaying the log from that state rebuilds the rest.
// done may run on any goroutine, and must not block.
//
// The methods of the Store, and of any one Range, are called from one goroutine at a time,
// except where they say otherwise. Different ranges work side by side.
package statemachine

import (
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Store holds the data of all of a node's ranges. Their spans never overlap.
type Store interface {
	// Recover returns the ranges on disk. It is called once, first.
	Recover() ([]Recovered, error)
	// Create makes an empty range of a new cluster.
	Create(part Part, done func(error)) Range
	// Import starts to receive what a peer's Range.Export yields.
	Import(id topology.RangeID, span keys.Span) Import
}

// Part is a range's identity, and the replica state to save with its data.
type Part struct {
	ID    topology.RangeID
	Span  keys.Span
	State []byte
}

// Recovered is a range as it was last saved.
type Recovered struct {
	Part
	Data Range
	// Damage, if set, says why the data could not be loaded. What is left of it stays on disk until
	// it is dropped or replaced, and nothing else may be done with it.
	Damage error
}

// Range is one replica's data.
type Range interface {
	// Apply runs a committed command. Stamps never fall. The effect and result
	// are the same on every replica. A command that touches a key outside the
	// span changes nothing, and its result says so.
	Apply(stamp topology.Stamp, command []byte) (result []byte)
	// Forget lets the range drop the stamps that only reads below oldest need.
	Forget(oldest topology.Stamp)
	// Save makes everything applied so far durable, together with state.
	Save(state []byte, done func(error))
	// Split divides the range into parts that tile its span, and saves them all.
	// The receiver is not used again.
	Split(parts []Part, done func(error)) []Range
	// Merge joins the right neighbour to the range and saves the result. Neither
	// input is used again.
	Merge(right Range, merged Part, done func(error)) Range
	// Drop deletes the range.
	Drop(done func(error))
	// Export captures the rows, the recent readings with their stamps, and every
	// sensor's newest timestamp, as they are now.
	Export() Export
	// History moves the older readings that an Export leaves out. Any goroutine may call it.
	History() History
}

// Export is a Raft snapshot being sent. It may be used from another goroutine.
type Export interface {
	// Next returns the next chunk, or io.EOF.
	Next() ([]byte, error)
	Close()
}

// Urgent is an Export that takes only the time which clients leave, unless it is hurried.
type Urgent interface{ Hurry() }

// Import is a Raft snapshot being received.
type Import interface {
	// Add stages a chunk. It may be called from another goroutine.
	Add(chunk []byte) error
	// Install makes the staged data the range's, in place of the given ranges,
	// which are all those that overlap it, in key order. History already on disk is kept.
	Install(state []byte, replaces []Range, done func(error)) Range
	// Abort discards the staged data.
	Abort()
}

// History lets an imported range pull what it lacks from a peer. Its methods
// may be called from any goroutine, and may wait for the disk.
type History interface {
	// Complete reports whether the range durably holds everything. It never waits.
	Complete() bool
	// Want describes the next missing piece. It returns nil once Complete.
	Want() []byte
	// Serve answers a peer's Want, or fails if this replica lacks the piece too.
	Serve(want []byte) ([]byte, error)
	// Fill stores what Serve returned.
	Fill(piece []byte) error
}
