package importer_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/text/encoding/unicode"

	"shoal/internal/server/lineproto"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
	"shoal/internal/values/types"
)

func load(t *testing.T, cluster *nodetest.Cluster, file string, options importer.Options) (importer.Report, error) {
	t.Helper()
	options.Precision = lineproto.Precision(time.Nanosecond)
	return loadAll(t, cluster, options, math.MaxInt, strings.NewReader(file))
}

// loadAll does what the command does, and holds so many bytes in memory.
func loadAll(t *testing.T, cluster *nodetest.Cluster, options importer.Options, held int, files ...io.Reader) (importer.Report, error) {
	t.Helper()
	options.Precision = cmp.Or(options.Precision, lineproto.Precision(time.Second))
	loader, err := importer.New(t.Context(), client.Target{cluster.SQLURL(0)}, options)
	if err != nil {
		t.Fatal(err)
	}
	loader.HoldAtMost(held)
	for i := 0; i < len(files) && err == nil; i++ {
		if err = loader.Load(t.Context(), "file", files[i]); loader.Held() > held {
			t.Errorf("%d bytes are held", loader.Held())
		}
	}
	if err == nil {
		err = loader.Save(t.Context(), func(int) {})
	}
	return loader.Close(), err
}

func forDevice(device string) importer.Options {
	return importer.Options{Table: "readings", Zone: types.FixedZone(0), Constants: map[string]string{"plant": "p", "line": "l", "device": device}}
}

func column(t *testing.T, connection *pgx.Conn, query string, args ...any) string {
	t.Helper()
	rows, _ := connection.Query(t.Context(), query, args...)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(texts, "; ")
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	const clean = "time,flow\n2024-03-13 10:00:00,1.5\n2024-03-13 14:00:00,1234.25\n"
	var zipped bytes.Buffer
	writer := gzip.NewWriter(&zipped)
	fmt.Fprint(writer, clean)
	writer.Close()
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))

	for name, file := range map[string]string{
		"clean":         clean,
		"mac":           strings.ReplaceAll(clean, "\n", "\r"),
		"gzip":          zipped.String(),
		"utf16":         utf16,
		"german":        "\ufeffPumpe 1, Export\r\n\r\nDate;Time;flow;\r\n13.03.2024;10:00;1,5;\r\n;;;\r\n13.03.2024;14:00;1.234,25;\r\n",
		"american":      "TIMESTAMP, flow, note\n3/13/24 10:00 AM, 1.5, ok\n3/13/24 2:00 PM, \"1,234.25\", high\n",
		"long":          "Value|Tag Name|Date Time\n1234.25|flow|2024-03-13T15:00:00+01:00\nN/A|flow|2024-03-13T12:00:00Z\n1.5|flow|13 Mar 2024 10:00",
		"compact":       "ts,flow\n202403131000,1.5\n20240313140000,1234.25\n",
		"epoch":         "ts,flow\n1710324000000,1.5\n1710338400,1234.25\n",
		"line-protocol": "# export\nreadings,plant=p,line=l,device=line-protocol flow=1.5 1710324000000000000\nreadings,plant=p,line=l,device=line-protocol flow=1234.25 1710338400000000000",
	} {
		report, err := load(t, cluster, file, forDevice(name))
		got := column(t, connection, "SELECT sensor || ' ' || ts::text || ' ' || value::text FROM readings WHERE device = $1 ORDER BY ts", name)
		if want := "flow 2024-03-13 10:00:00+00 1.5; flow 2024-03-13 14:00:00+00 1234.25"; got != want || err != nil || report.Saved != 2 || report.Malformed != 0 {
			t.Errorf("%s: got %q, %+v, %v", name, got, report, err)
		}
	}
}

func TestAmbiguousFileNamesTheFlagAndSavesNothing(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for flag, file := range map[string]string{
		"--date-order": "time,flow\n01/02/2024 10:00Z,1\n",
		"--time-zone":  "time,flow\n2024-01-02 10:00,1\n",
		"--decimal":    "time;flow\n2024-01-02T10:00:00Z;1,234\n",
		"--encoding":   "time,Durchflu\xdf\n2024-01-02T10:00:00Z,1\n",
		"--column":     "flow,Wann\n1,2024-01-02T10:00:00Z\n",
	} {
		options := forDevice("d")
		options.Zone = nil
		if report, err := load(t, cluster, file, options); err == nil || !strings.Contains(err.Error(), flag) || report.Saved != 0 {
			t.Errorf("%q gave %+v and %v, want a message with %s", file, report, err, flag)
		}
	}
}

