package builtin

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"shoal/internal/values/types"
)

// definition is one overload, whose signature may have pseudo-types.
type definition struct {
	Function
	// parameters holds each argument's name, or "".
	parameters []string
	// defaults belong to the last arguments.
	defaults []types.Value
	// variadic says that the last argument may be repeated.
	variadic bool
	// specialize, if set, completes a function whose code depends on its types.
	specialize func(f *Function)
	// revision is 0 for those of registry.
	revision Revision
}

// registry returns the overloads of every function and operator, by name.
var registry = sync.OnceValue(func() map[string][]*definition {
	byName := map[string][]*definition{}
	for _, d := range slices.Concat(
		comparisons(), arithmetic(), modifierFunctions(), dateArithmetic(), dateFunctions(), dateFields(), bucketFunctions(),
		mathsFunctions(), textFunctions(), quotingFunctions(), likeFunctions(), asciiLetters.functions(), arrayFunctions(), seriesFunctions(),
		frameFunctions(), vectorFunctions(), jsonFunctions(), templateFunctions(), numberTemplateFunctions(), sessionFunctions(), catalogFunctions(), idFunctions(),
		jsonbFunctions(), advisoryFunctions(), recordFunctions(), areaFunctions(), counterFunctions(), stateFunctions(), interpolatedFunctions(false), []*definition{unnestPoints()},
	) {
		byName[d.Name] = append(byName[d.Name], d)
	}
	return byName
})

// declare parses a declaration such as "pad(text, width int4, fill text=*) text" or
// "greatest(anyelement...) anyelement". The result may have a name too. The function is strict and immutable.
func declare(declaration string) *definition {
	name, rest, _ := strings.Cut(declaration, "(")
	list, result, _ := strings.Cut(rest, ") ")
	cut := strings.LastIndex(result, " ")
	d := &definition{Function: Function{Name: name, Result: mustNameType(result[cut+1:]), ResultName: result[:max(cut, 0)], Strict: true}}
	list, d.variadic = strings.CutSuffix(list, "...")
	for _, parameter := range splitList(list) {
		parameter, fallback, optional := strings.Cut(parameter, "=")
		words := strings.Fields(parameter)
		t := mustNameType(words[len(words)-1])
		d.Args, d.parameters = append(d.Args, t), append(d.parameters, strings.Join(words[:len(words)-1], ""))
		if optional {
			d.defaults = append(d.defaults, mustParseDefault(t, fallback))
		}
	}
	return d
}

func mustNameType(name string) types.Type {
	t, ok := types.Named(name)
	if !ok {
		panic("BUG: a function is declared with the unknown type " + name)
	}
	return t
}

func mustParseDefault(t types.Type, text string) types.Value {
	if text == "null" {
		return types.Null()
	}
	v, err := types.ParseText(t, text, nil)
	if err != nil {
		panic("BUG: a function is declared with a bad default: " + err.Error())
	}
	return v
}

// typed fills in a declaration's verbs with the names of types.
func typed(declaration string, ts ...types.Type) string {
	names := make([]any, len(ts))
	for i, t := range ts {
		names[i] = t.CatalogName()
	}
	return fmt.Sprintf(declaration, names...)
}

// stable marks d as depending on the Env.
func (d *definition) stable() *definition {
	d.Volatility = Stable
	return d
}

// stableFor is stable if t is read in the session's time zone.
func (d *definition) stableFor(t types.Type) *definition {
	if t == types.Timestamptz {
		return d.stable()
	}
	return d
}

// takingNulls marks d as not strict.
func (d *definition) takingNulls() *definition {
	d.Strict = false
	return d
}

// alias returns d under another name.
func (d *definition) alias(name string) *definition {
	renamed := *d
	renamed.Name = name
	return &renamed
}

// positions returns the parameter that each of a call's count arguments goes to,
// and whether the call fits d. The last len(names) arguments are named.
func (d *definition) positions(count int, names []string) ([]int, bool) {
	if len(names) > count || count > len(d.Args) && (!d.variadic || len(names) > 0) {
		return nil, false
	}
	var positions []int
	for i := range count - len(names) {
		positions = append(positions, min(i, len(d.Args)-1))
	}
	for _, name := range names {
		position := slices.Index(d.parameters, name)
		if position < 0 || slices.Contains(positions, position) {
			return nil, false
		}
		positions = append(positions, position)
	}
	for required := range len(d.Args) - len(d.defaults) {
		if !slices.Contains(positions, required) {
			return nil, false
		}
	}
	return positions, true
}

// arrange returns the declared types in the order of a call, if that fits d.
func (d *definition) arrange(count int, names []string) ([]types.Type, bool) {
	positions, ok := d.positions(count, names)
	declared := make([]types.Type, len(positions))
	for i, position := range positions {
		declared[i] = d.Args[position]
	}
	return declared, ok
}

// instantiate returns d for a call that fits it.
func (d *definition) instantiate(signature Signature, names []string) *Function {
	f := d.Function
	f.ID, f.Args, f.Result = formatID(f.Name, signature.Args, names), signature.Args, signature.Result
	if d.specialize != nil {
		d.specialize(&f)
	}
	positions, _ := d.positions(len(f.Args), names)
	for _, position := range positions {
		f.named = append(f.named, d.parameters[position])
	}
	if len(names) == 0 && len(f.Args) >= len(d.Args) {
		return &f
	}
	complete := func(args []types.Value) []types.Value {
		all := make([]types.Value, len(d.Args))
		copy(all[len(all)-len(d.defaults):], d.defaults)
		for i, position := range positions {
			all[position] = args[i]
		}
		return all
	}
	inner := f
	f.vector, f.grid = nil, nil
	f.reordered = len(positions) > 1 && (positions[0] != 0 || positions[1] != 1)
	if inner.set != nil {
		f.set = func(env *Env, args []types.Value, emit func(types.Value) error) error {
			return inner.set(env, complete(args), emit)
		}
		return &f
	}
	f.row = func(env *Env, args []types.Value) (types.Value, error) { return inner.row(env, complete(args)) }
	if inner.grid != nil && positions[1] == 1 {
		f.grid = func(env *Env, args []types.Value) (grid, error) { return inner.grid(env, complete(args)) }
		f.vector = gridKernel(f.grid)
	}
	return &f
}
