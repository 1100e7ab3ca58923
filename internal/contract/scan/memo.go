package scan

import "shoal/internal/values/catalog"

// Memo is a Batch that can keep, for later queries, what is computed from its sealed readings.
type Memo interface {
	// Sealed describes the readings of some sensors and devices in a window.
	Sealed(table catalog.TableID, sensors, devices []int32, window Window) (Sealed, error)
	// Recall returns what Remember was given, or nil. Nobody may change that.
	Recall(key Digest) any
	// Remember keeps the first value that a key is given, and counts the most bytes.
	Remember(key Digest, value any, bytes int64)
}

// Digest is a hash that does not collide.
type Digest [16]byte

// Sealed is valid during its batch's visit.
type Sealed interface {
	// Extent holds the times of all the readings that have a Digest.
	Extent() Window
	// Digest stands for a label, the names, and exactly their readings in a part of the window, in any view on the node. Recent readings have none.
	Digest(label []byte, within Window) (_ Digest, ok bool)
}
