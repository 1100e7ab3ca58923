package client

import (
	"context"

	"github.com/jackc/pgx/v5"

	"shoal/internal/values/version"
)

// ClusterVersion returns the version that the cluster has been finalized to.
func ClusterVersion(ctx context.Context, connection *pgx.Conn) (version.Cluster, error) {
	var number int64
	err := connection.QueryRow(ctx, "SELECT cluster_version FROM shoal.cluster").Scan(&number)
	return version.Cluster(number), err
}
