package importer

// HoldAtMost makes batches small.
func (im *Importer) HoldAtMost(readings, bytes int) {
	im.sender.mostReadings, im.sender.mostBytes = readings, bytes
}

// Held returns how many readings wait for their batch to fill.
func (im *Importer) Held() int { return im.sender.held }
