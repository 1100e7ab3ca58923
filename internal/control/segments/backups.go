package segments

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

// A backup lists its files within a snapshot's life of its start, so none has a deadline that is listingTime later.
const listingTime = 3 * time.Hour

// Backups is what a census knows of those that run. They list only files that are named at some time after they begin.
type Backups struct {
	// Ended is a stamp from after the census's reports, and Began has those of the backups that ran after that.
	Ended topology.Stamp
	Began []topology.Stamp
	// UnnamedAt has, for each file that earlier censuses found unnamed, the Ended of the first.
	UnnamedAt map[segment.ID]topology.Stamp
}

// findBackups must follow the reports.
func (cs *census) findBackups(ctx context.Context) (Backups, error) {
	// Reading the clock brings the catalog up to date.
	stamp, err := cs.replicas.Stamp(ctx)
	return Backups{stamp, cs.config.Meta.Catalog().RunningBackups(cs.Now()), cmp.Or(cs.findings.Load(), new(Findings)).UnnamedAt}, err
}

// mayList reports whether one may need a file that has a deadline, and was unnamed by a stamp.
func (b Backups) mayList(deadline, unnamedAt topology.Stamp) bool {
	return slices.ContainsFunc(b.Began, func(began topology.Stamp) bool {
		return began <= unnamedAt && deadline <= began+topology.Stamp(listingTime/clock.Tick)
	})
}
