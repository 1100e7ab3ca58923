package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
)

const seconds = " YYYY-MM-DD HH24:MI:SS"

func timeIn(headings ...string) func(*importer.Options) {
	return func(o *importer.Options) { o.TimeColumns = headings }
}

func sensors(headings ...string) func(*importer.Options) {
	return func(o *importer.Options) { o.SensorColumns = headings }
}

func TestAnOffsetInTheFlagIsEastOfUTC(t *testing.T) {
	var cases []reading
	for hour, zones := range map[string][]string{
		"10:00": {"+02:00", "+2", "+0200", "UTC+2", "utc+02:00", "GMT+2", "Etc/GMT-2"}, "19:00": {"-07:00", "MST"}, "17:00": {"GMT-05:00"}, "06:30": {"UTC+5:30"}, "12:00": {"UTC", "+00:00"},
	} {
		for _, zone := range zones {
			cases = append(cases, reading{timed("2024-01-05 12:00:00"), "v " + hour + "=1", inZone(zone)})
		}
	}
	const headed = "\"Date Time, GMT-05:00\",v\n2024-01-05 12:00,1\n"
	expect(t, " HH24:MI", append(cases, reading{headed, "v 17:00=1", inZone("America/New_York")}, reading{headed, "!--time-zone GMT-05:00", nil})...)
	for _, zone := range []string{"2", "02:00", "UTC2", "CET-1", "ABC+2", "+15", "+120", "Mars/Olympus"} {
		if _, err := importer.ParseZone(zone); err == nil {
			t.Errorf("%q was taken for a zone", zone)
		}
	}
}

func TestAShortYearMayComeFirst(t *testing.T) {
	var cases []reading
	for _, form := range []string{"24.03.%d", "24/03/%d", "24-03-%d", "24 03 %d", "2403%d", "24-Mar-%d"} {
		file := fmt.Sprintf("Date,Time,v\n"+form+",23:00:00,1\n"+form+",00:00:00,2\n", 13, 14)
		cases = append(cases, reading{file, "!--date-order ymd", nil}, reading{file, "v 2024-03-13 23:00:00=1; v 2024-03-14 00:00:00=2", func(o *importer.Options) { o.DateOrder = "ymd" }})
	}
	expect(t, seconds, cases...)
}

func TestTheDateIsUnderItsHeading(t *testing.T) {
	const right = "v 2024-03-13 10:00:00=1"
	var cases []reading
	for _, first := range [][2]string{{"CalibrationDate", "2023-01-05"}, {"Firmware", "1.2.24"}, {"SerialNo", "20101115"}, {"Installed", "2023-01-05 08:00"}} {
		for _, headings := range []string{"Date,Time", "Datum,Uhrzeit", "Log Date,Log Time", "Day,Time (hh:mm)"} {
			cases = append(cases, reading{first[0] + "," + headings + ",v\n" + first[1] + ",2024-03-13,10:00:00,1\n", right, sensors("v")})
		}
		cases = append(cases,
			reading{first[0] + ",Year,Month,Day,Time,v\n" + first[1] + ",2024,3,13,10:00,1\n", right, sensors("v")},
			reading{first[0] + ",Time,v\n" + first[1] + ",10:00:00,1\n", "!--column ts=", nil},
			reading{first[0] + ",Wann,Time,v\n" + first[1] + ",2024-03-13,10:00:00,1\n", "!--column ts=", nil},
			reading{first[0] + ",Wann,v\n" + first[1] + ",2024-03-13 10:00,1\n", "!--column ts=", nil},
		)
	}
	expect(t, seconds, append(cases,
		reading{"CalibrationDate,Date,Time,v\n2023-01-05,2024-03-13,10:00:00,1\n", right, nil},
		reading{"Batch,Date,Time,v\n20240311,2024-03-13,10:00:00,1\n", "Batch 2024-03-13 10:00:00=20240311; " + right, nil},
		reading{"Wann,Time,v\n2024-03-13,10:00:00,1\n", right, func(o *importer.Options) { o.Columns = map[string]string{"ts": "Wann"} }},
		reading{"Date,Duration,v\n2024-03-13,10:00:00,1\n", "!--time-columns", nil},
		reading{"Wann,Uhr,v\n2024-03-13,10:00:00,1\n", right, timeIn("Wann", "Uhr")},
	)...)
}

