package builtin

import "shoal/internal/values/types"

// setOf defines a set-returning function.
func setOf(declaration string, set setFunc) *definition {
	d := declare(declaration)
	d.set = set
	return d
}

// unnested defines a function that returns the elements of the array that row does.
func unnested(declaration string, row rowFunc) *definition {
	return setOf(declaration, func(env *Env, args []types.Value, emit func(types.Value) error) error {
		array, err := row(env, args)
		if err != nil {
			return err
		}
		for _, elem := range array.Elements() {
			if err := emit(elem); err != nil {
				return err
			}
		}
		return nil
	})
}

func seriesFunctions() []*definition {
	nextInt := func(_ *Env, n, step types.Value) (types.Value, error) {
		sum, ok := types.AddInts(n.Int(), step.Int())
		return optional(types.NewInt(sum), ok), nil
	}
	integers := series(types.NewInt(0), nextInt)
	decimals := series(types.NewNumeric(whole(0)), func(_ *Env, n, step types.Value) (types.Value, error) {
		sum, err := n.Numeric().Add(step.Numeric())
		return types.NewNumeric(sum), err
	})
	all := []*definition{
		unnested("unnest(anyarray) anyelement", func(_ *Env, args []types.Value) (types.Value, error) { return args[0], nil }),
		setOf("generate_series(int4, int4, int4=1) int4", integers),
		setOf("generate_series(int8, int8, int8=1) int8", integers),
		setOf("generate_series(numeric, numeric, numeric=1) numeric", func(env *Env, args []types.Value, emit func(types.Value) error) error {
			for _, arg := range args {
				if !arg.Numeric().IsFinite() {
					return invalidParameter("the bounds and step of a series must be finite")
				}
			}
			return decimals(env, args, emit)
		}),
		setOf("generate_subscripts(anyarray, int4) int4", func(env *Env, args []types.Value, emit func(types.Value) error) error {
			if args[1].Int() != 1 {
				return nil
			}
			return integers(env, []types.Value{types.NewInt(1), types.NewInt(int64(args[0].Len())), types.NewInt(1)}, emit)
		}),
	}
	for _, t := range timestampTypes {
		next := func(env *Env, instant, step types.Value) (types.Value, error) {
			micros, err := types.AddToTimestamp(instant.Int(), step.Interval(), env.zoneOf(t))
			return types.NewTimestamp(micros), err
		}
		all = append(all, setOf(typed("generate_series(%s, %[1]s, interval) %[1]s", t), series(types.NewInterval(types.Duration{}), next)).stableFor(t))
	}
	return all
}

// series steps from its first argument to its second by its third. next returns
// NULL if there is no next value.
func series(zeroStep types.Value, next func(env *Env, current, step types.Value) (types.Value, error)) setFunc {
	return func(env *Env, args []types.Value, emit func(types.Value) error) (err error) {
		current, stop, step := args[0], args[1], args[2]
		direction := types.Compare(step, zeroStep)
		if direction == 0 {
			return invalidParameter("step size cannot equal zero")
		}
		for err == nil && !current.IsNull() && types.Compare(current, stop) != direction {
			err = emit(current)
			if err == nil {
				current, err = next(env, current, step)
			}
		}
		return err
	}
}
