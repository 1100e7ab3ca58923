package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
)

func skipping(o *importer.Options) { o.SkipBadRows = true }

func single(o *importer.Options) { o.SingleHeader = true }

// No title is judged, so none can be taken for a note, a total or a reading.
func TestAFileWhoseHeaderComesAgainIsRefused(t *testing.T) {
	const first, second = "\ntime,flow\n2024-04-13 10:00,1\n", "\ntime,flow\n2024-04-13 11:00,7\n"
	far := strings.Repeat("\n", 3<<20)
	var cases []reading
	for _, file := range []string{
		first + second, "North" + first + "South" + second, "North" + first + "North" + second, first + "Note,Pump 2" + second, first + "Total,2" + second,
		"Exported,2024-04-14 08:00" + first + "Exported,2024-04-15 08:00" + second, "North" + first + far + "South" + far + "time,flow" + far + "2024-04-13 11:00,7\n",
		first + "\ufeffTIME,Flow\n2024-04-13 11:00,7\n",
		"2024-04-13 09:00,Pump 1\ntime,state\n2024-04-13 10:00,open\n2024-04-13 10:30,Pump 2\ntime,state\n2024-04-13 11:00,shut\n",
		"2024-04-13 09:00,North\ntime,sensor,value\n2024-04-13 10:00,flow,1.5\n2024-04-13 09:00,South,East\ntime,sensor,value\n2024-04-13 10:10,flow,1.5\n",
	} {
		cases = append(cases, reading{file, "!--single-header", nil}, reading{file, "!--single-header", skipping})
	}
	expect(t, "", append(cases,
		reading{first + second, "!line 5: the header comes again", nil},
		reading{"North,09:00\nsensor,time,value\nflow,2024-04-13 10:00,1.5\nSouth,09:00\nsensor,time,value\nflow,2024-04-13 10:10,1.5\n", "!line 4", nil},
		reading{"2024-04-13 09:00,Pump,1" + first + "2024-04-13 10:30,Pump,2" + second, "!line 4", nil},
		reading{"North\ntime,flow\n,l/s\n2024-04-13 10:00,1\nNorth\ntime,flow\n,l/s\n2024-04-13 11:00,7\n", "flow=1; flow=7", single},
	)...)
}

func TestNoFlagSavesReadingsUnderAnotherHeader(t *testing.T) {
	var cases []reading
	for _, header := range []string{"time,b,a", "time,c", "time,a,b,c", "Zeit,c,d", "b,a,time", ",b,a", "time,102,101"} {
		for _, flag := range []func(*importer.Options){nil, skipping, single} {
			cases = append(cases, reading{"time,a,b\n2024-04-13 10:00,1,2\n" + header + "\n2024-04-13 11:00,7,8\n", "!line 3: another header", flag})
		}
	}
	expect(t, "", cases...)
}

// Sensors can have any names, so a header can look like any of these.
func TestARowThatIsNoDataRefusesTheFileUnlessItIsSkipped(t *testing.T) {
	const above, below = "time,a,b\n2024-04-13 10:00,1,2\n", "\n2024-04-13 11:00,7,8\n"
	cluster := nodetest.Start(t, 1)
	for i, bad := range []string{
		"Start,c,d", "Start,c", "Start,101,102", ",101,102", ",level,speed", "0,1,2", "Total,8,10", "Pump 2", "-----", "NaT,3,4", "2024-04-1x,3,4", "2024-02-30 10:00,3,4",
		"Restart,watchdog,ok", "2024-04-13 10:30,3,4,5", `"2024-04-13 10:30,3,4`, `Start,"c"d`, "Start,c" + strings.Repeat("\n", 3<<20),
	} {
		options := forDevice(fmt.Sprint(i))
		if report, err := load(t, cluster, above+bad+below, options); report.Saved != 0 || !strings.Contains(fmt.Sprint(err), "line 3: ") || !strings.Contains(fmt.Sprint(err), "--skip-bad-rows") {
			t.Errorf("%.40q: %+v, %v", bad, report, err)
		}
		skipping(&options)
		if report, err := load(t, cluster, above+bad+below, options); err != nil || report.Saved != 4 || report.Malformed != 1 || !strings.Contains(report.Problems[0], "line 3") {
			t.Errorf("%.40q, skipped: %+v, %v", bad, report, err)
		}
	}
}

func TestAFooterCostsOnlyItself(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, footer := range []string{"Total,8,10", ",8,10", "(2 rows)", "End of report", "Total,8,10\n\nExported,2024-04-14 08:00", "```"} {
		file := "time,a,b\n2024-04-13 10:00,1,2\n2024-04-13 11:00,7,8\n" + footer + "\n"
		if report, err := load(t, cluster, file, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 4 || report.Malformed == 0 {
			t.Errorf("%q: %+v, %v", footer, report, err)
		}
	}
}

func TestARefusedFileLeavesTheOthersUnsaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	report, err := loadAll(t, cluster, forDevice("d"), 1, strings.NewReader("time,v\n1600000000,1\n"), strings.NewReader("time,v\n"+pastTheSample("%d,1\n")+"time,v\n"))
	if count := column(t, cluster.Connect(0), "SELECT count(*)::text FROM readings"); err == nil || report.Saved != 0 || count != "0" {
		t.Errorf("saved %s: %+v, %v", count, report, err)
	}
}

func TestRowsThatResembleTheHeaderAreSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	for i, file := range []string{"id,l1,l2,l3\n1,L1,L2,L3\n2,l2,l1,l3\nc,L2,L1,L3\n", "part,x,y\n1,X,X\n2,X,\n", "device,online,status\nd1,online,online\nd2,offline,off\n",
		"status\nopen\nStatus\nclosed\n", "make,model,note\nx,y,z\nMake,Model,\n"} {
		header, rows, _ := strings.Cut(file, "\n")
		options := importer.Options{Table: fmt.Sprint("t", i)}
		if _, err := connection.Exec(t.Context(), fmt.Sprintf("CREATE TABLE t%d (%s text)", i, strings.ReplaceAll(header, ",", " text,"))); err != nil {
			t.Fatal(err)
		}
		if report, err := load(t, cluster, file+file, options); report.Saved != 0 || !strings.Contains(fmt.Sprint(err), "--single-header") {
			t.Errorf("%q twice: %+v, %v", file, report, err)
		}
		single(&options)
		report, err := load(t, cluster, file+file, options)
		if err != nil || int(report.Saved) != 2*strings.Count(rows, "\n") || !strings.Contains(fmt.Sprint(report.Notes), "1 rows that repeat the header") {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
}
