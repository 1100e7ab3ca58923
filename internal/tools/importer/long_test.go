package importer_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"shoal/internal/server/node/nodetest"
)

// longRows is how many rows of a KiB are more than is ever decoded at once.
const longRows = 20_000

// long returns rows that have a Unix time in place of %d, and a KiB of words in place of %s.
func long(row string) string {
	var rows strings.Builder
	for n := range longRows {
		fmt.Fprintf(&rows, row, 1_700_000_000+n, fmt.Sprint(strings.Repeat("word ", 200), n))
	}
	return rows.String()
}

func TestALongFileIsCheckedBeforeAnyIsSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	const header = "time;v;quality;note\n"
	for name, c := range map[string]struct {
		file    string
		readErr error
		// sum is of what is saved, and cause is in the error or the problems.
		sum, cause string
	}{
		"late mark":         {header + long("%d;0;;%s\n") + "1710324000;1,234;;\n", io.EOF, "", "--decimal"},
		"late quality code": {header + long("%d;1;0;%s\n") + "1710324000;1;192;\n", io.EOF, "", "--quality-codes"},
		"another header":    {header + long("%d;1;;%s\n") + "time;w;v\n1710324000;1;2\n", io.EOF, "", "another header"},
		"late bad row":      {header + long("%d;1;;%s\n") + "soon;1;;\n1710324000;1;;\n", io.EOF, "", `line 20002: "soon" is not a time`},
		"footer":            {header + long("%d;1;;%s\n") + "Total;1;;\n", io.EOF, "20000", `<nil> [file, line 20002: "Total" is not a time]`},
		"cut short":         {header + long("%d;1;;%s\n"), errors.New("no more"), "", "no more"},
	} {
		report, err := loadAll(t, cluster, forDevice(name), 1000, io.MultiReader(strings.NewReader(c.file), iotest.ErrReader(c.readErr)))
		sum := column(t, connection, "SELECT coalesce(sum(value)::text, '') FROM readings WHERE device = $1", name)
		if sum != c.sum || !strings.Contains(fmt.Sprint(err, report.Problems), c.cause) {
			t.Errorf("%s: saved the sum %q: %+v, %v", name, sum, report, err)
		}
	}
}

func TestNothingIsSavedOfAGzipFileThatFailsItsCheck(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	for form, text := range map[string]string{
		"csv":   "time;v;note\n" + long("%d;1;%s\n"),
		"lines": "readings,plant=p,line=l,device=lines,quality=Bad w=1 1700000000\n" + long("readings,plant=p,line=l,device=lines v=1 %d\n# %s\n"),
	} {
		var zipped bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&zipped, gzip.NoCompression)
		if _, err := io.WriteString(writer, text); errors.Join(err, writer.Close()) != nil {
			t.Fatal(err)
		}
		intact := zipped.String()
		importing := func(file string) (string, error) {
			_, err := loadAll(t, cluster, forDevice(form), 1000, strings.NewReader(file))
			const counts = "SELECT (SELECT count(*) FROM readings WHERE device = $1) || ' ' || (SELECT count(*) FROM rejected_readings WHERE device = $1)"
			return column(t, connection, counts, form), err
		}
		for _, damaged := range []string{strings.NewReplacer("1700000005;1", "1700000005;3", "v=1 1700000005", "v=3 1700000005").Replace(intact), intact[:len(intact)-100], intact + "x"} {
			if got, err := importing(damaged); got != "0 0" || !strings.Contains(fmt.Sprint(err), "cannot be read") {
				t.Fatalf("%s left %s: %v", form, got, err)
			}
		}
		if got, err := importing(intact); !strings.HasPrefix(got, fmt.Sprint(longRows, " ")) {
			t.Errorf("%s left %s: %v", form, got, err)
		}
	}
}

func TestFilesInAnyOrderAreSortedThroughTheSpool(t *testing.T) {
	cluster, options := nodetest.Start(t, 1), forDevice("d")
	inZone("Europe/Berlin")(&options)
	var files []io.Reader
	// Each has a day of minutes, newest first, and the clocks go back on the second.
	berlin, _ := time.LoadLocation("Europe/Berlin")
	for day := range 3 {
		file := "time,v,state\n"
		for minute := range 1440 {
			at := time.Date(2024, 10, 29-day, 0, -minute, 0, 0, time.UTC)
			file += fmt.Sprintf("%s,%d,on\n", at.In(berlin).Format(time.DateTime), at.Unix())
		}
		files = append(files, strings.NewReader(file))
	}
	report, err := loadAll(t, cluster, options, 1000, files...)
	right := column(t, cluster.Connect(0), "SELECT count(*)::text FROM readings WHERE extract(epoch FROM ts) = value")
	if err != nil || report.Saved != 6*1440 || right != fmt.Sprint(3*1440) {
		t.Errorf("%s are right: %+v, %v", right, report, err)
	}
}

func TestLongTextsGoToTheSpool(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for name, tags := range map[string]string{"good": "", "bad": ",quality=Bad"} {
		file := long("readings,plant=p,line=l,device=" + name + tags + " note=%[2]q %[1]d\n")
		if report, err := loadAll(t, cluster, forDevice(name), 1<<20, strings.NewReader(file)); err != nil || report.Saved+report.Rejected != longRows {
			t.Errorf("%s: got %+v, %v", name, report, err)
		}
	}
}
