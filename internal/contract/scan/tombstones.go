package scan

// Tombstone deletes the readings of a window from one of a sensor's layers. A layer only ever gains
// newer readings, and a tombstone ends at one that exists. So it means the same whenever, and however
// often, it is applied.
type Tombstone struct {
	Layer int
	Window
}
