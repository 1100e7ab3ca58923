package lineproto

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

const (
	textTable = 3
	testNow   = 1767607200_000000
	tags      = "readings,plant=p,line=l,device=d"
	good      = tags + " ok=1 1767607200000000000"
)

func testCatalog() *catalog.Catalog {
	return &catalog.Catalog{Tables: map[string]*catalog.Table{
		"readings":      {ID: 1, Name: "readings", Kind: catalog.SeriesTable, Text: textTable},
		"text_readings": {ID: textTable, Name: "text_readings", Kind: catalog.SeriesTable, Columns: []catalog.Column{catalog.ValueColumn: {Type: types.Text}}},
		"equipment":     {ID: 2, Name: "equipment", Kind: catalog.RowTable},
	}}
}

func decode(body string) *Batch {
	return new(Decoder).Decode([]byte(body), Rules{Tables: testCatalog(), Precision: 1, Now: testNow})
}

func TestLinesBecomeReadings(t *testing.T) {
	for body, want := range map[string][]string{
		tags + ",sensor=vibration value=0.42 1767607200000001999":    {"1 /p/l/d vibration +2 0.42"},
		tags + " a=1i,b=2u,c=true,Quality=\"OK (0x0)\"":              {"1 /p/l/d a +0 1", "1 /p/l/d b +0 2", "1 /p/l/d c +0 1", "1 /p/l/d Quality +0 0"},
		tags + `,a=x\,b\=y,c=x\,y,d\=e=f v=1`:                        {`1 /p/l/d v,a=x\,b=y,c=x,y,d\=e=f +0 1`},
		tags + " a=100000000000000000000u,b=-100000000000000000000i": {"1 /p/l/d a +0 1e+20", "1 /p/l/d b +0 -1e+20"},
		tags + ",host=gw1,sensor=s value=1,raw=2":                    {"1 /p/l/d s +0 1", "1 /p/l/d s.raw +0 2"},
		tags + `,id=ns\=3;i\=1001,axis=x v=1`:                        {"1 /p/l/d v,axis=x,id=ns=3;i=1001 +0 1"},
		"\ufeff# note\r\n\r\n" + tags + " v=1\r\n":                   {"3 /p/l/d v +0 1"},
		tags + " note=\"two\nlines\",v=1\n" + tags + " w=2":          {"1 /p/l/d note +0 0", "1 /p/l/d v +0 1", "3 /p/l/d w +0 2"},
		tags + ",serial=AB\x00\x00,u=\xb0C,t=a\tb,host=\xff v\xb5=6": {"1 /p/l/d v\\xB5,serial=AB\\x00\\x00,t=a\tb,u=\\xB0C +0 6"},
		"readings,plant=K\xf6ln,line=l,device=d\x00 u=\"\xb0C\",v=5": {`1 /K\xF6ln/l/d\x00 u +0 0`, `1 /K\xF6ln/l/d\x00 v +0 5`},
		"\x00\t" + good + "\x00\x00\n#\xff\x01\n\x00\x00":            {"1 /p/l/d ok +0 1"},
		`readings,device=Pump\ 1,line=l,plant=Köln v=-1e3`:           {"1 /Köln/l/Pump 1 v +0 -1000"},
	} {
		batch := decode(body)
		var got []string
		for _, r := range batch.Readings {
			got = append(got, fmt.Sprintf("%d %s %s %+d %v", r.Line, r.Device, r.Sensor, r.Time-testNow, r.Value))
		}
		if !slices.Equal(got, want) || batch.Malformed != 0 {
			t.Errorf("%q gave %q and %v, want %q", body, got, batch.FirstMalformed, want)
		}
	}
}

func TestBadLineCostsOnlyItself(t *testing.T) {
	for line, cause := range map[string]string{
		tags + " v=1 1767607200":                            "precision=s",
		tags + " v=1 29460120":                              "precision=m",
		tags + " v=1 491002":                                "precision=h",
		tags + " v=1_0":                                     "finite number",
		tags + " v=0x1p4":                                   "finite number",
		tags + ",quality=a,Quality=a,QUALITY=a v=1":         `"quality" is repeated`,
		tags + " v=1 1767607200000":                         "precision=ms",
		tags + " v=1 99999999999999999999":                  "64-bit",
		tags + " a=1,v=NaN":                                 "NaN",
		tags + `\ v=1 1767607200000000000`:                  "backslash",
		tags + ",line=m v=1":                                `"line" is repeated`,
		tags + ",x=1,x=2 v=1":                               `"x" is repeated`,
		"text_" + tags + " v=1":                             "holds text",
		tags + ` note="never closed`:                        "closing quote",
		tags + ` n="` + strings.Repeat("long ", 9000):       "closing quote",
		tags + " " + strings.Repeat("s", 2000) + "=1":       "the limit is 1024",
		"readings,plant=p,line=l v=1":                       `"device" is missing`,
		"cpu,host=a v=1":                                    `no table is named "cpu"`,
		"equipment,plant=p,line=l,device=d v=1":             "does not hold readings",
		tags:                                                "column",
		tags + " v=1 1767607200000000000 and a second time": "after timestamp",
	} {
		batch := decode(good + "\n" + line + "\n" + good + "\n")
		if batch.Malformed != 1 || batch.FirstMalformed[0].Line != 2 || !strings.Contains(batch.FirstMalformed[0].Reason, cause) {
			t.Errorf("%.80q gave %v, want %q on line 2", line, batch.FirstMalformed, cause)
		}
		if len(batch.Readings) != 2 || batch.Readings[1].Line != 3 {
			t.Errorf("%.80q left readings %v", line, batch.Readings)
		}
	}
}

