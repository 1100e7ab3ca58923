// Package parquetcsv reads a Parquet file as CSV, so that the importer has one set of rules for both.
//
// The header has the columns' names, and line n+1 has row n unless a text has a line break. No value loses a digit.
package parquetcsv

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// Magic is how a Parquet file starts.
const Magic = "PAR1"

// appender appends a value that is not null.
type appender func(dst []byte, value parquet.Value) []byte

// Copy writes a file as CSV, whose reader must be told the decimal mark. The columns that ignored names stay empty, and so may be of any type.
// Plain bytes are text, as older writers mean them, unless isBinary says otherwise of their column.
func Copy(output io.Writer, input io.ReaderAt, size int64, decimal byte, ignored []string, isBinary func(name string) bool) (err error) {
	defer func() {
		// The library trusts the sizes in a file.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the Parquet file is damaged: %v", cause)
		}
	}()
	file, err := parquet.OpenFile(input, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(256<<10))
	if err != nil {
		return fmt.Errorf("the Parquet file is damaged or cut short: %w", err)
	}
	var line []byte
	var appenders []appender
	for _, path := range file.Schema().Columns() {
		leaf, _ := file.Schema().Lookup(path...)
		name, write := strings.Join(path, "."), appenderOf(leaf.Node.Type())
		switch {
		case leaf.MaxRepetitionLevel > 0 && slices.Contains(ignored, path[0]):
			name, write = path[0], nil
		case slices.Contains(ignored, name):
			write = nil
		case leaf.MaxRepetitionLevel > 0:
			return fmt.Errorf("the column %[1]q holds lists or maps; give --ignore %[1]q", path[0])
		case leaf.Node.Type().LogicalType() == nil && leaf.Node.Type().Kind() >= parquet.ByteArray && isBinary(name):
			write = func(dst []byte, v parquet.Value) []byte { return fmt.Appendf(dst, `\x%x`, v.ByteArray()) }
		case write == nil:
			return fmt.Errorf("the column %[1]q has the type %[2]v, which cannot be imported; give --ignore %[1]q", name, leaf.Node.Type())
		case name == "__index_level_0__" && strings.HasPrefix(leaf.Node.Type().String(), "TIMESTAMP"):
			name = "timestamp" // That is how pandas saves an index with no name.
		}
		if kind := leaf.Node.Type().Kind(); write != nil && decimal == ',' && (kind == parquet.Float || kind == parquet.Double || strings.HasPrefix(leaf.Node.Type().String(), "DECIMAL")) {
			write = withComma(write)
		}
		if strings.ContainsAny(name, ",;|\t\"\r\n") {
			name = string(appendQuoted(nil, []byte(name)))
		}
		line, appenders = append(append(line, name...), ','), append(appenders, write)
	}
	if line == nil {
		return errors.New("the Parquet file has no columns")
	}
	out := bufio.NewWriterSize(output, 1<<20)
	_, _ = out.Write(append(line[:len(line)-1], '\n')) // A failure sticks.
	for _, group := range file.RowGroups() {
		if err := copyRows(out, group, appenders); err != nil {
			return err
		}
	}
	return out.Flush()
}

func copyRows(out *bufio.Writer, group parquet.RowGroup, appenders []appender) error {
	reader, rows := group.Rows(), make([]parquet.Row, 1024)
	defer reader.Close()
	var lines []byte
	for left := group.NumRows(); left > 0; {
		count, err := reader.ReadRows(rows)
		if left -= int64(count); err != nil && (!errors.Is(err, io.EOF) || left > 0) {
			return fmt.Errorf("the Parquet file is damaged: %v", err) //nolint:errorlint // Its EOF is no clean end.
		}
		lines = lines[:0]
		for _, row := range rows[:count] {
			for _, value := range row {
				if write := appenders[value.Column()]; write != nil && !value.IsNull() {
					lines = write(lines, value)
				}
				if value.RepetitionLevel() == 0 {
					lines = append(lines, ',')
				}
			}
			lines[len(lines)-1] = '\n'
		}
		if _, err := out.Write(lines); err != nil {
			return err
		}
	}
	return nil
}

func withComma(write appender) appender {
	return func(dst []byte, v parquet.Value) []byte {
		return appendQuoted(dst, bytes.Replace(write(nil, v), []byte("."), []byte(","), 1))
	}
}

func appendQuoted(dst, text []byte) []byte {
	if bytes.IndexByte(text, '"') >= 0 {
		text = bytes.ReplaceAll(text, []byte(`"`), []byte(`""`))
	}
	return append(append(append(dst, '"'), text...), '"')
}

