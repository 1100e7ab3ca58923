package rules_test

import (
	"fmt"
	"testing"

	"shoal/internal/sql/rules"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func TestALookupOfManyDevicesKeysSeeksLittleMoreThanItsRows(t *testing.T) {
	const devices, count = 1000, 100_000
	table := &catalog.Table{Kind: catalog.RowTable, PrimaryKey: []int{0, 1, 2, 3}}
	var rows [][]types.Value
	for id := range int64(count) {
		rows = append(rows, []types.Value{types.NewText("p"), types.NewText("l"), types.NewText(fmt.Sprint(id % devices)), types.NewInt(id)})
	}
	seeks, found := 0, 0
	for args := range rules.Lookups(table, rows) {
		for _, device := range args[2].Elements() {
			for _, id := range args[3].Elements() {
				if seeks++; types.Equal(device, rows[id.Int()][2]) {
					found++
				}
			}
		}
		if seeks > 10*count {
			t.Fatalf("%d seeks have found %d rows", seeks, found)
		}
	}
	if found != count {
		t.Errorf("%d rows are found", found)
	}
}
