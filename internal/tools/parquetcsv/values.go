package parquetcsv

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// appender appends a value that is not null.
type appender func(dst []byte, value parquet.Value) []byte

func appendQuoted(dst, text []byte) []byte {
	if bytes.IndexByte(text, '"') >= 0 {
		text = bytes.ReplaceAll(text, []byte(`"`), []byte(`""`))
	}
	return append(append(append(dst, '"'), text...), '"')
}

func logicalType(t parquet.Type) format.LogicalTypeValue {
	if t.LogicalType() == nil {
		return nil
	}
	return t.LogicalType().Value
}

// describe returns how to write a column, given its types in Parquet, Arrow and pandas.
func describe(t parquet.Type, arrow arrowType, pandas string) (appender, Column) {
	write := appenderOf(t)
	_, isClock := logicalType(t).(*format.TimeType)
	switch {
	case arrow.perSecond != 0:
		return appendElapsed(arrow.perSecond), Column{Kind: Duration}
	case isClock && strings.HasPrefix(pandas, "timedelta"):
		return write, Column{Kind: Duration}
	case t.Kind() == parquet.Int96 && arrow.zone != "":
		return func(dst []byte, v parquet.Value) []byte { return append(write(dst, v), 'Z') }, Column{Instant, arrow.zone}
	}
	// fastparquet has no schema for Arrow, and says "datetime64[ns, Europe/Berlin]".
	_, zone, _ := strings.Cut(strings.TrimSuffix(pandas, "]"), ", ")
	return write, Column{kindOf(t), cmp.Or(arrow.zone, zone)}
}

func kindOf(t parquet.Type) Kind {
	switch logical := logicalType(t).(type) {
	case *format.TimestampType:
		if logical.IsAdjustedToUTC {
			return Instant
		}
	case *format.TimeType:
		if logical.IsAdjustedToUTC {
			return UTCClock
		}
	case *format.DecimalType, *format.IntType:
		return Number
	case nil:
		if kind := t.Kind(); kind == parquet.Int32 || kind == parquet.Int64 || kind == parquet.Float || kind == parquet.Double {
			return Number
		}
	}
	return Other
}

// appenderOf returns nil for a type that has no text.
func appenderOf(t parquet.Type) appender {
	switch logical := logicalType(t).(type) {
	case *format.TimestampType:
		return appendTime(perSecondOf(logical.Unit), "2006-01-02 15:04:05.999999999"+map[bool]string{true: "Z"}[logical.IsAdjustedToUTC])
	case *format.TimeType:
		return appendElapsed(perSecondOf(logical.Unit))
	case *format.DateType:
		return func(dst []byte, v parquet.Value) []byte {
			if word := infinity(integer(v), math.MaxInt32); word != "" {
				return append(dst, word...)
			}
			return appendWithEra(dst, time.Unix(int64(v.Int32())*86400, 0), time.DateOnly)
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
// A 32-bit float is the shortest decimal that stands for it, such as 21.3, until it is too large to have a fraction.
func appendFloat(dst []byte, value float64, bits int) []byte {
	size := math.Abs(value)
	if size >= 1<<23 {
		bits = 64
	}
	if math.IsInf(value, 1) {
		return append(dst, "Infinity"...)
	} else if math.IsInf(value, -1) {
		return append(dst, "-Infinity"...)
	} else if size >= 1<<53 || size < 1e-9 && size != 0 {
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

func perSecondOf(unit format.TimeUnit) int64 {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return 1e3
	case *format.MicroSeconds:
		return 1e6
	}
	return 1e9
}

// appendElapsed writes a duration or a time of day. Its hours do not wrap round.
func appendElapsed(perSecond int64) appender {
	return func(dst []byte, v parquet.Value) []byte {
		hours, rest := integer(v)/(3600*perSecond), integer(v)%(3600*perSecond)
		if integer(v) < 0 {
			dst, hours, rest = append(dst, '-'), -hours, -rest
		}
		return time.Unix(0, rest*(1e9/perSecond)).UTC().AppendFormat(fmt.Appendf(dst, "%02d", hours), ":04:05.999999999")
	}
}

func appendTime(perSecond int64, layout string) appender {
	// Rows often repeat the time of the one before.
	var last int64
	var text []byte
	return func(dst []byte, v parquet.Value) []byte {
		if word := infinity(integer(v), math.MaxInt64); word != "" {
			return append(dst, word...)
		}
		if count := integer(v); count != last || text == nil {
			last, text = count, appendWithEra(text[:0], time.Unix(count/perSecond, count%perSecond*(1e9/perSecond)), layout)
		}
		return append(dst, text...)
	}
}

// appendWithEra counts the years before 1 as SQL does.
func appendWithEra(dst []byte, at time.Time, layout string) []byte {
	at = at.UTC()
	if rest, hasYear := strings.CutPrefix(layout, "2006"); hasYear && at.Year() < 1 {
		return fmt.Appendf(dst, "%04d%s BC", 1-at.Year(), at.Format(rest))
	}
	return at.AppendFormat(dst, layout)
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
