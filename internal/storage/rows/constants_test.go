package rows

import (
	"slices"
	"testing"

	"shoal/internal/values/types"
)

func TestTablesShareOnlyTheirConstantColumns(t *testing.T) {
	var c constants
	build := func(count int, last string) []string {
		texts := append(slices.Repeat([]string{"p01"}, count-1), last)
		table := &Table{}
		table.Columns = []types.Vector{{Kind: types.KindText, Strings: slices.Clone(texts)}}
		c.share(table)
		if !slices.Equal(table.Columns[0].Strings, texts) {
			t.Fatalf("%v became %v", texts, table.Columns[0].Strings)
		}
		return table.Columns[0].Strings
	}
	build(20, "p01")
	long, short, mixed := build(200, "p01"), build(100, "p01"), build(100, "p02")
	if &short[0] != &long[0] || &mixed[0] == &long[0] || cap(short) != len(short) {
		t.Error("the constant columns should share one list, with no room to append into it")
	}
}
