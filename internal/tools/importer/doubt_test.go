package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
	"shoal/internal/values/types"
)

func TestEachValueGetsItsSensorAndTimeOrNothingIsSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	berlin, _ := types.LoadZone("Europe/Berlin")
	inBerlin := func(o *importer.Options) { o.Zone = berlin }
	const both = "flow 2025-03-14 06:00=1; flow 2025-03-14 06:01=2"
	const night = "v 2025-10-25 23:30=1; v 2025-10-26 00:00=2; v 2025-10-26 00:30=3; v 2025-10-26 01:00=4; v 2025-10-26 01:30=5; v 2025-10-26 02:00=6"
	for i, c := range []struct {
		file string
		// want is the readings, or else a flag that the error names.
		want   string
		adjust func(*importer.Options)
	}{
		{"timestamp,name,value\n2025-03-14 06:00,flow,1\n2025-03-14 06:00:01,heat,9\n2025-03-14 06:01,flow,2\n", both + "; heat 2025-03-14 06:00=9", nil},
		{"timestamp,sensor_id,value\n2025-03-14 06:00,101,1\n2025-03-14 06:01,102,2\n", "101 2025-03-14 06:00=1; 102 2025-03-14 06:01=2", nil},
		{"timestamp,Messstelle,value\n2025-03-14 06:00,a,1\n2025-03-14 06:01,b,2\n", "--column", nil},
		{"timestamp,code,value\n2025-03-14 06:00,7,1\n2025-03-14 06:01,8,2\n", "--column sensor", nil},
		{"time,machineID,flow\n2025-03-14 06:00,1,1\n2025-03-14 06:01,2,2\n", "--column device", nil},
		{"time,machineID,flow\n2025-03-14 06:00,1,1\n2025-03-14 06:01,2,2\n", both, func(o *importer.Options) { o.Ignore = []string{"machineID"} }},
		{"time,Presse,flow\n2025-03-14 06:00,1,1\n2025-03-14 06:00,2,2\n", "--column device", nil},
		{"time,machine,tag,value\n2025-03-14 06:00,a,flow,1\n2025-03-14 06:01,b,flow,2\n", "--column device", nil},
		{"time,tag,value,unit\n2025-03-14 06:00,flow,1,l\n2025-03-14 06:01,flow,2,l\n2025-03-14 06:00,heat,9,C\n", both + "; heat 2025-03-14 06:00=9", nil},
		{"time,value,flow\n2025-03-14 06:00,5,1\n2025-03-14 06:01,6,2\n", both, func(o *importer.Options) { o.SensorColumns = []string{"flow"} }},
		{"timestamp,flow\n250314060000,1\n250314060100,2\n", "--date-order ymd", nil},
		{"timestamp,flow\n250314060000,1\n250314060100,2\n", both, func(o *importer.Options) { o.DateOrder = "ymd" }},
		{"timestamp,flow\n25-03-14 06:00,1\n", "--date-order ymd", nil},
		{"timestamp,flow\n20250314_0600,1\n20250314060100000,2\n", both, nil},
		{"timestamp,flow\n2025031406,1\n", "flow 2025-03-14 06:00=1", nil},
		{"timestamp,flow\n1741932000,1\n1741932060,2\n", both, nil},
		{"timestamp,flow\n133864056000000000,1\n133864056600000000,2\n", "--epoch windows", nil},
		{"timestamp,flow\n133864056000000000,1\n133864056600000000,2\n", both, func(o *importer.Options) { o.Epoch = "windows" }},
		{"timestamp,flow\n795247200,1\n", "--epoch unix", nil},
		{"timestamp,flow\n795247200,1\n", "flow 1995-03-15 06:00=1", func(o *importer.Options) { o.Epoch = "unix" }},
		{"\"Date Time, GMT+00:00\",flow\n2025-03-14 06:00,1\n2025-03-14 06:01,2\n", both, nil},
		{"Mar 14 2025 06:00,1\nMar 14 2025 06:01,2\n", "--column", nil},
		{"time,flow,quality\n2025-03-14 06:00,1,192\n2025-03-14 06:00:30,-9999,0\n2025-03-14 06:00:40,-9999,24\n2025-03-14 06:01,2,64\n", both, classic},
		{"time,flow,quality\n2025-03-14 06:00,1,0\n2025-03-14 06:01,2,0\n", both, nil},
		{"date,hour,flow\n2025-03-14,6,1\n2025-03-15,7,2\n", "flow 2025-03-14 06:00=1; flow 2025-03-15 07:00=2", nil},
		{"year,month,day,hour,minute,flow\n2025,3,14,6,0,1\n2025,3,14,6,1,2\n", both, nil},
		{"Day,Month,Year,Time,flow\n14,3,2025,06:00,1\n14,3,2025,06:01,2\n", both, nil},
		{"time,year,month,day\n2025-03-14 06:00,1,,\n", "year 2025-03-14 06:00=1", nil},
		{"year,month,day,flow\n25,3,14,1\n", "--date-order ymd", nil},
		{"date,hour,minute,flow\n14.03.2025,6,0,1\n14.03.2025,6,1,2\n", both, nil},
		{"date,hour,flow\n2025-03-14,23,1\n2025-03-14,24,2\n", "--sensor-columns", nil},
		{"Datum;Uhrzeit;flow\n14.03.2025;06:00;1\n14.03.2025;06:01;2\n", both, nil},
		{",flow\n2025-03-14 07:00:00+01:00,1\n2025-03-14 07:01:00+01:00,2\n", both, nil},
		{",time,flow\n0,2025-03-14 06:00,1\n1,2025-03-14 06:01,2\n", both, nil},
		{"\"date\",\"flow\"\n\"1\",\"2025-03-14 06:00:00\",1\n\"2\",\"2025-03-14 06:01:00\",2\n", both, nil},
		{"TIMESTAMP,flow\nTS,l/s\n,Avg\n2025-03-14 06:00,1\n2025-03-14 06:01,2\n2025-03-14 06:02,NAN\n", both, nil},
		{"time,v\n2025-10-26 01:30,1\n2025-10-26 02:00,2\n2025-10-26 02:30,3\n2025-10-26 02:00,4\n2025-10-26 02:30,5\n2025-10-26 03:00,6\n", night, inBerlin},
		{"time,v\n2025-10-26 03:00,6\n2025-10-26 02:30,5\n2025-10-26 02:00,4\n2025-10-26 02:30,3\n2025-10-26 02:00,2\n2025-10-26 01:30,1\n", night, inBerlin},
		{"time,v\n2025-10-26 01:30,1\n2025-10-26 02:30,2\n", "--repeated-hour", inBerlin},
		{"time,v\n2025-10-26 02:30,2\n", "v 2025-10-26 00:30=2", func(o *importer.Options) { o.Zone, o.RepeatedHour = berlin, "first" }},
		{"time,v\n2025-03-30 01:30,1\n2025-03-30 02:30,2\n", "--time-zone", inBerlin},
		{"air,probe=a1 heat=21.5 1741932000000000000\n", "--column", func(o *importer.Options) { o.Columns = map[string]string{"device": "probe"} }},
	} {
		options := forDevice(fmt.Sprint(i))
		if c.adjust != nil {
			c.adjust(&options)
		}
		report, err := load(t, cluster, c.file, options)
		got := column(t, connection, "SELECT sensor || to_char(ts, ' YYYY-MM-DD HH24:MI=') || value::text FROM readings WHERE device = $1 ORDER BY sensor, ts", fmt.Sprint(i))
		if refused := strings.HasPrefix(c.want, "--"); refused && (got != "" || !strings.Contains(fmt.Sprint(err), c.want)) ||
			!refused && (got != c.want || err != nil || report.Malformed != 0 || int(report.Saved) != strings.Count(c.want, "=")) {
			t.Errorf("%q\n got %q, %+v, %v\nwant %s", c.file, got, report, err, c.want)
		}
	}
}

