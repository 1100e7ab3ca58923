package backup

import (
	"context"
	"slices"

	"shoal/internal/system/objects"
	"shoal/internal/tools/backup/legacy"
	"shoal/internal/tools/client"
)

// nameVectors mends the column types of a backup of format 2.
func nameVectors(ctx context.Context, store objects.Store, manifest *Manifest) error {
	if manifest.Format != 0 {
		return nil
	}
	return legacy.NameVectors(manifest.Definitions, func(table string, visit func([]byte) error) error {
		for _, part := range manifest.Parts {
			if part.Table != table {
				continue
			}
			if err := part.eachRecord(ctx, store, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// dropShadowed takes the copies of system tables out of a verified backup's manifest, with their
// tables' sequences, and says what the backup lacks.
func dropShadowed(manifest *Manifest) (lacking []error) {
	if manifest.Format != 0 {
		return nil
	}
	manifest.Parts = slices.DeleteFunc(manifest.Parts, func(part Part) bool {
		shadowed := legacy.Shadowed(manifest.version, part.Table)
		if shadowed == nil || part.Series {
			return false
		}
		lacking = append(lacking, shadowed)
		return true
	})
	manifest.Definitions = slices.DeleteFunc(manifest.Definitions, func(d client.Definition) bool {
		table, _ := d.SequenceOwner()
		return legacy.Shadowed(manifest.version, table) != nil
	})
	return lacking
}
