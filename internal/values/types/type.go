// Package types defines SQL's data types and their values: how they compare, how
// they are stored, and how clients write and read them. All of it follows
// PostgreSQL with the C collation.
//
// A Type says how a value is named, parsed and printed. A Value knows only its
// Kind, which is enough to compare and store it. Types and Values are
// immutable. A Vector belongs to one goroutine while it is being changed.
package types

import "strconv"

// Type is a data type, numbered by its PostgreSQL OID.
type Type uint32

// The scalar types. A value of a Reg type is the name of the object it refers to.
const (
	Bool         Type = 16
	Bytea        Type = 17
	Char         Type = 18 // the one-byte "char" of the system catalogs
	Name         Type = 19
	Int8         Type = 20
	Int2         Type = 21
	Int2Vector   Type = 22 // an array of the catalogs, which starts at 0 and is written "1 2 3"
	Int4         Type = 23
	Regproc      Type = 24
	Text         Type = 25
	OID          Type = 26
	OIDVector    Type = 30 // like Int2Vector
	JSON         Type = 114
	Float4       Type = 700
	Float8       Type = 701
	Unknown      Type = 705 // a quoted literal or parameter with no type yet
	Bpchar       Type = 1042
	Varchar      Type = 1043
	Date         Type = 1082
	Time         Type = 1083
	Timestamp    Type = 1114
	Timestamptz  Type = 1184
	Interval     Type = 1186
	Numeric      Type = 1700
	Regclass     Type = 2205
	Regtype      Type = 2206
	Void         Type = 2278
	UUID         Type = 2950
	Trigger      Type = 2279 // only so that clients can name it
	JSONB        Type = 3802 // needs cluster version 7
	Regnamespace Type = 4089
)

// The array types. Arrays have one dimension, which starts at 1.
const (
	JSONArray         Type = 199
	BoolArray         Type = 1000
	ByteaArray        Type = 1001
	CharArray         Type = 1002
	NameArray         Type = 1003
	Int2Array         Type = 1005
	Int4Array         Type = 1007
	RegprocArray      Type = 1008
	TextArray         Type = 1009
	BpcharArray       Type = 1014
	VarcharArray      Type = 1015
	Int8Array         Type = 1016
	Float4Array       Type = 1021
	Float8Array       Type = 1022
	OIDArray          Type = 1028
	TimestampArray    Type = 1115
	DateArray         Type = 1182
	TimeArray         Type = 1183
	TimestamptzArray  Type = 1185
	IntervalArray     Type = 1187
	NumericArray      Type = 1231
	RegclassArray     Type = 2210
	RegtypeArray      Type = 2211
	UUIDArray         Type = 2951
	JSONBArray        Type = 3807
	RegnamespaceArray Type = 4090
)

// The pseudo-types, which occur only in the signatures of functions.
const (
	Any         Type = 2276
	AnyArray    Type = 2277
	AnyElement  Type = 2283
	AnyNonArray Type = 2776
)

// The types of what aggregates over time return. PostgreSQL leaves their OIDs unused. Clients see bytes, and no table can hold them.
const (
	TimeWeightSummary Type = 4081
	CounterSummary    Type = 4082
	StateAgg          Type = 4083
	TimeVector        Type = 4084
	// Record is a row of a function in FROM.
	Record Type = 2249
)

// holdsBytes reports whether t's values are strings that need not be text.
func (t Type) holdsBytes() bool { return t == Bytea || t >= TimeWeightSummary && t <= TimeVector }

// Category groups the types among which overload resolution may convert. The
// letters are those of pg_type.typcategory.
type Category byte

// The categories.
const (
	ArrayCategory    Category = 'A'
	BoolCategory     Category = 'B'
	DateTimeCategory Category = 'D'
	NumberCategory   Category = 'N'
	PseudoCategory   Category = 'P'
	StringCategory   Category = 'S'
	TimespanCategory Category = 'T'
	UserCategory     Category = 'U'
	UnknownCategory  Category = 'X'
	InternalCategory Category = 'Z'
)

type description struct {
	id          Type
	catalogName string
	sqlName     string
	kind        Kind
	size        int16
	category    Category
	array, elem Type
}

const variableSize = -1

