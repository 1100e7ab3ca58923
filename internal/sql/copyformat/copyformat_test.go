package copyformat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

var optionSets = []string{"FORMAT text", "FORMAT binary", "FORMAT csv", `FORMAT csv, HEADER match, DELIMITER ';', ESCAPE '\', NULL 'NA'`}

func layout(t testing.TB, options string, columnTypes ...types.Type) *Layout {
	tree, err := parse.One("COPY t FROM STDIN (" + options + ")")
	if err != nil {
		t.Fatal(err)
	}
	var columns []catalog.Column
	for _, columnType := range columnTypes {
		columns = append(columns, catalog.Column{Name: "c", Type: columnType})
	}
	l, err := NewLayout(tree.GetCopyStmt(), columns)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// decodeAll returns the good rows, and the lines of the malformed ones.
func decodeAll(l *Layout, input string) (rows [][]types.Value, bad []int, err error) {
	d, err := NewDecoder(strings.NewReader(input), l, nil)
	row := make([]types.Value, len(l.Columns))
	for err == nil {
		err = d.Next(row)
		if err == nil {
			rows = append(rows, slices.Clone(row))
		} else if malformed, ok := errors.AsType[*LineError](err); ok {
			bad, err = append(bad, malformed.Line), nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return rows, bad, err
}

func FuzzRoundTrip(f *testing.F) {
	for _, seed := range []string{"", `\.`, `\N`, "NA", "a\r\n\"b\"\\;,\t", "\\\r", strings.Repeat("\"\n\\", chunkBytes)} {
		f.Add(seed, "x")
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		if types.CheckString(first) != nil || types.CheckString(second) != nil {
			return
		}
		a, b := types.NewText(first), types.NewText(second)
		want := [][]types.Value{{types.Null(), a}, {a, b}, {b, types.Null()}, {b, a}}
		for _, options := range optionSets {
			var out bytes.Buffer
			l := layout(t, options, types.Text, types.Text)
			e, err := NewEncoder(&out, l, nil)
			for _, row := range want {
				err = errors.Join(err, e.Write(row))
			}
			if err = errors.Join(err, e.Finish()); err != nil {
				t.Fatal(err)
			}
			if got, bad, err := decodeAll(l, out.String()); err != nil || len(bad) > 0 || !slices.EqualFunc(got, want, slices.Equal) {
				t.Errorf("%s: %q came back as %v, %v, %v", options, out.String(), got, bad, err)
			}
		}
	})
}

// FuzzDecoder checks that any input gives rows or an error that is the client's fault.
func FuzzDecoder(f *testing.F) {
	f.Add("a\t1\t2020-01-01\n\\x\\", uint8(0))
	f.Add(binarySignature+"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\x01a\xff\xff\xff\xff\xff\xff\xff\xff", uint8(1))
	f.Add("\"a\"\"\",1,\r\n\"", uint8(2))
	f.Fuzz(func(t *testing.T, input string, choice uint8) {
		l := layout(t, optionSets[int(choice)%len(optionSets)], types.Text, types.Float8, types.Timestamptz)
		if _, _, err := decodeAll(l, input); sqlstate.Is(err, sqlstate.Internal) {
			t.Error(err)
		}
	})
}

func TestMalformedLinesAreNumberedAndSkipped(t *testing.T) {
	l := layout(t, "FORMAT csv, HEADER", types.Text, types.Int4)
	rows, bad, err := decodeAll(l, byteOrderMark+"c,c\r\n\"two\nlines\",1\r\na,x\na\na,1,2\nb,2\n\"open,3")
	if err != nil || len(rows) != 2 || !slices.Equal(bad, []int{4, 5, 6, 8}) {
		t.Errorf("got %v, %v, %v", rows, bad, err)
	}
}

func TestEndlessLineIsRefused(t *testing.T) {
	_, _, err := decodeAll(layout(t, "FORMAT text", types.Text), strings.Repeat("x", 3*MaxRecordBytes))
	if !sqlstate.Is(err, sqlstate.PastLimit) {
		t.Errorf("got %v", err)
	}
}

func TestAPackedRecordStandsForItsRows(t *testing.T) {
	const outOfRange = math.MaxInt64 - 1
	input := []byte(binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00")
	record := func(name string, times []uint64, values ...float64) {
		input = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(input, 3), uint32(8*len(times)))
		for _, time := range times {
			input = binary.BigEndian.AppendUint64(input, time)
		}
		input = append(binary.BigEndian.AppendUint32(input, uint32(len(name))), name...)
		input = binary.BigEndian.AppendUint32(input, uint32(8*len(values)))
		for _, value := range values {
			input = binary.BigEndian.AppendUint64(input, math.Float64bits(value))
		}
	}
	record("sixteen letters.", []uint64{1, outOfRange, 3}, 1.5, 2.5, 3.5)
	record("b", []uint64{outOfRange, 5}, 4.5, 5.5)
	record("c", []uint64{6, 7}, 6.5, 7.5, 8.5)
	record("d", []uint64{8, 9}, 9.5)
	rows, bad, err := decodeAll(layout(t, "FORMAT binary, PACKED", types.Timestamptz, types.Text, types.Float8), string(input))
	var got []string
	for _, row := range rows {
		got = append(got, fmt.Sprint(row[0].Int()%10, " ", row[1].Text(), " ", row[2].Float()))
	}
	want := []string{"1 sixteen letters. 1.5", "3 sixteen letters. 3.5", "5 b 5.5", "8 d 9.5", "9 d 9.5"}
	if err != nil || !slices.Equal(got, want) || !slices.Equal(bad, []int{2, 4, 6}) {
		t.Errorf("got %q, with bad lines %v and error %v", got, bad, err)
	}
}
