package difftest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
)

// plantTables describes the devices of plantReadings. Some have no equipment, and some equipment has no readings.
const plantTables = `
INSERT INTO equipment SELECT 'p01', line, 'd' || to_char(n, 'FM0000'), 'model-' || n % 7, 'vendor-' || n % 3, timestamptz '2020-06-01Z' + n * interval '9 days'
FROM generate_series(0, 215) n, (VALUES ('l2'), ('l3')) l (line) WHERE n % 41 <> 5;
INSERT INTO work_orders SELECT 'p01', 'l3', 'd' || to_char(n * n % 215, 'FM0000'), n, (ARRAY['open', 'closed'])[1 + n % 2], n % 3, now() - n * interval '7 s', 'order ' || n
FROM generate_series(0, 150) n;
`

// plantReadings returns the readings of two lines up to end. Their sums are exact, and times and values seldom tie.
func plantReadings(random *rand.Rand, end time.Time) string {
	sensors := []struct {
		name       string
		low, width float64
	}{{"current", 5, 20}, {"pressure", 3, 6}, {"temperature", 40, 42}, {"vibration", 0, 6}}
	var rows strings.Builder
	for n := range 240 {
		line, device, age := 3-n/210, n%210, 17*time.Minute
		if device%10 == 0 {
			age = 65 * time.Minute
		}
		last := end
		if device%29 == 7 {
			last = end.Add(-7 * time.Minute)
		}
		for _, s := range sensors {
			level := 0.8 * random.Float64()
			for at := end.Add(-age); ; {
				if at = at.Add(time.Duration(1+random.IntN(30e6)) * time.Microsecond); at.After(last) {
					break
				}
				value := math.Round((s.low+s.width*(level+0.2*random.Float64()))*(1<<20)) / (1 << 20)
				fmt.Fprintf(&rows, "p01\tl%d\td%04d\t%s\t%s\t%v\n", line, device, s.name, at.Format(time.RFC3339Nano), value)
			}
		}
	}
	return rows.String()
}

// stopClock makes text take the given time for the present.
func stopClock(text string, at time.Time) string {
	now := "(timestamptz '" + at.Format(time.RFC3339) + "')"
	return strings.NewReplacer("now()", now, "NOW()", now, "CURRENT_TIMESTAMP", now).Replace(text)
}

// The queries ask for the newest readings and each is repeated, so that it comes to use the time index and what a line keeps.
func TestDashboardsMatchPostgres(t *testing.T) {
	if !*live {
		t.Skip("needs -postgres")
	}
	end := time.Date(2024, time.April, 1, 10, 7, 53, 0, time.UTC)
	read := func(name string) string {
		file, err := os.ReadFile("../exec/testdata/" + name)
		must(t, err)
		return string(file)
	}
	var queries []query
	for form := range strings.SplitSeq(read("dashboards.sql")+"\n"+read("operations.sql"), "\n\n") {
		// PostgreSQL cannot fill gaps, and loses digits of a slope over whole epochs.
		if name, text, _ := strings.Cut(form, "\n"); !strings.Contains(text, "gapfill") && !strings.Contains(text, "regr_slope") {
			queries = append(queries, query{origin: name, text: stopClock(text, end)})
		}
	}
	shoal, postgres := nodetest.Start(t, 3).SQLURL(0), loadedPostgres(t, &fleet{})
	rows := plantReadings(rand.New(rand.NewPCG(*seed, 4)), end)
	load := func(url, script string) {
		conn := connect(t, url)
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(rows), "COPY readings FROM STDIN")
		must(t, err)
		for statement := range strings.SplitSeq(stopClock(script, end), ";\n") {
			must(t, conn.Exec(t.Context(), statement).Close())
		}
	}
	tables := plantTables + read("plant_tables.sql")
	load(shoal, tables)
	load(postgres, tables+";\nANALYZE")
	wanted := askAll(t, postgres, queries)
	for round := 0; round < 24 && !t.Failed(); round++ {
		if round == 12 {
			must(t, connect(t, shoal).Exec(t.Context(), "SELECT shoal.split('p01', 'l3', 'd0110')").Close())
		}
		for i, got := range askAll(t, shoal, queries) {
			// Dashboards leave ties in their order.
			want := wanted[i]
			slices.Sort(got.lines)
			slices.Sort(want.lines)
			if got.digest() != want.digest() || want.message != "" || slices.Contains(want.lines, "SELECT 0") {
				t.Errorf("%s, round %d\n%s", queries[i].origin, round, difference(got, want))
			}
		}
	}
}
