package difftest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A file of queries has one on each line, continued on the indented lines below it.
// What follows referenceMark is the same question in SQL that PostgreSQL can run,
// and what follows argumentsMark is the values of its parameters.
var queryText = regexp.MustCompile(`(?m)^[A-Za-z(].*(?:\n +.*)*`)

const (
	referenceMark = "-- in PostgreSQL:"
	argumentsMark = " -- with "
)

func readQueries(t testing.TB, path string) (queries []query) {
	content, err := os.ReadFile(path)
	must(t, err)
	lines := strings.Split(string(content), "\n")
	for _, span := range queryText.FindAllIndex(content, -1) {
		text, reference, _ := strings.Cut(string(content[span[0]:span[1]]), referenceMark)
		text, arguments, _ := strings.Cut(text, argumentsMark)
		line := 1 + strings.Count(string(content[:span[0]]), "\n")
		origin := fmt.Sprintf("%s:%d", filepath.Base(path), line)
		if title, ok := strings.CutPrefix(lines[max(line-2, 0)], "-- "); ok {
			origin += " " + title
		}
		queries = append(queries, query{origin: origin, text: text, reference: reference, arguments: arguments})
	}
	return queries
}

// writtenQueries returns each single statement twice, the second time in binary.
func writtenQueries(t testing.TB) []query {
	paths, err := filepath.Glob("testdata/queries/*.sql")
	must(t, err)
	queries := cookbookQueries(t)
	for _, path := range paths {
		queries = append(queries, readQueries(t, path)...)
	}
	for _, q := range queries {
		if !q.isScript() {
			q.origin, q.binary = q.origin+" in binary", true
			queries = append(queries, q)
		}
	}
	return queries
}

var cookbookExample = regexp.MustCompile("(?s)```sql\n(.*?);\n```")

// cookbookQueries returns the cookbook's examples, as if they were
// asked at the end of the data.
func cookbookQueries(t testing.TB) (queries []query) {
	page, err := os.ReadFile("../../../docs/use/cookbook.md")
	must(t, err)
	gapFill, err := os.ReadFile("testdata/gap_fill.sql")
	must(t, err)
	atEnd := strings.NewReplacer("now()", "timestamptz '"+dataEnd.Format(timestampLayout)+"'")
	for _, section := range strings.Split(string(page), "\n## ")[1:] {
		heading, _, _ := strings.Cut(section, "\n")
		examples := cookbookExample.FindAllStringSubmatch(section, -1)
		if examples == nil {
			t.Fatalf("the cookbook has no example under %q", heading)
		}
		for _, example := range examples {
			q := query{origin: heading, text: atEnd.Replace(example[1])}
			if strings.Contains(q.text, "time_bucket_gapfill") {
				q.reference = atEnd.Replace(string(gapFill))
			}
			queries = append(queries, q)
		}
	}
	return queries
}
