package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
)

// table is a file's cells, whose first row is its header.
type table [][]string

func (rows table) String() string {
	var text strings.Builder
	for _, row := range rows {
		text.WriteString(strings.Join(row, ",") + "\n")
	}
	return text.String()
}

// mutated returns a table with one column renamed, and moved to a position.
func (rows table) mutated(column int, heading string, position int) (mutant table) {
	for i, row := range rows {
		cell := row[column]
		if i == 0 {
			cell = heading
		}
		mutant = append(mutant, slices.Insert(slices.Delete(slices.Clone(row), column, column+1), position, cell))
	}
	return mutant
}

func declared(good, bad string) func(*importer.Options) {
	isComma := func(r rune) bool { return r == ',' }
	return func(o *importer.Options) {
		o.Statuses.Good, o.Statuses.Bad = strings.FieldsFunc(good, isComma), strings.FieldsFunc(bad, isComma)
	}
}

// checker returns a function that reads a file as an import does, and saves nothing.
func checker(t *testing.T) func(file string) (importer.Report, error) {
	t.Helper()
	loader, err := importer.New(t.Context(), client.Target{start(t).SQLURL(0)}, forDevice("d"))
	if err != nil {
		t.Fatal(err)
	}
	return func(file string) (importer.Report, error) {
		fresh := loader.Afresh()
		err := fresh.Load(t.Context(), "file", strings.NewReader(file))
		return fresh.Close(), err
	}
}

func TestALastCellThatIsCutAnywhereIsLeftOut(t *testing.T) {
	t.Parallel()
	check := checker(t)
	for name, cell := range map[string]func(i int) string{
		"decimals":     func(i int) string { return fmt.Sprintf("a,21.%d", 50+i%7) },
		"signed":       func(i int) string { return fmt.Sprintf("a,-%d.%d", 8+i%4, 11+i) },
		"counter":      func(i int) string { return fmt.Sprintf("a,%d", 970+i) },
		"exponent":     func(i int) string { return fmt.Sprintf("a,1.%de-05", 11+i) },
		"two sensors":  func(i int) string { return []string{"a,1485.25", "b,1"}[i%2] },
		"a few states": func(i int) string { return []string{"a,RUNNING", "a,IDLE"}[i%2] },
		"codes":        func(i int) string { return fmt.Sprintf("a,LOT-%d", 100+7*i) },
	} {
		file := "time,tag,value"
		for i := range 51 {
			file += fmt.Sprintf("\n%d,%s", 1_710_324_000+i, cell(i))
		}
		for end := strings.LastIndex(file, ",") + 1; end <= len(file); end++ {
			report, err := check(file[:end])
			if isLeftOut := strings.Contains(fmt.Sprint(report.Problems), "cut off"); err != nil || isLeftOut != (end < len(file)) {
				t.Errorf("%s: an end of %q gave %+v, %v", name, file[strings.LastIndex(file, "\n"):end], report, err)
			}
		}
	}
	if report, err := check("time,v\n" + pastTheSample("%d,21.57\n") + "1710324000,21.5"); err != nil || report.Malformed != 1 {
		t.Errorf("a long file gave %+v, %v", report, err)
	}
}

func TestAWholeFileNeedsNoLineEnd(t *testing.T) {
	t.Parallel()
	check := checker(t)
	for _, cells := range []string{
		"21.57 22 21.5 21.25 21.3", "1485 1490 1470 1488 0", "1 0 1 1 0", "true true true true false", "1.25 2.75 3.5", "10 20 5", "5",
		"21.57 21.58 21.59 21.56 NaN", "21.57 21.58 21.59 21.56 \"2\"", "STOP STOP STOP STOP RUN", "998.5 999.5 1000.5 1001.5 999.1",
	} {
		file := "time,tag,value"
		for i, cell := range strings.Fields(cells) {
			file += fmt.Sprintf("\n%d,a,%s", 1_710_324_000+i, cell)
		}
		if report, err := check(file); err != nil || report.Malformed != 0 {
			t.Errorf("%s gave %+v, %v", cells, report, err)
		}
	}
}

