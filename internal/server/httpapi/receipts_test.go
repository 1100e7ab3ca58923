package httpapi_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestALineTakesTheTimeOfItsStoredReceipt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	conn := cluster.Connect(0)
	queryText(t, conn, "ALTER TABLE readings SET (late_readings = 'store')")
	post := func(lines ...string) {
		t.Helper()
		body := strings.ReplaceAll(strings.Join(lines, "\n"), "@", "readings,plant=p,line=l,device=d,quality=Good,of=x.id")
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=us", body, "Authorization", "Token "+cluster.Keys.Admin.Token, "X-Shoal-Receipt", "id"); got.status != 204 {
			t.Fatalf("got %d %s", got.status, got.body)
		}
	}
	post(`@ n=1,n.id="a",state="on" 1000000`, `@ n=2,n.id="b" 2000000`, `@ n=3,n.id="c" 3000000`, `@ n=4,n.id="d" 4000000`)
	// The second has only its status and another text in common with a stored line, and the last two are out of reach.
	post(`@ n=1,n.id="a",state="on" 900000`, `@ n=5,n.id="e",state="on" 1000001`, `@ n=2,n.id="b" 2000999`, `@ n=3,n.id="c" 2899999`, `@ n=4,n.id="d" 4001000`)
	const stored = `SELECT (date_part('epoch', ts) * 1e6)::int8 || '=' || value FROM readings ORDER BY ts`
	if got, want := queryText(t, conn, stored), "1000000=1; 1000001=5; 2000000=2; 2899999=3; 3000000=3; 4000000=4; 4001000=4"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
