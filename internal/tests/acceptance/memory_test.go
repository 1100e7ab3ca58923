package acceptance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tests/tier"
)

func TestAFullNodeRefusesNewSensorsKeepsTheKnownAndStartsAgain(t *testing.T) {
	tier.Long(t)
	const perPost, mostPosts = 2000, 2000
	dir := t.TempDir()
	c := runLocal(t, dir, "--nodes", "1", "--memory-per-node", "256MiB")
	saved := 0
	var reply struct{ Saved, Refused int }
	for post := 0; reply.Refused == 0; post++ {
		lines := fmt.Appendf(nil, "readings,plant=p,line=l,device=known v=1 %d\n", post)
		for i := range perPost {
			lines = fmt.Appendf(lines, "readings,plant=p,line=l,device=d%08d%s v=1 1\n", post*perPost+i, strings.Repeat("x", 200))
		}
		switch status, body := c.post(t, 0, string(lines)); {
		case status == http.StatusNoContent && post < mostPosts:
			saved += perPost + 1
		case status == http.StatusServiceUnavailable && strings.Contains(body, "out of memory"):
			check(t, json.Unmarshal([]byte(body), &reply))
			saved += reply.Saved
			if reply.Saved == 0 || reply.Saved+reply.Refused != perPost+1 {
				t.Fatalf("got %s", body)
			}
		default:
			t.Fatalf("post %d got %d %s", post, status, body)
		}
	}
	s := c.connect(t, 0)
	s.expect(fmt.Sprint(saved), "SELECT count(*) FROM readings")
	s.expect("0", "SELECT count(*) FROM rejected_readings")
	s.must("INSERT INTO readings VALUES ('p', 'l', 'known', 'v', now(), 2)")
	eventually(t, func() error {
		// What a collection finds may dip below the mark again, and let a few more in.
		_, err := s.run(fmt.Sprintf("INSERT INTO readings SELECT 'p', 'm', 'd%d-' || n, 'v', now(), 1 FROM generate_series(1, 1000) n", saved))
		if err == nil {
			saved += 1000
		}
		if err == nil || !strings.Contains(err.Error(), pgerrcode.OutOfMemory) {
			return fmt.Errorf("new sensors got %w", err)
		}
		return nil
	})
	count := s.must("SELECT count(*) FROM readings")

	check(t, stop(c.process))
	runLocal(t, dir, "--memory-per-node", "256MiB").connect(t, 0).await(count, "SELECT count(*) FROM readings")
}

func TestABackfillThatGoesEverFurtherBackIsRefusedOnceMemoryIsFull(t *testing.T) {
	tier.Long(t)
	const sensors, mostLoads = 20_000, 30
	c := runLocal(t, t.TempDir(), "--nodes", "1", "--memory-per-node", "256MiB")
	s := c.connect(t, 0)
	s.must("ALTER TABLE readings SET (backfill = on)")
	// With a name of its own, each sensor has a column for each layer, so few readings fill the node.
	eventually(t, func() error {
		_, err := s.run(fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd' || n / 100, 's' || n, '2021-01-01', 1 FROM generate_series(0, %d) n", sensors-1))
		return err
	})
	for load := range mostLoads {
		var lines []byte
		for n := range sensors {
			lines = fmt.Appendf(lines, "p,l,d%d,s%d,%d-01-01 00:00+00,1\n", n/100, n, 2020-load)
		}
		refused := false
		eventually(t, func() error {
			_, err := s.PgConn().CopyFrom(t.Context(), bytes.NewReader(lines), "COPY readings FROM STDIN (FORMAT csv, BACKFILL)")
			if refused = err != nil && strings.Contains(err.Error(), "no memory for the new sensors or layers"); refused {
				return nil
			}
			return err
		})
		if refused {
			return
		}
	}
	t.Errorf("%d layers for each of %d sensors were all taken", mostLoads, sensors)
}
