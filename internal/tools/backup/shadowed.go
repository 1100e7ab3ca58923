package backup

import (
	"fmt"
	"slices"
	"strings"

	"shoal/internal/tools/client"
)

// The releases that wrote formats 1 and 2 read a table without naming its schema. So for a table that had
// the name of one of their system tables, they copied that instead.
const (
	systemTablesOfFormat1 = `pg_am pg_attrdef pg_attribute pg_auth_members pg_class pg_collation pg_constraint pg_database pg_depend pg_description
		pg_enum pg_extension pg_index pg_indexes pg_inherits pg_matviews pg_namespace pg_policy pg_proc pg_publication pg_publication_namespace
		pg_publication_rel pg_range pg_rewrite pg_roles pg_sequence pg_settings pg_shdescription pg_statistic_ext pg_tables pg_tablespace
		pg_trigger pg_type pg_user pg_views`
	systemTablesOfFormat2 = systemTablesOfFormat1 + " pg_available_extensions pg_opclass pg_stat_activity"
)

// dropShadowed takes such parts out of a manifest, with their tables' sequences, and says what the backup lacks.
func dropShadowed(dir string, manifest *Manifest) (lacking []error) {
	var shadowed []string
	switch {
	case manifest.Format != 0:
	case hasFormatUpTo(dir, 1):
		shadowed = strings.Fields(systemTablesOfFormat1)
	case hasFormatUpTo(dir, 2):
		shadowed = strings.Fields(systemTablesOfFormat2)
	}
	manifest.Parts = slices.DeleteFunc(manifest.Parts, func(part Part) bool {
		drops := !part.Series && slices.Contains(shadowed, part.Table)
		if drops {
			lacking = append(lacking, fmt.Errorf("the rows of the table public.%s: the release that took the backup copied the system table of that name instead; "+
				"copy them from the old cluster, or take a new backup of it with this program", part.Table))
		}
		return drops
	})
	manifest.Definitions = slices.DeleteFunc(manifest.Definitions, func(d client.Definition) bool {
		owner := sequenceOwnerPattern.FindStringSubmatch(d.Statement)
		return d.Kind == client.Sequence && owner != nil && slices.Contains(shadowed, owner[1])
	})
	return lacking
}

// hasFormatUpTo is for a backup that has been verified.
func hasFormatUpTo(dir string, version uint32) bool {
	file := manifestFile(dir)
	file.Version = version
	_, err := file.Read()
	return err == nil
}