func TestATimeOfDayIsNeverADate(t *testing.T) {
	var cases []reading
	for _, clock := range []string{
		"1899-12-30 09:10:15", "1899-12-31 09:10:15", "1900-01-01T09:10:15", "1970-01-01 09:10:15", "12/30/1899 9:10:15 AM", "30.12.1899 09:10:15", "1900-01-00 09:10:15",
		"2024-03-13 09:10:15", "09.10.15", "9.10.15", "09-10-15", "091015", "9:10:15 a.m.", "11:10:15+02:00",
	} {
		for _, date := range []string{"2024-03-13", "2024-03-13 00:00:00"} {
			cases = append(cases, reading{"Date;Time;v\n" + date + ";" + clock + ";1\n", "v 2024-03-13 09:10:15=1", nil}, reading{"Time;Date;v\n" + clock + ";" + date + ";1\n", "v 2024-03-13 09:10:15=1", nil})
		}
	}
	expect(t, seconds, append(cases,
		reading{"Date;Time;v;;\n13/03/2004;18.00.00;2,6;;\n;;;;\n", "v 2004-03-13 18:00:00=2.6", nil},
		reading{"Date,Timestamp,v\n2024-03-13,1899-12-30 09:10:15,1\n", "v 2024-03-13 09:10:15=1", nil},
		reading{"Date,Time,v\n2024-03-13,2025-06-01 09:10:15,1\n", "!line 2", nil},
		reading{"Date,Time,v\n2024-03-13 06:00,09:10:15,1\n", "!--time-columns", nil},
		reading{"Date,Time,v\n2024-03-13,0.4271,1\n", "!is not a time", nil},
		reading{"Date,Time,v\n2024-03-13,9.15,1\n", "!is not a time", nil},
		reading{"Time,v\n1899-12-30 09:10:15,1\n", "!lacks its date", nil},
	)...)
}

