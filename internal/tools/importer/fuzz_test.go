package importer

import (
	"math"
	"testing"
)

func FuzzSheet(f *testing.F) {
	f.Add([]byte("title\ntime;\"a;b\"\n1.2.24 10:00:00,5;1.234,5\n1710324000;true"))
	f.Fuzz(func(t *testing.T, file []byte) {
		s, _ := findSheet(file, []headings{usualHeadings(timeColumn)}, usualHeadings(timeColumn), &Options{})
		if s != nil {
			_ = s.readRows(file[:s.wholeRows(file)], 0, &findings{}, func(line int, cells []string, written *writtenRow) error {
				written.textAt(0, cells[0])
				if len(cells) != len(s.headings) {
					t.Errorf("line %d has the cells %q under %q", line, cells, s.headings)
				}
				return nil
			})
		}
		for column := 0; s != nil && column < len(s.headings); column++ {
			cells := s.cells(column)
			numbers := newNumberReader(cells, s.delimiter, 0)
			times, _ := newTimeReader(cells, &Options{})
			for _, cell := range cells {
				if value, _ := numbers.markFor(cell, &decimalMarks{}).read(cell); math.IsNaN(value) || math.IsInf(value, 0) {
					t.Errorf("%q became %v", cell, value)
				}
				if times != nil {
					_, _ = times.read(cell)
				}
			}
		}
	})
}