var scalars = [...]description{
	{Bool, "bool", "boolean", KindBool, 1, BoolCategory, BoolArray, 0},
	{Bytea, "bytea", "bytea", KindText, variableSize, UserCategory, ByteaArray, 0},
	{Char, "char", `"char"`, KindText, 1, InternalCategory, CharArray, 0},
	{Name, "name", "name", KindText, 64, StringCategory, NameArray, 0},
	{Int8, "int8", "bigint", KindInt, 8, NumberCategory, Int8Array, 0},
	{Int2, "int2", "smallint", KindInt, 2, NumberCategory, Int2Array, 0},
	{Int4, "int4", "integer", KindInt, 4, NumberCategory, Int4Array, 0},
	{Regproc, "regproc", "regproc", KindText, 4, NumberCategory, RegprocArray, 0},
	{Text, "text", "text", KindText, variableSize, StringCategory, TextArray, 0},
	{OID, "oid", "oid", KindInt, 4, NumberCategory, OIDArray, 0},
	{Int2Vector, "int2vector", "int2vector", KindArray, variableSize, ArrayCategory, 0, Int2},
	{OIDVector, "oidvector", "oidvector", KindArray, variableSize, ArrayCategory, 0, OID},
	{JSON, "json", "json", KindText, variableSize, UserCategory, JSONArray, 0},
	{Float4, "float4", "real", KindFloat, 4, NumberCategory, Float4Array, 0},
	{Float8, "float8", "double precision", KindFloat, 8, NumberCategory, Float8Array, 0},
	{Unknown, "unknown", "unknown", KindText, -2, UnknownCategory, 0, 0},
	{Bpchar, "bpchar", "character", KindText, variableSize, StringCategory, BpcharArray, 0},
	{Varchar, "varchar", "character varying", KindText, variableSize, StringCategory, VarcharArray, 0},
	{Date, "date", "date", KindDate, 4, DateTimeCategory, DateArray, 0},
	{Time, "time", "time without time zone", KindTime, 8, DateTimeCategory, TimeArray, 0},
	{Timestamp, "timestamp", "timestamp without time zone", KindTimestamp, 8, DateTimeCategory, TimestampArray, 0},
	{Timestamptz, "timestamptz", "timestamp with time zone", KindTimestamp, 8, DateTimeCategory, TimestamptzArray, 0},
	{Interval, "interval", "interval", KindInterval, 16, TimespanCategory, IntervalArray, 0},
	{Numeric, "numeric", "numeric", KindNumeric, variableSize, NumberCategory, NumericArray, 0},
	{Regclass, "regclass", "regclass", KindText, 4, NumberCategory, RegclassArray, 0},
	{Regtype, "regtype", "regtype", KindText, 4, NumberCategory, RegtypeArray, 0},
	{Any, "any", `"any"`, KindNull, 4, PseudoCategory, 0, 0},
	{AnyArray, "anyarray", "anyarray", KindArray, variableSize, PseudoCategory, 0, 0},
	{Void, "void", "void", KindText, 4, PseudoCategory, 0, 0},
	{Trigger, "trigger", "trigger", KindNull, 4, PseudoCategory, 0, 0},
	{AnyElement, "anyelement", "anyelement", KindNull, 4, PseudoCategory, 0, 0},
	{AnyNonArray, "anynonarray", "anynonarray", KindNull, 4, PseudoCategory, 0, 0},
	{Record, "record", "record", KindArray, variableSize, PseudoCategory, 0, 0},
	{TimeWeightSummary, "timeweightsummary", "timeweightsummary", KindText, variableSize, PseudoCategory, 0, 0},
	{CounterSummary, "countersummary", "countersummary", KindText, variableSize, PseudoCategory, 0, 0},
	{StateAgg, "stateagg", "stateagg", KindText, variableSize, PseudoCategory, 0, 0},
	{TimeVector, "timevector_tstz_f64", "timevector_tstz_f64", KindText, variableSize, PseudoCategory, 0, 0},
	{UUID, "uuid", "uuid", KindText, UUIDBytes, UserCategory, UUIDArray, 0},
	{Regnamespace, "regnamespace", "regnamespace", KindText, 4, NumberCategory, RegnamespaceArray, 0},
	{JSONB, "jsonb", "jsonb", KindText, variableSize, UserCategory, JSONBArray, 0},
}

// descriptions starts with the zero description, which stands for every OID that
// is not a type. positions maps an OID to its place there.
var descriptions, positions = describeTypes()

func describeTypes() (all []description, positions *[RegnamespaceArray + 1]uint8) {
	all = append([]description{{}}, scalars[:]...)
	for _, d := range scalars {
		if d.array != 0 {
			all = append(all, description{d.array, "_" + d.catalogName, d.sqlName + "[]", KindArray, variableSize, ArrayCategory, 0, d.id})
		}
	}
	positions = new([RegnamespaceArray + 1]uint8)
	for i, d := range all {
		positions[d.id] = uint8(i)
	}
	return all, positions
}

func (t Type) describe() *description {
	if int(t) >= len(positions) {
		t = 0
	}
	return &descriptions[positions[t]]
}

// All returns every type.
func All() []Type {
	all := make([]Type, 0, len(descriptions))
	for _, d := range descriptions[1:] {
		all = append(all, d.id)
	}
	return all
}

// Named returns the type with a name in pg_type (int8, _text) or in SQL (bigint,
// text[]).
func Named(name string) (Type, bool) {
	for _, d := range descriptions[1:] {
		if d.catalogName == name || d.sqlName == name {
			return d.id, true
		}
	}
	return 0, false
}

// Valid reports whether t is one of this package's types.
func (t Type) Valid() bool { return t.describe().id != 0 }

// String returns the name that messages use, such as "double precision".
func (t Type) String() string {
	if !t.Valid() {
		return "type " + strconv.Itoa(int(t))
	}
	return t.describe().sqlName
}

// CatalogName returns the name in pg_type, such as "float8".
func (t Type) CatalogName() string { return t.describe().catalogName }

// Kind returns the kind of t's values that are not NULL.
func (t Type) Kind() Kind { return t.describe().kind }

// Size returns pg_type.typlen, which is negative if values vary in length.
func (t Type) Size() int16 { return t.describe().size }

// Category returns t's category.
func (t Type) Category() Category { return t.describe().category }

// Preferred reports whether overload resolution favours t within its category.
func (t Type) Preferred() bool {
	return t == Bool || t == Text || t == Float8 || t == OID || t == Timestamptz || t == Interval
}

// Array returns the type of arrays of t, or 0 if there is none.
func (t Type) Array() Type { return t.describe().array }

// Elem returns the type of t's elements, or 0 if t is not an array type.
func (t Type) Elem() Type { return t.describe().elem }

// LowerBound returns the first subscript of an array type.
func (t Type) LowerBound() int64 {
	if t == Int2Vector || t == OIDVector {
		return 0
	}
	return 1
}