func TestAnOpenQuoteBesideAnotherFaultCostsOnlyItsLine(t *testing.T) {
	for _, start := range []string{
		"cpu,host=a ", "equipment,plant=p,line=l,device=d ", "readings,plant=p,line=l ", tags + ",line=m ",
		"text_" + tags + " v=1,", tags + " " + strings.Repeat("s", 2000) + "=1,", tags + strings.Repeat(",a=b", maxTags) + " ",
	} {
		for _, open := range []string{`note="never closed`, `path="C:\"`} {
			for _, last := range []string{good, tags + ` note="closed"`} {
				batch := decode(good + "\n" + start + open + "\n" + good + "\n" + last + "\n")
				if batch.Malformed != 1 || batch.FirstMalformed[0].Line != 2 || len(batch.Readings) != 3 || batch.Readings[2].Line != 4 {
					t.Errorf("%.60q with %s left %d readings, and %v", start, open, len(batch.Readings), batch.FirstMalformed)
				}
			}
		}
		// The lines of a string that is closed are no readings.
		if batch := decode(start + "note=\"\n" + good + "\n\"\n" + good); batch.Malformed != 1 || len(batch.Readings) != 1 || batch.Readings[0].Line != 4 {
			t.Errorf("%.60q left %v, and %v", start, batch.Readings, batch.FirstMalformed)
		}
	}
}

func TestALaterLinesQuoteClosesNoString(t *testing.T) {
	for _, last := range []string{` code=" 42"`, ` code=" "`, ` code=",x=1"`, ` code=",x=1" 5`, `,size=5" v=1`, `,size=5",b=c v=1`} {
		if batch := decode(tags + ` note="cut off` + "\n" + good + "\n" + tags + last + "\n"); batch.Malformed != 1 || len(batch.Readings) != 2 {
			t.Errorf("%s left %d readings, and %v", last, len(batch.Readings), batch.FirstMalformed)
		}
	}
}

func TestAnIntegerOfAnyLengthKeepsItsDigits(t *testing.T) {
	batch := decode(tags + " a=1,b=100000000000000000001u")
	if len(batch.Readings) != 2 || batch.Readings[1].Detail.Text != "100000000000000000001" {
		t.Errorf("got %+v", batch)
	}
}

func TestATemplateMayUseTheTagSensor(t *testing.T) {
	rules := Rules{Tables: testCatalog(), Precision: 1, Now: testNow, Tags: &catalog.TagMap{Names: [3]catalog.Template{"p", "{sensor}", "{sensor|unknown}"}, Table: "readings"}}
	batch := new(Decoder).Decode([]byte("temp,sensor=t17 value=1"), rules)
	if len(batch.Readings) != 1 || fmt.Sprintf("%s %s", batch.Readings[0].Device, batch.Readings[0].Sensor) != "/p/t17/t17 temp" {
		t.Errorf("got %+v", batch)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(good + "\n" + tags + `,a\ b=c s="x\"",v=1i`)
	f.Fuzz(func(t *testing.T, body string) {
		lines := strings.Count(body, "\n") + 1
		_ = WholeEntries([]byte(body))
		for _, r := range decode(body).Readings {
			if strings.Count(string(r.Device)+r.Sensor, "\x00") != 3 || r.Line < 1 || int(r.Line) > lines {
				t.Errorf("impossible reading %+v", r)
			}
		}
	})
}

// FuzzScanner checks that the scanner cuts a line as InfluxDB's library does, if that takes it.
func FuzzScanner(f *testing.F) {
	for _, line := range []string{
		good + "\r", tags + ",sensor=s,x=é value=-1.5e3,b=t,c=2i,d=3u", tags + "  v=1  5 ", tags + " v=-0.0,w=1.,x=123456.78901234,y=.5,z=007",
		`a\ b\,c=d,k\=\\,=v\ "\x f\ ="a\"b, \\",g=F -5`, "m v=1",
	} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		library, s := lineprotocol.NewDecoderWithBytes([]byte(line)), scanner{cursor: cursor{text: []byte(line)}}
		if strings.ContainsAny(strings.TrimSuffix(line, "\r"), "\r\n") || len(line) > maxTokenBytes || !library.Next() || line[0] <= ' ' {
			return
		}
		var want, got []string
		var key, value []byte
		name, err := library.Measurement()
		want = append(want, string(name))
		for key = name; key != nil && err == nil; want = append(want, string(key), string(value)) {
			key, value, err = library.NextTag()
		}
		for key := name; key != nil && err == nil; {
			var value lineprotocol.Value
			key, value, err = library.NextField()
			if want = append(want, string(key)); key != nil && value.Kind() == lineprotocol.Float {
				want = append(want, fmt.Sprint(value.FloatV()))
			}
		}
		digits, timeErr := library.TimeBytes()
		if want = append(want, string(digits)); err != nil || timeErr != nil {
			return
		}
		name, err = s.measurement()
		got = append(got, string(name))
		for key = name; key != nil && err == nil; got = append(got, string(key), string(value)) {
			key, value, err = s.tag()
		}
		for key = name; key != nil && err == nil; {
			key, value, err = s.field()
			if got = append(got, string(key)); key != nil && strings.ContainsRune("-.0123456789", rune(value[0])) && len(trimIntegerMark(value)) == len(value) {
				number, _, _ := parseNumber(value)
				got = append(got, fmt.Sprint(number))
			}
		}
		digits, timeErr = s.timestamp()
		if got = append(got, string(digits)); !slices.Equal(got, want) || err != nil || timeErr != nil {
			t.Errorf("got %q, %v, %v, and from the library %q", got, err, timeErr, want)
		}
	})
}

