package importer_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
)

func TestRowsThatReferToLaterOnesOfTheirTableAreSaved(t *testing.T) {
	t.Parallel()
	const header = "id,parent\n"
	long := header
	for id := 1; id <= 6000; id++ {
		long += fmt.Sprintf("%d,%d\n", id, min(id+5000, 6000))
	}
	cluster := start(t)
	connection := cluster.Connect(0)
	for name, each := range map[string]struct {
		files []string
		// want is how many rows are saved, and refused lists the lines that are not.
		want    int64
		refused []int
	}{
		"long":      {[]string{long}, 6000, nil},
		"files":     {[]string{header + "1,2\n", "parent,id\n,2\n"}, 2, nil},
		"duplicate": {[]string{header + "1,4\n2,4\n1,\n3,1\n4,\n"}, 4, []int{4}},
		"cycle":     {[]string{header + "1,3\n4,9\n2,1\n5,2\n3,2\n"}, 4, []int{3}},
	} {
		if _, err := connection.Exec(t.Context(), fmt.Sprintf("CREATE TABLE %s (id bigint PRIMARY KEY, parent int REFERENCES %[1]s)", name)); err != nil {
			t.Fatal(err)
		}
		var files []io.Reader
		for _, file := range each.files {
			files = append(files, strings.NewReader(file))
		}
		report, err := loadAll(t, cluster, importer.Options{Table: name}, 1<<20, files...)
		if err != nil || report.Saved != each.want || column(t, connection, "SELECT count(*)::text FROM "+name) != fmt.Sprint(each.want) || len(report.Problems) != len(each.refused) {
			t.Fatalf("%s: got %+v, %v", name, report, err)
		}
		for i, line := range each.refused {
			if !strings.Contains(report.Problems[i], fmt.Sprintf("line %d:", line)) {
				t.Errorf("%s: got %q", name, report.Problems)
			}
		}
	}
}
