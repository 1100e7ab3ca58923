package exec

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// agreement holds the first result that a run has had for each group of one aggregate call.
type agreement struct {
	groups  *column.Table
	results types.Vector
	epoch   uint64
	held    account
}

// agreed is the evaluator for plan.Agreed.
type agreed struct {
	x *execution
	*agreement
	result operand
	keys   operands
	out    types.Vector
}

func (b builder) agreed(e *plan.Call, from source) operand {
	// The name is a key too, so that there is one without groups.
	name, result, keys := e.Args[1].(plan.Const), e.Args[0], e.Args[1:]
	if b.x.agreements == nil {
		b.x.agreements = map[int64]*agreement{}
	}
	shared := b.x.agreements[name.Value.Int()]
	if shared == nil {
		shared = &agreement{groups: tableFor(keys), results: *newVector(e.Type)}
		b.x.agreements[name.Value.Int()] = shared
	}
	return operand{&agreed{x: b.x, agreement: shared, result: b.expr(result, from), keys: b.keys(keys, from), out: *newVector(e.Type)}, perRow}
}

func (a *agreed) eval(r rows) (*types.Vector, error) {
	if a.epoch != a.x.epoch {
		a.epoch = a.x.epoch
		a.groups.Reset()
		column.Truncate(&a.results)
	}
	results, err := a.result.eval(r)
	if err != nil {
		return nil, err
	}
	keys, err := a.keys.eval(r)
	if err != nil {
		return nil, err
	}
	if err := a.x.paceKeys(keys...); err != nil {
		return nil, err
	}
	known := a.groups.Len()
	numbers := a.groups.Add(keys, r.n)
	for row, number := range numbers {
		if int(number) == known {
			a.results.Append(results.Get(row))
			known++
		}
	}
	column.Truncate(&a.out)
	column.Append(&a.out, &a.results, numbers)
	return &a.out, a.x.charge(&a.held, a.groups.Footprint()+column.Footprint(&a.results))
}