// FuzzLinesStandAlone checks that skipping what a line shares with the one before changes nothing.
func FuzzLinesStandAlone(f *testing.F) {
	f.Add(strings.Join([]string{
		tags + ",sensor=s value=-0.0", tags + ",sensor=s value=1.", tags + `,sensor=s\ t value=1`, tags + `,sensor=s\ t,quality=Bad value=2`, tags + "2,sensor=s v=.5,w=1.2.3",
		tags + ",line=m v=1", tags + ",line=m v=2", tags, tags + " v=-", tags + " v=007", "equipment" + tags[8:] + " v=1", good, good, " # note",
	}, "\n"))
	f.Fuzz(func(t *testing.T, body string) {
		if strings.ContainsAny(body, "\"\ufeff") {
			return
		}
		var want Batch
		for number, line := range slices.Collect(strings.Lines(body)) {
			alone := decode(line)
			for _, r := range alone.Readings {
				r.Line = int32(number + 1)
				want.Readings = append(want.Readings, r)
			}
			want.Malformed += alone.Malformed
		}
		if got := decode(body); !reflect.DeepEqual(got.Readings, want.Readings) && len(got.Readings)+len(want.Readings) > 0 || got.Malformed != want.Malformed {
			t.Errorf("got %+v, and line by line %+v", got, want)
		}
	})
}

func TestWholeEntriesNeverEndInAString(t *testing.T) {
	const entry = tags + " note=\"a\nb\" 1\n"
	text := good + "\n" + entry + entry
	for length := len(good) + 1; length <= len(text); length++ {
		if got, want := WholeEntries([]byte(text[:length])), length-(length-len(good)-1)%len(entry); got != want {
			t.Errorf("%d of %d bytes are whole, want %d", got, length, want)
		}
	}
}

func BenchmarkDecode(b *testing.B) {
	var body []byte
	// It is too long for a processor to learn its branches.
	const lines = 20_000
	random, sensors := rand.New(rand.NewPCG(1, 2)), []string{"vibration", "temperature", "rpm", "current", "pressure", "running"}
	for i := range lines {
		body = fmt.Appendf(body, "readings,plant=p01,line=l3,device=d%04d,sensor=%s value=%.*f %d\n",
			i*3/4%10_000, sensors[random.IntN(len(sensors))], random.IntN(4), random.ExpFloat64()*50, 1767607200_000_000_000+random.Int64N(1000)*1e6)
	}
	decoder, tables := new(Decoder), testCatalog()
	b.ReportAllocs()
	for b.Loop() {
		decoder.Decode(body, Rules{Tables: tables, Precision: 1, Now: testNow})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/lines, "ns/line")
}

func FuzzDigits(f *testing.F) {
	for _, text := range []string{"1767607200123456789", "9223372036854775808", "00000000", "1234567/", "123456:8", "12345678\xff", "\xb0\xb0\xb0\xb0\xb0\xb0\xb0\xb0", "99999999999999999999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseUint(text, 10, 63)
		if got := digitsOf([]byte(text)); got > 0 && (err != nil || got != int64(want)) || got < 0 && err == nil && len(text) <= 19 {
			t.Errorf("%q gave %d", text, got)
		}
	})
}
