package importer_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAStatusIsNotSavedBesideAnotherRowsValue(t *testing.T) {
	t.Parallel()
	const header, untagged, bad = "time,n,quality\n", "1710324000,7,\n", "1710324000,-1,Bad\n"
	cluster := nodetest.Start(t, 1)
	for device, each := range map[string]struct {
		files []string
		// want is the statuses, and then the rejected ones.
		want string
	}{
		"stored":   {[]string{header + untagged, header + bad + "1710324001,-1,Fault\n1710324002,8,Good\n"}, "Fault; Good; Bad conflict"},
		"no value": {[]string{header + untagged, header + "1710324000,,Bad\n"}, "Bad conflict"},
		"one file": {[]string{header + untagged + bad}, "Bad conflict"},
		"text":     {[]string{"time,sensor,value\n1710324000,n,on\n", "time,sensor,value,quality\n1710324000,n,off,Bad\n"}, "Bad conflict"},
		"lines":    {[]string{header + untagged, "readings,plant=p,line=l,device=lines,quality=Bad n=-1 1710324000000000000\n"}, "Bad conflict"},
		"good":     {[]string{header + untagged, header + "1710324000,9,Good\n"}, "Good conflict"},
		"same":     {[]string{header + untagged, header + "1710324000,7,Uncertain\n"}, "Uncertain conflict"},
		"second":   {[]string{header + untagged + "1710324000,9,Good\n"}, "Good conflict"},
		"first":    {[]string{header + "1710324000,9,Good\n" + untagged, header + "1710324000,9,Good\n"}, "Good"},
		"repeated": {[]string{header + bad, header + untagged, header + bad}, "Bad"},
	} {
		for i, file := range each.files {
			report, err := load(t, cluster, file, forDevice(device))
			if isWithheld := i == len(each.files)-1 && strings.Contains(each.want, "conflict"); err != nil || isWithheld != (report.RejectedStatuses == 1) {
				t.Errorf("%s: %+v, %v", file, report, err)
			}
		}
		if got := column(t, cluster.Connect(0), `SELECT status FROM (SELECT 1, device, sensor, ts, value FROM text_readings UNION ALL SELECT 2, device, sensor, ts, value || ' ' || reason FROM rejected_text_readings)
			t (n, device, sensor, ts, status) WHERE device = $1 AND sensor = 'n.quality' ORDER BY n, ts`, device); got != each.want {
			t.Errorf("%s: got %s, want %s", device, got, each.want)
		}
	}
}

func TestAValueIsNotSavedBesideAnotherRowsStatus(t *testing.T) {
	t.Parallel()
	const header, untagged, bad, good = "time,n,quality\n", "1710324000,7,\n", "1710324000,-1,Bad\n", "1710324000,7,Good\n"
	const exported = "readings,plant=p,line=l,device=exported n.quality=\"Good\" 1710324000000000000\n"
	cluster := nodetest.Start(t, 1)
	for device, each := range map[string]struct {
		files []string
		want  string
	}{
		"bare":     {[]string{header + bad, header + untagged + "1710324001,8,\n"}, "-1 bad; 7 conflict; 8"},
		"good":     {[]string{header + bad, header + good}, "-1 bad; 7 conflict"},
		"one file": {[]string{header + bad + good}, "-1 bad; 7 conflict"},
		"again":    {[]string{header + good, header + good}, "7"},
		"exported": {[]string{exported, header + untagged}, "7"},
	} {
		for _, file := range each.files {
			if _, err := load(t, cluster, file, forDevice(device)); err != nil {
				t.Errorf("%s: %v", file, err)
			}
		}
		if got := column(t, cluster.Connect(0), `SELECT concat_ws(' ', value, reason) FROM (SELECT device, value, NULL FROM readings UNION ALL SELECT device, value, reason FROM rejected_readings)
			t (device, value, reason) WHERE device = $1 ORDER BY value`, device); got != each.want {
			t.Errorf("%s: got %s, want %s", device, got, each.want)
		}
	}
}

func TestAZeroIsImportedIntoATableWhoseColumnsHaveOtherNames(t *testing.T) {
	t.Parallel()
	options := forDevice("d")
	options.Table = "t"
	cluster := start(t, "CREATE TABLE t (plant text, line text, device text, signal text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, signal, ts))")
	if report, err := load(t, cluster, "time,sensor,value,quality\n1710324000,n,7,0\n", options); err != nil || report.Saved != 1 {
		t.Errorf("got %+v, %v", report, err)
	}
}
