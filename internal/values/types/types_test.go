package types

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// ascending holds values of each type in order. Those joined by = are equal.
var ascending = map[Type]string{
	Bool:    "f|t",
	Int8:    "-9223372036854775808|-1|0|1|256|9223372036854775807",
	Float8:  "-Infinity|-1e+300|-1|-5e-324|-0=0|5e-324|0.1|1|Infinity|NaN",
	Numeric: "-Infinity|-1e30|-9223372036854775809|-10=-10.0|-1.25|-1.2|-0.001|0=0.00|1e-30|0.1|1=1.000000000000000000000|1.01|9.9|10|9223372036854775808|Infinity|NaN",
	Text:    "|A|a|a |ab|é",
	UUID:    `00000000-0000-0000-0000-000000000000|0a000000-0000-0000-0000-0000000000ff|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11`,
	Bytea:   `\x|\x00|\x0000|\x0001|\x00ff|\x01|\xff`,
	Date:    "-infinity|0044-03-15 BC|1969-12-31|1970-01-01|infinity",
	Time:    "00:00:00|00:00:00.000001|24:00:00",

	Timestamptz: "-infinity|4714-11-24 00:00Z BC|1969-12-31 23:59:59.999999Z|2024-03-30 10:00Z=2024-03-30 11:00+01|293999-12-31 23:59Z|infinity",
	Interval:    "-699000 years|-1 day=-24:00:00|-1 us|0=1 day -24:00:00|29 days|1 mon=30 days=720:00:00|699000 years",
	TextArray:   `{}|{""}|{a}|{a,b}|{a,NULL}|{"a b"}|{NULL}`,
}

type ranked struct {
	value Value
	rank  int
}