func TestTagsThatAreLoggedOnChangeAreNotMergedUnderAnyHeading(t *testing.T) {
	t.Parallel()
	check, draw := checker(t), rand.New(rand.NewPCG(1, 2))
	for name, tagOf := range map[string]func(i int) int{
		"in any order":     func(int) int { return draw.IntN(3) },
		"two":              func(int) int { return draw.IntN(2) },
		"with a rare one":  func(i int) int { return map[bool]int{true: 9, false: draw.IntN(3)}[i == 77] },
		"one for the most": func(int) int { return max(draw.IntN(40)-36, 0) + 1 },
		"in bursts":        func(i int) int { return 1 + i/20%3 },
		"many":             func(int) int { return draw.IntN(60) },
	} {
		rows := table{{"time", "TagIndex", "Val"}}
		for i := range 300 {
			tag := tagOf(i)
			rows = append(rows, []string{fmt.Sprint(1_710_324_000 + i), fmt.Sprint(tag), fmt.Sprintf("%.2f", float64(20+tag*7%11*5)+draw.Float64())})
		}
		for _, heading := range []string{"TagIndex", "Messstelle", "k"} {
			for position := range 3 {
				if _, err := check(rows.mutated(1, heading, position).String()); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("--column sensor=%q", heading)) {
					t.Errorf("%s, as %s in column %d: %v", name, heading, position+1, err)
				}
			}
		}
	}
}

func TestWholeNumbersThatAreReadingsAreNotTakenForTags(t *testing.T) {
	t.Parallel()
	check, draw := checker(t), rand.New(rand.NewPCG(3, 4))
	for header, cells := range map[string]func(i int) (int, float64){
		"time,Ausschuss,temp":  func(int) (int, float64) { return draw.IntN(4), 20 + draw.Float64() },
		"time,Pumpe,flow":      func(i int) (int, float64) { return i / 25 % 2, float64(i/25%2*50) + draw.Float64() },
		"time,mode,power":      func(i int) (int, float64) { return i / 10 % 3, float64(i/10%3*50) + draw.Float64() },
		"time,anomaly,current": func(i int) (int, float64) { return i % 40 / 39, float64(i%40/39*50) + draw.Float64() },
		"time,raw,volts":       func(int) (int, float64) { raw := draw.IntN(20); return raw, float64(raw) / 8 },
	} {
		file := header
		for i := range 300 {
			number, value := cells(i)
			file += fmt.Sprintf("\n%d,%d,%.3f", 1_710_324_000+i, number, value)
		}
		if _, err := check(file + "\n"); err != nil {
			t.Errorf("%s: %v", header, err)
		}
	}
}

func TestStatusesThatDifferAreUnderstoodOrDeclaredOrRefused(t *testing.T) {
	t.Parallel()
	const refused, read = "!--good-statuses or --bad-statuses", "v=1; v=bad"
	file := func(statuses ...string) string { return withStatuses("time,Tag,value,Quality", statuses...) }
	var cases []reading
	for _, pair := range [][2]string{{"1", "0"}, {"0", "1"}, {"Gültig", "Ungültig"}, {"Good", "Substituted"}, {"", "X"}, {"100", "-1"}} {
		cases = append(cases, reading{file(pair[0], pair[1]), refused, nil}, reading{file(pair[0], pair[1]), read, declared("", pair[1])})
	}
	named := func(o *importer.Options) { o.Columns = map[string]string{"quality": "Validity"} }
	expect(t, "", append(cases,
		reading{file("1", "1"), refused, nil},
		reading{file("1", "1"), "v=1; v=1", declared("1", "")},
		reading{file("true", "false"), read, nil},
		reading{file("0", "1083506688"), "v=1; v=1", nil},
		reading{file("1.0", "0.0"), read, declared("1", "")},
		reading{file("Good", "2"), read, declared("1", "")},
		reading{file("8", "Bad"), read, declared("", "0")},
		reading{file("1", "2"), refused, declared("1", "0")},
		reading{withStatuses("time,v,Validity", "1", "0"), refused, named},
		reading{withStatuses("time,v,Status", "1", "0"), read, declared("1", "")},
		reading{"time,a,a Quality,b,b Quality\n1710324000,1,192,2,0\n", "!--quality-codes", nil},
		reading{"time,v,Quality\n" + pastTheSample("%d,0,1\n") + "1710324000,1,0\n", refused, nil},
	)...)
}

