package builtin

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

func berlin(t testing.TB) *types.Zone {
	zone, err := types.LoadZone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func TestEveryFunctionIsFoundByItsID(t *testing.T) {
	named, err := Resolve("make_interval", []types.Type{types.Int4, types.Int4}, "mins")
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range append(everyFunction(t), named) {
		if found, err := Lookup(f.ID); err != nil || found.ID != f.ID || found.Result != f.Result {
			t.Errorf("Lookup(%q) = %v, %v", f.ID, found, err)
		}
	}
}

// checkResult fails unless a function gave a coded error, or a value that survives
// being written and read as the function's result type.
func checkResult(t *testing.T, f *Function, args []types.Value, result types.Value, err error) {
	t.Helper()
	if sqlstate.Is(err, sqlstate.Internal) {
		t.Errorf("%s of %v: %v has no code", f.ID, args, err)
	}
	if err != nil || result.IsNull() {
		return
	}
	again, err := types.ParseBinary(f.Result, types.AppendBinary(nil, f.Result, result))
	if err != nil || !types.Equal(again, result) {
		t.Errorf("%s of %v = %v, which is no %s: %v", f.ID, args, result, f.Result, err)
	}
}

func TestVectorsAgreeWithRowsOnExtremeValues(t *testing.T) {
	const rounds, rows = 30, 3
	random := rand.New(rand.NewPCG(1, 1))
	envs := []*Env{{}, {Zone: berlin(t)}}
	var out types.Vector
	for _, f := range everyFunction(t) {
		for round := 0; round < rounds && !f.ReturnsSet(); round++ {
			vectors := make([]*types.Vector, len(f.Args))
			for position, argType := range f.Args {
				vectors[position] = new(types.Vector)
				for range []int{1, rows}[random.IntN(2)] {
					vectors[position].Append(sample(t, random, argType))
				}
			}
			env := envs[round%len(envs)]
			applyErr := f.Apply(env, vectors, rows, &out)
			var callErr error
			for i := range rows {
				args := make([]types.Value, len(vectors))
				for position, vector := range vectors {
					args[position] = vector.Get(i % vector.Len())
				}
				want, err := f.Call(env, args)
				checkResult(t, f, args, want, err)
				callErr = errors.Join(callErr, err)
				if applyErr == nil && err == nil && out.Get(i) != want {
					t.Errorf("%s of %v = %v in a vector, and %v alone", f.ID, args, out.Get(i), want)
				}
			}
			if (applyErr == nil) != (callErr == nil) {
				t.Errorf("%s fails with %v on vectors, and with %v on rows", f.ID, applyErr, callErr)
			}
		}
	}
}

// A planner folds an immutable function's result into a plan that all sessions share.
func TestImmutableFunctionsIgnoreTheEnv(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	elsewhere := &Env{Now: 1 << 50, StatementStart: 1 << 51, Zone: berlin(t)}
	for _, f := range everyFunction(t) {
		for round := 0; round < 20 && f.Volatility == Immutable && !f.ReturnsSet(); round++ {
			var args []types.Value
			for _, argType := range f.Args {
				args = append(args, sample(t, random, argType))
			}
			here, err := f.Call(&Env{}, args)
			if there, _ := f.Call(elsewhere, args); err == nil && here != there {
				t.Errorf("%s of %v is %v in one session and %v in another", f.ID, args, here, there)
			}
		}
	}
}

func TestEnvReachesReplicas(t *testing.T) {
	var received Env
	for _, zone := range []*types.Zone{berlin(t), types.FixedZone(-210 * types.Minute), nil} {
		sent := Env{Now: 5, StatementStart: 9, Zone: zone}
		r := wire.NewReader(sent.Append(nil))
		if err := received.Read(&r); err != nil || received.Now != 5 || received.StatementStart != 9 || received.Zone.Offset(0) != zone.Offset(0) {
			t.Errorf("sent %s, and received %+v, %v", zone.Name(), received, err)
		}
	}
}

func TestBucketInTheRepeatedHourStartsBeforeItsReading(t *testing.T) {
	f, err := Resolve("time_bucket", []types.Type{types.Interval, types.Timestamptz, types.Text})
	if err != nil {
		t.Fatal(err)
	}
	for reading, want := range map[string]string{"2024-10-27 00:40Z": "2024-10-27 00:30:00+00", "2024-10-27 01:40Z": "2024-10-27 01:30:00+00"} {
		instant, _ := types.ParseText(types.Timestamptz, reading, nil)
		got, err := f.Call(&Env{}, []types.Value{types.NewInterval(types.Duration{Micros: 30 * types.Minute}), instant, types.NewText("Europe/Berlin")})
		if err != nil || got.String() != want {
			t.Errorf("the bucket of %s is %v, %v; want %s", reading, got, err, want)
		}
	}
}

// FuzzTextArguments covers what functions parse: patterns, templates, units and zones.
func FuzzTextArguments(f *testing.F) {
	f.Add(uint16(0), "2024-03-30 10:11", "YYYY-MM-DD HH24:MI", "%1$s")
	f.Add(uint16(7), "banana", `(a)(x)?\y`, `\1\&`)
	var functions []*Function
	for _, candidate := range everyFunction(f) {
		if slices.Contains(candidate.Args, types.Text) && !candidate.ReturnsSet() && candidate.Comparison == 0 {
			functions = append(functions, candidate)
		}
	}
	f.Fuzz(func(t *testing.T, choice uint16, a, b, c string) {
		if types.CheckString(a) != nil || types.CheckString(b) != nil || types.CheckString(c) != nil {
			return
		}
		function, texts := functions[int(choice)%len(functions)], []string{a, b, c}
		random := rand.New(rand.NewPCG(uint64(choice), 0))
		args := make([]types.Value, len(function.Args))
		for i, argType := range function.Args {
			args[i] = sample(t, random, argType)
			if argType == types.Text {
				args[i] = types.NewText(texts[i%len(texts)])
			}
		}
		result, err := function.Call(&Env{}, args)
		checkResult(t, function, args, result, err)
	})
}

// The executor reads one summary for each cell, and calls the function only on the cell's start.
func TestBucketsAreConstantOnTheCellsOfTheirGrid(t *testing.T) {
	parse := func(of types.Type, text string) types.Value {
		v, err := types.ParseText(of, text, nil)
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	check := func(env *Env, f *Function, args ...types.Value) {
		for _, day := range []string{"2024-03-29", "2024-10-25", "2040-12-29", "2024-04-05"} {
			var origin, width, until, cell int64
			var first types.Value
			start := parse(types.Timestamptz, day).Int()
			for at := start; at < start+4*types.Day; at += 5 * types.Minute {
				if at > until {
					var ok bool
					origin, width, until, ok = f.Grid(env, args, at)
					if !ok || until < at {
						t.Fatalf("%s of %v has no grid at %d", f.ID, args, at)
					}
					first = types.Null()
				}
				args[1] = types.NewTimestamp(at)
				got, _ := f.Call(env, args)
				if current, _ := bucketStart(at, origin, width); current != cell || first.IsNull() {
					cell, first = current, got
				}
				if got != first {
					t.Fatalf("%s of %v = %v, and %v earlier in the cell", f.ID, args, got, first)
				}
			}
		}
	}
	bucket, _ := Resolve("time_bucket", []types.Type{types.Interval, types.Timestamptz, types.Text, types.Interval}, "offset")
	trunc, _ := Resolve("date_trunc", []types.Type{types.Text, types.Timestamptz})
	for _, name := range []string{"UTC", "Europe/Berlin", "Australia/Lord_Howe", "Asia/Kolkata"} {
		for _, width := range []string{"1 hour", "7 hours", "1 day", "1 month"} {
			for _, offset := range []string{"0", "150 minutes", "-1 day -20 minutes"} {
				check(&Env{}, bucket, parse(types.Interval, width), types.Null(), types.NewText(name), parse(types.Interval, offset))
			}
		}
		zone, _ := types.LoadZone(name)
		for _, unit := range []string{"hour", "day", "week", "year"} {
			check(&Env{Zone: zone}, trunc, types.NewText(unit), types.Null())
		}
	}
}

func BenchmarkApply(b *testing.B) {
	const rows = 1024
	var floats, times, out types.Vector
	for i := range rows {
		floats.Append(types.NewFloat(float64(i) / 7))
		times.Append(types.NewTimestamp(1711792800*types.Second + int64(i)*4800*types.Millisecond))
	}
	constant := func(v types.Value) *types.Vector {
		var one types.Vector
		one.Append(v)
		return &one
	}
	for _, call := range []struct {
		id   string
		args []*types.Vector
	}{
		{"*(float8,float8)", []*types.Vector{&floats, constant(types.NewFloat(1.8))}},
		{"abs(float8)", []*types.Vector{&floats}},
		{"greatest(float8,float8)", []*types.Vector{&floats, constant(types.NewFloat(50))}},
		{"time_bucket(interval,timestamptz)", []*types.Vector{constant(types.NewInterval(types.Duration{Micros: types.Minute})), &times}},
		{"extract(text,timestamptz)", []*types.Vector{constant(types.NewText("epoch")), &times}},
		{"date_part(text,timestamptz)", []*types.Vector{constant(types.NewText("hour")), &times}},
		{"-(timestamptz,timestamptz)", []*types.Vector{&times, &times}},
		{"date_part(text,interval)", []*types.Vector{constant(types.NewText("epoch")), constant(types.NewInterval(types.Duration{Micros: 4800000}))}},
		{"::(numeric,float8)", []*types.Vector{constant(types.NewNumeric(types.NewDecimal(4800000, 6)))}},
		{"+(int8,int8)", []*types.Vector{&times, &times}},
		{"::(float8,numeric)", []*types.Vector{&floats}},
	} {
		b.Run(call.id, func(b *testing.B) {
			f, err := Lookup(call.id)
			for env := new(Env); err == nil && b.Loop(); {
				err = f.Apply(env, call.args, rows, &out)
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rows, "ns/row")
		})
	}
}

func TestMissingFeaturesAreRefusedByName(t *testing.T) {
	for _, name := range []string{"jsonb_path_query", "create_hypertable", "regexp_instr"} {
		if _, err := Resolve(name, nil); !sqlstate.Is(err, sqlstate.Unsupported) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, pattern := range []string{`(a)\1`, `a(?=b)`, `\mword`} {
		if _, err := compileRegexp(patternKey{pattern: pattern}); !sqlstate.Is(err, sqlstate.Unsupported) {
			t.Errorf("%s: %v", pattern, err)
		}
	}
}

func TestHugeWorkIsRefused(t *testing.T) {
	long := types.NewText(strings.Repeat("a", 1<<20))
	for id, args := range map[string][]types.Value{
		"repeat(text,int4)":       {long, types.NewInt(1 << 20)},
		"replace(text,text,text)": {long, types.NewText("a"), long},
		"~~(text,text)":           {long, long},
		"~(text,text)":            {long, long},
		"to_date(text,text)":      {long, long},
		"||(text,text)":           {long, long},
	} {
		f, err := Lookup(id)
		if err != nil {
			t.Fatal(err)
		}
		vectors := make([]*types.Vector, len(args))
		for i, arg := range args {
			vectors[i] = new(types.Vector)
			vectors[i].Append(arg)
		}
		if err := f.Apply(&Env{}, vectors, 1024, new(types.Vector)); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%s: %v", id, err)
		}
	}
}
