package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
)

func TestAChangeOfClocksMakesNoSpans(t *testing.T) {
	expect(t, " DD HH24:MI",
		reading{timed("2024-03-09T06:00:00-08:00", "2024-03-10T06:00:00-07:00"), "v 09 14:00=1; v 10 13:00=1", nil},
		reading{timed("2024-03-09 06:05:00-08:00", "2024-03-10 06:02:00-07:00", "2024-03-11 06:40:00-07:00"), "v 09 14:05=1; v 10 13:02=1; v 11 13:40=1", nil},
		reading{timed("2024-11-02T03:00:00-0400", "2024-11-03T03:30:00-0500"), "v 02 07:00=1; v 03 08:30=1", nil},
		reading{timed("2024-03-09T08:00-10:00", "2024-03-09T10:00-11:00"), "!--offsets", nil},
		reading{timed("2024-03-09T06:00-08:00", "2024-03-09T07:00-09:00"), "!--offsets", nil},
		reading{timed("2024-03-09T08:00-08:30", "2024-03-09T08:00-09:00"), "!--offsets", nil},
	)
}

func TestAHeaderThatResemblesUnitsDoesNotYieldToATitle(t *testing.T) {
	var cases []reading
	for head, want := range map[string]string{
		"Logger 7,Hall\nMesspunkt,Volt":      "!--header-line",
		"Kessel,Nord\nMesspunkt,kW":          "!--header-line",
		"Start time,morning\nMesspunkt,Volt": "!--header-line",
		"Logger 7,Hall\n,Volt":               "!--header-line",
		"Location,Hall\nUTC,kW":              "kW=1",
		"Date,Monday\nRecorded,kW":           "!--header-line",
		"Wann,kW\nFormat,float":              "!--header-line",
		"Time zone,UTC\nMesspunkt,Volt":      "Volt=1",
		"Time zone,UTC\n,Volt":               "Volt=1",
		"Date,Flow\nFormat,l/s":              "Flow=1",
		"Kessel,Nord\n,Volt":                 "!--header-line",
		"Wann,Flow\nUnit,l/s":                "Flow=1",
		",Flow\n,l/s":                        "Flow=1",
		"Zeit,Flow\nTT.MM.JJJJ hh:mm,l/s":    "Flow=1",
	} {
		cases = append(cases, reading{head + "\n2024-04-13 10:00:00,1\n", want, nil})
	}
	expect(t, "", append(cases, reading{"Logger 7,Hall\nMesspunkt,Volt\n2024-04-13 10:00:00,1\n", "Volt=1", func(o *importer.Options) { o.HeaderLine = 2 }})...)
}