func TestRefusalNamesItsCause(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for cause, file := range map[string]string{
		"the file is empty":                   "\r\n",
		"a spreadsheet has rounded":           "time,flow\n1.71032E+12,1\n",
		"a workbook or a zip archive":         "PK\x03\x04\x14\x00\xff",
		"not with gzip":                       "\x28\xb5\x2f\xfd\x24",
		"the file is JSON":                    `[{"ts":"2024-03-13T10:00:00Z","flow":1}]`,
		`units in its cells, as in "21.5 °C"`: "time,temp\n2024-01-02T00:00Z,21.5 °C\n",
		`units in its cells, as in "6%"`:      "time,flow,load\n2024-01-02T00:00Z,1,5%\n2024-01-03T00:00Z,1,6%\n",
		"count of days":                       "time,flow\n46094.4166666667,1\n",
		`the column "line" is empty`:          "time,line,flow\n2024-01-02,,1\n",
		"NUL byte":                            "time,sensor,value\n2024-01-02,a\x00,1\n",
	} {
		options := forDevice("d")
		if strings.Contains(file, "line") {
			delete(options.Constants, "line")
		}
		if report, err := load(t, cluster, file, options); !strings.Contains(fmt.Sprint(err, report.Problems), cause) || report.Saved != 0 {
			t.Errorf("%q gave %+v and %v, want a message with %s", file, report, err, cause)
		}
	}
}

func TestLongFileKeepsItsRowsAndLineNumbers(t *testing.T) {
	const rows, badRow = 30_000, 29_000
	var file strings.Builder
	file.WriteString("time,flow,note\n")
	for row := range rows {
		// Most of the file lies inside quotes, and looks like rows.
		fmt.Fprintf(&file, "%d,1,\"%s\"\n", 1_700_000_000-row, strings.Repeat("\n1700000001,1000,\"\"", 5))
		if row%badRow == 0 {
			file.WriteString("1700000002,1000,\"a 5\" pipe\n")
		}
	}
	cluster, options := nodetest.Start(t, 1), forDevice("d")
	options.Streams, options.SkipBadRows = 3, true
	report, err := load(t, cluster, file.String(), options)
	sum := column(t, cluster.Connect(0), "SELECT sum(value)::text FROM readings")
	if err != nil || report.Saved != rows || sum != fmt.Sprint(rows) || len(report.Problems) != 2 ||
		!strings.Contains(report.Problems[1], fmt.Sprintf("line %d:", 1+(badRow+1)*6+2)) {
		t.Errorf("got the sum %s, %+v, %v", sum, report, err)
	}
}

func TestBadRowsCostOnlyThemselves(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	skips := forDevice("d")
	skipping(&skips)
	report, err := load(t, cluster, "time,a,b\n2024-01-01,1,2\nyesterday,3,4\n2024-01-02,Inf,5\n2024-01-03,1,2,3\n2024-01-04,\"7,8\n2024-01-01,9,2\n", skips)
	problems := strings.Join(report.Problems, "\n")
	if err != nil || report.Saved != 3 || report.Repeated != 1 || report.Rejected != 1 || report.Malformed != 4 ||
		!strings.Contains(problems, `line 3: "yesterday" is not a time`) || !strings.Contains(problems, `line 4: a: "Inf"`) || !strings.Contains(problems, "line 5") {
		t.Errorf("readings: got %+v, %v", report, err)
	}

	options := importer.Options{Table: "equipment", Zone: types.FixedZone(0),
		Constants: map[string]string{"plant": "p", "line": "l"}, Columns: map[string]string{"device": "machineID"}}
	report, err = load(t, cluster, "machineID;Model;Installed at;age\n1;m1;31.12.2020;3\n1;twice;;4\n2;;;5\n3;m3;soon;6\n", options)
	got := column(t, cluster.Connect(0), "SELECT concat_ws(' ', device, model, installed_at::text) FROM equipment ORDER BY device")
	if err != nil || report.Saved != 2 || report.Malformed != 2 || len(report.Notes) != 1 || got != "1 m1 2020-12-31 00:00:00+00; 2" {
		t.Errorf("equipment: got %q, %+v, %v", got, report, err)
	}
}
