package importer_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/lineproto"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
)

func classic(o *importer.Options) { o.QualityCodes = "da" }

func withStatuses(header string, statuses ...string) string {
	row := map[bool]string{true: "%d,v,1,%s\n", false: "%d,1,%s\n"}[strings.Contains(header, "Tag")]
	for i, status := range statuses {
		header += fmt.Sprintf("\n"+row, 1_710_324_000+i, status)
	}
	return header
}

func TestABadStatusIsBadUnderAnyHeading(t *testing.T) {
	tier.Long(t)
	var cases []reading
	for _, header := range []string{"Timestamp,Tag,Value,Status", "time,Tag,value,quality", "time,Tag,value,OPCQuality", "time,v,Status", "time,v,Quality", "time,v,StatusCode", "time,v,v.Quality", "time,v,v_status"} {
		for _, pair := range [][2]string{{"Good", "Bad"}, {"Good", "Fault"}, {"192", "24"}, {"0", "2156658688"}, {"0x0", "0x80310000"}, {"0", "-2138308608"}, {"Uncertain", "STALE"}, {"192 (Good)", "0 (Bad)"}} {
			cases = append(cases, reading{withStatuses(header, pair[0], pair[1]), "v=1; v=bad", nil})
		}
		cases = append(cases, reading{withStatuses(header, "192", "0"), "!--quality-codes", nil}, reading{withStatuses(header, "192", "0"), "v=1; v=bad", classic})
	}
	expect(t, "", append(cases,
		reading{withStatuses("time,Tag,value,quality", "0", "24"), "v=1; v=bad", nil},
		reading{withStatuses("time,Tag,value,Status", "1", "4"), "!--quality-codes", nil},
		reading{withStatuses("time,v,quality", "24", "17"), "!--sensor-columns", nil},
		reading{withStatuses("time,v,quality", "24", "97"), "quality=24; quality=97; v=1; v=1", nil},
		reading{withStatuses("time,v,Status", "RUN", "STOP"), "Status='RUN'; Status='STOP'; v=1; v=1", nil},
		reading{withStatuses("time,v,Status", "RUN", "Fault"), "Status='RUN'; Status='Fault'; v=1; v=1", nil},
		reading{withStatuses("time,Tag,value,Status", "RUN", "Fault"), "!a machine's state", nil},
		reading{withStatuses("time,Tag,value,Status", "OK", "Error"), "v=1; v=bad", nil},
		reading{withStatuses("time,v,Status", "1", "4"), "Status=1; Status=4; v=1; v=1", nil},
		reading{withStatuses("time,v,Güte", "Good", "Bad"), "v=1; v=bad", func(o *importer.Options) { o.Columns = map[string]string{"quality": "Güte"} }},
		reading{"time,v,Status\n" + pastTheSample("%d,0,OK\n") + "1710324000,1,Bad\n", "!--column quality=", nil},
		reading{"time,a,a Quality,b,b Quality\n1710324000,1,Good,2,Bad\n", "a=1; b=bad", nil},
		reading{"time,a,a_status,b,b_status\n1710324000,1,192,-9999,24\n", "!--quality-codes", nil},
		reading{withStatuses("time,Tag,value,State", "Good", "Bad"), "!--column quality=", nil},
		reading{withStatuses("time,Tag,value,Questionable", "False", "True"), "v=1; v=1", nil},
		reading{withStatuses("time,v,Questionable", "False", "True"), "v=1; v=1", func(o *importer.Options) { o.Columns = map[string]string{"quality": "Questionable"} }},
		reading{withStatuses("time,Tag,value,IsGood", "1", "0"), "v=1; v=bad", nil},
		reading{withStatuses("time,Tag,value,Good", "7", "0"), "!--ignore", nil},
		reading{withStatuses("time,v,Good", "True", "False"), "Good=1; v=1; v=1", nil},
		reading{"time,a,Quality,b,Quality\n1710324000,1,Bad,2,Good\n", "a=bad; b=2", nil},
	)...)
}

