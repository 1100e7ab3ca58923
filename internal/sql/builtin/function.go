// Package builtin holds SQL's scalar functions, operators, casts and set-returning
// functions, and chooses among overloads as PostgreSQL does.
//
// Each is written once, for one row. Function.Call runs it on values and
// Function.Apply on vectors. Functions are immutable, and any goroutine may use
// them. An Env belongs to one goroutine.
package builtin

import (
	"slices"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Volatility says when a function's result may be reused.
type Volatility uint8

const (
	// Immutable functions depend only on their arguments.
	Immutable Volatility = iota
	// Stable functions also depend on the Env, so they are fixed for one statement.
	Stable
	// Volatile functions must run for every row.
	Volatile
)

// Comparison is the set of results of types.Compare for which an operator is true.
type Comparison uint8

// The comparisons.
const (
	Less Comparison = 1 << iota
	Equal
	Greater
	LessOrEqual    = Less | Equal
	GreaterOrEqual = Greater | Equal
	NotEqual       = Less | Greater
)

// Holds reports whether c is true of a result of types.Compare.
func (c Comparison) Holds(order int) bool { return c>>(order+1)&1 != 0 }

// Mirror returns the comparison that holds with the operands swapped.
func (c Comparison) Mirror() Comparison { return c&Equal | c&Less<<2 | c&Greater>>2 }

// Function is a function, operator or cast, for arguments of particular types.
type Function struct {
	// ID names the function to Lookup, on any node. Compare IDs, not pointers.
	ID string
	// Name is a function's name, an operator's symbol, or CastName.
	Name string
	// Args holds the type to which each argument must be cast before a call.
	Args   []types.Type
	Result types.Type
	// ResultName, if it is not empty, names the function's column in FROM.
	ResultName string
	// Fields is set if it returns records.
	Fields []Field
	// Strict functions return NULL, or no rows, if any argument is NULL.
	Strict     bool
	Volatility Volatility
	// NeedsSession functions use Env.Session, so they cannot run at replicas.
	NeedsSession bool
	// OnlyOwnSession marks those of them that neither show nor change anything of the catalog or of other sessions.
	OnlyOwnSession bool
	// Comparison is not 0 for an operator that is just types.Compare of its operands.
	Comparison Comparison
	// Identity marks a cast that returns its argument unchanged.
	Identity bool
	// Quick marks a function that takes a vector several rows at a time.
	Quick bool
	// Since is the cluster version that added it, or 0. Below that, it runs only at the receiving node.
	Since version.Cluster

	// named holds the name of each argument's parameter, or "".
	named []string
	// reordered says that named arguments have moved the first two.
	reordered bool
	// vectorTakesNulls says that vector does so although the function is not strict.
	vectorTakesNulls bool

	row    rowFunc
	vector vectorFunc
	set    setFunc
	grid   gridFunc
}

type (
	rowFunc func(env *Env, args []types.Value) (types.Value, error)
	// vectorFunc fills the rows of out that are not NULL. out has its final length,
	// and every argument is of its declared kind. Unless the function is strict or says
	// otherwise, none has NULLs. It may decline.
	vectorFunc func(env *Env, args []*types.Vector, out *types.Vector) (done bool, err error)
	setFunc    func(env *Env, args []types.Value, emit func(types.Value) error) error
	gridFunc   func(env *Env, args []types.Value) (grid, error)
)

// NewSessionFunction returns a strict, volatile function that runs where the session
// is. Resolve and Lookup do not know it.
func NewSessionFunction(name string, args []types.Type, result types.Type, run func(*Env, []types.Value) (types.Value, error)) *Function {
	return &Function{
		ID: formatID(name, args, nil), Name: name, Args: args, Result: result,
		Strict: true, Volatility: Volatile, NeedsSession: true, row: run,
	}
}

// Argument returns the position in a call of the parameter with a name, or -1 if the call has none.
func (f *Function) Argument(name string) int { return slices.Index(f.named, name) }

// Sibling returns the function of another name that takes f's arguments.
func (f *Function) Sibling(name string) (*Function, error) { return Lookup(name + f.ID[len(f.Name):]) }

// ReturnsSet reports whether f is run with Expand instead of Call and Apply.
func (f *Function) ReturnsSet() bool { return f.set != nil }

// Call runs f for one row. It does not keep args.
func (f *Function) Call(env *Env, args []types.Value) (types.Value, error) {
	if f.skips(args) {
		return types.Null(), nil
	}
	result, err := f.row(env, args)
	if err != nil {
		return result, err
	}
	steps := callSteps + stepsOf(result)
	for _, arg := range args {
		steps += stepsOf(arg)
	}
	result = detached(result, args)
	return result, env.spendHolding(steps, result)
}

// maxHiddenBytes is how much more than its own length a result may keep in memory.
const maxHiddenBytes = 64

// detached copies a result that may be a piece of an argument, as whoever holds it counts only the piece.
func detached(result types.Value, args []types.Value) types.Value {
	for _, arg := range args {
		if len(arg.Text()) > len(result.Text())+maxHiddenBytes {
			return result.Clone()
		}
	}
	return result
}

func (f *Function) skips(args []types.Value) bool {
	return f.Strict && slices.ContainsFunc(args, types.Value.IsNull)
}

// Expand runs a set-returning function, and stops at emit's first error.
func (f *Function) Expand(env *Env, args []types.Value, emit func(types.Value) error) error {
	if f.skips(args) {
		return nil
	}
	return f.set(env, args, func(v types.Value) error { return emit(detached(v, args)) })
}

// Apply runs f for n rows, reusing the memory of out, which must not be among
// args. Each argument has n rows, or one row that stands for all of them. It may
// be of types.KindNull. The result is always of f.Result's kind.
func (f *Function) Apply(env *Env, args []*types.Vector, n int, out *types.Vector) error {
	env.made = 0
	err := f.apply(env, args, n, out)
	if err == nil {
		err = env.hold()
	}
	env.made = 0
	return err
}

func (f *Function) apply(env *Env, args []*types.Vector, n int, out *types.Vector) error {
	out.Resize(f.Result.Kind(), n)
	if f.vector == nil || !f.Strict && !f.vectorTakesNulls && slices.ContainsFunc(args, func(arg *types.Vector) bool { return len(arg.Nulls) > 0 }) {
		return f.applyByRow(env, args, n, out)
	}
	typed := true
	for _, arg := range args {
		typed = typed && arg.Kind != types.KindNull
		if len(arg.Nulls) == 0 || !f.Strict {
			continue
		}
		if len(out.Nulls) == 0 && len(arg.Nulls) == n {
			if slices.Contains(arg.Nulls, true) {
				out.Nulls = append(out.Nulls, arg.Nulls...)
			}
			continue
		}
		for i, mask := 0, rowMask(len(arg.Nulls)); i < n; i++ {
			if arg.Nulls[i&mask] {
				out.SetNull(i)
			}
		}
	}
	if !typed && f.Strict {
		return nil
	} else if !typed {
		return f.applyByRow(env, args, n, out)
	}
	if done, err := f.vector(env, args, out); done {
		return err
	}
	return f.applyByRow(env, args, n, out)
}

// rowMask turns a row's number into its position in an argument of the given length.
func rowMask(length int) int {
	if length == 1 {
		return 0
	}
	return -1
}

func (f *Function) applyByRow(env *Env, args []*types.Vector, n int, out *types.Vector) error {
	row := slices.Grow(env.row[:0], len(args))[:len(args)]
	env.row = row
	size := 0
	for i := range n {
		for position, arg := range args {
			row[position] = arg.Get(i & rowMask(arg.Len()))
		}
		result, err := f.Call(env, row)
		if err != nil {
			return err
		}
		size += len(result.Text())
		env.made += len(result.Text())
		if size > maxVectorSize {
			return sqlstate.Errorf(sqlstate.PastLimit, "the results of %s for %d rows are larger than %d MiB", f.ID, n, maxVectorSize>>20)
		}
		out.Set(i, result)
	}
	return nil
}

// Grid reports whether f puts the timestamp in args[1] into buckets. If so then,
// given the other arguments, f has one result on each cell origin + n*width for
// the times from at to until. Cells may be finer than the buckets.
func (f *Function) Grid(env *Env, args []types.Value, at int64) (origin, width, until int64, ok bool) {
	if f.grid == nil || args[0].IsNull() || f.skips(args[2:]) || len(args) > 2 && args[2].IsNull() {
		return 0, 0, 0, false
	}
	g, err := f.grid(env, args)
	if err != nil {
		return 0, 0, 0, false
	}
	return g.cells(at)
}
