package legacy

import (
	"fmt"
	"slices"
	"strings"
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

// Shadowed says what a backup of the given format lacks, if it has such a copy in place of a table of rows.
func Shadowed(format uint32, table string) (lacking error) {
	names := map[uint32]string{1: systemTablesOfFormat1, 2: systemTablesOfFormat2}[format]
	if !slices.Contains(strings.Fields(names), table) {
		return nil
	}
	return fmt.Errorf("the rows of the table public.%s: the release that took the backup copied the system table of that name instead; "+
		"copy them from the old cluster, or take a new backup of it with this program", table)
}