func TestEveryPartOfATimeIsUsed(t *testing.T) {
	var cases []reading
	for file, want := range map[string]string{
		"Date,Time,AM/PM,v\n2024-03-13,02:15:30,PM":                    "14:15:30.000",
		"Date,Time,,v\n2024-03-13,12:15:30,a.m.":                       "00:15:30.000",
		"Timestamp,Period,v\n2024-03-13 02:15:30,pm":                   "14:15:30.000",
		"Year,Month,Day,Hour,Min,Sec,v\n2024,3,13,10,15,30":            "10:15:30.000",
		"YYYY,MM,DD,hh,mm,ss,ms,v\n2024,3,13,10,15,30,5":               "10:15:30.005",
		"Jahr,Monat,Tag,Stunde,Minute,Sekunde,v\n2024,3,13,10,15,30":   "10:15:30.000",
		"Year,Month,Day,Hour,Minute,AM/PM,v\n2024,3,13,2,15,PM":        "14:15:00.000",
		"Date,Hr,Mins,Secs,v\n2024-03-13,10,15,30.25":                  "10:15:30.250",
		"Date,Time,Sec,v\n2024-03-13,10:15,30":                         "10:15:30.000",
		"Date,Time,Millitm,v\n2024-03-13,10:15:30,45":                  "10:15:30.045",
		"Timestamp,Microseconds,v\n2024-03-13 10:15:30,45000":          "10:15:30.045",
		"Date,Time,TZ,v\n2024-03-13,10:15:30,+02:00":                   "08:15:30.000",
		"Timestamp,Zone,v\n2024-03-13 10:15:30,America/New_York":       "14:15:30.000",
		"Timestamp,Time zone,v\n2024-03-13T10:15:30Z,America/New_York": "10:15:30.000",
	} {
		cases = append(cases, reading{file + ",1\n", "v " + want + "=1", nil})
	}
	const short = "Timestamp,ms,v\n2024-03-13 10:15:30,45,1\n"
	expect(t, " HH24:MI:SS.MS", append(cases,
		reading{short, "!--time-columns", nil},
		reading{"Date,Time,Half,v\n2024-03-13,02:15,nachm.,1\n", "!is not a time", nil},
		reading{"Date,Time,A/P,v\n2024-03-13,02:15,P,1\n", "!is not a time", nil},
		reading{"Time,f,Time.1,g\n2024-03-13 10:00,1,2024-03-13 10:01,2\n", "!--column ts=", nil},
		reading{short, "v 10:15:30.045=1", timeIn("Timestamp", "ms")},
		reading{short, "ms 10:15:30.000=45", sensors("ms")},
		reading{"Date,Hour,Min,Max\n2024-03-13,10,15,30\n", "!--sensor-columns", nil},
		reading{"Date,Min,Max\n2024-03-13,15,30\n", "Max 00:00:00.000=30; Min 00:00:00.000=15", nil},
		reading{"Date,Time,Millitm,v\n2024-03-13,10:15:30,4500,1\n", "!is not a time", nil},
		reading{"Timestamp,UTC offset,v\n2024-03-13 10:15:30,120,1\n", "!is not a time", nil},
		reading{"Date,Time,AM/PM,v\n2024-03-13,02:15,PM,1\n2024-03-13,02:16,,1\n", "!line 3", nil},
	)...)
}

func TestASensorMayBeNamedLikeATimeOrANumber(t *testing.T) {
	expect(t, "",
		reading{"Time,Ts,Tr\n2024-03-13 10:00,70.5,50.1\n", "Tr=50.1; Ts=70.5", nil},
		reading{"Wann,T\nUnit,°C\n2024-03-13,50\n", "T=50", nil},
		reading{"ts,Date,T\n70,2024-03-13,50\n", "T=50; ts=70", nil},
		reading{"Date,NO,NO2\n2024-03-13 10:00,1.2,20\n2024-03-13 11:00,1.4,21\n", "NO=1.2; NO=1.4; NO2=20; NO2=21", nil},
		reading{"Date,NO,NO2\n2024-03-13 10:00,1,20\n2024-03-13 11:00,2,21\n", "!--sensor-columns", nil},
		reading{"Time,Line,Field\n2024-03-13 10:00,230.5,1.5\n", "!--sensor-columns", nil},
		reading{"Time,Line,Field\n2024-03-13 10:00,230.5,1.5\n", "Field=1.5; Line=230.5", sensors("Line", "Field")},
	)
}

func TestRowNumbersAreNoSensor(t *testing.T) {
	var cases []reading
	for _, heading := range []string{"#", "№", "No.", "NO", "Nr", "Index", "Row", "Row #", "RECORD", "Unnamed: 0", "Scan", "Sample #", "S/N", "Lfd. Nr.", "id", ""} {
		cases = append(cases,
			reading{heading + ",Time,v\n1,2024-03-13,5\n2,2024-03-14,6\n3,2024-03-15,7\n", "v=5; v=6; v=7", nil},
			reading{heading + ",Time,Tag,Value\n" + "1,1710324000,v,1\n2,1710324001,v,0\n", "v=1", nil})
	}
	expect(t, "", append(cases, reading{"#,Wann,v\n1,2024-03-13,5\n7,2024-03-14,6\n", "!--column ts=", nil}, reading{"Time,Index\n2024-03-13,5\n2024-03-14,6\n", "Index=5; Index=6", nil})...)
}