func TestAZoneUnderAnyHeadingIsUsedOrRefused(t *testing.T) {
	t.Parallel()
	const refused = "!may hold the zone"
	file := func(heading, zone string) string {
		return fmt.Sprintf("time,%s,v\n2024-03-13 10:00,%s,1\n", heading, zone)
	}
	var cases []reading
	for _, zone := range []string{"US/Central", "Etc/GMT+5", "Central Standard Time", "JST", "-0500"} {
		cases = append(cases, reading{file("Wo", zone), refused, nil})
	}
	for _, heading := range []string{"utc_offset_min", "TimeZoneOffset", "tz offset (h)", "Offset to UTC"} {
		cases = append(cases, reading{file(heading, "-300"), refused, nil})
	}
	hours := "date"
	for hour := range 24 {
		hours += fmt.Sprintf(",H%02d", hour)
	}
	expect(t, " HH24:MI", append(cases,
		reading{file("Wo", "America/Chicago"), "v 15:00=1", nil},
		reading{file("Wo", "US/Central"), "v 15:00=1", inZone("US/Central")},
		reading{file("Wo", "Poland"), "v 10:00=1", nil},
		reading{file("unit", "l/s"), "v 10:00=1", nil},
		reading{"time,Wo,v\n2024-03-13T10:00Z,JST,1\n", "v 10:00=1", nil},
		reading{"date,timezone,v\n2024-03-13,America/Chicago,1\n", refused, nil},
		reading{"Time zone: America/Chicago\n\ntime,v\n2024-03-13 10:00,1\n", "!the title in line 1 names another zone", nil},
		reading{"Time zone: America/Chicago\n\ntime,v\n2024-03-13 10:00,1\n", "v 15:00=1", inZone("America/Chicago")},
		reading{hours + "\n2024-03-13" + strings.Repeat(",1.5", 24) + "\n", "!may be their hours", nil},
		reading{"sensor,2024-03-13 10:00,2024-03-13 10:01\ntemp,20.5,21\n", "!the headings are times", nil},
	)...)
}

func TestAWordThatAlsoAbbreviatesAZoneIsNoneIfItsColumnShowsThat(t *testing.T) {
	t.Parallel()
	check := checker(t)
	for column, isZone := range map[string]bool{
		"area EAST": false, "unit VOLT": false, "product ART": false, "result MET": false, "Wo EAST WEST NORTH": false,
		"Wo BRT": true, "zone JST": true, "zone_name JST": true, "Wo EET EEST": true, "location US/Central": true,
	} {
		heading, cells := strings.Fields(column)[0], strings.Fields(column)[1:]
		file := "time,tag,value," + heading + "\n"
		for i, cell := range cells {
			file += fmt.Sprintf("2024-03-13 10:00,s%d,21.5,%s\n", i, cell)
		}
		if _, err := check(file); strings.Contains(fmt.Sprint(err), "may hold the zone") != isZone || err != nil && !isZone {
			t.Errorf("%s: %v", column, err)
		}
	}
}

func TestASensorThatIsHeadedLikeAZoneIsRead(t *testing.T) {
	t.Parallel()
	file := "time,TZ1,dwell_time_zone_1\n"
	for i := range 60 {
		file += fmt.Sprintf("2024-03-13 10:%02d,180.%[1]d1,30.%[1]d1\n", i)
	}
	if report, err := checker(t)(file); err != nil || report.Malformed != 0 {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestABadStatusUnderAnUnknownHeadingRefusesTheFile(t *testing.T) {
	t.Parallel()
	expect(t, "",
		reading{withStatuses("time,v,Q", "192", "192", "0"), "!--quality-codes", nil},
		reading{withStatuses("time,v,Q", "192", "192", "24"), "!has the bad quality 24", nil},
		reading{withStatuses("time,v,Q", "0", "0", "2156658688"), "!has the bad quality", nil},
		reading{withStatuses("time,v,Zustand", "Bad", "Bad"), "!--column quality", nil},
		reading{withStatuses("time,Tag,value,Zustand", "Bad"), "!--column quality", nil},
		reading{withStatuses("time,v,Q", "192", "192", "140"), "Q=192; Q=192; Q=140; v=1; v=1; v=1", nil},
		reading{withStatuses("time,v,Q", "192", "192", "0"), "Q=192; Q=192; v=1; v=1; v=1", sensors("v", "Q")})
}
