package rules

import (
	"iter"
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// FixedKeyParts is how many leading columns of the key are the same in one run of bind.Lookup.
func FixedKeyParts(table *catalog.Table) int {
	if table.Kind == catalog.GlobalTable {
		return 0
	}
	return catalog.DeviceKeyLength - 1
}

// Each device of a run is searched for all the run's keys. So a run has the entries of up to devicesPerLookup,
// or as many devices of rows as take seeksPerLookup, which cost about as much as several rounds.
const devicesPerLookup, seeksPerLookup = 8, 4096

// Lookups yields the arguments of the runs of bind.Lookup that find the keys of some rows.
func Lookups(table *catalog.Table, rows [][]types.Value) iter.Seq[[]types.Value] {
	type group struct {
		line    [catalog.DeviceKeyLength - 1]types.Value
		devices byte
	}
	fixed, groups := FixedKeyParts(table), map[group][][]types.Value{}
	for _, row := range rows {
		var g group
		for i := range fixed {
			g.line[i] = row[table.PrimaryKey[i]]
		}
		if table.IsEntries && fixed > 0 && len(rows) > devicesPerLookup {
			g.devices = row[table.DigestColumn()].Text()[0] / devicesPerLookup
		}
		groups[g] = append(groups[g], row)
	}
	return func(yield func([]types.Value) bool) {
		for g, rows := range groups {
			for _, run := range runsOf(table, rows) {
				if !yield(append(slices.Clone(g.line[:fixed]), candidates(run, table.PrimaryKey[fixed:])...)) {
					return
				}
			}
		}
	}
}

// runsOf sorts some rows of one line, and cuts them between devices.
func runsOf(table *catalog.Table, rows [][]types.Value) (runs [][][]types.Value) {
	hasRowKeys := table.Kind != catalog.GlobalTable && len(table.PrimaryKey) > catalog.DeviceKeyLength
	if !hasRowKeys || table.IsEntries || len(rows)*len(rows) <= seeksPerLookup {
		return append(runs, rows)
	}
	device := table.PrimaryKey[catalog.DeviceKeyLength-1]
	slices.SortFunc(rows, func(a, b []types.Value) int { return types.Compare(a[device], b[device]) })
	start, devices := 0, 0
	for from, to := 0, 0; from < len(rows); from = to {
		for to < len(rows) && types.Equal(rows[to][device], rows[from][device]) {
			to++
		}
		if devices++; devices > 1 && devices*(to-start) > seeksPerLookup {
			runs, start, devices = append(runs, rows[start:from]), from, 1
		}
	}
	return append(runs, rows[start:])
}

// candidates returns, for each of some columns, an array of the distinct values that rows have there.
func candidates(rows [][]types.Value, positions []int) []types.Value {
	return plan.Map(positions, func(position int) types.Value {
		values := plan.Map(rows, func(row []types.Value) types.Value { return row[position] })
		if len(values) > 0 && values[0].Kind() == types.KindArray {
			return types.Null()
		}
		slices.SortFunc(values, types.Compare)
		return types.NewArray(slices.CompactFunc(values, types.Equal))
	})
}
