package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
)

func TestARowInWhichTheFileIsCutOffIsLeftOut(t *testing.T) {
	cluster := start(t)
	const whole = "time,pressure,flow,quality\n2024-03-13 10:00,1485.5,7.25,Good\n2024-03-13 10:01,1486.5,7.5,Bad"
	for end := strings.LastIndex(whole, "\n") + 2; end <= strings.LastIndex(whole, ","); end++ {
		report, err := load(t, cluster, whole[:end], forDevice(fmt.Sprint(end)))
		if err != nil || report.Saved != 2 || report.Malformed != 1 || !strings.Contains(report.Problems[0], "cut off") {
			t.Errorf("%q gave %+v, %v", whole[:end], report, err)
		}
	}
	expect(t, "",
		reading{"time,a,b\n2024-03-13 10:00,1,2\n2024-03-13 10:01,3\n", "a=1; a=3; b=2", nil},
		reading{"time,a,b\n2024-03-13 10:00,1\n2024-03-13 10:01,3", "a=1; a=3", nil},
		reading{"time,a,b\n2024-03-13 10:00,1,2\n2024-03-13 10:01,3,4", "a=1; a=3; b=2; b=4", nil},
		reading{"readings,plant=p,line=l,device=x a=1 1710324000000000000\nreadings,plant=p,line=l,device=x a=2 171032400100", "!cut off", nil})
}

func TestDevicesThatAColumnOfNumbersTellsApartAreNotMerged(t *testing.T) {
	file := func(heading string, row func(i int) (second, number int, value float64)) string {
		text := "time," + heading + ",v\n"
		for i := range 12 {
			second, number, value := row(i)
			text += fmt.Sprintf("%d,%d,%v\n", 1710324000+second, number, value)
		}
		return text
	}
	alike := func(i int) (int, int, float64) { return i, 1 + i%2, 20 }
	inTurns := func(i int) (int, int, float64) { return i, 1 + i%3, float64(40*(i%3)) + float64(i)/8 }
	inBlocks := func(i int) (int, int, float64) { return 10*(i%6) + i/6, 1 + i/6, 20 }
	expect(t, "",
		reading{file("moteid", alike), "!--column device", nil}, reading{file("CELLID", alike), "!--column device", nil}, reading{file("slave", alike), "!--column device", nil},
		reading{file("Presse", inTurns), "!--column device", nil}, reading{file("Presse", inBlocks), "!--column device", nil},
		reading{"time,moteid,v\n1710324000,7,1\n1710324001,7,2\n", "moteid=7; moteid=7; v=1; v=2", nil},
		reading{"time,humid,liquid,snr\n1710324000,1,2,3\n1710324001,4,5,6\n", "humid=1; humid=4; liquid=2; liquid=5; snr=3; snr=6", nil})
	cluster := start(t)
	for i, row := range []func(int) (int, int, float64){alike, func(i int) (int, int, float64) { return i, i / 6, float64(i / 6 * 100) }} {
		if report, err := load(t, cluster, file("pump", row), forDevice(fmt.Sprint(i))); err != nil || report.Saved != 24 {
			t.Errorf("a switch gave %+v, %v", report, err)
		}
	}
}

func TestAWholeNumberThatIsWrittenAsAFloatFitsAnInteger(t *testing.T) {
	cluster := start(t)
	connection := cluster.Connect(0)
	run(t, connection, "CREATE TABLE counts (id int PRIMARY KEY, n bigint)")
	for cell, want := range map[string]string{"2.0": "2", "-3.00": "-3", "1e+05": "100000", "1.5E3": "1500", "9007199254740993.0": "9007199254740993", `"1,200.0"`: "1200",
		"2.5": "", "1e-400": "", "1.23457E+11": "", "2.000": "", ".": ""} {
		report, err := load(t, cluster, "id,n\n1.0,"+cell+"\n", importer.Options{Table: "counts"})
		if got := strings.TrimSpace(run(t, connection, "COPY (SELECT n FROM counts) TO STDOUT; DELETE FROM counts")); got != want || isClean(report, err) != (want != "") {
			t.Errorf("%s gave %q, %+v, %v", cell, got, report, err)
		}
	}
}

