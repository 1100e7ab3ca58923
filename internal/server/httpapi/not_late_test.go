package httpapi_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAPostCanNameTimesAtWhichNothingIsStoredLate(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	queryText(t, cluster.Connect(0), "ALTER TABLE readings SET (late_readings = 'store')")
	postSteps(t, cluster, statusStep{"d", "@,quality=Good n=3 3\n@,quality=Good n=5 5", 204, "n 3 Good; n 5 Good"})
	body := strings.ReplaceAll("@ n=1 1\n@ n=2 2\n@ n=3 3\n@ n=4 4\n@ n=6 6", "@", "readings,plant=p,line=l,device=d,quality=Good")
	for windows, want := range map[string]string{"2": "FROM-TO", "3-2": "FROM-TO", strings.Repeat("1-2,", 100) + "1-2": "up to 100", "2000000-3000000, 5000000-6000000": "late"} {
		got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token, "X-Shoal-Not-Late", windows)
		if got.status != 400 || !strings.Contains(got.body, want) {
			t.Errorf("%s got %d %s", windows, got.status, got.body)
		}
	}
	postSteps(t, cluster, statusStep{"d", "", 204, "n 1 Good; n 3 Good; n 4 Good; n 5 Good; n 6 Good; n 2 late"})
}
