package importer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
	"shoal/internal/tools/naming"
)

// frame returns a file that pandas, pyarrow or polars wrote, with made-up values.
func frame(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile("../parquetcsv/testdata/" + name + ".parquet")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestADataFramesRowsKeepTheirIndexDatesAndDurations(t *testing.T) {
	cluster := start(t)
	connection := cluster.Connect(0)
	exported := run(t, connection, `COPY (SELECT id, due::timestamptz, took FROM
		(VALUES (100, '2024-03-31 00:00+01', '-90.5s'), (97, '2024-04-01 00:00+02', '26h')) v(id, due, took)) TO STDOUT (FORMAT parquet)`)
	for dataType, want := range map[string][2]string{
		"date": {"2024-03-31", "2024-04-01"}, "timestamp": {"2024-03-31 00:00:00", "2024-04-01 00:00:00"},
		"time": {"00:00:00", "00:00:00"}, "timestamptz": {"2024-03-30 23:00:00+00", "2024-03-31 22:00:00+00"},
	} {
		run(t, connection, "DROP TABLE IF EXISTS orders; CREATE TABLE orders (id serial PRIMARY KEY, due "+dataType+", took interval)")
		for i, file := range []string{frame(t, "orders"), frame(t, "orders-fastparquet"), frame(t, "orders-polars"), exported} {
			// The file's own zone comes first.
			options := importer.Options{Table: "orders"}
			inZone(map[bool]string{false: "Asia/Tokyo", true: "Europe/Berlin"}[file == exported])(&options)
			report, err := load(t, cluster, file, options)
			got := run(t, connection, "COPY (SELECT * FROM orders ORDER BY id DESC) TO STDOUT CSV; DELETE FROM orders")
			if got != "100,"+want[0]+",-00:01:30.5\n97,"+want[1]+",26:00:00\n" || !isClean(report, err) {
				t.Errorf("file %d as %s: got %q, %+v, %v", i, dataType, got, report, err)
			}
		}
	}
}

func TestADataFramesReadingsAreReadAsItMeansThemOrRefused(t *testing.T) {
	expect(t, " DD HH24:MI",
		reading{frame(t, "zoned-int96"), "flow 30 23:00=1.5; flow 31 22:00=2.5", inZone("Europe/Berlin")},
		reading{frame(t, "periods"), "!holds periods", inZone("Europe/Berlin")},
		reading{frame(t, "keys"), "!may be different devices", nil},
		reading{frame(t, "durations"), `!"motor.cycle" holds durations`, nil},
		reading{frame(t, "durations"), "motor.rpm 13 00:20=900", func(o *importer.Options) { o.Ignore = []string{"motor.cycle"} }},
		reading{"ts,v,__index_level_0__\n2024-03-13 10:00,1,0\n2024-03-13 10:01,2,1\n2024-03-13 10:02,3,0\n", "v 13 10:00=1; v 13 10:01=2; v 13 10:02=3", nil})
}

func TestNoTimeIsLeftOutForACoarserOrAnotherOne(t *testing.T) {
	const at, right, refused = "2024-03-13 10:17:20", "v 13 10:17:20=1", "!could have the time"
	expect(t, " DD HH24:MI:SS",
		reading{"ts,v,date\n" + at + ",1,2024-03-13\n2024-03-13 11:00:00,0,2024-03-13\n", right, nil},
		reading{"day,ts,v\n2024-03-13," + at + ",1\n2024-03-13,2024-03-13 11:00:00,0\n", right, nil},
		reading{"recorded_at,v,date\n" + at + ",1,2024-03-13\n", refused, nil},
		reading{"recorded_at,v,date\n" + at + ",1,2024-03-13\n", right, func(o *importer.Options) { o.Columns = map[string]string{"ts": "recorded_at"} }},
		reading{"recorded_at,v,date\n" + at + ",1,2024-03-13\n", "v 13 00:00:00=1", func(o *importer.Options) { o.TimeColumns = []string{"date"} }},
		reading{",year,month,day,v\n" + at + ",2024,3,13,1\n", refused, nil},
		reading{"date,hour,recorded_at,v\n2024-03-13,10," + at + ",1\n", refused, nil},
		reading{"date,hour,v\n2024-03-13 00:00:00+01:00,10,1\n", "!could have the hour", nil},
		reading{"date,hour,v\n2024-03-12 23:00:00Z,10,1\n2024-04-12 22:00:00Z,10,1\n", "!could have the hour", nil},
		reading{"date,hour,v\n2024-03-13 00:00Z,0,0\n2024-03-13 00:10Z,0,0\n2024-03-13 00:20Z,0,1\n", "v 13 00:20:00=1", nil},
		reading{"timestamp,date,sensor,value\n1.710324e+12,2024-03-13,v,1\n", refused, nil},
		reading{"log_time,event_time,v\n1710325099,1710325040,1\n", refused, nil},
		reading{"ts,system_time,v\n" + at + ",2024-03-15 01:00,1\n", refused, nil},
		reading{"log_time,event_time,v\n2024-03-13 10:17:25," + at + ",1\n", refused, nil},
		reading{"timestamp,local time,v\n" + at + ",2024-03-13 15:47,1\n", right, nil},
		reading{"timestamp,received_at,v\n" + at + ",2024-03-13 10:17:25,1\n", right, nil},
		reading{"date,calibrated,v\n2024-03-13,2023-01-20 09:30,1\n", "v 13 00:00:00=1", nil})
}

func TestATimeOfLoadingDoesNotReplaceTheDate(t *testing.T) {
	const refused = "!could have the time"
	expect(t, " DD HH24:MI",
		reading{"date,v,ts\n2024-03-13,1,2024-03-14 02:30\n", refused, nil},
		reading{"date,v,ts\n20240313,1,2024-06-01 09:30Z\n", refused, nil},
		reading{"timestamp,v,ts\n2024-06-01 00:00,1,2024-06-01 09:30\n2024-03-13 00:00,1,2024-06-01 09:31\n", refused, nil},
		reading{"date,v,ts\n2024-03-14,1,2024-03-13 23:30Z\n2024-03-14,0,2024-03-13 23:40Z\n", "v 13 23:30=1", nil})
}

func TestDailyRowsWithADateAndATimeNeedAFlag(t *testing.T) {
	const refused, daily = `!give --column ts="ts" or --column ts="da`, "date,v,ts\n2024-03-13,1,2024-03-13 23:30\n2024-03-14,2,2024-03-14 23:31\n"
	from := func(heading string) func(*importer.Options) {
		return func(o *importer.Options) { o.Columns = map[string]string{"ts": heading} }
	}
	expect(t, " DD HH24:MI",
		reading{daily, refused, nil},
		reading{daily, "v 13 00:00=1; v 14 00:00=2", from("date")},
		reading{daily, "v 13 23:30=1; v 14 23:31=2", from("ts")},
		reading{"date,sensor,value,ts\n2024-03-13,a,1,2024-03-13 23:30\n2024-03-13,b,1,2024-03-13 23:31\n", refused, nil},
		reading{"date,v,ts\n2024-03-13,1,1710372600\n", refused, nil},
		reading{"day,v,ts\n2024-03-13,1,2024-03-14 02:30\n", refused, nil},
		reading{"date,hour,v,ts\n2024-03-13,9,1,2024-03-13 10:05\n2024-03-13,10,1,2024-03-13 11:05\n", refused, nil},
		// The dates cannot tell these rows apart, or give the same times.
		reading{daily + "2024-03-14,0,2024-03-14 23:40\n", "v 13 23:30=1; v 14 23:31=2", nil},
		reading{"date,hour,v,ts\n2024-03-13,9,1,2024-03-13 09:00\n", "hour 13 09:00=9; v 13 09:00=1", nil},
		reading{"date,v,ts\n2024-03-13,1,1710288000\n", "v 13 00:00=1", nil},
		reading{"date,v,ts\n2024-03-13,1,2024-03-13 00:00+01:00\n", "v 12 23:00=1", inZone("Europe/Berlin")})
}

func TestWhatIsDerivedFromTheTimeIsNoRivalToIt(t *testing.T) {
	const at, right = "2024-03-13 10:17:20Z", "v 10:17:20=1"
	expect(t, " HH24:MI:SS",
		reading{"timestamp,v,date\n" + at + ",1,2024-03-13 00:00:00+01:00\n", right, nil},
		reading{"timestamp,v,date\n" + at + ",1,2024-03-01 00:00:00+01:00\n", "!could have the time", nil},
		reading{"timestamp,v,hour\n" + at + ",1,2024-03-13 10:00:00Z\n", right, nil},
		reading{"timestamp,time,v\n" + at + ",1899-12-30 10:17:20,1\n", right, nil},
		reading{"date,hour,v\n" + at + ",10,1\n", "hour 10:17:20=10; " + right, nil},
		reading{"timestamp,data\n" + at + ",3123456789\n", "data 10:17:20=3123456789", nil})
}

func TestAColumnOfBooleansOrInfinitiesIsNotLeftOut(t *testing.T) {
	expect(t, "",
		reading{"ts,v,on\n2024-03-13 10:00,1,t\n", "!only t or f", nil},
		reading{"ts,v,unit\n2024-03-13 10:00,1,t\n", "v=1", nil},
		reading{"ts,v,ratio\n2024-03-13 10:00:00+00,1,Infinity\n", "ratio=Infinity; v=1", nil})
	if report, err := load(t, start(t), "time,v,ratio\n2024-03-13 10:00,1,inf\n", forDevice("d")); report.Saved != 1 || report.Malformed != 1 {
		t.Errorf("inf gave %+v, %v", report, err)
	}
}

func TestAnAbbreviationMeansWhatItDoesInTheGivenZone(t *testing.T) {
	expect(t, " HH24:MI",
		reading{"time,v\n2024-03-13 10:00 PST,1\n", "v 02:00=1", inZone("Asia/Manila")},
		reading{"time,v\n2024-07-13 10:00 CDT,1\n", "v 14:00=1", inZone("America/Havana")},
		reading{"time,v\n2024-03-13 10:00 PST,1\n", "v 18:00=1", inZone("Europe/Berlin")},
		reading{"time,v\n2024-10-27 02:30 CEST,1\n2024-10-27 02:30 CET,2\n", "v 00:30=1; v 01:30=2", inZone("Europe/Berlin")})
}

func TestAColumnThatOnlyFoldersNameIsNotLost(t *testing.T) {
	const long, single, orders = "ts,sensor,value\n2024-03-13 10:00,a,1\n", "ts,value\n2024-03-13 10:00,1\n", "id,summary\n1,leak\n"
	cluster := start(t)
	for _, c := range []struct {
		file, folders, ignored, set, pattern string
		isRefused                            bool
	}{
		{file: single, folders: "sensor=flow", isRefused: true},
		{file: single, folders: "out/tag%20name=flow/year=2024", isRefused: true},
		{file: single, folders: "sensor=flow", set: "sensor"},
		{file: single, folders: "sensor=flow sensor=temp", set: "sensor", isRefused: true},
		{file: long, folders: "sensor=a sensor=b"},
		{file: long, folders: "ds=2024-03-13 ds=2024-03-14"},
		{file: long, folders: "year_month=202403 year_month=202404"},
		{file: long, folders: "serial=202403 serial=202404", isRefused: true},
		{file: "ts,tag,value\n2024-03-13 10:00,m1.a,1\n", folders: "device=m1 device=m2", pattern: "{device}.{sensor}"},
		{file: "date,v\n2024-03-13,1\n", folders: "hour=10", isRefused: true},
		{file: long, folders: "hour=10 hour=11"},
		{file: long, folders: "quality=Bad", isRefused: true},
		{file: long, folders: "device=m1 device=m2", isRefused: true},
		{file: long, folders: "machine=1 machine=2", isRefused: true},
		{file: long, folders: "batch=1 batch=2", ignored: "batch"},
		{file: long, folders: "device=m1/year=2024/month=3 device=m1/year=2025/month=4"},
		{file: orders, folders: "status=open", isRefused: true},
		{file: orders, folders: "status=open", set: "status"},
		{file: orders, folders: "status=open status=closed", set: "status", isRefused: true},
		{file: orders, folders: "machine=1 machine=2", isRefused: true},
		{file: orders, folders: "batch=1 batch=2"},
	} {
		options := forDevice("d")
		if options.Ignore = strings.Fields(c.ignored); c.file == orders {
			options.Table = "work_orders"
		}
		if c.pattern != "" {
			delete(options.Constants, "device")
			options.TagPattern, _ = naming.Parse(c.pattern)
		}
		if c.set != "" {
			options.Constants[c.set] = "x"
		}
		loader, err := importer.New(t.Context(), client.Target{cluster.SQLURL(0)}, options)
		for folder := range strings.FieldsSeq(c.folders) {
			if err == nil {
				err = loader.Load(t.Context(), folder+"/part.csv", strings.NewReader(c.file))
			}
		}
		loader.Close()
		if c.isRefused && !strings.Contains(fmt.Sprint(err), "folder") || !c.isRefused && err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
