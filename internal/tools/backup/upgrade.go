package backup

import (
	"slices"

	"shoal/internal/tools/backup/legacy"
	"shoal/internal/tools/client"
)

// nameVectors mends the column types of a backup of format 2.
func nameVectors(dir string, manifest *Manifest) error {
	if manifest.Format != 0 {
		return nil
	}
	return legacy.NameVectors(manifest.Definitions, func(table string, visit func([]byte) error) error {
		for _, part := range manifest.Parts {
			if part.Table != table {
				continue
			}
			if err := part.eachRecord(dir, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// dropShadowed takes the copies of system tables out of a verified backup's manifest, with their
// tables' sequences, and says what the backup lacks.
func dropShadowed(dir string, manifest *Manifest) (lacking []error) {
	if manifest.Format != 0 {
		return nil
	}
	file := manifestFile(dir)
	for file.Version = 1; file.Version < format; file.Version++ {
		if _, err := file.Read(); err == nil {
			break
		}
	}
	manifest.Parts = slices.DeleteFunc(manifest.Parts, func(part Part) bool {
		shadowed := legacy.Shadowed(file.Version, part.Table)
		if shadowed == nil || part.Series {
			return false
		}
		lacking = append(lacking, shadowed)
		return true
	})
	manifest.Definitions = slices.DeleteFunc(manifest.Definitions, func(d client.Definition) bool {
		table, _ := d.SequenceOwner()
		return legacy.Shadowed(file.Version, table) != nil
	})
	return lacking
}
