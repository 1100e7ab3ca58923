package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

// Summaries, vectors, conditions on a bucket and gap filling must all agree on the edges.
func TestEveryPathAgreesOnBucketsWhenClocksChange(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for zone, changes := range map[string][]string{
		"Europe/Berlin": {"2025-03-30 01:00Z", "2025-10-26 01:00Z"}, "America/Havana": {"2025-03-09 05:00Z", "2025-11-02 05:00Z"},
		"Australia/Lord_Howe": {"2025-04-05 15:00Z", "2025-10-04 15:30Z"}, "Pacific/Apia": {"2011-12-30 10:00Z"},
	} {
		for _, change := range changes {
			from, to := fmt.Sprintf("timestamptz '%s' - interval '50 hours'", change), fmt.Sprintf("timestamptz '%s' + interval '50 hours'", change)
			s.Must(fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', '%s', 's', t, 1 FROM generate_series(%s, %s, '5 minutes') t", change, from, to))
			rows := fmt.Sprintf("FROM readings WHERE plant = 'p' AND line = 'l' AND device = '%s' AND ts >= %s AND ts <= %s", change, from, to)
			for _, width := range []string{"25 minutes", "1 hour", "90 minutes", "8 hours", "1 day", "1 month"} {
				for _, offset := range []string{"0", "20 minutes", "135 minutes", "-2 days 2 hours 30 minutes"} {
					args := fmt.Sprintf(`('%s', ts, '%s', "offset" => '%s')`, width, zone, offset)
					middle := fmt.Sprintf("(SELECT time_bucket%s FROM (VALUES (timestamptz '%s')) t(ts))", args, change)
					for _, pair := range [][2]string{
						{"time_bucket" + args + ", sum(value) " + rows, "time_bucket" + args + ", sum(value + 0) " + rows},
						{"time_bucket_gapfill" + args + " " + rows + " AND value < 0", "time_bucket" + args + " " + rows},
						{"ts " + rows + " AND time_bucket" + args + " = " + middle, "ts " + rows + " AND time_bucket" + args + "::text = " + middle + "::text"},
					} {
						got, want := s.Must("SELECT "+pair[0]+" GROUP BY 1 ORDER BY 1").String(), s.Must("SELECT "+pair[1]+" GROUP BY 1 ORDER BY 1").String()
						if got != want || want == "" {
							t.Fatalf("SELECT %s\n got %q\nwant %q", pair[0], got, want)
						}
					}
				}
			}
		}
	}
}

func TestSummariesFollowShiftedTimesWhenClocksChange(t *testing.T) {
	for zone, changes := range map[string][]string{
		"Europe/Berlin": {"2025-03-30 01:00Z", "2025-10-26 01:00Z"}, "America/Havana": {"2025-03-09 05:00Z", "2025-11-02 05:00Z"},
		"Australia/Lord_Howe": {"2025-04-05 15:00Z"}, "Pacific/Apia": {"2011-12-30 10:00Z"}, "UTC": {"2025-01-01 00:00Z"},
	} {
		for _, change := range changes {
			s := sqltest.New(t).Session(t)
			s.Must(fmt.Sprintf(`SET TIME ZONE '%s'; INSERT INTO readings SELECT 'p', 'l', 'd' || n, 's', t, n FROM generate_series(1, 17) n,
				generate_series(timestamptz '%[2]s' - interval '80 hours', timestamptz '%[2]s' + interval '80 hours', n * n * interval '10 minutes') t`, zone, change))
			for _, label := range []string{
				"time_bucket('100 minutes', ts + interval '1 day')", "date_trunc('day', ts - interval '2 days 6 hours')",
				"(ts - interval '6 hours')::date || ' ' || extract(hour FROM ts - interval '6 hours')::int / 8",
				"ts::time BETWEEN '02:30' AND '14:00'", "CASE WHEN ts::time < '06:00' THEN 1 WHEN '22:00' > (ts AT TIME ZONE 'Asia/Kathmandu')::time THEN 2 END",
				"extract(isodow FROM ts) * 100 + extract(hour FROM ts AT TIME ZONE 'Asia/Kolkata')", "date_trunc('day', ts, 'Europe/Berlin')",
				"to_char((ts + interval '1 day') AT TIME ZONE 'Europe/Berlin' - interval '1 day 90 minutes', 'YYYY-MM-DD')",
				"time_bucket('7 hours', ts) || ' ' || date_trunc('week', ts) || date_trunc('month', ts::timestamp)",
			} {
				query := "SELECT " + label + ", sum(%s) FROM readings GROUP BY 1 ORDER BY 1"
				got, want := s.Must(fmt.Sprintf(query, "value")).String(), s.Must(fmt.Sprintf(query, "abs(value)")).String()
				if plan := s.Must("EXPLAIN " + fmt.Sprintf(query, "value")).String(); got != want || !strings.Contains(plan, "Summarize") {
					t.Fatalf("%s at %s in %s\n got %q\nwant %q\n%s", label, change, zone, got, want, plan)
				}
			}
		}
	}
}
