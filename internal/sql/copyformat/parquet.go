package copyformat

import (
	"io"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/parquet-go/parquet-go"

	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// A row group is held in memory, and ends once it is charged groupBytes.
	groupBytes = 32 << 20
	// pageBytes is the size of each column's page. partBytes of values are passed on together.
	pageBytes, partBytes = 128 << 10, 256 << 10
	// A result does not say what digits a numeric has, so each becomes this decimal, as in Spark.
	decimalDigits, decimalScale, decimalBytes = 38, 18, 16
)

// RowWriter writes the rows of a COPY TO.
type RowWriter interface {
	Write(row []types.Value) error
	Finish() error
}

// parquetEncoder writes a Parquet file, compressed with Snappy.
type parquetEncoder struct {
	columns []catalog.Column
	zone    *types.Zone
	writer  *parquet.GenericWriter[any]
	memory  parquetMemory
	// values holds each column's share of the part, and text the bytes of those that have some.
	values [][]parquet.Value
	text   []byte
	// inPart counts the bytes so far.
	inPart int64
}

// orderedGroup keeps its fields in the result's order, where a Group sorts them.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

// NewWriter returns the writer of a layout's format. What it keeps in memory is charged to held.
func NewWriter(output io.Writer, layout *Layout, zone *types.Zone, held *memory.Reservation) (RowWriter, error) {
	if layout.Format != Parquet {
		e, err := NewEncoder(output, layout, zone)
		e.held = held
		return e, err
	}
	root := orderedGroup{Group: parquet.Group{}}
	options := []parquet.WriterOption{parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(pageBytes)}
	for _, c := range layout.Columns {
		if c.Type == types.Float4 || c.Type == types.Float8 {
			options = append(options, parquet.SkipPageBounds(c.Name), parquet.SkipPageStatistics(c.Name))
		}
		root.Group[c.Name] = parquet.Optional(parquetNode(c.Type))
		root.fields = append(root.fields, parquet.Group{c.Name: root.Group[c.Name]}.Fields()...)
	}
	if err := held.Grow(int64(len(layout.Columns))*4*pageBytes + 16*partBytes); err != nil {
		return nil, err
	}
	writer := parquet.NewGenericWriter[any](output, append(options, parquet.NewSchema("result", root))...)
	return &parquetEncoder{columns: layout.Columns, zone: zone, writer: writer, memory: parquetMemory{held, make([]columnMemory, len(layout.Columns))},
		values: make([][]parquet.Value, len(layout.Columns))}, nil
}

func (l *Layout) checkParquet() error {
	for i, c := range l.Columns {
		if slices.ContainsFunc(l.Columns[:i], func(other catalog.Column) bool { return other.Name == c.Name }) {
			return sqlstate.Errorf(pgerrcode.DuplicateColumn, "two columns are named %q, which Parquet does not allow; rename one with AS", c.Name)
		}
	}
	if len(l.Columns) == 0 {
		return sqlstate.NotSupported("Parquet with no columns")
	}
	return nil
}

// parquetNode returns the column that holds a type. One that Parquet lacks is written as its text.
func parquetNode(t types.Type) parquet.Node {
	switch t {
	case types.Bool:
		return parquet.Leaf(parquet.BooleanType)
	case types.Int2, types.Int4, types.Int8:
		return parquet.Int(map[types.Type]int{types.Int2: 16, types.Int4: 32, types.Int8: 64}[t])
	case types.Float4:
		return parquet.Leaf(unbounded{parquet.FloatType})
	case types.Float8:
		return parquet.Leaf(unbounded{parquet.DoubleType})
	case types.Numeric:
		return parquet.Decimal(decimalScale, decimalDigits, parquet.FixedLenByteArrayType(decimalBytes))
	case types.Date:
		return parquet.Date()
	case types.Timestamp, types.Timestamptz:
		return parquet.TimestampAdjusted(parquet.Microsecond, t == types.Timestamptz)
	case types.Bytea:
		return parquet.Leaf(shortlyIndexed{parquet.ByteArrayType})
	}
	return parquet.Encoded(parquet.Leaf(shortlyIndexed{parquet.String().Type()}), &parquet.RLEDictionary)
}

