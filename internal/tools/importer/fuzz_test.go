package importer

import (
	"math"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
	"shoal/internal/values/types"
)

func FuzzSheet(f *testing.F) {
	f.Add("title\ntime;\"a;b\"\n1.2.24 10:00:00,5;1.234,5\n1710324000;true")
	f.Add("#,Date,Time,ms,AM/PM,Tag,Value,Status\n1,2024-03-13,1899-12-30 02:00:00,5,PM,a,1,Bad\n")
	f.Add("Year,Month,Day,Hour,Min,a,a Quality\n,,,,,bar,\n2024,3,13,10,15,1,192\n")
	var columns []pgconn.FieldDescription
	for _, name := range strings.Fields("plant line device sensor ts value") {
		columns = append(columns, pgconn.FieldDescription{Name: name})
	}
	f.Fuzz(func(t *testing.T, file string) {
		o := &Options{Table: "readings", Zone: types.FixedZone(0), Constants: map[string]string{"plant": "p", "line": "l", "device": "d"}}
		header := findHeader(file, o, func(rows []*row) *candidate { return o.headerOfReadings(rows, "") })
		if header == nil {
			return
		}
		im := &Importer{series: map[string]*series{}, heldBytes: math.MaxInt, definitions: []client.Definition{{Kind: client.TextTable, Name: "text_readings"}}}
		s := newSheet(file, header, o, columns)
		if whole := s.wholeRows([]byte(file)); whole > 0 && file[whole-1] != '\n' {
			t.Errorf("the whole rows end at %d", whole)
		}
		_ = im.loadReadings(t.Context(), s, strings.NewReader(file))
	})
}