// appenderOf returns nil for a type that has no text.
func appenderOf(t parquet.Type) appender {
	var logical format.LogicalTypeValue
	if t.LogicalType() != nil {
		logical = t.LogicalType().Value
	}
	switch logical := logical.(type) {
	case *format.TimestampType:
		return appendTime(logical.Unit, "2006-01-02 15:04:05.999999999"+map[bool]string{true: "Z"}[logical.IsAdjustedToUTC])
	case *format.TimeType:
		return appendTime(logical.Unit, "15:04:05.999999999")
	case *format.DateType:
		return func(dst []byte, v parquet.Value) []byte {
			if word := infinity(integer(v), math.MaxInt32); word != "" {
				return append(dst, word...)
			}
			return time.Unix(int64(v.Int32())*86400, 0).UTC().AppendFormat(dst, time.DateOnly)
		}
	case *format.DecimalType:
		return func(dst []byte, v parquet.Value) []byte { return appendDecimal(dst, v, int(logical.Scale)) }
	case *format.UUIDType:
		return func(dst []byte, v parquet.Value) []byte {
			id := v.ByteArray()
			return fmt.Appendf(dst, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
		}
	case *format.IntType:
		if !logical.IsSigned {
			return func(dst []byte, v parquet.Value) []byte {
				return strconv.AppendUint(dst, v.Uint64()<<(64-logical.BitWidth)>>(64-logical.BitWidth), 10)
			}
		}
	case *format.NullType:
		return func(dst []byte, _ parquet.Value) []byte { return dst }
	case nil, *format.StringType, *format.EnumType, *format.JsonType:
	default:
		return nil
	}
	return map[parquet.Kind]appender{
		parquet.Boolean:   func(dst []byte, v parquet.Value) []byte { return strconv.AppendBool(dst, v.Boolean()) },
		parquet.Int32:     func(dst []byte, v parquet.Value) []byte { return strconv.AppendInt(dst, integer(v), 10) },
		parquet.Int64:     func(dst []byte, v parquet.Value) []byte { return strconv.AppendInt(dst, integer(v), 10) },
		parquet.Float:     func(dst []byte, v parquet.Value) []byte { return appendFloat(dst, float64(v.Float()), 32) },
		parquet.Double:    func(dst []byte, v parquet.Value) []byte { return appendFloat(dst, v.Double(), 64) },
		parquet.ByteArray: func(dst []byte, v parquet.Value) []byte { return appendQuoted(dst, v.ByteArray()) },
		// Spark and Impala write times so: the nanoseconds of a day, and its Julian number. Nothing says in which zone.
		parquet.Int96: func(dst []byte, v parquet.Value) []byte {
			const julian1970 = 2_440_588
			parts := v.Int96()
			return time.Unix((int64(parts[2])-julian1970)*86400, int64(parts[1])<<32|int64(parts[0])).UTC().AppendFormat(dst, "2006-01-02 15:04:05.999999999")
		},
	}[t.Kind()]
}

// appendFloat keeps the digits of a time or an id plain. A float of 2^53 or more gets an exponent, as its digits would claim to be exact.
func appendFloat(dst []byte, value float64, bits int) []byte {
	if size := max(value, -value); size >= 1<<53 || size < 1e-9 && size != 0 {
		return strconv.AppendFloat(dst, value, 'e', -1, bits)
	}
	return strconv.AppendFloat(dst, value, 'f', -1, bits)
}

func integer(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

// infinity spells the extreme times that Shoal and DuckDB write for infinite ones, and is empty for any other.
func infinity(count, most int64) string {
	switch count {
	case most:
		return "infinity"
	case -most:
		return "-infinity"
	}
	return ""
}

func appendTime(unit format.TimeUnit, layout string) appender {
	perSecond := int64(1e9)
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		perSecond = 1e3
	case *format.MicroSeconds:
		perSecond = 1e6
	}
	// Rows often repeat the time of the one before.
	var last int64
	var text []byte
	return func(dst []byte, v parquet.Value) []byte {
		if word := infinity(integer(v), math.MaxInt64); word != "" {
			return append(dst, word...)
		}
		if count := integer(v); count != last || text == nil {
			last, text = count, time.Unix(count/perSecond, count%perSecond*(1e9/perSecond)).UTC().AppendFormat(text[:0], layout)
		}
		return append(dst, text...)
	}
}

func appendDecimal(dst []byte, v parquet.Value, scale int) []byte {
	units := new(big.Int)
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		units.SetInt64(integer(v))
	} else if data := v.ByteArray(); units.SetBytes(data).Bit(max(8*len(data)-1, 0)) == 1 {
		units.Sub(units, new(big.Int).Lsh(big.NewInt(1), uint(8*len(data))))
	}
	text := new(big.Rat).SetFrac(units, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)).FloatString(scale)
	if scale > 0 {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return append(dst, text...)
}