func (e *parquetEncoder) Write(row []types.Value) error {
	for i, value := range row {
		e.values[i], e.inPart = append(e.values[i], parquet.Value{}), e.inPart+valueBytes
		written := &e.values[i][len(e.values[i])-1]
		if value.IsNull() {
			*written = written.Level(0, 0, i)
			continue
		}
		// Only the length of a text is known before it is converted.
		start, known := len(e.text), 0
		if t := e.columns[i].Type; t == types.Bytea || t.Category() == types.StringCategory {
			known = len(value.Text())
		}
		if err := e.memory.addValue(i, known); err != nil {
			return err
		}
		converted, err := e.convert(&e.columns[i], value)
		if err == nil {
			err = e.memory.addValue(i, len(e.text)-start-known)
		}
		if err != nil {
			return err
		}
		*written, e.inPart = converted.Level(0, 1, i), e.inPart+int64(len(e.text)-start)
	}
	if e.inPart < partBytes {
		return nil
	}
	return e.passOn()
}

func (e *parquetEncoder) convert(c *catalog.Column, value types.Value) (parquet.Value, error) {
	start := len(e.text)
	switch c.Type {
	case types.Bool:
		return parquet.BooleanValue(value.Bool()), nil
	case types.Int2, types.Int4:
		return parquet.Int32Value(int32(value.Int())), nil
	case types.Int8:
		return parquet.Int64Value(value.Int()), nil
	case types.Date:
		// The infinities become the values that DuckDB reads as such.
		return parquet.Int32Value(int32(max(min(value.Int(), math.MaxInt32), -math.MaxInt32))), nil
	case types.Timestamp, types.Timestamptz:
		return parquet.Int64Value(max(value.Int(), -math.MaxInt64)), nil
	case types.Float4:
		return parquet.FloatValue(float32(value.Float())), nil
	case types.Float8:
		return parquet.DoubleValue(value.Float()), nil
	case types.Numeric:
		whole, fraction, _ := strings.Cut(value.Numeric().String(), ".")
		units, ok := new(big.Int).SetString(whole+(fraction + strings.Repeat("0", decimalScale))[:decimalScale], 10)
		if !ok || len(strings.TrimRight(fraction, "0")) > decimalScale || len(strings.TrimPrefix(whole, "-")) > decimalDigits-decimalScale {
			return parquet.Value{}, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange,
				"the column %q has %.40s, which Parquet's decimal(%d, %d) cannot hold; cast it to double precision or text, or round it to %[4]d decimals",
				c.Name, value.Numeric(), decimalDigits, decimalScale)
		}
		if units.Sign() < 0 {
			units.Add(units, new(big.Int).Lsh(big.NewInt(1), 8*decimalBytes))
		}
		e.text = append(e.text, units.FillBytes(make([]byte, decimalBytes))...)
		return parquet.FixedLenByteArrayValue(e.text[start:]), nil
	case types.Bytea:
		e.text = append(e.text, value.Text()...)
	default:
		e.text = types.AppendText(e.text, c.Type, value, e.zone)
	}
	return parquet.ByteArrayValue(e.text[start:]), nil
}

// passOn gives the part to the row group, and sends that if it is full.
func (e *parquetEncoder) passOn() error {
	e.inPart = 0
	for i, column := range e.writer.ColumnWriters() {
		if err := e.memory.add(i, valueBytes*int64(len(e.values[i]))); err != nil {
			return err
		}
		if _, err := column.WriteRowValues(e.values[i]); err != nil {
			return err
		}
		e.values[i] = e.values[i][:0]
	}
	if e.text = e.text[:0]; e.memory.groupBytes() < groupBytes {
		return nil
	}
	if err := e.memory.endGroup(); err != nil {
		return err
	}
	return e.writer.Flush()
}

func (e *parquetEncoder) Finish() error {
	if err := e.passOn(); err != nil {
		return err
	}
	return e.writer.Close()
}
