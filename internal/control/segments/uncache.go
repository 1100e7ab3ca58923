package segments

import (
	"context"
	"time"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
)

// uncacheUnnamed takes the objects that nothing here names or reads off the disk, since they may hold deleted readings. It runs until ctx ends.
func (s *Service) uncacheUnnamed(ctx context.Context) {
	for every := max(s.config.Tuning.Step, s.config.Tuning.CensusEvery); s.replicas.Host != nil && wait.Tick(ctx, every); {
		if s.archive.CacheBytes() == 0 {
			continue
		}
		named := map[segment.ID]bool{}
		for _, local := range s.replicas.Readable(keyspace.Everything, nil) {
			for _, e := range entriesOf(local.Data) {
				named[e.ID] = true
			}
		}
		s.archive.UncacheOthers(named, time.Now().Add(-2*every))
	}
}
