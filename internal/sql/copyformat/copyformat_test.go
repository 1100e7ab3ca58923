package copyformat

import (
	"bytes"
	"errors"
	"io"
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
	for err == nil {
		row := make([]types.Value, len(l.Columns))
		err = d.Next(row)
		if err == nil {
			rows = append(rows, row)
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
