package scan

import "shoal/internal/values/catalog"

// DerivingBatch is a Batch that keeps what queries compute from a table's rows, for as long as
// those rows stay the same. A Batch need not be one.
type DerivingBatch interface {
	Batch
	// Derived returns the value that was kept under a key for all the batch's rows of a table. If
	// there is none, wanted says whether it has been asked for often enough to compute and keep.
	Derived(table catalog.TableID, key DerivedKey) (value DerivedValue, wanted bool)
	// KeepDerived offers an immutable value that takes some bytes.
	KeepDerived(table catalog.TableID, key DerivedKey, value DerivedValue, bytes int)
}

// DerivedValue is what was computed from some rows.
type DerivedValue interface {
	// Prefetch says that the value will soon be used.
	Prefetch()
}

// DerivedKey says what was computed from some rows.
type DerivedKey struct {
	// Plan is a pointer that stands for the computation, and Args is all else that it depends on.
	Plan any
	Args string
	// Hash is of both.
	Hash uint32
}