func TestFactoryTalksLettersAreBadAndGradesAreNot(t *testing.T) {
	const long = "time,tag,value,%s\n1710324000,v,1,%s\n1710324001,v,2,%s\n"
	asQuality := func(o *importer.Options) { o.Columns = map[string]string{"quality": "Status"} }
	expect(t, "",
		reading{fmt.Sprintf(long, "Status", "", "E"), "v=1; v=bad", nil},
		reading{fmt.Sprintf(long, "Status", "OK", "U"), "v=1; v=bad", nil},
		reading{fmt.Sprintf(long, "Status", "S", "S"), "!--column quality", nil},
		reading{fmt.Sprintf(long, "Status", "S", "D"), "v=bad; v=bad", asQuality},
		reading{fmt.Sprintf(long, "Status", "R", "E"), "!--column quality", nil},
		reading{fmt.Sprintf(long, "Quality", "A", "E"), "!--good-statuses", nil},
		reading{fmt.Sprintf(long, "Quality", "A", "E"), "v=1; v=2", declared("A,E", "")},
		reading{"time,v,Status\n1710324000,1,\n1710324001,2,E\n", "!--column quality", nil},
		reading{"time,a,Sts_00,b,Sts_01\n1710324000,1,,2,\n1710324001,3,E,4,\n", "a=1; a=bad; b=2; b=4", nil})
}

func TestATimeOfLoadingUnderAnyHeadingDoesNotReplaceTheDate(t *testing.T) {
	expect(t, " DD HH24:MI",
		reading{"date,v,timestamp\n2024-03-13,1,2024-06-01 09:30\n2024-03-13,2,2024-06-01 09:31\n", "!could have the time", nil},
		reading{"date,v,timestamp\n2024-03-13,1,2024-03-13 23:30\n2024-03-14,2,2024-03-14 23:31\n", "!could have the time", nil},
		reading{"date,v,datetime\n2024-03-13,1,1710372600\n", "!could have the time", nil},
		reading{"date,v,timestamp\n2024-03-13,1,2024-03-13 09:30\n2024-03-13,2,2024-03-13 09:31\n", "v 13 09:30=1; v 13 09:31=2", nil})
}

func TestLineProtocolWithBothGoodCodesOfOneDeviceNeedsAFlag(t *testing.T) {
	const line = "readings,plant=p,line=l,device=0,quality=%d %s=1 171032400%d000000000\n"
	expect(t, "", reading{fmt.Sprintf(line, 192, "a", 0) + fmt.Sprintf(line, 0, "b", 1), "!--quality-codes", nil},
		reading{fmt.Sprintf(line, 192, "a", 0) + strings.Replace(fmt.Sprintf(line, 0, "b", 1), "device=0", "device=1", 1), "b=1", nil},
		reading{fmt.Sprintf(line, 192, "a", 0) + fmt.Sprintf(line, 0, "a", 1), "!--quality-codes", nil})
}

func TestZeroNeedsAFlagIfItsDeviceHasHadTheGoodCodeOfDAInAnEarlierImport(t *testing.T) {
	cluster := start(t)
	for i, step := range []struct{ device, row, refusal string }{
		{"d", "a,1,192", "<nil>"}, {"d", "b,1,0", "--quality-codes"}, {"d", "a,1,0", "--quality-codes"}, {"d", "a,1,24", "<nil>"}, {"d", "a,1,0", "--quality-codes"},
		{"e", "b,0,0", "dead sensor"}, {"e", "b,1,0", "<nil>"}, {"e", "c,0,0", "<nil>"},
	} {
		file := fmt.Sprintf("time,tag,value,quality\n171032400%d,%s\n", i, step.row)
		if _, err := load(t, cluster, file, forDevice(step.device)); !strings.Contains(fmt.Sprint(err), step.refusal) {
			t.Errorf("%q gave %v", file, err)
		}
	}
}
