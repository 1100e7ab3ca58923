package backup_test

import (
	"strings"
	"testing"
)

// testdata/system-names.sql made these backups' clusters.
func TestAnEarlierBackupOfTablesWithSystemNamesRestoresAllThatItHolds(t *testing.T) {
	for dir, lacks := range map[string]map[string]bool{
		"testdata/system-names-1": {"pg_stat_activity": false, "pg_class": true, "pg_inherits": true, "pg_mine": false},
		"testdata/system-names-2": {"pg_stat_activity": true, "pg_class": true, "pg_inherits": true, "pg_mine": false, "pg_type": true},
	} {
		manifest, restored, err := restoreNew(t, dir)
		if manifest == nil || err == nil {
			t.Fatalf("%s gave %v", dir, err)
		}
		for table, lacking := range lacks {
			empty := valueOf(t, restored, "SELECT count(*) FROM public."+table) == "0"
			if named := strings.Contains(err.Error(), table); empty != lacking || named != lacking {
				t.Errorf("%s: %s is empty: %t, with the error %v", dir, table, empty, err)
			}
		}
	}
}
