package builtin

import "shoal/internal/values/types"

// A set-returning function has one column. One that needs more returns records, each an array of values of
// any types. Only FROM may call it, where each field becomes a column, so no record is ever shown or sent.

// Field is a column of a function that returns records.
type Field struct {
	Name string
	Type types.Type
}

// FieldName returns the name of the function that takes a field of the given type from a record, by its position from 1.
func FieldName(t types.Type) string { return FieldPrefix + "as_" + t.CatalogName() }

// rowsOf defines a function that returns records.
func rowsOf(call, fields string, rows func(env *Env, args []types.Value, emit func(...types.Value) error) error) *definition {
	d := setOf(call+" record", func(env *Env, args []types.Value, emit func(types.Value) error) error {
		return rows(env, args, func(fields ...types.Value) error { return emit(types.NewArray(fields)) })
	})
	columns := declare("(" + fields + ") record")
	for i, t := range columns.Args {
		d.Fields = append(d.Fields, Field{columns.parameters[i], t})
	}
	return d
}

func recordFunctions() (all []*definition) {
	for _, t := range []types.Type{types.Text, types.Float8, types.Timestamptz, types.Interval} {
		all = append(all, rowwise(FieldName(t)+typed("(record, int4) %s", t), func(_ *Env, args []types.Value) (types.Value, error) {
			return element(args[0], args[1].Int()), nil
		}))
	}
	return all
}
