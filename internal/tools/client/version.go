package client

import (
	"context"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/values/version"
)

// ClusterVersion returns the version that the cluster has been finalized to.
// A node of 0.6.0 or earlier tells only those who may read. For others it is the highest that such a node can have.
func ClusterVersion(ctx context.Context, connection *pgx.Conn) (version.Cluster, error) {
	var number int64
	err := connection.QueryRow(ctx, "SELECT cluster_version FROM shoal.cluster").Scan(&number)
	if Code(err) == pgerrcode.InsufficientPrivilege {
		return version.V7, nil
	}
	return version.Cluster(number), err
}