func TestASecondHeaderMayHeadItsTimesWithAnyWords(t *testing.T) {
	const above, wide, narrow = "time,a,b\n2024-04-13 10:00,1,2\n", "\n2024-04-13 11:00,7,8\n", "\n2024-04-13 11:00,7\n"
	var cases []reading
	for _, heading := range []string{"Start", "Time of event", "Sample no", "Event", "Time of failure", "Date changed", "Last restart", "Recorded"} {
		cases = append(cases, reading{above + heading + ",c,d" + wide, "!--single-header", nil}, reading{above + heading + ",c" + narrow, "!--single-header", nil})
	}
	// The blank lines put the header and its data in different blocks.
	expect(t, "", append(cases, reading{above + "Start,c" + strings.Repeat("\n", 5<<20) + narrow, "!--single-header", nil})...)

	cluster := nodetest.Start(t, 1)
	for i, file := range []string{"Start,c" + wide + "2024-04-13 12:00,,\n", "Note,checked\ntime,a" + narrow + "2024-04-13 12:00,9\n", "Power failure,mains" + wide} {
		if report, err := load(t, cluster, above+file, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 4 || report.Malformed != 1 {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
	options := forDevice("flag")
	options.SingleHeader = true
	if report, err := load(t, cluster, above+"Start,c"+narrow, options); err != nil || report.Saved != 3 {
		t.Errorf("with the flag: %+v, %v", report, err)
	}
}

func TestANamesakeOfTheTimesNamesItsFlag(t *testing.T) {
	const flag = `!--column ts="Time"`
	expect(t, " HH24:MI",
		reading{"Time,time\n2024-04-13 10:00,5\n", flag, nil},
		reading{"Time,time\n2024-04-13 10:00:00,-5\n", flag, nil},
		reading{"time,Time,v\n5,2024-04-13,1\n", flag, nil},
		reading{"Timestamp,timestamp\n2024-04-13 10:00,5\n", `!--column ts="Timestamp"`, nil},
		reading{"Time,time\n2024-04-13 10:00,5\n", "time 10:00=5", func(o *importer.Options) { o.Columns = map[string]string{"ts": "Time"} }},
		reading{"Time,time,v\n2024-04-13,10:00,1\n", "v 10:00=1", nil},
		reading{"Time,time\n5,2024-04-13 10:00\n", "Time 10:00=5", nil},
	)
}

func TestBothHoursAreNotForcedOnRisingTimes(t *testing.T) {
	const day = "2024-10-27 "
	both := func(o *importer.Options) {
		inZone("Europe/Berlin")(o)
		o.RepeatedHour = importer.BothHours
	}
	expect(t, " HH24:MI",
		reading{timed(day+"02:00", day+"02:30"), "!--repeated-hour first", both},
		reading{timed(day+"01:30", day+"02:00", day+"02:30"), "!--repeated-hour first", both},
		reading{timed(day+"02:00", day+"02:01"), "v 00:00=1; v 01:01=1", both},
		reading{timed(day+"01:59", day+"02:00", day+"02:01"), "!--repeated-hour first", both},
		reading{timed(day+"00:30", day+"02:00", day+"02:30", day+"04:00"), "v 22:30=1; v 00:00=1; v 01:30=1; v 03:00=1", both},
	)
}

func TestAQualityMayBeHexadecimalOrLabelled(t *testing.T) {
	var cases []reading
	for pair, want := range map[[2]string]string{
		{"192", "0x00"}: "bad", {"0xC0", "0x18"}: "bad", {"192", "0 (Bad)"}: "bad", {"192 (Good)", "24 (Comm Failure)"}: "bad", {"192", "Comm Failure (24)"}: "bad",
		{"192", "0 - Bad"}: "bad", {"Good", "0 (Bad)"}: "bad", {"0x0", "0x80310000"}: "bad", {"Good (0x0)", "Bad (0)"}: "bad",
		{"192", "0x40"}: "1", {"192", "0 (Good)"}: "1", {"0", "0x00"}: "1", {"1 (high)", "2 (low)"}: "1",
	} {
		cases = append(cases, reading{fmt.Sprintf("time,v,quality\n1710324000,1,%s\n1710324001,1,%s\n", pair[0], pair[1]), "v=1; v=" + want, nil})
	}
	expect(t, "", cases...)
}

// Such headers look just like a row of totals, or an event.
func TestASecondHeaderOfNumbersOrUnderAnEventsNameIsNoticed(t *testing.T) {
	const below = "\n2024-04-13 11:00,7,8\n"
	var cases []reading
	for _, above := range []string{"time,a,b\n2024-04-13 10:00,1,2\n", "time,a,b\n2024-04-13 10:00,on,off\n", "time,sensor,value\n2024-04-13 10:00,a,2\n"} {
		for _, header := range []string{
			"Start,101,102", "Restart,c,d", ",101,102", "Depth,0.5,1.0", "Start,c,102", "Start,c,c", "Start,,d", "Start,NA,d", "Start,5V,12V", "0,1,2", "Start,101,102,103", `Start,5" pipe,d`,
		} {
			cases = append(cases, reading{above + header + below, "!--single-header", nil})
		}
	}
	expect(t, "", append(cases,
		reading{"time,a\n2024-04-13 10:00,1\nRestart,c\n2024-04-13 11:00,7\n", "!line 3: another header", nil},
		reading{"time,a,b\n2024-04-13 10:00,1,2\nStart,101\n2024-04-13 11:00,7\n", "!line 3: another header", nil},
		reading{"time,a,b\n" + pastTheSample("%d,1,2\n") + "Start,101,102" + strings.Repeat("\n", 3<<20) + "1710324000,7,8\n", "!--single-header", nil},
	)...)
}

func TestARowThatCanHeadNoDataCostsOnlyItself(t *testing.T) {
	const wide, row = "time,a,b\n2024-04-13 10:00,1,2\n", "\n2024-04-13 11:00,7,8\n"
	cluster := nodetest.Start(t, 1)
	for i, file := range []string{
		wide + row + "Total,8,10\n", wide + "Total,1,2\ntime,a,b" + row, wide + "NaT,3,4" + row, wide + "#VALUE!,3,4" + row, wide + "2024-04-1x,3,4" + row, wide + "Gap,NaN,NaN" + row,
		"time,device,a,b\n2024-04-13 10:00,pump,1,2\n,pump,3,4\n2024-04-13 11:00,pump,7,8\n",
		"year,month,day,a,b\n2024,4,13,1,2\n2024,4,14,7,8\nTotal,,,8,10\n",
	} {
		options := forDevice(fmt.Sprint(i))
		if strings.Contains(file, "device") {
			delete(options.Constants, "device")
		}
		if report, err := load(t, cluster, file, options); err != nil || report.Saved != 4 || report.Malformed != 1 {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
	options := forDevice("flag")
	options.SingleHeader = true
	if report, err := load(t, cluster, wide+"Restart,watchdog,ok"+row, options); err != nil || report.Saved != 4 || report.Malformed != 1 {
		t.Errorf("with the flag: %+v, %v", report, err)
	}
}

func TestOnlyBadClassicQualitiesAreNotSavedAsGood(t *testing.T) {
	const long = "time,sensor,value,quality\n1710324000,v,1,%s\n1710324001,v,1,%s\n"
	expect(t, "",
		reading{fmt.Sprintf(long, "24", "24"), "!--quality-codes", nil},
		reading{fmt.Sprintf(long, "0", "8"), "!--quality-codes", nil},
		reading{"time,v,quality\n1710324000,1,24\n", "!--quality-codes", nil},
		reading{fmt.Sprintf(long, "64", "24"), "v=1; v=bad", func(o *importer.Options) { o.QualityCodes = importer.ClassicCodes }},
		reading{fmt.Sprintf(long, "24", "97"), "v=1; v=1", nil},
		reading{fmt.Sprintf(long, "24", "17"), "!--quality-codes", nil},
		reading{fmt.Sprintf(long, "216", "24"), "!--quality-codes", nil},
		reading{fmt.Sprintf(long, "193", "0"), "!--quality-codes", nil},
		reading{"time,v,quality\n1710324000,1,216\n1710324001,1,24\n", "!--quality-codes", nil},
		reading{fmt.Sprintf(long, "216", "216"), "v=1; v=1", nil},
		reading{fmt.Sprintf(long, "1", "4"), "v=1; v=1", nil},
	)
}
