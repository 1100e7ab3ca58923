package sqltest

import (
	"context"

	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// LastCorrections implements backend.Corrector. There have been none.
func (*Cluster) LastCorrections(context.Context, topology.Stamp) (map[catalog.TableID]topology.Stamp, error) {
	return map[catalog.TableID]topology.Stamp{}, nil
}
