package cli_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/client"
)

func TestAParquetExportIsImportedAsItWas(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	run := func(statement string) string {
		t.Helper()
		var output strings.Builder
		if _, err := connection.PgConn().CopyTo(t.Context(), &output, statement); err != nil {
			t.Fatal(statement, err)
		}
		return output.String()
	}
	// The long texts fill more than one row group.
	run(`CREATE TABLE kinds (z int PRIMARY KEY, y text, x float8, w numeric, v date, u timestamptz, t timestamp, s bool, r int2, q int8, p real, o interval, n uuid, m json, l bytea);
		INSERT INTO kinds (z, l, v, u, t) VALUES (-1, '', 'infinity', '-infinity', 'infinity'), (-2, '\x00ff0a', '-infinity', 'infinity', NULL), (-3, '\x5c783431', NULL, NULL, NULL);
		INSERT INTO kinds VALUES (1, E' a,"b"\n', 0.1, -1234.5678, '1960-01-01', '2024-03-13 10:00:00.000001+02', '2024-03-13 10:00', true, -5, 9007199254740993, 21.3, '1 day', gen_random_uuid(), '{"a": 1}'), (2, '', 1e300, 0, NULL, NULL, NULL, false, 0, 0, 0, NULL, NULL, NULL);
		INSERT INTO kinds (z, y) SELECT n, repeat('long ', 10000) || n FROM generate_series(3, 400) n; INSERT INTO kinds (z, y) SELECT n, repeat('long ', 10000) || n FROM generate_series(401, 800) n; INSERT INTO kinds (z) VALUES (0);
		INSERT INTO readings SELECT 'p', 'l', 'd' || n % 7, 's ' || n % 3, to_timestamp(1710324000 + n / 7.0), random() FROM generate_series(1, 50000) n`)
	for table, order := range map[string]string{"kinds": "z", "readings": "ts"} {
		path, asText := filepath.Join(t.TempDir(), "export"), "COPY (SELECT * FROM "+table+" ORDER BY "+order+") TO STDOUT"
		before, file := run(asText), run("COPY "+table+" TO STDOUT (FORMAT parquet)")
		if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, source := range []string{path, "-"} {
			run("TRUNCATE " + table)
			command := exec.Command(clitest.Program(t), "import", "--url", cluster.SQLURL(0), "--table", table, source)
			command.Stdin = strings.NewReader(file)
			if output, err := command.CombinedOutput(); err != nil || run(asText) != before {
				t.Errorf("%s came back from %s as %.500q, not %.500q: %v, %s", table, source, run(asText), before, err, output)
			}
		}
	}
	for statement, code := range map[string]string{
		"COPY (SELECT 1 AS a, 2 AS a) TO STDOUT (FORMAT parquet)":     pgerrcode.DuplicateColumn,
		"COPY (SELECT 1e20::numeric) TO STDOUT (FORMAT parquet)":      pgerrcode.NumericValueOutOfRange,
		"COPY (SELECT 'NaN'::numeric) TO STDOUT (FORMAT parquet)":     pgerrcode.NumericValueOutOfRange,
		"COPY (SELECT 1) TO STDOUT (FORMAT parquet, HEADER)":          pgerrcode.SyntaxError,
		"COPY kinds FROM STDIN (FORMAT parquet)":                      pgerrcode.FeatureNotSupported,
		"COPY (SELECT 1 AS a WHERE false) TO STDOUT (FORMAT parquet)": "",
	} {
		if _, err := connection.PgConn().CopyTo(t.Context(), new(bytes.Buffer), statement); client.Code(err) != code || code == "" && err != nil {
			t.Errorf("%s gave %v", statement, err)
		}
	}
}

func TestParquetsNumbersAreNotReadInTheDialectOfItsStrings(t *testing.T) {
	cluster, path := nodetest.Start(t, 1), filepath.Join(t.TempDir(), "mixed")
	connection := cluster.Connect(0)
	var file bytes.Buffer
	_, err := connection.PgConn().CopyTo(t.Context(), &file, "COPY (SELECT now() AS ts, 1.234::float8 AS a, 2.345 AS b, '1,5' AS c) TO STDOUT (FORMAT parquet)")
	if err = errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	for mark, want := range map[string]string{"": "1.234 2.345", "comma": "1.234 2.345 1.5"} {
		output, importErr := exec.Command(clitest.Program(t), "import", "--url", cluster.SQLURL(0), "--plant=p", "--line=l", "--device=d"+mark, "--decimal="+mark, path).CombinedOutput()
		var got string
		err := connection.QueryRow(t.Context(), "SELECT string_agg(value::text, ' ' ORDER BY sensor) FROM readings WHERE device = $1", "d"+mark).Scan(&got)
		if got != want || (importErr == nil) != (mark == "comma") {
			t.Errorf("with the mark %q: %s, %v: %s", mark, got, err, output)
		}
	}
}
