package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/importer"
)

// reading is a file, and what must become of it.
type reading struct {
	file string
	// want lists what is saved. If it starts with "!", nothing is, and the rest is in the message.
	want   string
	adjust func(*importer.Options)
}

// expect loads each file for a device of its own. It lists only the readings that are not 0, with the given format of their times.
func expect(t *testing.T, timeFormat string, cases ...reading) {
	t.Helper()
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	for i, c := range cases {
		options := forDevice(fmt.Sprint(i))
		if c.adjust != nil {
			c.adjust(&options)
		}
		report, err := load(t, cluster, c.file, options)
		got := column(t, connection, `SELECT sensor || coalesce(to_char(ts, nullif($2, '')), '') || '=' || value FROM (
			SELECT sensor, ts, value::text FROM readings WHERE device = $1 AND value <> 0
			UNION ALL SELECT sensor, ts, quote_literal(value) FROM text_readings WHERE device = $1 AND sensor NOT LIKE '%.quality'
			UNION ALL SELECT sensor, ts, reason FROM rejected_readings WHERE device = $1) t ORDER BY sensor, ts`, fmt.Sprint(i), timeFormat)
		message, refused := strings.CutPrefix(c.want, "!")
		if refused && (got != "" || report.Saved != 0 || !strings.Contains(fmt.Sprint(err, report.Problems), message)) ||
			!refused && (got != c.want || err != nil || report.Malformed != 0) {
			t.Errorf("%q\n got %.300q, %+v, %v\nwant %s", c.file[max(0, len(c.file)-300):], got, report, err, c.want)
		}
	}
}

// pastTheSample returns over a MiB of rows. They have Unix times before 1710324000 in place of %d.
func pastTheSample(row string) string {
	var rows strings.Builder
	for at := 1_700_000_000; rows.Len() < 1<<20+1000; at++ {
		fmt.Fprintf(&rows, row, at)
	}
	return rows.String()
}

func inZone(name string) func(*importer.Options) {
	return func(o *importer.Options) { o.Zone, _ = importer.ParseZone(name) }
}

