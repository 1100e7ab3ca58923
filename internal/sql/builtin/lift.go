package builtin

import "shoal/internal/values/types"

// This file turns plain Go functions into definitions. The number in a name counts
// the arguments. A pure function cannot fail, a try function can, and an env
// function also takes the Env. A function of one or two arguments gets a loop over
// vectors as well, unless it returns a string or an array.

// native is the Go types in which functions take and return values. int64 stands
// for every kind that is one integer.
type native interface {
	bool | int64 | float64 | string | types.Decimal | types.Duration | types.Value
}

// carrier converts between a native type and values.
type carrier[T native] struct {
	get func(types.Value) T
	put func(T) types.Value
	// at reads a row of a vector. store writes one, and is nil if a T can be large.
	at    func(v *types.Vector, row int) T
	store func(v *types.Vector, row int, result T)
}

func carrierOf[T native](t types.Type) carrier[T] {
	var c any
	switch any(*new(T)).(type) {
	case bool:
		c = carrier[bool]{types.Value.Bool, types.NewBool,
			func(v *types.Vector, row int) bool { return v.Ints[row] != 0 },
			func(v *types.Vector, row int, b bool) { v.Ints[row] = types.NewBool(b).Int() }}
	case int64:
		kind := t.Kind()
		c = carrier[int64]{types.Value.Int, func(n int64) types.Value { return types.NewInteger(kind, n) },
			func(v *types.Vector, row int) int64 { return v.Ints[row] },
			func(v *types.Vector, row int, n int64) { v.Ints[row] = n }}
	case float64:
		c = carrier[float64]{types.Value.Float, types.NewFloat,
			func(v *types.Vector, row int) float64 { return v.Floats[row] },
			func(v *types.Vector, row int, f float64) { v.Floats[row] = f }}
	case string:
		c = carrier[string]{types.Value.Text, types.NewText, func(v *types.Vector, row int) string { return v.Strings[row] }, nil}
	case types.Decimal:
		c = carrier[types.Decimal]{types.Value.Numeric, types.NewNumeric,
			func(v *types.Vector, row int) types.Decimal { return v.Values[row].Numeric() },
			func(v *types.Vector, row int, d types.Decimal) { v.Values[row] = types.NewNumeric(d) }}
	case types.Duration:
		c = carrier[types.Duration]{types.Value.Interval, types.NewInterval,
			func(v *types.Vector, row int) types.Duration { return v.Values[row].Interval() },
			func(v *types.Vector, row int, d types.Duration) { v.Values[row] = types.NewInterval(d) }}
	default:
		values := carrier[types.Value]{get: same[types.Value], put: same[types.Value], at: (*types.Vector).Get}
		if kind := t.Kind(); kind != types.KindText && kind != types.KindArray && kind != types.KindNull {
			values.store = (*types.Vector).Set
		}
		c = values
	}
	return c.(carrier[T])
}

// listOf returns a vector's own list, if that is of int64 or float64 and so is T.
func listOf[T native](v *types.Vector) []T {
	if list, ok := any(&v.Ints).(*[]T); ok {
		return *list
	}
	if list, ok := any(&v.Floats).(*[]T); ok {
		return *list
	}
	return nil
}

func same[T any](v T) T { return v }

// rowwise defines a function that takes its arguments as values.
func rowwise(declaration string, row rowFunc) *definition {
	d := declare(declaration)
	d.row = row
	return d
}

func env0[R native](declaration string, f func(*Env) R) *definition {
	return tryEnv0(declaration, func(env *Env) (R, error) { return f(env), nil })
}

func tryEnv0[R native](declaration string, f func(*Env) (R, error)) *definition {
	d := declare(declaration)
	result := carrierOf[R](d.Result)
	d.row = func(env *Env, _ []types.Value) (types.Value, error) {
		value, err := f(env)
		return result.put(value), err
	}
	return d
}

func env1[A, R native](declaration string, f func(*Env, A) (R, error)) *definition {
	d := declare(declaration)
	lift1(&d.Function, f)
	return d
}

