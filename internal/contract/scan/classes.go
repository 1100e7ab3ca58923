package scan

import "shoal/internal/values/catalog"

// ClassBatch is a Batch that can also summarize several devices together, which takes far
// fewer rows. A Batch need not be one.
type ClassBatch interface {
	Batch
	// Extent returns a window that holds all of a sensor's readings in the batch. It reads no
	// history, so it may start at the earliest of times.
	Extent(table catalog.TableID, sensor int) Window
	// SummarizeClasses sets out[b*classes.Count+c] to the summary of class c's readings in the
	// window and in bucket b. out has room for the bucket in which the window ends.
	SummarizeClasses(table catalog.TableID, sensor int, classes Classes, window Window, buckets Buckets, need Need, out []Summary) error
}

// Classes sorts some of a batch's devices into classes, which are numbered from 0 up to Count.
type Classes struct {
	// Of[i] is the class of Devices[i]. No device is listed twice.
	Devices []int32
	Of      []uint8
	Count   int
	// Present, if it is not nil, is set to how many devices of each class have readings. There is then one bucket.
	Present []int64
}

// Buckets cuts time into equal parts. Bucket 0 begins at Start, and holds the start of the
// window that is read. With a Width of 0, it holds all of that window.
type Buckets struct {
	Start, Width int64
}
