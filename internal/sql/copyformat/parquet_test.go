package copyformat

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func newWriter(t *testing.T, format Format, output io.Writer, held *memory.Reservation, columnTypes ...types.Type) RowWriter {
	t.Helper()
	l := &Layout{Format: format, forceQuote: make([]bool, len(columnTypes))}
	for i, columnType := range columnTypes {
		l.Columns = append(l.Columns, catalog.Column{Name: fmt.Sprint("c", i), Type: columnType})
	}
	writer, err := NewWriter(output, l, nil, held)
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func TestParquetRoundsNoNumeric(t *testing.T) {
	for text, fits := range map[string]bool{"0.00000000000000000016": false, "-1.0000000000000000001": false, "-0.000000000000000001": true, "1.50000000000000000000": true} {
		value, _ := types.ParseText(types.Numeric, text, nil)
		err := newWriter(t, Parquet, io.Discard, new(memory.Reservation), types.Numeric).Write([]types.Value{value})
		if fits && err != nil || !fits && !strings.Contains(fmt.Sprint(err), "round it to 18 decimals") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestNoBoundsHideAFloatFromAFilter(t *testing.T) {
	var output bytes.Buffer
	writer := newWriter(t, Parquet, &output, new(memory.Reservation), types.Float4, types.Float8)
	for _, value := range []float64{-1, math.NaN(), 2} {
		if err := writer.Write([]types.Value{types.NewFloat(value), types.NewFloat(value)}); err != nil {
			t.Fatal(err)
		}
	}
	finishErr := writer.Finish()
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	if err != nil || finishErr != nil {
		t.Fatal(err, finishErr)
	}
	for i, chunk := range file.RowGroups()[0].ColumnChunks() {
		if s := file.Metadata().RowGroups[0].Columns[i].MetaData.Statistics; s.MaxValue != nil || s.Max != nil {
			t.Errorf("column %d has bounds that leave NaN out: %+v", i, s)
		}
		index, err := chunk.ColumnIndex()
		if err != nil {
			t.Fatal(err)
		} else if got := fmt.Sprint(index.MinValue(0), index.MaxValue(0)); got != "-Inf +Inf" || index.NullPage(0) {
			t.Errorf("the page of column %d has the bounds %s", i, got)
		}
	}
}

func liveBytes() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnExportKeepsNoMoreMemoryThanItReserved(t *testing.T) {
	tier.Long(t)
	noise := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	letters := hex.EncodeToString(noise)
	for name, c := range map[string]struct {
		format                Format
		columnType            types.Type
		columns, rows, length int
		takeTurns             bool
	}{
		"long texts":              {Parquet, types.Text, 1, 200, 4 << 20, false},
		"a page for each value":   {Parquet, types.Bytea, 1, 800, 256 << 10, false},
		"short texts":             {Parquet, types.Text, 1, 400_000, 100, false},
		"columns that take turns": {Parquet, types.Text, 4, 4096, 32 << 10, true},
		"a wide row":              {Parquet, types.Text, 20, 2, 1 << 20, false},
		"a wide row of CSV":       {CSV, types.Text, 20, 1, 1 << 20, false},
		"a wide binary row":       {Binary, types.Text, 20, 1, 1 << 20, false},
	} {
		var held memory.Reservation
		before := liveBytes()
		writer := newWriter(t, c.format, io.Discard, &held, slices.Repeat([]types.Type{c.columnType}, c.columns)...)
		row := make([]types.Value, c.columns)
		for n := range c.rows {
			for i := range row {
				if row[i] = types.NewText(letters[n : n+c.length]); c.takeTurns && i != n*c.columns/c.rows {
					row[i] = types.Null()
				}
			}
			if err := writer.Write(row); err != nil {
				t.Fatal(err)
			}
		}
		kept := liveBytes() - before
		t.Logf("%s: kept %d MiB, and reserved %d", name, kept>>20, held.Bytes()>>20)
		if err := writer.Finish(); err != nil || kept > held.Bytes() {
			t.Errorf("%s kept more than it reserved: %v", name, err)
		}
	}
}

func TestParquetsIndexBoundsLongTexts(t *testing.T) {
	var output bytes.Buffer
	writer, text := newWriter(t, Parquet, &output, new(memory.Reservation), types.Text, types.Bytea), strings.Repeat("long ", 20)
	if err := writer.Write([]types.Value{types.NewText(text), types.NewText(text)}); err != nil || writer.Finish() != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	if err != nil || len(file.ColumnIndexes()) != 2 || file.Schema().Fields()[0].Type().String() != "STRING" {
		t.Fatal(file, err)
	}
	for _, index := range file.ColumnIndexes() {
		if least, greatest := string(index.MinValues[0]), string(index.MaxValues[0]); least > text || greatest < text {
			t.Errorf("the bounds are %q and %q", least, greatest)
		}
	}
}

func TestAnExportOfLongTextsFitsInTheSmallestNode(t *testing.T) {
	held := memory.New(256<<20).Reserve(memory.Results, "")
	writer, text := newWriter(t, Parquet, io.Discard, &held, types.Text), strings.Repeat("x", 32<<10)
	for n := range 2000 {
		if err := writer.Write([]types.Value{types.NewText(fmt.Sprint(n, text))}); err != nil {
			t.Fatal(err)
		}
	}
}
