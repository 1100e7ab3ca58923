package builtin

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/values/types"
)

const textSamples = `|a|abc|Hello, wörld|  pad |%|_b%|a\|,|(a|b*|^(.)(.*)$|\2\1|g|hour|day|week|month|epoch|year|second|Europe/Berlin|UTC+3|` +
	`YYYY-MM-DD HH24:MI|FM990.00|9,999.9|2024-03-30 10:11|%s %L|hex|00ff`

// samples holds ordinary and extreme values of each type, as text.
var samples = map[types.Type]string{
	types.Bool:    "t|f",
	types.Int2:    "0|1|-1|7|32767|-32768",
	types.Int4:    "0|1|1|2|-1|3|-3|12|59|2024|2147483647|-2147483648",
	types.Int8:    "0|1|-1|5|-12|4000000000|9223372036854775807|-9223372036854775808",
	types.OID:     "0|23|1184|4294967295",
	types.Float4:  "0|1.5|-2.5|0.1|3e38|1e-40|NaN|Infinity",
	types.Float8:  "0|-0|1|0.5|2.5|-3.5|0.1|59.9999999|1711792800.5|1e300|-1e300|1e-300|NaN|Infinity|-Infinity",
	types.Numeric: "0|0.000|1|-1|2.5|-0.75|10|0.9999|9999.5|10000|123456.789012|0.00001234|9223372036854775807|-9223372036854775808|1e40|1e-40|NaN|Infinity|-Infinity",
	types.UUID:    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{0A00-0000000000000000000000000001}",
	types.Text:    textSamples, types.Name: "|a|UTF8", types.Bpchar: "a |a|", types.Varchar: "a |abc|1", types.Char: "a|b", types.Bytea: `|\x00ff|abc`,
	types.Date:        "2024-02-29|2024-03-31|1969-12-31|0001-01-01 BC|2000-01-01|infinity|-infinity",
	types.Time:        "00:00|24:00|13:14:15.678",
	types.Timestamp:   "2024-03-31 02:30|2024-10-27 02:30|2023-01-31 23:59:59.999999|1969-12-31 23:00:00.5|0044-03-15 BC|4714-11-24 BC|290000-01-01|infinity|-infinity",
	types.Timestamptz: "2024-03-31 01:00Z|2024-10-27 00:30Z|2023-12-31 23:59:59.999999Z|1880-01-01Z|0044-03-15 BC|290000-01-01|infinity|-infinity",
	types.Interval:    "0|1 us|15 min|-90 min|1 day|-1 day 25 h|7 days|1 mon|-14 mons 3 days 00:00:01.5|3 mons|200000 years|2147483647 days|2562047788 h|-2562047788 h",
	types.Int8Array:   "{}|{1}|{1,NULL,5,1}", types.Int2Array: "{}|{3,1}", types.Int4Array: "{}|{3,1}",
}

// sampleTypes replaces the pseudo-types of a declaration.
func sampleTypes(declared []types.Type) []types.Type {
	concrete := make([]types.Type, len(declared))
	for i, t := range declared {
		concrete[i] = substitute(t, types.Int8)
		if t == types.Any {
			concrete[i] = types.Int8
		}
	}
	return concrete
}

// everyFunction returns every overload and cast that needs no session, and whose
// arguments have samples.
func everyFunction(t testing.TB) (all []*Function) {
	for _, name := range slices.Sorted(maps.Keys(registry())) {
		for _, d := range registry()[name] {
			f, err := Resolve(name, sampleTypes(d.Args))
			if err != nil {
				t.Fatalf("%s: %v", formatID(name, d.Args, nil), err)
			}
			all = append(all, f)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(revisions())) {
		for _, d := range revisions()[name] {
			f, err := Lookup(formatID(name, d.Args, nil) + revisedMark)
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, f)
		}
	}
	for _, from := range types.All() {
		for _, to := range types.All() {
			if f, err := Cast(from, to, Explicit); err == nil && samples[to] != "" {
				all = append(all, f)
			}
		}
	}
	return slices.DeleteFunc(all, func(f *Function) bool {
		return f.NeedsSession || f.Volatility == Volatile || slices.ContainsFunc(f.Args, func(t types.Type) bool { return samples[t] == "" })
	})
}

func sample(t *testing.T, random *rand.Rand, of types.Type) types.Value {
	if random.IntN(12) == 0 {
		return types.Null()
	}
	choices := strings.Split(samples[of], "|")
	v, err := types.ParseText(of, choices[random.IntN(len(choices))], nil)
	if err != nil {
		t.Fatal(err)
	}
	return v
}
