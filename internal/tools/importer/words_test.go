package importer_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
)

func mixed(choice string) func(*importer.Options) {
	return func(o *importer.Options) { o.Mixed = choice }
}

func TestATextThatSpellsAGapIsKeptInWhicheverFileItStands(t *testing.T) {
	const header, want = "time,tag,value,quality\n", "alarm None; alarm High; alarm N/A; alarm.quality Good; alarm.quality Good; alarm.quality Uncertain"
	rows := []string{"1710324000,alarm,None,Good", "1710324001,alarm,High,Good", "1710324002,alarm,N/A,Uncertain", "1710324000,flow,NA,", "1710324001,flow,5,", "1710324000,idle,NA,Good"}
	cluster := start(t)
	connection := cluster.Connect(0)
	for deal := range 32 {
		texts := []string{header, header}
		for i, row := range rows {
			texts[deal>>i&1] += row + "\n"
		}
		device := fmt.Sprint(deal)
		report, err := loadAll(t, cluster, forDevice(device), []int{1, math.MaxInt}[deal>>4], strings.NewReader(texts[0]), strings.NewReader(texts[1]))
		got := column(t, connection, "SELECT sensor || ' ' || value FROM text_readings WHERE device = $1 ORDER BY sensor, ts", device)
		if got != want || !isClean(report, err) || report.Saved != 4 || !strings.Contains(fmt.Sprint(report.Notes), "left out") {
			t.Errorf("%q: got %q, %+v, %v", texts, got, report, err)
		}
	}
}

func TestAMixedSensorIsSavedAsTextOrRefusedInAnyOrder(t *testing.T) {
	expect(t, "",
		reading{"time,state,v\n1710324000,Auto,1\n1710324001,5,2\n", "state='Auto'; state='5'; v=1; v=2", mixed("text")},
		reading{"time,state\n1710324001,5\n1710324000,Auto\n", "state='Auto'; state='5'", mixed("text")},
		reading{"time,state\n" + pastTheSample("%d,5\n") + "1710324000,Auto\n", "!--table text_readings", mixed("text")},
	)
}

func TestACodeInAStringOfParquetBecomesNoNumber(t *testing.T) {
	connection := start(t).Connect(0)
	file := func(cell string) string {
		return run(t, connection, "COPY (SELECT to_timestamp(1719828000 + n) AS time, v FROM (VALUES (0, '5'), (1, '"+cell+"')) v(n, v)) TO STDOUT (FORMAT parquet)")
	}
	var cases []reading
	for cell, number := range map[string]string{"007": "7", "12E3": "12000", "0x1p4": "16"} {
		cases = append(cases, reading{file(cell), "!--mixed-sensors", nil}, reading{file(cell), "v=5; v=" + number, mixed("split")}, reading{file(cell), "v='5'; v='" + cell + "'", mixed("text")})
	}
	for cell, number := range map[string]string{"21.50": "21.5", "0.5": "0.5", "-05.5": "-5.5", "1.2E3": "1200", "1e+06": "1000000", "True": "1"} {
		cases = append(cases, reading{file(cell), "v=5; v=" + number, nil})
	}
	expect(t, "", append(cases, reading{"time,v\n1710324000,007\n", "v=7", nil})...)
}
