package bind

import (
	"maps"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Evaluate returns the one value of a query that reads no table, in the session that makes a definition.
type Evaluate func(plan.Node) (types.Value, error)

// quotedLiteral is a string in a definition, and the functions that read it as its types.
type quotedLiteral struct {
	text   types.Value
	inputs []*builtin.Function
}

// noteLiteral records a reading of a string, if a definition is being bound.
func (b *binder) noteLiteral(p *pending, input *builtin.Function) {
	if b.onString != nil {
		b.onString(p.at, p.Value.Text(), input.Result)
	}
	if b.quoted == nil || b.stored || p.at == nowhere {
		return
	}
	if known := b.quoted[p.at].inputs; !slices.Contains(known, input) {
		b.quoted[p.at] = quotedLiteral{p.Value, append(known, input)}
	}
}

// keptText returns the text under which a definition is kept. As in PostgreSQL, a time that is written in it
// is fixed now: one with no zone gets its offset, and 'today' its date.
func (b *binder) keptText(excerpt parse.Excerpt, evaluate Evaluate) string {
	values := map[int32]string{}
	for _, at := range slices.Sorted(maps.Keys(b.quoted)) {
		literal := b.quoted[at]
		read := func(input *builtin.Function, text types.Value) (types.Value, error) {
			value := &plan.Call{Func: input, Args: []plan.Expr{plan.Const{Value: text, Type: types.Unknown}}, Type: input.Result}
			return evaluate(b.oneValue(b.coerce(at, value, types.Text, builtin.Explicit)))
		}
		if !slices.ContainsFunc(literal.inputs, func(input *builtin.Function) bool { return dependsOnSession(input, literal.text) }) {
			continue
		}
		spellings := plan.Map(literal.inputs, func(input *builtin.Function) types.Value {
			text, err := read(input, literal.text)
			b.check(at, err)
			return text
		})
		// One spelling must give each type its value, in any session.
		chosen := slices.IndexFunc(spellings, func(spelling types.Value) bool {
			for i, input := range literal.inputs {
				if again, err := read(input, spelling); err != nil || again != spellings[i] || dependsOnSession(input, spelling) {
					return false
				}
			}
			return true
		})
		if chosen < 0 {
			b.refuse(at, "keeping a literal that is read both as a time in the session's zone and as another type")
		}
		values[at] = spellings[chosen].Text()
	}
	return excerpt.Text(values)
}

// dependsOnSession reports whether a literal is a time that differs by the zone or the moment in which it is read.
func dependsOnSession(input *builtin.Function, text types.Value) bool {
	if !holdsTimes(input.Result) {
		return false
	}
	zone, _ := types.LoadZone("UTC+5") // An offset needs no database.
	here, _ := input.Call(&builtin.Env{}, []types.Value{text})
	there, err := input.Call(&builtin.Env{Zone: zone, Now: 50 * types.Hour}, []types.Value{text})
	return err == nil && here != there
}

func holdsTimes(t types.Type) bool {
	return t.Category() == types.DateTimeCategory || t.Elem().Category() == types.DateTimeCategory
}

func (b *binder) oneValue(e plan.Expr) plan.Node {
	return &plan.Values{Columns: []plan.Column{b.newColumn(e.ResultType())}, Rows: [][]plan.Expr{{e}}}
}
