package sqltest

import (
	"context"

	"shoal/internal/catalog"
	"shoal/internal/topology"
)

// LastCorrections implements cluster.Corrector. There have been none.
func (*Cluster) LastCorrections(context.Context, topology.Stamp) (map[catalog.TableID]topology.Stamp, error) {
	return map[catalog.TableID]topology.Stamp{}, nil
}
