package segments

import (
	"context"

	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/values/catalog"
)

// FollowArchiveSetting returns the job that sends segments to the bucket that the setting names, if they go elsewhere.
func FollowArchiveSetting(cluster *meta.Client) upkeep.Job {
	round := func(ctx context.Context) error {
		if !cluster.Catalog().ArchiveIsUnused() {
			return nil
		}
		return cluster.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			c.SetArchive(c.Settings.Archive)
			return nil
		})
	}
	return upkeep.Job{Round: round, Every: upkeep.Period, On: upkeep.Elected, Failure: "changing the archive's bucket is put off"}
}
