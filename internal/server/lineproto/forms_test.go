package lineproto

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// likeLine returns a line that is often nearly the same as an earlier one.
func likeLine(random *rand.Rand) string {
	pick := func(choices ...string) string {
		if random.IntN(4) > 0 {
			return choices[0]
		}
		return choices[random.IntN(len(choices))]
	}
	number := func() string {
		return pick(strconv.FormatFloat(random.NormFloat64()*1000, 'f', random.IntN(9), 64), "0", "192i", "7u", "t", "1e3", "9007199254740993i", "", "1.", "1..2", `"s"`, "-")
	}
	device := ",device=" + pick(fmt.Sprint("d", random.IntN(3)), "", `a\ b`, "Köln", "\xff", "a=b", `x\`, "bad", "d1,x=1", strings.Repeat("n", 1025))
	others := pick(",plant=p", ",plant=q", "") + pick(",line=l", ",line=m") + pick("", ",sensor=s", ",host=h", ",quality=good", ",quality=bad", `,a\,device=z`)
	if random.IntN(4) == 0 {
		device, others = others, device
	}
	fields := pick("value=", "v=") + number() + pick("", ",w="+number(), ",quality="+number(), `,note="a b"`, `,note="a b"x`, `,Quality="Bad",z=`+number(), ",")
	time := pick(fmt.Sprint(" ", (testNow-random.Int64N(1e9))*1000), "", " ", " 12", fmt.Sprint(" ", testNow), " 176760720000000000x", "  1767607200000000001 ")
	return pick("readings", " readings", "text_readings", "other", "#") + others + device + pick(" ", "  ") + fields + time + pick("\n", "\r\n")
}

func TestLinesThatShareAFormDecodeAsTheyDoAlone(t *testing.T) {
	coded, textless := testCatalog(), testCatalog()
	coded.Tables["readings"].QualityCodes, textless.Tables["readings"].Text = quality.DA, 0
	mapped := func(names ...catalog.Template) Rules {
		return Rules{Tables: testCatalog(), Tags: &catalog.TagMap{Names: [3]catalog.Template(names), Table: "readings"}}
	}
	var decoder Decoder
	for i, rules := range []Rules{
		{Tables: testCatalog()}, {Tables: coded}, {Tables: textless}, {Tables: testCatalog(), Plants: catalog.Plants{"p"}},
		mapped("{plant|x}", "{line}", "{device}"), mapped("{plant}", "{device}", "{line}"), mapped("{plant}", "l-{device}", "{device}"),
		mapped("{plant}", "{line}", "x{device}"), mapped("{plant}", "{line}", "{quality|q}"), mapped("{plant}", "{line}", "{sensor|s}"),
	} {
		rules.Precision, rules.Now = 1, testNow
		random := rand.New(rand.NewPCG(1, uint64(i)))
		var body []byte
		var want Batch
		for number := 1; number <= 5000; number++ {
			line := likeLine(random)
			body = append(body, line...)
			alone := decoder.Decode([]byte(line), rules)
			for _, r := range alone.Readings {
				r.Line = int32(number)
				want.Readings = append(want.Readings, r)
			}
			if alone.Malformed > 0 && len(want.FirstMalformed) < MaxBadLines {
				want.FirstMalformed = append(want.FirstMalformed, BadLine{number, alone.FirstMalformed[0].Reason})
			}
			for _, waiting := range alone.FirstDeferred {
				want.Deferred, want.FirstDeferred = append(want.Deferred, int32(number)), listed(want.FirstDeferred, number, errors.New(waiting.Reason))
			}
			for _, table := range alone.MissingTables {
				want.noteMissing(table)
			}
			want.Statuses, want.Untimed, want.Malformed = want.Statuses+alone.Statuses, want.Untimed+alone.Untimed, want.Malformed+alone.Malformed
			want.Forbidden, want.Last = want.Forbidden || alone.Forbidden, true
		}
		if got := decoder.Decode(body, rules); !reflect.DeepEqual(*got, want) {
			t.Errorf("rules %d: the body gave %d readings and %d bad lines, which differ from the lines' %d and %d", i, len(got.Readings), got.Malformed, len(want.Readings), want.Malformed)
		}
	}
}

func TestABodyMayHaveMoreFormsThanAreKept(t *testing.T) {
	var body strings.Builder
	sensorOf := func(i int) string { return fmt.Sprint("s", i/2%(3*mostForms)) }
	for i := range 12 * mostForms {
		fmt.Fprintf(&body, "%s %s=%d\n", tags, sensorOf(i), i)
	}
	readings := decode(body.String()).Readings
	for i := range 12 * mostForms {
		if r := readings[i]; r.Sensor != sensorOf(i) || r.Value != float64(i) {
			t.Fatalf("line %d gave %+v", i+1, r)
		}
	}
}

func FuzzShortDecimals(f *testing.F) {
	for _, text := range []string{"0", "-0", "1.5", "1234.567", "12345678", "1.234567", "123456.7", "123456.789", ".5", "5.", "1.2.3", "1/2", "1.-", "-", "\xae1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseFloat(text, 64)
		for _, after := range []string{"", ".9999999"} {
			if text == "" {
				return
			}
			if got, ok := shortDecimal([]byte(text + after)[: len(text) : len(text)+len(after)]); ok && (err != nil || math.Float64bits(got) != math.Float64bits(want)) {
				t.Errorf("%q gave %v", text, got)
			}
		}
	})
}