func TestWhatCannotBeKeptIsNotCountedAsSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	report, err := load(t, cluster, "time,parts\n1741932000000000001,1\n1741932000000000002,1\n", forDevice("close"))
	if err != nil || report.Saved != 1 || report.Repeated != 1 {
		t.Errorf("times a nanosecond apart gave %+v, %v", report, err)
	}
	report, err = load(t, cluster, "time,count,quality\n2025-03-14,9007199254740993,Good\n2025-03-15,-9999,Bad\n2025-03-16,1,Good\n", forDevice("odd"))
	rejected := column(t, cluster.Connect(0), "SELECT reason || value::text FROM rejected_readings UNION ALL SELECT reason || value FROM rejected_text_readings ORDER BY 1")
	if err != nil || report.Saved != 1 || report.Rejected != 2 || rejected != "bad-9999; inexact9007199254740993" {
		t.Errorf("got %q, %+v, %v", rejected, report, err)
	}
	for device, file := range map[string]string{
		"wide": "time,rpm,state\n2025-03-14,5,RUN\n2025-03-15,0,FAULT\n",
		"long": "time,tag,value\n2025-03-14,rpm,5\n2025-03-14,state,RUN\n2025-03-15,rpm,0\n2025-03-15,state,FAULT\n",
	} {
		report, err = load(t, cluster, file, forDevice(device))
		if texts := column(t, cluster.Connect(0), "SELECT value FROM text_readings WHERE device = $1 ORDER BY ts", device); err != nil || report.Saved != 4 || texts != "RUN; FAULT" {
			t.Errorf("%s: got %q, %+v, %v", device, texts, report, err)
		}
	}

	var file strings.Builder
	file.WriteString("time,machine,flow\n")
	const rows = 100_000 // The first machine's fill the sample.
	for row := range rows + 1 {
		fmt.Fprintf(&file, "%d,machine %d,1\n", 1_700_000_000+row, row/rows)
	}
	report, err = load(t, cluster, file.String(), forDevice("late"))
	if report.Saved != 0 || !strings.Contains(fmt.Sprint(err), "--column device") {
		t.Errorf("a second machine far down the file gave %+v, %v", report, err)
	}
}
