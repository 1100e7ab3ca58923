package importer_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
)

// isClean reports whether the command would exit with 0.
func isClean(report importer.Report, err error) bool {
	return err == nil && report.Malformed+report.Rejected+report.RejectedStatuses == 0
}

func TestAReadingWithNoTimeIsNotTakenForUnits(t *testing.T) {
	const at, refused = "\n2024-07-01 10:00,", `!line 2: "" is not a time`
	asText := func(o *importer.Options) { o.Table = "text_readings" }
	split := func(o *importer.Options) { o.Mixed = "split" }
	expect(t, "",
		reading{"time,tag,value\n,mode,Auto" + at + "mode,Off", refused, nil},
		reading{"time,tag,value\n,mode,Min" + at + "rpm,5", refused, nil},
		reading{"time,state\n,Auto" + at + "Off", refused, nil},
		reading{"time,flow,state\n,N/A,Auto" + at + "1,Off", refused, nil},
		reading{"time,flow,state\n,Timeout,Auto" + at + "1,Off", refused, nil},
		reading{"time,flow,state\n,,Auto" + at + "1,", refused, nil},
		reading{"time,batch\n,A7" + at + "007", refused, asText},
		reading{"time,flow\n,Timeout" + at + "1", refused, split},
		reading{"time,state\n[NULL],Auto" + at + "Off", "!is not a time", nil},
		reading{"time,flow,state\n,l/s,\n,,Auto" + at + "1,Off", `!line 3: "" is not a time`, nil},
		reading{"time,p\n,1.5 bar" + at + "1", refused, nil},
		reading{"time,flow,p\n,15m/s,-2°C" + at + "1,2", refused, nil},
		reading{"time,flow,p\n,15m/s,Fault" + at + "1,2", refused, nil},
		reading{"time,p,rain\n,bar,0.1 mm" + at + "1,2", "p=1; rain=2", nil},
		reading{"time,speed\n,1/min" + at + "1", "speed=1", nil},
		reading{"time,speed\nUnit,1000 rpm" + at + "1", "speed=1", nil},
		reading{"time,flow,state\n,l/s,-" + at + "1,Off", "flow=1; state='Off'", nil},
		reading{"time,flow,state\nTS,l/s,\n,Max,Smp" + at + "1,Off", "flow=1; state='Off'", nil},
		reading{"time,tag,value\ndatetime,string,string" + at + "mode,Off", "mode='Off'", nil},
		reading{"time,tag,value\n,-,bar" + at + "p,1", "p=1", nil},
		reading{"time,flow,level\n,Liter,Zoll" + at + "1,", "flow=1", nil},
		reading{"time,flow\n,l/s" + at + "1", "flow=1", split},
	)
}

func TestAnInfiniteNumberIsNeitherAUnitNorATitle(t *testing.T) {
	const at = "\n2024-07-01 10:00,"
	var cases []reading
	for _, number := range []string{"Infinity", "-Infinity", "inf", "+INF", "−Inf", "1e999"} {
		cases = append(cases,
			reading{"time,flow\n," + number + at + "1", "!--skip-bad-rows", nil},
			reading{"time,flow,level\n,l/s,m\n,," + number + at + "1,2", "!--skip-bad-rows", nil},
			reading{"2024-07-01 09:00," + number + "\ntime,flow" + at + "1", "!--header-line 2", nil},
		)
	}
	expect(t, "", cases...)
	options := forDevice("d")
	options.SkipBadRows = true
	if report, err := load(t, nodetest.Start(t, 1), cases[0].file, options); err != nil || report.Saved != 1 || report.Malformed != 1 {
		t.Errorf("with --skip-bad-rows: %+v, %v", report, err)
	}
}

