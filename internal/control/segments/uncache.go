package segments

import (
	"context"
	"time"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
)

// uncacheUnnamed takes the objects that nothing here names or reads off the disk, since they may hold deleted readings. It runs until ctx ends.
func (ar *archiver) uncacheUnnamed(ctx context.Context) {
	for every := max(ar.config.Tuning.Step, ar.config.Tuning.CensusEvery); ar.replicas.Host != nil && wait.Tick(ctx, every); {
		if ar.archive.CacheBytes() == 0 {
			continue
		}
		named := map[segment.ID]bool{}
		for _, local := range ar.replicas.Readable(keyspace.Everything, nil) {
			for _, e := range entriesOf(local.Data) {
				named[e.ID] = true
			}
		}
		ar.archive.UncacheOthers(named, time.Now().Add(-2*every))
	}
}
