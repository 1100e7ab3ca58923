package importer_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/charmap"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/importer"
)

func run(t *testing.T, connection *pgx.Conn, statements string) (copied string) {
	t.Helper()
	var output strings.Builder
	if _, err := connection.PgConn().CopyTo(t.Context(), &output, statements); err != nil {
		t.Fatal(statements, err)
	}
	return output.String()
}

// forText sets flags that speak only of text.
func forText(o *importer.Options) {
	o.Decimal, o.Encoding, o.DateOrder, o.HeaderLine, o.SingleHeader = ',', charmap.Windows1252, "mdy", 2, true
}

func TestAnyColumnsOfAnExportComeBackAsTheyWere(t *testing.T) {
	tier.Long(t)
	const columns = "(id int PRIMARY KEY, s text, u text, f float8, r real, n numeric, i int8, j json, d date, z timestamptz, w timestamp, b bool)"
	texts := []string{"", " ", " Rücklauf ", "s", "u", "NA", "null", "007", "1,5", "a;b;c", "\"\r\n", `\.`}
	values := map[string][]string{
		"s": texts, "u": texts, "f": {"NaN", "Infinity", "-Infinity", "1.234", "-0", "1e300", "5e-324"}, "r": {"NaN", "21.3", "123456792", "3e38"},
		"n": {"1.234", "-0.000000000000000001"}, "i": {"9007199254740993", "0"}, "j": {"null", " {} ", `"NA"`}, "b": {"t", "f"},
		"d": {"0044-03-15 BC", "0001-01-01 BC", "12000-01-02", "2024-01-02", "infinity"}, "w": {"0044-03-15 10:00 BC", "2024-10-27 02:30"},
		"z": {"0044-03-15 10:00Z BC", "12000-01-02 10:00Z", "1899-12-30 10:00:00.000001Z", "-infinity"},
	}
	cluster, random := start(t, "CREATE TABLE source "+columns, "CREATE TABLE target "+columns), rand.New(rand.NewPCG(5, 6))
	connection, names := cluster.Connect(0), strings.Fields("s u f r n i j d z w b")
	for range 60 {
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		chosen := names[:1+random.IntN(4)]
		list := strings.Join(chosen, ", ")
		var rows []string
		for id := range 12 {
			row := fmt.Sprint(id + 1)
			for _, name := range chosen {
				row += []string{", NULL", ", '" + values[name][random.IntN(len(values[name]))] + "'"}[min(random.IntN(3), 1)]
			}
			rows = append(rows, "("+row+")")
		}
		run(t, connection, "DELETE FROM source; INSERT INTO source (id, "+list+") VALUES "+strings.Join(rows, ", "))
		want := run(t, connection, "COPY (SELECT id, "+list+" FROM source ORDER BY id) TO STDOUT")
		for _, format := range []string{"parquet", "csv, HEADER"} {
			options := importer.Options{Table: "target", RowNumber: "id"}
			if format != "parquet" {
				options.BlankRows = "keep"
			} else if random.IntN(2) == 0 {
				forText(&options)
			}
			report, err := load(t, cluster, run(t, connection, "DELETE FROM target; COPY (SELECT "+list+" FROM source ORDER BY id) TO STDOUT (FORMAT "+format+")"), options)
			got := run(t, connection, "COPY (SELECT id, "+list+" FROM target ORDER BY id) TO STDOUT")
			// In CSV, a row that spells the header could be one.
			if isRefused := format != "parquet" && got == "" && strings.Contains(fmt.Sprint(err), "header"); !isRefused && (got != want || !isClean(report, err)) {
				t.Fatalf("%s as %s: %+v, %v\n got %q\nwant %q", list, format, report, err, got, want)
			}
		}
	}
}

func TestExportedReadingsThatAreNotFiniteComeBack(t *testing.T) {
	cluster := start(t, `INSERT INTO readings SELECT 'p', 'l', 'source', s, to_timestamp(1710324000 + n), v::float8
		FROM (VALUES ('a', 1, 'NaN'), ('a', 2, '1.234'), ('a', 3, '-Infinity'), ('b', 1, 'Infinity'), ('c ', 1, 'NaN')) v(s, n, v)`)
	connection := cluster.Connect(0)
	for _, format := range []string{"parquet", "csv, HEADER"} {
		export := func(device, format string) string {
			return run(t, connection, "COPY (SELECT value, ts, sensor FROM readings WHERE device = '"+device+"' ORDER BY 3, 2) TO STDOUT (FORMAT "+format+")")
		}
		if report, err := load(t, cluster, export("source", format), forDevice(format)); !isClean(report, err) || export(format, "text") != export("source", "text") {
			t.Errorf("%s: got %q, %+v, %v", format, export(format, "text"), report, err)
		}
	}
}

func TestParquetsReadingsPassThroughNoGuessForText(t *testing.T) {
	connection := start(t).Connect(0)
	file := func(columns, rows string) string {
		return run(t, connection, "COPY (SELECT to_timestamp(1719828000 + n::int) AS time, "+columns+" FROM (VALUES "+rows+") v(n, v)) TO STDOUT (FORMAT parquet)")
	}
	var marked bytes.Buffer
	schema := parquet.NewSchema("", parquet.Group{"date": parquet.Date(), "time": parquet.TimeAdjusted(parquet.Millisecond, true), "v": parquet.Int(32)})
	writer := parquet.NewWriter(&marked, schema)
	if _, err := writer.WriteRows([]parquet.Row{{parquet.Int32Value(19905).Level(0, 0, 0), parquet.Int32Value(36e6).Level(0, 0, 1), parquet.Int32Value(1).Level(0, 0, 2)}}); err != nil || writer.Close() != nil {
		t.Fatal(err)
	}
	cases := []reading{
		{marked.String(), "!--override-zone", inZone("Europe/Berlin")},
		{marked.String(), "v 10:00=1", nil},
		{file("v AS state", "(NULL, 'Auto'), (0, 'Off')"), "!line 2", nil},
		{file("v AS state", "(0, 'Off'), (NULL, 'Auto')"), "!line 3", nil},
		{file("v::float8", "(0, 1.5)"), "v 10:00='1.5'", func(o *importer.Options) { o.Table, o.Decimal = "text_readings", ',' }},
		{file("v", "(0, '1,234')"), "!--decimal", nil},
	}
	for _, flags := range []func(*importer.Options){nil, forText} {
		cases = append(cases,
			reading{file(`v::float8 AS "Rücklauf"`, "(0, 1.234)"), "Rücklauf 10:00=1.234", flags},
			reading{file(`v::float8 AS "a=1 b=2"`, "(0, 1)"), "a=1 b=2 10:00=1", flags},
			reading{file("v::real", "(0, 123456792), (1, 21.3)"), "v 10:00=123456792; v 10:00=21.3", flags},
			reading{file("v::real", "(0, 'Infinity'), (1, 'NaN')"), "v 10:00=Infinity; v 10:00=NaN", flags})
	}
	expect(t, " HH24:MI", cases...)
}
