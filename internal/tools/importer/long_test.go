package importer_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"shoal/internal/server/lineproto"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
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

func inBatches(t *testing.T, cluster *nodetest.Cluster, options importer.Options, readings, bytes int) *importer.Importer {
	t.Helper()
	options.Precision = lineproto.Precision(time.Second)
	loader, err := importer.New(t.Context(), client.Target{cluster.SQLURL(0)}, options)
	if err != nil {
		t.Fatal(err)
	}
	loader.HoldAtMost(readings, bytes)
	return loader
}

func TestAFileOfSeveralBatchesIsCheckedBeforeAnyIsSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	const header = "time;v;quality;note\n"
	for name, c := range map[string]struct {
		file    string
		readErr error
		// sum is of what is saved, and cause is in the error or the problems.
		sum, cause string
	}{
		"contradicted mark": {header + "1600000000;1.5;;\n1600000001;1.234;;\n" + long("%d;0;;%s\n") + "1710324000;1,5;;\n", io.EOF, "", "--decimal"},
		"late quality code": {header + long("%d;1;0;%s\n") + "1710324000;1;192;\n", io.EOF, "", "--quality-codes"},
		"another header":    {header + long("%d;1;;%s\n") + "time;w;v\n1710324000;1;2\n", io.EOF, "", "another header"},
		"late proof":        {header + strings.Replace(long("%d;0;;%s\n"), "1700002000;0", "1700002000;1,250", 1) + "1710324000;1,5;;\n", io.EOF, "2.75", "<nil> []"},
		"late bad row":      {header + long("%d;1;;%s\n") + "soon;1;;\n", io.EOF, "20000", `<nil> [file, line 20002: "soon" is not a time]`},
		"cut short":         {header + long("%d;1;;%s\n"), errors.New("no more"), "20000", "after line 20001: no more"},
	} {
		loader := inBatches(t, cluster, forDevice(name), 100, math.MaxInt)
		loadErr := loader.Load(t.Context(), "file", io.MultiReader(strings.NewReader(c.file), iotest.ErrReader(c.readErr)))
		report, err := loader.Finish(t.Context())
		sum := column(t, connection, "SELECT coalesce(sum(value)::text, '') FROM readings WHERE device = $1", name)
		if err != nil || sum != c.sum || !strings.Contains(fmt.Sprint(loadErr, report.Problems), c.cause) {
			t.Errorf("%s: saved the sum %q: %+v, %v, %v", name, sum, report, loadErr, err)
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
		importing := func(file string, batch int) (string, error) {
			loader := inBatches(t, cluster, forDevice(form), batch, math.MaxInt)
			loadErr := loader.Load(t.Context(), "file", strings.NewReader(file))
			_, err := loader.Finish(t.Context())
			const counts = "SELECT (SELECT count(*) FROM readings WHERE device = $1) || ' ' || (SELECT count(*) FROM rejected_readings WHERE device = $1)"
			return column(t, connection, counts, form), errors.Join(loadErr, err)
		}
		for _, damaged := range []string{strings.NewReplacer("1700000005;1", "1700000005;3", "v=1 1700000005", "v=3 1700000005").Replace(intact), intact[:len(intact)-100]} {
			for _, batch := range []int{100, math.MaxInt} {
				if got, err := importing(damaged, batch); got != "0 0" || !strings.Contains(fmt.Sprint(err), "none of it was saved") {
					t.Fatalf("%s in batches of %d left %s: %v", form, batch, got, err)
				}
			}
		}
		// What follows a stream that has passed its check costs nothing.
		if got, err := importing(intact+strings.Repeat("\x00", 512), 100); !strings.HasPrefix(got, fmt.Sprint(longRows, " ")) {
			t.Errorf("%s left %s: %v", form, got, err)
		}
	}
}

func TestBytesAfterAWholeGzipFileCostNoReading(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	zip := func(text string) string {
		var zipped bytes.Buffer
		writer := gzip.NewWriter(&zipped)
		if _, err := io.WriteString(writer, text); errors.Join(err, writer.Close()) != nil {
			t.Fatal(err)
		}
		return zipped.String()
	}
	short, next := zip("time;v\n1700000001;1\n1700000002;1"), zip("5\n")
	for i, c := range []struct {
		file, problem string
		saved         int64
	}{
		{zip("time;v;note\n"+long("%d;1;%s\n")) + "\n", "follow the end", longRows},
		{short + next + "\x00\x00\x00\x00", "follow the end", 2},
		{short + zip("") + next, "<nil>", 2},
		// The last line may go on in a stream whose start is damaged or cut short.
		{short + "x" + next[1:], "follow the end", 1},
		{short + next[:1], "unexpected EOF", 0},
		{short + next[:5], "unexpected EOF", 0},
	} {
		if report, err := load(t, cluster, c.file, forDevice(fmt.Sprint(i))); report.Saved != c.saved || !strings.Contains(fmt.Sprint(err), c.problem) {
			t.Errorf("file %d: %+v, %v", i, report, err)
		}
	}
}

func TestLongTextsFillABatchBeforeTheirNumberDoes(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for name, tags := range map[string]string{"good": "", "bad": ",quality=Bad"} {
		loader := inBatches(t, cluster, forDevice(name), math.MaxInt, 1<<20)
		if err := loader.Load(t.Context(), "file", strings.NewReader(long("readings,plant=p,line=l,device="+name+tags+" note=%[2]q %[1]d\n"))); err != nil {
			t.Fatal(err)
		}
		if held := loader.Held(); held > longRows/4 {
			t.Errorf("%s: %d readings are held", name, held)
		}
		if report, err := loader.Finish(t.Context()); err != nil || report.Saved+report.Rejected != longRows*int64(1+strings.Count(tags, "quality")) {
			t.Errorf("%s: got %+v, %v", name, report, err)
		}
	}
}