func TestARowWithTooManyCellsIsRefusedEvenIfTheLastIsEmpty(t *testing.T) {
	file := func(headerEnd string, rows ...string) string {
		text := "time,a,b" + headerEnd
		for i, row := range rows {
			text += fmt.Sprintf("\n%d,%s", 1_710_324_000+i, row)
		}
		return text
	}
	expect(t, "",
		reading{file("", "9,7", "1,234.5,"), "!line 3: the row has 4 cells", nil},
		reading{file("", "1,234.5,", "1,235.5,", "9,"), "!line 2: the row has 4 cells", nil},
		reading{file(",", "9,7,", "1,234.5,,"), "!line 3: the row has 5 cells", nil},
		reading{file("", "9,7,", "1,234.5,,"), "!line 3: the row has 5 cells", nil},
		reading{file("", "9,7,", "8,,"), "a=9; a=8; b=7", nil},
		reading{file(",,", "9,7,,", "8\n"), "a=9; a=8; b=7", nil},
	)
}

func TestARowOfNullsIsNotLostAsABlankOne(t *testing.T) {
	cluster := start(t, `CREATE TABLE curve (id int PRIMARY KEY, a float8, b text); CREATE TABLE keyed (id int, a float8 PRIMARY KEY, b text)`)
	connection := cluster.Connect(0)
	for _, c := range []struct{ table, file, blankRows, want string }{
		{"curve", "a,b\n1,x\n,\n3,y\n", "", "--blank-rows"},
		{"curve", "a\n1\n\n3\n", "", "--blank-rows"},
		{"curve", "a,b\n1,x\n,\n3,y\n", "keep", "1 1 'x'; 2; 3 3 'y'"},
		{"curve", "a\n1\n\n3\n", "keep", "1 1; 2; 3 3"},
		{"curve", "a,b\n1,x\n,\n3,y\n", "skip", "1 1 'x'; 2 3 'y'"},
		{"curve", "a,b\n,\"\"\n\n", "", "1 ''"},
		{"curve", "a,b\r\n1,x \r\n,\r\n", "", "1 1 'x'"},
		{"curve", "A,B\n1,x\n,\n", "", "1 1 'x'"},
		{"keyed", "a,b\n1,x\n,\n", "", "1 1 'x'"},
	} {
		if _, err := connection.Exec(t.Context(), "DELETE FROM "+c.table); err != nil {
			t.Fatal(err)
		}
		report, err := load(t, cluster, c.file, importer.Options{Table: c.table, RowNumber: "id", BlankRows: c.blankRows})
		got := column(t, connection, "SELECT concat_ws(' ', id, a, quote_literal(b)) FROM "+c.table+" ORDER BY id")
		if isClean(report, err) && got != c.want || !isClean(report, err) && (got != "" || !strings.Contains(fmt.Sprint(err), c.want)) {
			t.Errorf("%+v: got %q, %+v, %v", c, got, report, err)
		}
	}
}

func TestRowsAreNumberedThroughAllFiles(t *testing.T) {
	cluster := start(t, "CREATE TABLE curve (id int, a int)")
	report, err := loadAll(t, cluster, importer.Options{Table: "curve", RowNumber: "id"}, math.MaxInt, strings.NewReader("a\n5\n6\n"), strings.NewReader("a\n7\n"))
	if got := column(t, cluster.Connect(0), "SELECT id || ' ' || a FROM curve ORDER BY a"); got != "1 5; 2 6; 3 7" {
		t.Errorf("got %q, %+v, %v", got, report, err)
	}
}

