package importer_test

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/importer"
)

// dealer imports rows that are dealt into files, each time for a new device.
type dealer struct {
	*testing.T
	cluster *nodetest.Cluster
	saved   func(device string) string
	imports int
}

func newDealer(t *testing.T) *dealer {
	cluster := start(t)
	connection := cluster.Connect(0)
	return &dealer{T: t, cluster: cluster, saved: func(device string) string {
		return column(t, connection, `SELECT concat_ws(' ', sensor, ts, value) FROM readings WHERE device = $1
			UNION ALL SELECT concat_ws(' ', sensor, ts, quote_literal(value)) FROM text_readings WHERE device = $1 ORDER BY 1`, device)
	}}
}

func (d *dealer) load(header string, files ...[]string) (saved string, _ importer.Report, _ error) {
	d.imports++
	options := forDevice(fmt.Sprint(d.imports))
	inZone("Europe/Berlin")(&options)
	var readers []io.Reader
	for _, rows := range files {
		readers = append(readers, strings.NewReader(header+"\n"+strings.Join(rows, "\n")+"\n"))
	}
	report, err := loadAll(d.T, d.cluster, options, math.MaxInt, readers...)
	return d.saved(fmt.Sprint(d.imports)), report, err
}

// cut makes files of some rows, each forwards or backwards, and returns them in any order.
func cut(random *rand.Rand, rows []string) (files [][]string) {
	for len(rows) > 0 {
		n := 1 + random.IntN(len(rows))
		file := slices.Clone(rows[:n])
		if random.IntN(2) == 0 {
			slices.Reverse(file)
		}
		files, rows = slices.Insert(files, random.IntN(len(files)+1), file), rows[n:]
	}
	return files
}

func TestRowsGiveTheSameResultOrARefusalHoweverTheyAreDealt(t *testing.T) {
	tier.Long(t)
	d, random := newDealer(t), rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		file    string
		isSound bool
	}{
		{"time,Serial,temp|@,111,4|@,111,5|@,222,80|@,222,81", false},
		{"id,time,temp|111,@,4|222,@,80", false},
		{"time,tag,value,unit|@,a,4,C|@,a,40,F|@,b,1,C", false},
		{"time,tag,value|@,a,1|@,a,2|@,a,Off|@,a,On", false},
		{"time,tag,value|,mode,Auto|@,mode,Off|@,mode,On", false},
		{"time,v,quality|@,1,192|@,2,192|@,-9999,0", false},
		{"time,v,Status|@,1,Good|@,-9999,Fault|@,2,Good", false},
		{"time,v (bar),v Quality|@,1,Good|@,-9999,Bad", false},
		{"time,v (bar),v Quality|@,1,192|@,-9999,0", false},
		{"time,a,b|@,999.5,7|@,1,234.5,7|@,998,", false},
		{"time,Serial,temp|@,111,4|@,111,5|@,111,6", true},
		{"time,meter,v|@,100,1|@,100,2|@,100.5,3", true},
		{"time\tv|@\t1.234|@\t987,5|@\t2.345", true},
		{"time,v|03.13.2024,1|03.14.2024,2|03.04.2024,3", true},
		{"time,v|13/03/2024,1|14/03/2024,2|03/04/2024,3", true},
		{"time,tag,value,quality|@,a,1,Good|@,a,2,Uncertain|@,mode,On,Good|@,mode,Off,", true},
	} {
		lines := strings.Split(c.file, "|")
		for i := range lines {
			lines[i] = strings.Replace(lines[i], "@", fmt.Sprintf("2024-07-01 10:%02d", i), 1)
		}
		header, rows := lines[0], lines[1:]
		want, report, err := d.load(header, rows)
		if isClean(report, err) != c.isSound {
			t.Errorf("%q: %+v, %v", c.file, report, err)
		}
		for range 12 {
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			files := cut(random, rows)
			if got, report, err := d.load(header, files...); isClean(report, err) && (!c.isSound || got != want) || err != nil && (got != "" || !strings.Contains(err.Error(), "--")) {
				t.Errorf("%s %q\n got %q, %+v, %v\nwant %q", header, files, got, report, err, want)
				break
			}
		}
	}
}

