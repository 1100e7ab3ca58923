package sqltest

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// LastCorrections implements backend.Corrector. There have been none.
func (*Cluster) LastCorrections(context.Context, topology.Stamp) (map[catalog.TableID]topology.Stamp, error) {
	return map[catalog.TableID]topology.Stamp{}, nil
}

// RemoveRejected implements backend.Corrector.
func (*Cluster) RemoveRejected(context.Context, topology.Stamp, []backend.Reading) error {
	return sqlstate.NotSupported("moving rejected readings in this model of a cluster")
}
