package builtin

import "shoal/internal/types"

// This file turns plain Go functions into definitions. The number in a name counts
// the arguments. A pure function cannot fail, a try function can, and an env
// function also takes the Env. A function from integers, floats and strings to an
// integer or a float gets a loop over vectors as well.

// native is the Go types in which functions take and return values. int64 stands
// for every kind that is one integer.
type native interface {
	bool | int64 | float64 | string | types.Decimal | types.Duration | types.Value
}

// carrier converts between a native type and values.
type carrier[T native] struct {
	get func(types.Value) T
	put func(T) types.Value
	// column is nil unless vectors hold a slice of T.
	column func(*types.Vector) []T
	// fixedSize says that column is set, and that no result can be too large.
	fixedSize bool
}

func carrierOf[T native](t types.Type) carrier[T] {
	var c any
	switch any(*new(T)).(type) {
	case bool:
		c = carrier[bool]{get: types.Value.Bool, put: types.NewBool}
	case int64:
		kind := t.Kind()
		put := func(n int64) types.Value { return types.NewInteger(kind, n) }
		c = carrier[int64]{types.Value.Int, put, func(v *types.Vector) []int64 { return v.Ints }, true}
	case float64:
		c = carrier[float64]{types.Value.Float, types.NewFloat, func(v *types.Vector) []float64 { return v.Floats }, true}
	case string:
		c = carrier[string]{types.Value.Text, types.NewText, func(v *types.Vector) []string { return v.Strings }, false}
	case types.Decimal:
		c = carrier[types.Decimal]{get: types.Value.Numeric, put: types.NewNumeric}
	case types.Duration:
		c = carrier[types.Duration]{get: types.Value.Interval, put: types.NewInterval}
	default:
		c = carrier[types.Value]{get: same[types.Value], put: same[types.Value]}
	}
	return c.(carrier[T])
}

func same[T any](v T) T { return v }

// rowwise defines a function that takes its arguments as values.
func rowwise(declaration string, row rowFunc) *definition {
	d := declare(declaration)
	d.row = row
	return d
}

func env0[R native](declaration string, f func(*Env) R) *definition {
	d := declare(declaration)
	result := carrierOf[R](d.Result)
	d.row = func(env *Env, _ []types.Value) (types.Value, error) { return result.put(f(env)), nil }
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
	if a.column == nil || !result.fixedSize {
		return
	}
	function.vector = func(env *Env, args []*types.Vector, out *types.Vector) (_ bool, err error) {
		as, results := a.column(args[0]), result.column(out)
		for i, mask := 0, rowMask(len(as)); i < len(results) && err == nil; i++ {
			if !out.IsNull(i) {
				results[i], err = f(env, as[i&mask])
			}
		}
		return true, err
	}
}

func env2[A, B, R native](declaration string, f func(*Env, A, B) (R, error)) *definition {
	d := declare(declaration)
	a, b, result := carrierOf[A](d.Args[0]), carrierOf[B](d.Args[1]), carrierOf[R](d.Result)
	d.row = func(env *Env, args []types.Value) (types.Value, error) {
		r, err := f(env, a.get(args[0]), b.get(args[1]))
		return result.put(r), err
	}
	if a.column == nil || b.column == nil || !result.fixedSize {
		return d
	}
	d.vector = func(env *Env, args []*types.Vector, out *types.Vector) (_ bool, err error) {
		as, bs, results := a.column(args[0]), b.column(args[1]), result.column(out)
		aMask, bMask := rowMask(len(as)), rowMask(len(bs))
		for i := 0; i < len(results) && err == nil; i++ {
			if !out.IsNull(i) {
				results[i], err = f(env, as[i&aMask], bs[i&bMask])
			}
		}
		return true, err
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
