package segments

import (
	"context"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

// A backup lists its files within a snapshot's life of its start, so none has a deadline that is listingTime later.
const listingTime = 3 * time.Hour

// spareBackups keeps a census from deleting the files that a running backup may have listed. It must follow the reports:
// a backup that begins after those lists only files that they name, or newer ones.
func (s *Service) spareBackups(ctx context.Context, reports []Report, findings *Findings) error {
	// Reading the clock brings the catalog up to date.
	if _, err := s.replicas.Stamp(ctx); err != nil {
		return err
	}
	began := s.config.Meta.Catalog().NewestBackup(s.Now())
	if began == 0 {
		return nil
	}
	for _, report := range reports {
		listed := map[segment.ID]bool{}
		for _, c := range report.Copies {
			listed[c.ID] = c.Deadline <= began+topology.Stamp(listingTime/clock.Tick)
		}
		orders := findings.Orders[report.Node]
		orders.Unnamed = slices.DeleteFunc(orders.Unnamed, func(id segment.ID) bool { return listed[id] })
	}
	return nil
}