func TestAStatusIsKeptBesideItsReading(t *testing.T) {
	cluster := start(t, "ALTER TABLE readings SET (quality_codes = 'da')")
	report, err := load(t, cluster, "Timestamp,Tag,Value,Status\n1710324000,T1,20.5,192\n1710324060,T1,-9999,0\n1710324120,T1,I/O Timeout,Bad\n1710324180,T1,,Bad\n1710324240,T1,21,\n", forDevice("d"))
	got := column(t, cluster.Connect(0), `SELECT concat_ws(' ', q.value, r.value, x.value) FROM text_readings q LEFT JOIN readings r USING (ts) LEFT JOIN rejected_readings x USING (ts)
		WHERE q.sensor = 'T1.quality' ORDER BY ts`)
	if err != nil || report.Saved != 2 || report.Rejected != 2 || report.Malformed != 0 || got != "192 20.5; 0 -9999; Bad; Bad" {
		t.Errorf("got %q, %+v, %v", got, report, err)
	}
	report, err = load(t, nodetest.Start(t, 1), "readings,plant=p,line=l,device=d,quality=Good v=1 1\nreadings,plant=p,line=l,device=d,quality=24 v=2 2000\n", forDevice("d"))
	if err != nil || report.Saved != 1 || report.Rejected != 1 {
		t.Errorf("line protocol: %+v, %v", report, err)
	}
}

func TestThePIHistoriansFlagsAreStatuses(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	report, err := load(t, cluster, `Name,Timestamp,Value,UnitsAbbreviation,Good,Questionable,Substituted,Annotated
T1,2024-03-13T10:00:00Z,20.5,°C,True,False,False,False
T1,2024-03-13T10:01:00Z,21,°C,True,True,True,False
T1,2024-03-13T10:02:00Z,I/O Timeout,,False,False,False,False
T1,2024-03-13T10:03:00Z,-9999,°C,False,False,False,True
`, forDevice("d"))
	got := column(t, cluster.Connect(0), "SELECT concat_ws(' ', q.value, r.value) FROM text_readings q LEFT JOIN readings r USING (ts) ORDER BY ts")
	if err != nil || report.Saved != 2 || report.Rejected != 2 || report.Malformed != 0 || got != "Good 20.5; Good, Questionable 21; Bad; Bad" {
		t.Errorf("got %q, %+v, %v", got, report, err)
	}
}

func TestABadStatusOfNoKnownSensorRefusesTheFile(t *testing.T) {
	const refused = "!does not show of which sensor"
	var cases []reading
	for _, header := range []string{"time,Flow (l/s),Flow Quality", "time,Flow Value,Flow Quality", "time,Flow,Quality of Flow", "time,Flow (l/s),Flow Status", "time,Tag,value,Time Quality"} {
		cases = append(cases, reading{withStatuses(header, "Bad", "Good"), refused, nil}, reading{withStatuses(header, "24", "192"), refused, nil},
			reading{withStatuses(header, "0"), refused, classic}, reading{withStatuses(header, "192", "0"), "!--", nil})
	}
	expect(t, "", append(cases,
		reading{"time,sensor,value,Sensor Quality\n1710324000,a,1,Bad\n", refused, nil},
		reading{"time,Quality,a,Quality,b\n1710324000,Bad,1,Good,2\n", refused, nil},
		reading{"time,Quality,a,Quality,b\n1710324000,Good,1,Bad,2\n", refused, nil},
		reading{"time,U+,U-,U- Quality\n1710324000,1,2,Bad\n", refused, nil},
		reading{"time,a,Quality,b,Quality.1\n1710324000,1,Good,2,Bad\n", refused, nil},
		reading{"time,a,qa,b,b Quality\n1710324000,1,Good,2,Bad\n", refused, func(o *importer.Options) { o.Columns = map[string]string{"quality": "qa"} }},
		reading{withStatuses("time,Flow (l/s),Flow (l/s) Quality", "Good", "Bad"), "Flow (l/s)=1; Flow (l/s)=bad", nil},
		reading{withStatuses("time,Flow (l/s),Flow Quality", "Bad"), "Flow (l/s)=bad", func(o *importer.Options) { o.Columns = map[string]string{"quality": "Flow Quality"} }},
		reading{withStatuses("time,v,Air Quality", "Bad"), "Air Quality='Bad'; v=1", sensors("v", "Air Quality")},
		reading{withStatuses("time,v,Air Quality", "24", "192", "140"), "Air Quality=24; Air Quality=192; Air Quality=140; v=1; v=1; v=1", nil},
		reading{withStatuses("time,v,Pump Status", "4"), "Pump Status=4; v=1", nil},
		reading{withStatuses("time,v,Pump Status", "OK", "Fault"), "Pump Status='OK'; Pump Status='Fault'; v=1; v=1", nil},
		reading{withStatuses("time,v,Pump Status", "RUN", "Fault"), "Pump Status='RUN'; Pump Status='Fault'; v=1; v=1", classic},
		reading{"time,a,a Quality,Pump Status\n1710324000,1,192,0\n", "a=1", nil},
		reading{"time,a,a Quality,b,b Quality\n1710324000,1,Good,2,Bad\n", "a=1", sensors("a")},
	)...)
}