func TestATimeIsReadAsItWasMeantOrRefused(t *testing.T) {
	dayFirst := func(o *importer.Options) { o.DateOrder = "dmy" }
	var cases []reading
	add := func(want string, adjust func(*importer.Options), cells ...string) {
		for _, cell := range cells {
			cases = append(cases, reading{"time;v\n" + cell + ";1\n", want, adjust})
		}
	}
	const ten = "v 2024-04-03 10:00=1"
	doubtful := []string{"Wed 03/04/2024 10:00:00", "10:00 03.04.24", "03/04/2024T10:00:00", "03 04 2024 10:00", "10:00 AM, 3/4/2024", "03-04-2024_10:00"}
	add(ten, dayFirst, doubtful...)
	add("!--date-order", nil, "Wed 03/04/2024 10:00:00", "03/04/2024T10:00:00", "03 04 2024 10:00")
	add(ten, nil, "10:00 03.04.2024", "2024-04-03 12:00:00 UTC+02:00", "2024-04-03 12:00 GMT+2", "2024-04-03 05:00:00UTC-5", "2024-04-03 15:30 GMT+0530",
		"Wed Apr 03 2024 12:00:00 GMT+0200 (Central European Summer Time)", "2024-04-03 12:00:00 +0200 CEST", "2024-04-03T12:00+02:00[Europe/Berlin]",
		"2024-04-03 12:00 Europe/Berlin", "2024-04-03 12:00:00 CEST", "Wed Apr  3 12:00:00 CEST 2024", "Wed, 03 Apr 2024 10:00:00 GMT", "April 3, 2024 at 10:00 am",
		"03-Apr-24 10:00", "3APR2024:10:00:00", "2024-Apr-03 10:00", "2024/4/3 10:00", "2024.04.03 10:00:00,0", "20240403T100000Z", "20240403 10:00", "2024-04-03 1000",
		"2024-04-03T05:00-05:00", "2024-04-03 05:00:00-05", "2024-04-03 10:00:00 UTC", "2024-04-03t10:00:00z")
	add("!is not a time", nil, "2024-04-03 10:00 - 10:15", "2024-04-03 10:00-10:15", "2024-04-03 10:00:00-10:15:00", "2024-04-03 10:00-11:00", "2024-04-03 06:00-14:00",
		"2024-04-03-10", "2024-04-03 10:00.5", "2024-04-03 10:00 ABC+2", "2024-04-03 10:00 PM AM", "24 3 Apr", "2024-04-03 10:00 +02:00 -03:00")
	add("!--time-zone", nil, "2024-04-03 15:30 IST", "2024-04-03 18:00 CST")
	add(ten, inZone("Asia/Kolkata"), "2024-04-03 15:30 IST")
	add(ten, inZone("America/Chicago"), "2024-04-03 04:00 CST")
	add("!--epoch unix", dayFirst, "1710101200")
	var hourly strings.Builder
	for hour := range 72 {
		fmt.Fprintf(&hourly, "1403%02d%02d00,%d\n", 10+hour/24, hour%24, hour/71)
	}
	expect(t, " YYYY-MM-DD HH24:MI", append(cases,
		reading{"time,v\n1710101200,1\n1710324000,0\n", "v 2024-03-10 20:06=1", dayFirst},
		reading{"time,v\n" + hourly.String(), "v 2014-03-12 23:00=1", func(o *importer.Options) { o.DateOrder = "ymd" }},
		reading{"time,v\n" + hourly.String(), "!--date-order", nil},
		reading{"date,time,v\n2024-04-03,10:00 - 10:15,1\n", "!is not a time", nil},
		reading{"date,time,v\n2024-04-03,,1\n2024-04-03,10:00,x\n2024-04-03,10:01,1e999\n2024-04-03,,0\n", "!is not a time", nil},
		reading{"time,v\n2024-04-03 04:00-05:00,0\n2024-04-03 05:00-05:00,1\n", "!--offsets", nil},
		reading{"time,v\n2024-04-03 09:00-10:00,1\n2024-04-03 10:00-11:00,1\n", "!is not a time", nil},
	)...)
}

func TestNoCellIsDroppedWithoutAWord(t *testing.T) {
	const oee = "time,performance,quality\n2024-04-03,0.8,0.99\n"
	expect(t, "",
		reading{oee, "performance=0.8; quality=0.99", nil},
		reading{oee, "quality=0.99", sensors("quality")},
		reading{"time,status code\n2024-04-03,404\n", "status code=404", nil},
		reading{"time,v,quality\n2024-04-03,1,192\n", "quality=192; v=1", sensors("v", "quality")},
		reading{"time,v,quality\n2024-04-03,1,Bad\n", "quality='Bad'; v=1", sensors("v", "quality")},
		reading{"time,v,quality\n2024-04-03,1,Bad\n", "v=1", func(o *importer.Options) { o.Ignore = []string{"quality"} }},
		reading{"time,v,quality\n2024-04-03,1,2150694912\n2024-04-04,2,0\n", "v=bad; v=2", nil},
		reading{"time,sensor,value\n2024-04-03,alarm,Overheat\n2024-04-04,alarm,None\n2024-04-05,alarm,\n2024-04-06,alarm,-\n", "alarm='Overheat'; alarm='None'; alarm='-'", nil},
		reading{"time,U+,U-\n2024-04-03,1,2\n", "U-=2", sensors("U-")},
		reading{"time,U+,U-\n2024-04-03,1,2\n", "U-=2", func(o *importer.Options) { o.Ignore = []string{"U+"} }},
		reading{"time,U+,U-\n2024-04-03,1,2\n", "u=2", func(o *importer.Options) {
			o.Columns, o.Constants["sensor"] = map[string]string{"value": "U-"}, "u"
		}},
		reading{"time,U+,U-\n2024-04-03,1,2\n", "!could mean", sensors("u")},
		reading{"time,a,time,b\n2024-04-03,1,2024-04-04,2\n", "!could mean", nil},
	)
	cluster := nodetest.Start(t, 1)
	for note, file := range map[string]string{
		`"None"`:  "time,v,alarm\n2024-04-03,1,None\n",
		`"shift"`: "time,tag,value,shift\n" + pastTheSample("%d,b,0,\n") + "1710324000,b,0,late\n",
	} {
		if report, err := load(t, cluster, file, forDevice("notes")); err != nil || !strings.Contains(fmt.Sprint(report.Notes), note) {
			t.Errorf("no note has %s: %+v, %v", note, report, err)
		}
	}
}

