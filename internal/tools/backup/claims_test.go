package backup_test

import (
	"reflect"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/claims"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARestoredClusterHasEveryClaim(t *testing.T) {
	t.Parallel()
	from, to := nodetest.Start(t, 1), nodetest.Start(t, 1)
	want := claims.Lists{}
	for name, entries := range map[string]uint64{"short": 1, "long": 100} {
		list := claims.Named(name)
		for entry := range entries {
			page := claims.Page{Next: entry}
			for i := range uint64(30) {
				page.Claims = append(page.Claims, claims.Claim{^(entry*30 + i), entry})
			}
			if _, err := list.Share(t.Context(), from.Node(0).Router(), page); err != nil {
				t.Fatal(err)
			}
			want[list] = append(want[list], page.Claims...)
		}
	}
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, backUp(t, from), backup.Options{}); err != nil {
		t.Fatal(err)
	}
	if got, err := claims.Export(t.Context(), to.Node(0).Router()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it has %d and %d claims: %v", len(got[claims.Named("short")]), len(got[claims.Named("long")]), err)
	}
}
