package parquetcsv

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"shoal/internal/tests/tier"
)

// The files were written by pyarrow, with made-up values.
func read(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile("testdata/" + name + ".parquet")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func convert(data []byte, ignored ...string) (string, error) {
	var text strings.Builder
	file, err := Open(bytes.NewReader(data), int64(len(data)), ignored, func(string) bool { return false })
	if err == nil {
		err = file.WriteCSV(&text)
	}
	return text.String(), err
}

func TestEveryTypeKeepsItsValue(t *testing.T) {
	for name, want := range map[string]string{
		"types": `zoned,naive,day,clock,f32,f64,i8,u32,u64,on,price,"a,b",motor.rpm,wave,none
2024-03-13 10:00:00.123456789Z,2024-03-13 10:00:00,2024-03-13,10:00:00,21.3,1e+22,-5,4000000000,18446744073709551615,true,-12.5," x ""y""",900,,
,1969-12-31 23:59:59.5,,,NaN,1710324000.5,,0,1,false,100,"",,,
`,
		"pandas": "BER.L3.PRESS01.TEMP,BER.L3.OVEN.TEMP,timestamp\n20.5,181.25,2024-03-13 10:00:00Z\n,182,2024-03-13 10:01:00Z\n",
		"spark":  "ts\n2024-03-13 10:00:00\n",
	} {
		if got, err := convert(read(t, name), "wave"); got != want || err != nil {
			t.Errorf("%s: got\n%s%v", name, got, err)
		}
	}
}

func TestWhatCannotBeReadNamesItsCause(t *testing.T) {
	data := read(t, "types")
	if _, err := convert(data); !strings.Contains(fmt.Sprint(err), `--ignore "wave"`) {
		t.Errorf("a list gave %v", err)
	}
	if _, err := convert(data[:len(data)-100], "wave"); !strings.Contains(fmt.Sprint(err), "cut short") {
		t.Errorf("a part gave %v", err)
	}
	clear(data[len(Magic):200])
	if _, err := convert(data, "wave"); !strings.Contains(fmt.Sprint(err), "damaged") {
		t.Errorf("zeros gave %v", err)
	}
}

// misreadings flips each bit of the pages of a file of three columns, and returns the wrong texts that came with no error.
func misreadings(t *testing.T, options ...parquet.WriterOption) (ofDictionary, ofData []string) {
	t.Helper()
	type reading struct {
		Sensor string `parquet:"sensor,dict"`
		A, B   *float64
	}
	var rows []reading
	for i := range 12 {
		rows = append(rows, reading{fmt.Sprint("temp", i%3), new(float64(i)), new(float64(-i))})
	}
	rows[4].B, rows[9].B = nil, nil
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, options...); err != nil {
		t.Fatal(err)
	}
	data := file.Bytes()
	want, err := convert(data)
	opened, openErr := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	group := opened.Metadata().RowGroups[0]
	for bit := range 8 * group.TotalCompressedSize {
		damaged, at := bytes.Clone(data), int64(len(Magic))+bit/8
		damaged[at] ^= 1 << (bit % 8)
		switch got, err := convert(damaged); {
		case err != nil || got == want:
		case at < group.Columns[0].MetaData.DataPageOffset:
			ofDictionary = append(ofDictionary, got)
		default:
			ofData = append(ofData, got)
		}
	}
	return ofDictionary, ofData
}

func TestADamagedDictionaryOrAShortColumnIsRefused(t *testing.T) {
	tier.Long(t)
	ofDictionary, ofData := misreadings(t)
	if ofDictionary != nil {
		t.Errorf("a damaged dictionary gave %q", ofDictionary[0])
	}
	for _, got := range ofData {
		if strings.Count(got, ",") != 2*strings.Count(got, "\n") {
			t.Fatalf("rows lack cells: %q", got)
		}
	}
}

func TestADamagedHeaderOfAPageChangesNoValue(t *testing.T) {
	tier.Long(t)
	for version := 1; version <= 2; version++ {
		for name, codec := range map[string]parquet.WriterOption{"plain": parquet.Compression(&parquet.Uncompressed), "snappy": parquet.Compression(&parquet.Snappy)} {
			if ofDictionary, ofData := misreadings(t, parquet.DataPageVersion(version), codec); ofDictionary != nil || ofData != nil {
				t.Errorf("version %d, %s: flipped bits gave %q and %q", version, name, ofDictionary, ofData)
			}
		}
	}
}