func TestTheOrderOfTheFilesDoesNotSettleTheRepeatedHour(t *testing.T) {
	tier.Long(t)
	d, random := newDealer(t), rand.New(rand.NewPCG(3, 4))
	var rows []string
	for i, clock := range strings.Fields("01:20 01:40 02:00 02:20 02:40 02:00 02:20 02:40 03:00 03:20") {
		rows = append(rows, fmt.Sprintf("2024-10-27 %s,%d", clock, i))
	}
	for _, night := range [][]string{rows, rows[2:8], rows[:8], rows[2:]} {
		want, report, err := d.load("time,v", night)
		if !isClean(report, err) {
			t.Fatalf("%q: %+v, %v", night, report, err)
		}
		for range 25 {
			files := cut(random, night)
			got, _, err := d.load("time,v", files...)
			slices.Reverse(files)
			if other, _, _ := d.load("time,v", files...); got != other || got != want && (got != "" || !strings.Contains(fmt.Sprint(err), "--repeated-hour")) {
				t.Fatalf("%q\n got %q, %v\n and %q\nwant %q", files, got, err, other, want)
			}
		}
	}
	for at := 1; at < len(rows); at++ {
		if _, report, err := d.load("time,v", rows[at:], rows[:at]); !isClean(report, err) {
			t.Errorf("a night that is cut at row %d: %+v, %v", at, report, err)
		}
	}
	for _, order := range [][]int{{1, 0, 4, 2}, {0, 4, 2, 1}, {1, 4, 2, 9, 8}, {8, 1, 4, 2}} {
		var file []string
		for _, i := range order {
			file = append(file, rows[i])
		}
		if got, _, err := d.load("time,v", file); !strings.Contains(fmt.Sprint(err), "--repeated-hour") {
			t.Errorf("%q are in no order, and gave %q, %v", file, got, err)
		}
	}
}

func TestFilesThatEachShowTheirOwnDialectLoadTogether(t *testing.T) {
	report, err := loadAll(t, start(t), forDevice("d"), math.MaxInt,
		strings.NewReader("time;a;unit\n13/03/2024;1,5;bar\n01/04/2024;1.234;bar\n"), strings.NewReader("time;b;unit\n03/13/2024;1.5;K\n04/01/2024;1.234;K\n"), strings.NewReader("time,c\n01.04.2024,1.234\n"))
	if !isClean(report, err) || report.Saved != 5 {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestRowsOfTheRepeatedHourThatFitBothDirectionsAreRefused(t *testing.T) {
	const rows = "time,v\n2024-10-27 02:30,1\n2024-10-27 02:45,2\n2024-10-27 02:00,3\n"
	expect(t, " HH24:MI",
		reading{rows, "!--repeated-hour", inZone("Europe/Berlin")},
		reading{rows + "2024-10-27 02:15,4\n", "v 00:30=1; v 00:45=2; v 01:00=3; v 01:15=4", inZone("Europe/Berlin")},
	)
}

func TestFilesThatBothHaveTheRepeatedHourAreNotJoined(t *testing.T) {
	const hour = "2024-10-27 02:00,1\n2024-10-27 02:30,2\n2024-10-27 02:30,3\n"
	options := forDevice("d")
	inZone("Europe/Berlin")(&options)
	report, err := loadAll(t, start(t), options, 1, strings.NewReader("time,v\n2024-10-27 01:30,0\n"+hour), strings.NewReader("time,v\n"+hour+"2024-10-27 03:00,4\n"))
	if report.Saved != 0 || !strings.Contains(fmt.Sprint(err), "--repeated-hour") {
		t.Errorf("got %+v, %v", report, err)
	}
}