// lift1 gives a function of one argument its code.
func lift1[A, R native](function *Function, f func(*Env, A) (R, error)) {
	a, result := carrierOf[A](function.Args[0]), carrierOf[R](function.Result)
	function.row = func(env *Env, args []types.Value) (types.Value, error) {
		r, err := f(env, a.get(args[0]))
		return result.put(r), err
	}
	if result.store == nil {
		return
	}
	varies := function.varies()
	function.vector = func(env *Env, args []*types.Vector, out *types.Vector) (bool, error) {
		if as, results := listOf[A](args[0]), listOf[R](out); len(as) == len(results) && len(as) > 0 && len(out.Nulls) == 0 {
			for i, a := range as {
				r, err := f(env, a)
				if err != nil {
					return true, err
				}
				results[i] = r
			}
			return true, nil
		}
		as, mask := args[0], rowMask(args[0].Len())
		for i := range out.Len() {
			if out.IsNull(i) {
				continue
			}
			r, err := f(env, a.at(as, i&mask))
			if err != nil {
				return true, err
			}
			result.store(out, i, r)
			if varies {
				if err := env.spendRow(args, out, i); err != nil {
					return true, err
				}
			}
		}
		return true, nil
	}
}

func env2[A, B, R native](declaration string, f func(*Env, A, B) (R, error)) *definition {
	d := declare(declaration)
	a, b, result := carrierOf[A](d.Args[0]), carrierOf[B](d.Args[1]), carrierOf[R](d.Result)
	d.row = func(env *Env, args []types.Value) (types.Value, error) {
		r, err := f(env, a.get(args[0]), b.get(args[1]))
		return result.put(r), err
	}
	if result.store == nil {
		return d
	}
	varies := d.varies()
	d.vector = func(env *Env, args []*types.Vector, out *types.Vector) (bool, error) {
		as, bs, aMask, bMask := args[0], args[1], rowMask(args[0].Len()), rowMask(args[1].Len())
		if as, bs, results := listOf[A](as), listOf[B](bs), listOf[R](out); len(as) > 0 && len(bs) > 0 && len(results) > 0 && len(out.Nulls) == 0 {
			for i := range results {
				r, err := f(env, as[i&aMask], bs[i&bMask])
				if err != nil {
					return true, err
				}
				results[i] = r
			}
			return true, nil
		}
		for i := range out.Len() {
			if out.IsNull(i) {
				continue
			}
			r, err := f(env, a.at(as, i&aMask), b.at(bs, i&bMask))
			if err != nil {
				return true, err
			}
			result.store(out, i, r)
			if varies {
				if err := env.spendRow(args, out, i); err != nil {
					return true, err
				}
			}
		}
		return true, nil
	}
	return d
}

func env3[A, B, C, R native](declaration string, f func(*Env, A, B, C) (R, error)) *definition {
	d := declare(declaration)
	a, b, c, result := carrierOf[A](d.Args[0]), carrierOf[B](d.Args[1]), carrierOf[C](d.Args[2]), carrierOf[R](d.Result)
	d.row = func(env *Env, args []types.Value) (types.Value, error) {
		r, err := f(env, a.get(args[0]), b.get(args[1]), c.get(args[2]))
		return result.put(r), err
	}
	return d
}

func try1[A, R native](declaration string, f func(A) (R, error)) *definition {
	return env1(declaration, func(_ *Env, a A) (R, error) { return f(a) })
}

func try2[A, B, R native](declaration string, f func(A, B) (R, error)) *definition {
	return env2(declaration, func(_ *Env, a A, b B) (R, error) { return f(a, b) })
}

func try3[A, B, C, R native](declaration string, f func(A, B, C) (R, error)) *definition {
	return env3(declaration, func(_ *Env, a A, b B, c C) (R, error) { return f(a, b, c) })
}

func pure1[A, R native](declaration string, f func(A) R) *definition {
	return env1(declaration, func(_ *Env, a A) (R, error) { return f(a), nil })
}

func pure2[A, B, R native](declaration string, f func(A, B) R) *definition {
	return env2(declaration, func(_ *Env, a A, b B) (R, error) { return f(a, b), nil })
}

// commuted returns the operator that is d with its operands swapped.
func (d *definition) commuted() *definition {
	swapped := *d
	swapped.Args, swapped.vector = []types.Type{d.Args[1], d.Args[0]}, nil
	swapped.row = func(env *Env, args []types.Value) (types.Value, error) {
		return d.row(env, []types.Value{args[1], args[0]})
	}
	return &swapped
}
