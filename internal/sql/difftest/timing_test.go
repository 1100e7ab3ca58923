package difftest

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// BenchmarkDashboards times the cookbook and the TSBS shapes over the simple protocol,
// one at a time. With -postgres it times PostgreSQL too, and compares the answers.
func BenchmarkDashboards(b *testing.B) {
	const devicesPerLine, readingsPerSensor = 60, 3 * 24 * 60
	names := make([]string, devicesPerLine)
	for i := range names {
		names[i] = fmt.Sprintf("d%02d", i)
	}
	data := newFleet(recordedSeed, names, readingsPerSensor)
	b.Logf("%d devices, %d readings", len(data.devices), strings.Count(data.tables["readings"].String(), "\n"))
	shoal, postgres := nodetest.Start(b, 3).SQLURL(0), ""
	data.load(b, shoal)
	if *live {
		postgres = loadedPostgres(b, data)
	}
	measure := func(name, url string, q query) (last answer) {
		b.Run(name, func(b *testing.B) {
			conn := connect(b, url)
			var err error
			for b.Loop() {
				last, err = ask(b.Context(), conn, q)
				if err != nil || last.message != "" {
					b.Fatal(err, last.message)
				}
			}
			b.ReportMetric(float64(len(last.lines)-2), "rows")
		})
		return last
	}
	for _, q := range append(cookbookQueries(b), readQueries(b, "testdata/queries/tsbs.sql")...) {
		got := measure(q.origin+"/Shoal", shoal, q)
		q.text = cmp.Or(q.reference, q.text)
		if *live {
			if want := measure(q.origin+"/PostgreSQL", postgres, q); got.lines != nil && want.lines != nil && got.digest() != want.digest() {
				b.Errorf("%s: %s", q.origin, difference(got, want))
			}
		}
	}
}