func mustParse(t testing.TB, of Type, text string) Value {
	t.Helper()
	v, err := ParseText(of, text, nil)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// rankedValues returns a type's values in ascending, and then NULL.
func rankedValues(t testing.TB, of Type) (values []ranked) {
	for rank, equals := range strings.Split(ascending[of], "|") {
		for text := range strings.SplitSeq(equals, "=") {
			values = append(values, ranked{mustParse(t, of, text), rank})
		}
	}
	return append(values, ranked{Null(), len(values)})
}

func TestKeysOrderAsValuesDo(t *testing.T) {
	for of := range ascending {
		values := rankedValues(t, of)
		for _, a := range values {
			for _, b := range values {
				want := cmp.Compare(a.rank, b.rank)
				aKey, bKey := AppendKey(nil, a.value), AppendKey(nil, b.value)
				if Compare(a.value, b.value) != want || bytes.Compare(aKey, bKey) != want || bytes.HasPrefix(aKey, bKey) != (want == 0) {
					t.Errorf("%v and %v compare as %d, with keys %x and %x; want %d", a.value, b.value, Compare(a.value, b.value), aKey, bKey, want)
				}
				if want == 0 && !Equal(a.value, b.value) {
					t.Errorf("%v and %v are not Equal", a.value, b.value)
				}
			}
		}
	}
}

// checkForms fails unless every form of v reads back as v.
func checkForms(t *testing.T, of Type, v Value, zone *Zone) {
	t.Helper()
	r := wire.NewReader(AppendValue(nil, v))
	if stored := ReadValue(&r); stored != v || r.Err() != nil || r.Len() != 0 {
		t.Errorf("%v was stored as %v, %v", v, stored, r.Err())
	}
	var decoded Value
	if encoded, err := json.Marshal(v); err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded != v {
		t.Errorf("%v came out of JSON as %v", v, decoded)
	}
	if v.IsNull() {
		return
	}
	text := Format(of, v, zone)
	if again, err := ParseText(of, text, zone); err != nil || !Equal(again, v) || Format(of, again, zone) != text {
		t.Errorf("the %s %q reads back as %v, %v", of, text, again, err)
	}
	if again, err := ParseBinary(of, AppendBinary(nil, of, v)); err != nil || Format(of, again, zone) != text {
		t.Errorf("the %s %q reads back from binary as %v, %v", of, text, again, err)
	}
}

func TestEveryFormReadsBack(t *testing.T) {
	for of := range ascending {
		for _, v := range rankedValues(t, of) {
			checkForms(t, of, v.value, FixedZone(-210*Minute))
		}
	}
}

// Stored rows and primary keys hold these bytes.
func TestStoredFormatsDoNotChange(t *testing.T) {
	row := []Value{
		Null(), NewBool(true), NewInt(-3), NewDate(1), NewTime(2), NewTimestamp(3), NewFloat(1), NewText("a\x00"),
		mustParse(t, Numeric, "-1.50"), mustParse(t, Interval, "1 mon 2 days 3 us"), mustParse(t, Int4Array, "{1,NULL}"),
	}
	const stored = "\x0b\x00\x01\x02\x02\x05\x03\x02\x04\x04\x05\x06\x06\x00\x00\x00\x00\x00\x00\xf0?\x07\x02a\x00" +
		"\x08\x00\x02\xab\x02\x09\x02\x04\x06\x0a\x02\x02\x02\x00"
	if got := AppendRow(nil, row); string(got) != stored {
		t.Errorf("the row is stored as %q", got)
	}
	const key = "\x01\x7f\xff\xff\xff\xff\xff\xff\xfd" + "\x01a\x00\xff\x00\x00" + "\x01\x7f\xff\xff\xbf\xff\xce\xca\xff"
	if got := AppendKey(AppendKey(AppendKey(nil, row[2]), row[7]), row[8]); string(got) != key {
		t.Errorf("the key is %q", got)
	}
}

func TestCommonValuesAllocateNothing(t *testing.T) {
	if size := unsafe.Sizeof(Value{}); size > 32 {
		t.Errorf("a Value has %d bytes", size)
	}
	buffer := make([]byte, 0, 64)
	for of, text := range map[Type]string{Int8: "12345", Float8: "0.42", Numeric: "1767607200.25", Timestamptz: "2026-01-05T10:00:00.123Z", Interval: "10 minutes"} {
		if allocations := testing.AllocsPerRun(10, func() {
			v, _ := ParseText(of, text, nil)
			AppendText(buffer, of, v, nil)
			AppendBinary(buffer, of, v)
			AppendKey(buffer, v)
		}); allocations > 0 {
			t.Errorf("a %s takes %v allocations", of, allocations)
		}
	}
}

func TestDecimalsAgreeWithFractions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Coefficients of every size put results on both sides of what an int64 holds.
	sample := func() (Decimal, *big.Rat) {
		n := big.NewInt(int64(random.Uint64()) >> random.IntN(64))
		d := newLargeDecimal(n.Lsh(n, uint(random.IntN(3))), random.IntN(20))
		return d, new(big.Rat).SetFrac(n, largePowerOfTen(d.Scale()))
	}
	for range 20_000 {
		a, x := sample()
		b, y := sample()
		check := func(operator string, operation func(Decimal, Decimal) (Decimal, error), exact func(z, x, y *big.Rat) *big.Rat) {
			got, err := operation(a, b)
			// FloatString rounds halves away from zero, as numerics do.
			if want := mustParse(t, Numeric, exact(new(big.Rat), x, y).FloatString(got.Scale())); err != nil || NewNumeric(got) != want {
				t.Fatalf("%v %s %v = %v, %v; want %v", a, operator, b, got, err, want)
			}
		}
		check("+", Decimal.Add, (*big.Rat).Add)
		check("-", Decimal.Subtract, (*big.Rat).Sub)
		check("*", Decimal.Multiply, (*big.Rat).Mul)
		if b.Sign() != 0 {
			check("/", Decimal.Divide, (*big.Rat).Quo)
		}
		if nearest, _ := x.Float64(); a.Compare(b) != x.Cmp(y) || a.Float() != nearest {
			t.Fatalf("%v compares with %v as %d, and is the float %v", a, b, a.Compare(b), a.Float())
		}
	}
}