func TestGuessesAreCheckedAgainstTheWholeFile(t *testing.T) {
	tier.Long(t)
	zeros, good := "time;v\n"+pastTheSample("%d;0\n"), "time,v,quality\n"+pastTheSample("%d,0,0\n")
	timeout := "time,tag,value\n1700000000,a,I/O Timeout\n" + pastTheSample("%d,b,0\n") + "1710324000,a,1.5\n"
	dated := func(date string) string { return "time;v\n" + strings.Repeat(date+";0\n", 1<<20/len(date)) }
	expect(t, "",
		reading{zeros + "1710324000;12,345\n", "!--decimal", nil},
		reading{zeros + "1710324000;12.345\n", "!--decimal", nil},
		reading{zeros + "1710324000;12,34\n1710324001;1,5\n", "v=12.34; v=1.5", nil},
		reading{zeros + "1710324000;12,345\n1710324001;1,5\n", "!--decimal", nil},
		reading{zeros + "1710324000;12.345\n1710324001;1,5\n", "!--decimal", nil},
		reading{zeros + "1710324000;12,345\n", "v=12345", func(o *importer.Options) { o.Decimal = '.' }},
		reading{"time\tv\n1600000000\t1.234\n" + pastTheSample("%d\t0\n") + "1710324000\t987,5\n", "!--decimal", nil},
		reading{"time;v\n1710324000;1 234,567\n", "v=1234.567", nil},
		reading{timeout, "!--mixed-sensors", nil},
		reading{timeout, "a='I/O Timeout'; a=1.5", func(o *importer.Options) { o.Mixed = "split" }},
		reading{timeout, "a='I/O Timeout'; a='1.5'", func(o *importer.Options) { o.Mixed = "text" }},
		reading{good + "1710324000,1,0.97\n", "!--sensor-columns", nil},
		reading{good + "1710324000,1,192\n", "!--quality-codes", nil},
		reading{"time,v,quality\n1710324000,1,0\n", "v=bad", func(o *importer.Options) { o.QualityCodes = "da" }},
		reading{dated("03.04.2024 10:00") + "03.13.2024 10:00;1\n", "!--date-order", nil},
		reading{dated("01/01/2024 10:00") + "02/01/2024 10:00;1\n", "!--date-order", nil},
		reading{"time;v\n13/03/2024;1\n14/03/2024;1\n03/04/2024;1\n03/15/2024;1\n", "!--date-order", nil},
		reading{dated("2024-01-01 10:00") + "2024-03-31 02:30;1\n2024-03-31 04:00;1\n", "!--time-zone", inZone("Europe/Berlin")},
		reading{"time,machine,tag,value\n" + pastTheSample("%d,m1,a,0\n") + "1710324000,m1,b,1\n1710324001,m2,b,2\n", "!--column device", nil},
	)
}

