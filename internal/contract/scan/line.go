package scan

import "shoal/internal/values/catalog"

// LineBatch is a Batch that can offer all of its line at once. A Batch need not be one.
type LineBatch interface {
	Batch
	// WholeLine returns the view's batches of the line, if this is the first of them. It may return nil.
	// It is also nil for a short line, which is one batch with too few devices.
	WholeLine(leastDevices int) Line
	// ShortLines is WholeLine for the short lines of a plant that follow each other, if they have enough devices together.
	ShortLines(leastDevices int) Line
}

// MaxLineClasses is the most classes that a Line's devices can be sorted into.
const MaxLineClasses = 128

// Line is some batches that are read together. It is valid during the visit of the first.
type Line interface {
	// Size returns how many batches and devices it has.
	Size() (batches, devices int)
	// Batch returns one of them, which is valid until the line's next call.
	Batch(position int) Batch
	// Skip keeps the view from visiting the others.
	Skip()
	// RowVersions sets out[i] to a number that is the same only for the same result of a read in batch i, or to 0.
	RowVersions(read RowRead, out []uint64)
	// Derived returns the last value that was kept under a key for these very devices, or nil. It may be of other rows.
	Derived(key DerivedKey) DerivedValue
	// KeepDerived offers an immutable value that takes some bytes.
	KeepDerived(key DerivedKey, value DerivedValue, bytes int)
	// Reclassify returns the line's classes with those of one batch replaced. In nil, no device has a class.
	Reclassify(earlier LineClasses, batch int, classes Classes) LineClasses
	// Sensors returns the names of all the batches' sensors, in order, unless they are too many.
	Sensors(table catalog.TableID) (_ []string, ok bool)
	// Extent and Summarize are those of a ClassBatch. The latter may decline.
	Extent(table catalog.TableID, sensor int) Window
	Summarize(table catalog.TableID, sensor int, read ClassRead, out []Summary) (done bool, _ error)
}

// LineClasses is a Line's own form of its devices' classes. It is immutable.
type LineClasses any

// ClassRead says what is read of a line.
type ClassRead struct {
	Classes LineClasses
	// Present is that of a Classes.
	Present []int64
	Window  Window
	Buckets Buckets
	Need    Need
}
