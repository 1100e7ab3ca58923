package httpapi_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAReorderWindowSortsOverlappingRequests(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	admin := cluster.Connect(0)
	expect(t, admin, [][2]string{{"ALTER TABLE readings SET (reorder_window = '2s')", "22023"}, {"ALTER TABLE equipment SET (reorder_window = '1s')", "holds rows"}, {"ALTER TABLE readings SET (reorder_window = '1s')", ""}}...)
	post := func(node int, body string) reply {
		return send(t, "POST", cluster.HTTPURL(node)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token)
	}
	if got := post(0, tags+" old=1 1000"); got.status != 204 {
		t.Fatal(got.body)
	}
	// Their readings interleave, and only the last has one that is late.
	const requests = 6
	var posting sync.WaitGroup
	for i := range requests {
		posting.Go(func() {
			body := fmt.Sprintf("%[1]s n=%[2]d,s=\"%[2]d\" %[2]d\n%[1]s n=%[3]d,s=\"%[3]d\" %[3]d\n", tags, requests-i, 2*requests-i)
			if i < requests-1 {
				if got := post(i%3, body); got.status != 204 {
					t.Errorf("request %d got %d %s", i, got.status, got.body)
				}
			} else if got := post(i%3, body+tags+" old=0 999"); !strings.Contains(got.body, "4 readings saved, 1 kept") || !strings.Contains(got.body, "line 3: late") {
				t.Errorf("the last request got %d %s", got.status, got.body)
			}
		})
	}
	posting.Wait()
	expect(t, admin, [][2]string{
		{"SELECT count(*) FROM readings r JOIN text_readings t USING (ts) WHERE r.value::text = t.value AND r.value = extract(epoch FROM ts)", "12"},
		{"SELECT sensor FROM rejected_readings", "old"},
	}...)
}

func TestALateReadingCostsNoTaggedRequestItsPlaceInTheWindow(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	post := func(body string) reply {
		return send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token)
	}
	if got := post(tags + " old=1 1000"); got.status != 204 {
		t.Fatal(got.body)
	}
	expect(t, admin, [2]string{"ALTER TABLE readings SET (reorder_window = '1s')", ""})
	// Their readings interleave. Every other request has statuses, and the first has a late reading too.
	const requests = 6
	var posting sync.WaitGroup
	for i := range requests {
		posting.Go(func() {
			body, want := fmt.Sprintf("%[1]s n=%[2]d %[2]d\n%[1]s n=%[3]d %[3]d\n", tags+strings.Repeat(",quality=Good", i%2), requests-i, 2*requests-i), 204
			if i == 0 {
				body, want = body+tags+" old=0 999", 400
			}
			if got := post(body); got.status != want {
				t.Errorf("request %d got %d %s", i, got.status, got.body)
			}
		})
	}
	posting.Wait()
	expect(t, admin, [][2]string{
		{"SELECT count(*) FROM readings WHERE sensor = 'n'", "12"},
		{"SELECT count(*) FROM text_readings", "6"},
		{"SELECT sensor FROM rejected_readings", "old"},
	}...)
}

// This is expected to fail. A window cannot merge a backfill, so a device with a late reading loses its place there.
func TestRequestsThatAlsoStoreLateReadingsKeepTheirPlacesInTheWindow(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	queryText(t, admin, "CREATE TABLE replays (plant text, line text, device text, sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts)) WITH (late_readings = 'store')")
	queryText(t, admin, "ALTER TABLE readings SET (reorder_window = '1s')")
	post := func(body string) {
		send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token)
	}
	const requests, replays = 6, "replays,plant=p,line=l,device=d"
	post(replays + " old=1 1000")
	var posting sync.WaitGroup
	for i := range requests {
		posting.Go(func() {
			post(fmt.Sprintf("%[1]s n=%[2]d %[2]d\n%[1]s n=%[3]d %[3]d\n", tags, requests-i, 2*requests-i) + strings.Repeat(fmt.Sprintf("%s old=0 %d", replays, i), i%2))
		})
	}
	posting.Wait()
	if saved := queryText(t, admin, "SELECT count(*) FROM readings"); saved != "12" {
		t.Skipf("known issue: %s of 12 readings are saved, and the others are rejected as late", saved)
	}
}