func TestAnImportIsNotCleanIfSomethingIsNotSaved(t *testing.T) {
	const line = "readings,plant=p,line=l,device=d v=1 1710324000000000000\n"
	cluster := start(t)
	for cause, file := range map[string]string{
		"line 2":                       line + "unheard,plant=p,line=l,device=d v=1 1710324000000000000\n",
		"line 2: the line has no time": line + "readings,plant=p,line=l,device=d w=1\n",
		"RejectedStatuses:1":           "time,u,quality\n1710324000,1,Good\n1710324000,1,Uncertain\n",
	} {
		if report, err := load(t, cluster, file, forDevice("d")); isClean(report, err) || !strings.Contains(fmt.Sprintf("%+v %v", report, err), cause) {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
}

// fadingDisk gives back a 7 where it was given an 8.
type fadingDisk struct{ vfs.FS }

type fadingFile struct{ vfs.File }

func (d fadingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return fadingFile{file}, err
}

func (f fadingFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	return copy(into, bytes.ReplaceAll(into[:n], []byte("step 8"), []byte("step 7"))), err
}

func TestWhatTheTemporaryFileChangedIsNotSaved(t *testing.T) {
	loader, err := importer.New(t.Context(), client.Target{start(t).SQLURL(0)}, forDevice("d"))
	if err != nil {
		t.Fatal(err)
	}
	loader.HoldAtMost(1)
	loader.UseDisk(fadingDisk{vfs.Default})
	if err := loader.Load(t.Context(), "file", strings.NewReader("time,state\n1710324000,step 8\n")); err != nil {
		t.Fatal(err)
	}
	err = loader.Save(t.Context(), func(int) {})
	if report := loader.Close(); report.Saved != 0 || !strings.Contains(fmt.Sprint(err), "TMPDIR") {
		t.Errorf("got %+v, %v", report, err)
	}
}

// Sorting a file's lines moves its header down.
func TestRowsAboveTheHeaderAreNotTakenForTitles(t *testing.T) {
	expect(t, "",
		reading{"2024-07-01 10:00,1\n2024-07-01 10:01,2\ntimestamp,v\n", "!--header-line 3", nil},
		reading{"2024-07-01 10:00,Auto\ntime,state\n2024-07-01 10:01,Off\n", "!--header-line 2", nil},
		reading{"mode,2024-07-01 10:00,Auto\ntag,time,value\nvalve,2024-07-01 10:01,Off\n", "!--header-line 2", nil},
		reading{"2024-07-01 10:00,Pump 1\ntime,v\n2024-07-01 10:01,1\n", "v=1", nil},
		reading{"Exported,2024-07-01 10:00\ntag,time,value\nv,2024-07-01 10:01,1\n", "v=1", nil},
	)
	cluster := start(t, "CREATE TABLE parts (name text, price float8, note text); CREATE TABLE priced (name text, price float8 NOT NULL)")
	const below = "\nname,price\nnut,2\n"
	for _, c := range []struct {
		table, file string
		isTitle     bool
	}{
		{"parts", "bolt,1.5" + below, false}, {"parts", "bolt,1.5\n" + below, false}, {"parts", "bolt," + below, false}, {"parts", "Prices,\n,\nbolt," + below, false},
		{"parts", "bolt\nname\nnut\n", false}, {"parts", "bolt,1.5\nname,price,note\nnut,2,x\n", false}, {"parts", "bolt,1.5,\nname,price,note\nnut,2,x\n", false},
		{"parts", "Prices" + below, true}, {"parts", "Prices,\n," + below, true}, {"parts", "Exported,2024-07-01" + below, true}, {"priced", "Prices," + below, true},
		{"parts", "Parts\n\nname\nnut\n", true}, {"parts", "sep=," + below, true}, {"priced", "bolt,1.5" + below, false},
	} {
		header := strings.Count(c.file, "\n") - 1
		for _, line := range []int{0, header} {
			report, err := load(t, cluster, c.file, importer.Options{Table: c.table, HeaderLine: line})
			if isClean(report, err) != (c.isTitle || line > 0) || err != nil && !strings.Contains(err.Error(), fmt.Sprint("--header-line ", header)) ||
				strings.Contains(fmt.Sprint(report.Notes), "for titles") != (c.isTitle && line == 0) {
				t.Errorf("%q with the header's line %d: %+v, %v", c.file, line, report, err)
			}
		}
	}
}