func TestReadingsAreNamedByTheHeaderAboveThem(t *testing.T) {
	const first, second, both = "2024-03-13T10:00:00Z", "2024-03-13T11:00:00Z", "Druck=2; Vorlauf=60"
	var cases []reading
	for _, head := range []string{
		"Zeit;Vorlauf;Druck\n;°C;bar", "Time (UTC);Vorlauf;Druck\nhh:mm;[degrees];[pascals]", "Zeitpunkt;Vorlauf;Druck\n;Grad;Hektopascal\n;Avg;Avg",
		"Date;13/03/2024\nTime;Vorlauf;Druck", "Date;13/03/2024;10:00\nZeit;Vorlauf;Druck", "Device;Pump;Line;Three\n\nStart;2024-03-13 10:00\nZeit;Vorlauf;Druck",
		"Date;March\nt;Vorlauf;Druck", ";Pump;Pump\nZeit;Vorlauf;Druck", "Export;Pump;North\nZeit;Vorlauf;Druck", "t;Vorlauf;Druck\ns;K;kPa",
		"Time;Vorlauf;Druck\nTime;°C;bar",
	} {
		cases = append(cases, reading{head + "\n" + first + ";60;2\n", both, nil})
	}
	expect(t, "", append(cases,
		reading{"Serial;Date;Interval\n123;2024-03-13;60\n\nTime;Flow\n" + first + ";1\n", "!--header-line 4", nil},
		reading{"Date,13/03/2024\nTime,Flow\n" + first + ",1\n", "Flow=1", nil},
		reading{"Wann;Vorlauf\nOrt;Keller\n" + first + ";60\n", "!--column", nil},
		reading{"Wann;Vorlauf\nOrt;Keller\n" + first + ";60\n", "Vorlauf=60", func(o *importer.Options) { o.Columns = map[string]string{"ts": "Wann"} }},
		reading{"time,flow\n" + first + ",1\ntime,flow,pressure\n" + second + ",3,7\n", "!header", nil},
		reading{"time,flow\n" + first + ",1\nflow,pressure,time\n3,7," + second + "\n", "!header", nil},
		reading{first + ",1\ntime,flow\n" + second + ",3\n", "!header", nil},
		reading{"time,flow,pressure\n" + first + ",1,100\ntime,pressure,flow\n" + second + ",200,2\n", "!another header", nil},
		reading{"time,flow\n" + first + ",1\nZeit,Druck\n" + second + ",200\n", "!another header", nil},
		reading{"time,101,102\n" + pastTheSample("%d,0,0\n") + "time,102,101\n" + second + ",200,2\n", "!another header", nil},
		reading{"time,a\n" + pastTheSample("%d,0\n") + "time,b,a\n" + second + ",200\n", "!another header", nil},
		reading{"time,a,b\n" + first + ",1,2\n\ufeffTime,a\n" + second + ",3\n", "!another header", nil},
	)...)
}

func TestOnlyATurnOfTheClockEndsTheFirstHour(t *testing.T) {
	file := func(rows ...string) string {
		return "time,v,quality\n2024-10-27 " + strings.Join(rows, "\n2024-10-27 ") + "\n"
	}
	berlin := inZone("Europe/Berlin")
	first := func(o *importer.Options) {
		berlin(o)
		o.RepeatedHour = "first"
	}
	doubled := file("01:50,1", "02:10,2", "02:10,2", "02:40,3")
	expect(t, " HH24:MI",
		reading{doubled, "!--repeated-hour", berlin},
		reading{doubled, "v 23:50=1; v 00:10=2; v 00:40=3", first},
		reading{file("02:09,1", "02:11,3", "02:10,2", "02:12,4"), "v 00:09=1; v 00:10=2; v 00:11=3; v 00:12=4", first},
		reading{file("02:10,1", "02:10,1", "02:50,2", "02:10,3", "02:50,4"), "v 00:10=1; v 00:50=2; v 01:10=3; v 01:50=4", berlin},
		reading{file("01:00,1", "02:00,1", "02:00,1", "03:00,1"), "v 23:00=1; v 00:00=1; v 01:00=1; v 02:00=1", berlin},
		reading{file("01:30,1,Good", "02:30,0,Bad", "02:30,0,Bad", "03:30,1,Good"), "v 23:30=1; v 00:30=bad; v 01:30=bad; v 02:30=1", berlin},
		reading{file("03:00,5,Good", "02:30,4,Good", "02:00,3,Bad", "02:30,2,Bad", "02:00,1,Good"), "v 00:00=1; v 00:30=bad; v 01:00=bad; v 01:30=4; v 02:00=5", berlin},
		reading{file("02:50,2", "02:10,1"), "v 00:10=1; v 00:50=2", first},
		reading{file("02:55,3", "02:50,2", "02:10,1"), "!--repeated-hour", berlin},
		reading{file("02:30,1,Bad"), "!--repeated-hour", berlin},
	)
}