func TestAHeadingsZoneIsCheckedAtEveryTime(t *testing.T) {
	const july = ";v\n2024-07-01 10:00;1\n"
	berlin := inZone("Europe/Berlin")
	overriding := func(o *importer.Options) {
		berlin(o)
		o.OverrideZone = true
	}
	var cases []reading
	for _, heading := range []string{
		"Time (UTC+1)", "UTC Time", "TimestampUTC", "utctime", "time_utc", "Time (EST)", "Time EST", "Time (CST)", "Zeit [MEZ]", "Time (+01:00)", "Time (UTC−2)", "Time (Z)",
		"Time [America/Chicago]", "Time (America/New_York)", "Time (Etc/GMT+2)", "Time (UTC time)",
	} {
		cases = append(cases, reading{heading + july, "!another zone", berlin}, reading{heading + july, "v 08:00=1", overriding})
	}
	for _, heading := range []string{"Time (UTC+2)", "Time (CET/CEST)", "Time [Europe/Paris]", "Time (local)", "Time (factory)", "Time (dd/mm/yyyy hh:mm)", "Time (YYYY-MM-DD)", "Time (0-24)"} {
		cases = append(cases, reading{heading + july, "v 08:00=1", berlin})
	}
	expect(t, " HH24:MI", append(cases,
		reading{"Time (UTC)" + july, "!--time-zone UTC", inZone("Europe/London")},
		reading{"Time (PDT)" + july, "!--time-zone -07", berlin},
		reading{"Time (PDT)" + july, "v 17:00=1", inZone("-07")},
		reading{"Time (CET)" + july, "v 08:00=1", inZone("CET")},
		reading{"Time (IST)" + july, "v 04:30=1", inZone("Asia/Kolkata")},
		reading{"Time (CST)" + july, "v 16:00=1", inZone("-06:00")},
		reading{"Time;v\nUTC;bar\n2024-07-01 10:00;1\n", "!another zone", berlin},
		reading{"Time (UTC+1);v\n2024-01-01 10:00;1\n2024-07-01 10:00;1\n", "!line 3", berlin},
		reading{"Time (UTC);v\n2024-01-01 10:00Z;1\n2024-07-01 10:00;1\n", "!line 3", berlin},
		reading{"Time (UTC+2);v\n2024-10-27 02:30;1\n", "v 00:30=1", berlin},
	)...)
	options := importer.Options{Table: "events", Columns: map[string]string{"at": "At (UTC)"}}
	berlin(&options)
	if report, err := load(t, start(t, "CREATE TABLE events (at timestamptz, v int)"), "At (UTC)"+july, options); !strings.Contains(fmt.Sprint(err), "another zone") {
		t.Errorf("a table of rows: %+v, %v", report, err)
	}
}

func TestAHeadingsRegionIsCheckedInBothSeasons(t *testing.T) {
	const rows = ";v\n2024-01-01 10:00;1\n2024-07-01 10:00;2\n"
	berlin := inZone("Europe/Berlin")
	cases := []reading{
		{"Time (ET)" + rows, "!line 3", inZone("-05:00")},
		{"Time (CT)" + rows, "!--time-zone America/Chicago", inZone("America/New_York")},
		{"Time (MT)" + rows, "!--time-zone America/Denver", berlin},
		{"Time (PT)" + rows, "!--time-zone America/Los_Angeles", berlin},
	}
	for _, heading := range []string{"Time (ET)", "Time [ET]", "Time ET", "timestamp_et", "Time (Eastern)", "Time (Eastern Time)", "Time (local, ET)"} {
		cases = append(cases, reading{heading + rows, "!--time-zone America/New_York, or --override-zone", berlin}, reading{heading + rows, "v 15:00=1; v 14:00=2", inZone("America/Toronto")})
	}
	for _, heading := range []string{"Time (date et heure)", "Time (Central European Time)"} {
		cases = append(cases, reading{heading + rows, "v 09:00=1; v 08:00=2", berlin})
	}
	expect(t, " HH24:MI", cases...)
}