func TestAnImportGoesByItsTablesGoodStatuses(t *testing.T) {
	t.Parallel()
	csv := func(statuses ...string) string { return withStatuses("time,v,Quality", statuses...) }
	const lines = "readings,plant=p,line=l,device=@,quality=Gültig v=1 1710324000000000000\nreadings,plant=p,line=l,device=@,quality=Ungültig v=1 1710324001000000000\n"
	cluster := start(t)
	admin := cluster.Connect(0)
	for i, c := range []struct{ option, file, want string }{
		{"RESET (good_statuses)", lines, "doubtful status; doubtful status"},
		{"RESET (good_statuses)", csv("Ungültig", "Ungültig"), "refused"},
		{"SET (good_statuses = 'Gültig, o''k')", lines, "saved; doubtful status"},
		{"SET (good_statuses = 'Gültig, o''k')", csv("Gültig", "o'k", "Bad"), "saved; saved; bad"},
		{"SET (good_statuses = 'Gültig')", csv("Ungültig", "Ungültig"), "refused"},
		{"SET (good_statuses = '192')", csv("192", "0"), "refused"},
		{"SET (good_statuses = 'Gültig, *')", lines, "saved; saved"},
		{"SET (good_statuses = '*, Gültig')", csv("B", "B"), "saved; saved"},
		{"SET (good_statuses = '1')", csv("1", "0"), "refused"},
		{"SET (good_statuses = '1')", csv("1", "Bad"), "saved; bad"},
		{"SET (good_statuses = '*')", lines, "saved; saved"},
		{"SET (good_statuses = '*')", csv("B", "B"), "saved; saved"},
	} {
		run(t, admin, "ALTER TABLE readings "+c.option)
		device := fmt.Sprint("d", i)
		_, err := load(t, cluster, strings.ReplaceAll(c.file, "@", device), forDevice(device))
		got := column(t, admin, `SELECT fate FROM (SELECT ts, 'saved' FROM readings WHERE device = $1
			UNION ALL SELECT ts, reason FROM rejected_readings WHERE device = $1) r (ts, fate) ORDER BY ts`, device)
		if err != nil {
			got += "refused"
		}
		if got != c.want {
			t.Errorf("%s, %q: got %q and %v, want %q", c.option, c.file, got, err, c.want)
		}
	}
}

func TestAUserWhoMayNotReadImportsByTheTablesGoodStatuses(t *testing.T) {
	t.Parallel()
	cluster := start(t)
	admin := cluster.Connect(0)
	run(t, admin, "CREATE USER gateway PASSWORD 'secret' IN ROLE ingest; ALTER TABLE readings SET (good_statuses = 'Gültig')")
	address, err := url.Parse(cluster.SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	address.User = url.UserPassword("gateway", "secret")
	options := forDevice("d")
	options.Precision = lineproto.Precision(time.Second)
	loader, err := importer.New(t.Context(), client.Target{address.String()}, options)
	if err != nil {
		t.Fatal(err)
	}
	const lines = "readings,plant=p,line=l,device=d,quality=Gültig v=1 1710324000\nreadings,plant=p,line=l,device=d,quality=Ungültig v=2 1710324001\n"
	if err = loader.Load(t.Context(), "file", strings.NewReader(lines)); err == nil {
		err = loader.Save(t.Context(), func(int) {})
	}
	if got := column(t, admin, "SELECT value::text FROM readings"); got != "1" || err != nil {
		t.Errorf("saved %q, with the error %v", got, err)
	}
}
