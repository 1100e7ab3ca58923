package node_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAPostWithNoDeadlineBringsNoDeletedReadingBack(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	post := func(device, deadline string, seconds ...int) (said string) {
		t.Helper()
		var lines strings.Builder
		for _, s := range seconds {
			fmt.Fprintf(&lines, "readings,plant=p,line=l,device=%s n=%d,word=\"w\" %d\n", device, s, 1710324000+s)
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.HTTPURL(0)+"/write?precision=s", strings.NewReader(lines.String()))
		if request.Header.Set("Authorization", "Token "+c.Keys.Admin.Token); deadline != "" {
			request.Header.Set("X-Shoal-Deadline", deadline)
		}
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		if reply.StatusCode >= http.StatusInternalServerError {
			t.Fatalf("%s", text)
		}
		return string(text)
	}
	var many []int
	for s := 10; s < 100; s++ {
		many = append(many, s)
	}
	for _, choice := range []string{"reject", "store"} {
		c.Await(0, "", "ALTER TABLE readings SET (late_readings = '"+choice+"')")
		for name, sent := range map[string][]int{"few": {10, 20, 30}, "backlog": many} {
			device := choice + name
			of := "readings WHERE device = '" + device + "'"
			post(device, "", append([]int{1}, sent...)...)
			c.Await(0, "", "DELETE FROM "+of+" AND value > 1")
			c.Await(0, "", "DELETE FROM text_"+of)
			if said := post(device, "", sent...); !strings.Contains(said, "X-Shoal-Deadline") || strings.Contains(said, "late_readings") {
				t.Errorf("%s is told %s", device, said)
			}
			c.Await(0, "1 0", "SELECT concat((SELECT count(*) FROM "+of+"), ' ', (SELECT count(*) FROM text_"+of+"))")
			c.Await(0, fmt.Sprint(len(sent)), "SELECT count(*) FROM rejected_"+of+" AND reason = 'late'")
			post(device, "9000000000000", sent...)
			c.Await(0, fmt.Sprint(1+len(sent)), "SELECT count(*) FROM "+of)
		}
	}

	// Other times in the deleted stretch are free, as for a sensor whose clock was fast.
	post("fast", "", 10, 30)
	c.Await(0, "", "DELETE FROM readings WHERE device = 'fast'")
	post("fast", "", 10, 20, 30, 40)
	c.Await(0, "60", "SELECT sum(value)::int FROM readings WHERE device = 'fast'")
}
