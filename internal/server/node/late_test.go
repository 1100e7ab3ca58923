package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
)

const overwriting = " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"

func TestATableThatStoresLateReadingsKeepsItsCorrections(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	insert := func(pairs string) string {
		return "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(t), v FROM (VALUES " + pairs + ") x (t, v)"
	}
	for _, step := range []struct{ statement, code, want string }{
		{insert("(10, 1), (50, 5)"), "", "10=1 50=5"},
		{insert("(20, 2)"), "23000", "10=1 50=5"},
		{insert("(10, 2)") + overwriting, "0A000", "10=1 50=5"},
		{"ALTER TABLE readings SET (late_readings = 'keep')", "22023", "10=1 50=5"},
		{"ALTER TABLE readings SET (late_readings = 'store')", "", "10=1 50=5"},
		{"SELECT shoal.backfill('readings', 'true')", "", "10=1 20=2 50=5"},
		{insert("(40, 4), (60, 6), (10, 1)"), "", "10=1 20=2 40=4 50=5 60=6"},
		{insert("(40, 9)"), "23000", "10=1 20=2 40=4 50=5 60=6"},
		{insert("(40, 7), (60, 8), (60, 9), (70, 7)") + overwriting, "", "10=1 20=2 40=7 50=5 60=9 70=7"},
		{insert("(40, 4), (60, 6), (30, 3)"), "23000", "10=1 20=2 30=3 40=7 50=5 60=9 70=7"},
		{insert("(40, 1)") + overwriting + " + 1", "0A000", "10=1 20=2 30=3 40=7 50=5 60=9 70=7"},
		{"DELETE FROM readings WHERE ts BETWEEN to_timestamp(20) AND to_timestamp(50)", "", "10=1 60=9 70=7"},
		{insert("(15, 1), (20, 2), (50, 5)"), "23000", "10=1 15=1 60=9 70=7"},
		{"BEGIN; " + insert("(20, 3), (70, 1)") + overwriting + "; COMMIT", "", "10=1 15=1 20=3 60=9 70=1"},
		{"ALTER TABLE readings RESET (late_readings)", "", "10=1 15=1 20=3 60=9 70=1"},
		{insert("(65, 6)"), "23000", "10=1 15=1 20=3 60=9 70=1"},
	} {
		var got string
		if _, err := connection.Exec(t.Context(), step.statement); client.Code(err) != step.code {
			t.Errorf("%s gives %v", step.statement, err)
		}
		if err := connection.QueryRow(t.Context(), "SELECT string_agg(extract(epoch FROM ts)::int || '=' || value, ' ' ORDER BY ts) FROM readings").Scan(&got); got != step.want {
			t.Fatalf("after %s there are %s: %v", step.statement, got, err)
		}
	}
	c.Await(0, "", "ALTER TABLE readings SET (late_readings = 'store')")
	for _, text := range []string{"on", "off"} {
		c.Await(0, "", "INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', '2024-01-01', '"+text+"')"+overwriting)
	}
	c.Await(0, "off", "SELECT string_agg(value, ' ') FROM text_readings")
}

func TestOverlappingPostsAreAllStoredOnceAndEachAppearsWhole(t *testing.T) {
	tier.NoRace(t)
	t.Parallel()
	const senders, posts = 8, 160
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Await(0, "", "ALTER TABLE readings SET (late_readings = 'store')")
	start, order := time.Now().Unix(), rand.New(rand.NewPCG(1, 1)).Perm(posts)
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			// Two senders have each post.
			for i := sender / 2; i < posts; i += senders / 2 {
				var lines strings.Builder
				fmt.Fprintf(&lines, "readings,plant=p,line=l,device=d a=%d %d\n", i, start+int64(order[i]))
				fmt.Fprintf(&lines, "readings,plant=p,line=l,device=d b=%d %d\n", -i, start+int64(i))
				c.Eventually(func(ctx context.Context) error {
					reply, err := postLines(ctx, c, lines.String())
					if reply.Status == http.StatusServiceUnavailable {
						return fmt.Errorf("got %+v", reply)
					} else if reply.Status != http.StatusNoContent {
						t.Errorf("got %+v and %v", reply, err)
					}
					return nil
				})
			}
		})
	}
	for count, sum, reader := 0, 0, c.Connect(1); count < 2*posts && !t.Failed(); time.Sleep(time.Millisecond) {
		if err := reader.QueryRow(t.Context(), "SELECT count(*), coalesce(sum(value), 0)::int FROM readings").Scan(&count, &sum); err == nil && sum != 0 {
			t.Errorf("%d readings sum to %d", count, sum)
		}
	}
	sending.Wait()
	c.Await(2, fmt.Sprint(2*posts), "SELECT count(*) + (SELECT count(*) FROM rejected_readings) FROM readings")
}
