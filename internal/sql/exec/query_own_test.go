package exec_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
)

func ownDevice(t *testing.T, readings int) (*sqltest.Cluster, *sqltest.Session) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', d, 's', '2024-03-01 22:00Z'::timestamptz + n * interval '1 s', n + length(d)
		FROM generate_series(1, %d) n, unnest(ARRAY['a', 'bb']) d`, readings))
	return c, s
}

func TestOnlyTheVerySameQuestionSharesARead(t *testing.T) {
	c, s := ownDevice(t, 3)
	reads := 0
	c.BeforeRead = func() error { reads++; return nil }
	const query = "SELECT max(value), max(ts)::date FROM readings WHERE plant = 'p' AND line = 'l' AND device = '%s' AND value < %d"
	// The statements of a batch have one snapshot.
	snapshot, _ := c.Snapshot(t.Context())
	run := func(text string) string {
		s.Received(func(context.Context) (backend.Snapshot, error) { return snapshot, nil })
		return s.Must(text).String()
	}
	ask := func(device string, below int, want string) {
		t.Helper()
		if got := run(fmt.Sprintf(query, device, below)); got != want {
			t.Fatalf("%s below %d: got %s, want %s", device, below, got, want)
		}
	}
	const rounds = 40
	for range rounds {
		ask("a", 9, "4|2024-03-01")
	}
	if reads >= rounds {
		t.Errorf("%d equal queries of one snapshot took %d reads", rounds, reads)
	}
	draws := map[string]bool{}
	for range rounds {
		ask("a", 9, "4|2024-03-01")
		ask("bb", 9, "5|2024-03-01")
		ask("bb", 5, "4|2024-03-01")
		s.Must("SET TIME ZONE 'Asia/Tokyo'")
		ask("bb", 5, "4|2024-03-02")
		s.Must("SET TIME ZONE 'UTC'")
		draws[run("SELECT sum(value * random()) FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'a'")] = true
	}
	if len(draws) != rounds {
		t.Errorf("%d runs of random() gave %d results", rounds, len(draws))
	}
	ask("a", 9, "4|2024-03-01")
	s.Must("BEGIN; INSERT INTO readings VALUES ('p', 'l', 'a', 's', '2024-03-05', 7)")
	ask("a", 9, "7|2024-03-05")
	s.Must("COMMIT")
	later, _ := c.Snapshot(t.Context())
	snapshot.Stamp = later.Stamp
	ask("a", 9, "7|2024-03-05")
}

func TestAResultTooLargeToKeepComesOnceInPages(t *testing.T) {
	for _, readings := range []int{1024, 1025, 4096, 4097, 20_000} {
		_, s := ownDevice(t, readings)
		for range 3 {
			rows := s.Must("SELECT value FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'a' ORDER BY value").Rows
			if len(rows) != readings {
				t.Fatalf("got %d rows, want %d", len(rows), readings)
			}
			for i, row := range rows {
				if row[0].String() != strconv.Itoa(i+2) {
					t.Fatalf("row %d of %d is %v", i, readings, row[0])
				}
			}
		}
	}
}