func TestRowsAreSavedAsTheyAreWritten(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "CREATE TABLE checks (plant text, line text, device text, day date, at timestamp, high float8, low float8, lo_w float8)"); err != nil {
		t.Fatal(err)
	}
	many := strings.Repeat("0;0\n", 1<<18+10)
	for i, c := range []struct {
		file, want string
		columns    map[string]string
	}{
		{"day,at\n2024-04-03T00:00:00+02:00,2024-04-03T10:00:00+02:00\n", "2024-04-03 2024-04-03 10:00:00", nil},
		{"day,at\n2024-04-03 23:00 America/Lima,3 Apr 2024 10:00 IST\n", "2024-04-03 2024-04-03 10:00:00", nil},
		{"Tol +,Tol -\n5,-3\n", "5 -3", map[string]string{"high": "Tol +", "low": "Tol -"}},
		{"low\n1\n", "1", nil},
		{"Tol +,Tol -\n5,-3\n", "!could mean", map[string]string{"high": "tol"}},
		{"high,low\n1,2\nlow,high\n3,4\n", "!another header", nil},
		{"high,low\n1,2\nhigh,low,day\n3,4,2024-04-03\n", "!header", nil},
		{"high;low\n" + many + "1,234;0\n", "!--decimal", nil},
	} {
		options := forDevice(fmt.Sprint(i))
		options.Table, options.Columns = "checks", c.columns
		report, err := load(t, cluster, c.file, options)
		got := column(t, connection, "SELECT concat_ws(' ', day, at, high, low, lo_w) FROM checks WHERE device = $1 LIMIT 3", fmt.Sprint(i))
		if message, refused := strings.CutPrefix(c.want, "!"); refused && (got != "" || !strings.Contains(fmt.Sprint(err), message)) || !refused && (got != c.want || err != nil) {
			t.Errorf("%.80q\n got %q, %+v, %v\nwant %s", c.file, got, report, err, c.want)
		}
	}
}

func TestATableOfTextIsSortedAndBackfilled(t *testing.T) {
	cluster, options := nodetest.Start(t, 1), forDevice("d")
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "ALTER TABLE readings SET (backfill = on)"); err != nil {
		t.Fatal(err)
	}
	const rows = 6000
	var file strings.Builder
	file.WriteString("sensor,ts,value\n")
	for row := range rows {
		fmt.Fprintf(&file, "batch,%d,%05d\n", 1_704_067_200-row, row)
	}
	options.Table = "text_readings"
	if report, err := load(t, cluster, file.String(), options); err != nil || report.Saved != rows {
		t.Errorf("newest first: %+v, %v", report, err)
	}
	options.Backfill = true
	report, err := load(t, cluster, "time,batch,step\n2020-01-01,007,fill\n2020-01-02,NA,\"1,234\"\n", options)
	if got := column(t, connection, "SELECT value FROM text_readings ORDER BY ts, sensor LIMIT 5"); err != nil || got != "007; fill; NA; 1,234; 05999" {
		t.Errorf("backfilled %q: %+v, %v", got, report, err)
	}
}

func TestStringsOfSeveralLinesSurviveTheEndOfABlock(t *testing.T) {
	const lines = 20_000
	var file strings.Builder
	for line := range lines {
		fmt.Fprintf(&file, "readings,plant=p,line=l,device=d,size=5\" n\"=1,note=\"first \\\"%d\\\\\n%s\n# third\" %d\n", line, strings.Repeat("second ", 30), 1_767_607_200_000_000_000+line*1000)
		switch line % 5000 {
		case 1:
			file.WriteString("# a comment with a=\"quote\n")
		case 2:
			file.WriteString("readings,plant=p,line=l,device=d note=\"unclosed\n")
		}
	}
	if report, err := load(t, nodetest.Start(t, 1), file.String(), forDevice("d")); err != nil || report.Saved != 2*lines || report.Malformed != 4 {
		t.Errorf("got %+v, %v", report, err)
	}
}
