package system

import (
	"math"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// sequenceState is a row of shoal.sequences. Given to setval, value and used put a sequence in that state.
type sequenceState struct {
	table    string
	column   catalog.Column
	value    int64
	used     bool
	setBacks int64
}

func sequences() *View {
	return newView(catalog.ReadRole, listSequences,
		text("name", func(s sequenceState) string { return s.column.Sequence.Name }),
		text("table_name", func(s sequenceState) string { return s.table }),
		text("column_name", func(s sequenceState) string { return s.column.Name }),
		count("last_value", func(s sequenceState) int64 { return s.value }),
		field[sequenceState]{"is_called", types.Bool, func(s sequenceState) types.Value { return types.NewBool(s.used) }},
		count("times_set_back", func(s sequenceState) int64 { return s.setBacks }),
	)
}

func listSequences(s Session) (list []sequenceState, _ error) {
	for _, table := range tablesInOrder(s.Catalog()) {
		for _, column := range table.Columns {
			if column.Sequence != nil {
				list = append(list, sequenceState{table: table.Name, column: column})
			}
		}
	}
	if len(list) > 0 && s.Catalog().CountersInDoubt {
		// A backup would keep them, without the doubt.
		return nil, sqlstate.Errorf(sqlstate.Unavailable, "the counters of sequences are not known until shoal recover has moved them past the values in use; if it has stopped, run it again")
	}
	values, err := s.Backup().Sequences(s.Context(), plan.Map(list, func(s sequenceState) *catalog.Sequence { return s.column.Sequence }))
	for i, counter := range values {
		most := min(int64(math.MaxInt64)>>(64-8*list[i].column.Type.Size()), math.MaxInt64-1)
		list[i].value, list[i].used, list[i].setBacks = min(counter.Next, most), counter.Next > most, counter.SetBacks
	}
	return list, err
}
