package scan

// DerivingBatch is a Batch that keeps what queries compute from a table's rows, and knows which
// devices have changed since. A Batch need not be one.
type DerivingBatch interface {
	Batch
	// Derived returns what was kept under a key for some columns of all the batch's rows.
	Derived(read RowRead, key DerivedKey) Derived
	// KeepDerived offers an immutable value that takes some bytes.
	KeepDerived(read RowRead, key DerivedKey, value DerivedValue, bytes int)
}

// Derived is what a batch has under a key.
type Derived struct {
	// Value is right for all devices but those in Stale.
	Value DerivedValue
	Stale DeviceSet
	// Wanted says that a missing value has been asked for often enough to compute and keep.
	Wanted bool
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