func TestVectorHoldsWhatWasAppended(t *testing.T) {
	var vector, gathered Vector
	contents := func(v Vector) (values []Value) {
		for i := range v.Len() {
			values = append(values, v.Get(i))
		}
		return values
	}
	for of := range ascending {
		want := []Value{Null(), Null()}
		for _, v := range rankedValues(t, of) {
			want = append(want, v.value)
		}
		vector.Reset(KindNull)
		for _, v := range want {
			vector.Append(v)
		}
		vector.Set(1, want[2])
		want[1] = want[2]
		gathered.Gather(&vector, []int32{3, 0, 3})
		if !slices.Equal(contents(vector), want) || !slices.Equal(contents(vector.Slice(1, 4)), want[1:4]) ||
			!slices.Equal(contents(gathered), []Value{want[3], Null(), want[3]}) {
			t.Errorf("a vector of %v holds %v, and gathers %v", want, contents(vector), contents(gathered))
		}
	}
}

func TestZoneNamesStayInTheDatabase(t *testing.T) {
	for _, name := range []string{"", "Local", "localtime", "../UTC", "/etc/localtime", "Europe", "UTC+200"} {
		if zone, err := LoadZone(name); err == nil {
			t.Errorf("%q names the zone %s", name, zone.Name())
		}
	}
}

// fuzzInput checks that input is either refused with a code or read as a sound value.
func fuzzInput(f *testing.F, write func(Type, Value) []byte, read func(Type, []byte) (Value, error)) {
	all := All()
	for of := range ascending {
		for _, v := range rankedValues(f, of) {
			if !v.value.IsNull() {
				f.Add(uint8(slices.Index(all, of)), write(of, v.value))
			}
		}
	}
	f.Fuzz(func(t *testing.T, choice uint8, input []byte) {
		of := all[int(choice)%len(all)]
		v, err := read(of, input)
		if err == nil {
			checkForms(t, of, v, nil)
		} else if sqlstate.Is(err, sqlstate.Internal) {
			t.Errorf("%v has no code", err)
		}
	})
}

func FuzzParseText(f *testing.F) {
	fuzzInput(f, func(of Type, v Value) []byte { return AppendText(nil, of, v, nil) },
		func(of Type, input []byte) (Value, error) { return ParseText(of, string(input), nil) })
}

func FuzzParseBinary(f *testing.F) {
	fuzzInput(f, func(of Type, v Value) []byte { return AppendBinary(nil, of, v) }, ParseBinary)
}

func FuzzReadRow(f *testing.F) {
	for of := range ascending {
		f.Add(AppendRow(nil, []Value{rankedValues(f, of)[1].value}))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		r := wire.NewReader(input)
		row := ReadRow(&r, nil)
		again := wire.NewReader(AppendRow(nil, row))
		if r.Err() == nil && !slices.Equal(ReadRow(&again, nil), row) {
			t.Errorf("%v does not read back", row)
		}
	})
}

func BenchmarkText(b *testing.B) {
	for _, input := range []struct {
		of   Type
		text string
	}{{Timestamptz, "2026-01-05T10:00:00.123Z"}, {Interval, "10 minutes"}, {Float8, "0.4187500000000001"}, {Numeric, "1767607200.250000"}} {
		b.Run("parse/"+input.of.CatalogName(), func(b *testing.B) {
			for b.Loop() {
				_, _ = ParseText(input.of, input.text, nil)
			}
		})
		b.Run("append/"+input.of.CatalogName(), func(b *testing.B) {
			v, buffer := mustParse(b, input.of, input.text), make([]byte, 0, 64)
			for b.Loop() {
				AppendText(buffer, input.of, v, nil)
			}
		})
	}
}

func BenchmarkLoadZone(b *testing.B) {
	for b.Loop() {
		if _, err := LoadZone("Europe/Berlin"); err != nil {
			b.Fatal(err)
		}
	}
}
