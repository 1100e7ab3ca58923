package parquetcsv

import (
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// arrowType is what pyarrow and polars say of a column in the file's metadata, as Parquet's own types cannot.
type arrowType struct {
	// zone is set for a timestamp that has one.
	zone string
	// perSecond is set for a duration, and is how many of its units make a second.
	perSecond int64
}

// The places of fields in the tables of Arrow's Message.fbs and Schema.fbs, and two tags of its union of types.
const (
	messageHeader, schemaFields                       = 2, 1
	fieldName, fieldTypeTag, fieldType, fieldChildren = 0, 2, 3, 5
	durationUnit, timestampZone                       = 0, 1
	timestampTag, durationTag                         = 10, 18
)

// arrowTypes returns the types of the file's Arrow schema, if it has one, by the columns' numbers.
func arrowTypes(file *parquet.File) (map[int]arrowType, error) {
	found := map[int]arrowType{}
	text, _ := file.Lookup("ARROW:schema")
	message, err := base64.StdEncoding.DecodeString(text)
	if text == "" || err != nil {
		return found, err
	}
	// Newer writers put a marker before the message's length.
	if flatbuffers.GetInt32(message) == -1 {
		message = message[flatbuffers.SizeInt32:]
	}
	message = message[flatbuffers.SizeInt32:]
	root := table{&flatbuffers.Table{Bytes: message}}.at(0)
	noteTypes(found, file.Root(), root.child(messageHeader), schemaFields)
	return found, nil
}

// noteTypes goes through a group's columns and a list of Arrow's fields, side by side.
func noteTypes(found map[int]arrowType, group *parquet.Column, parent table, list int) {
	start := parent.offset(list)
	for i, column := range group.Columns() {
		if start == 0 || i >= parent.VectorLen(start) {
			return
		}
		switch field := parent.at(parent.Vector(start) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT)); {
		case field.text(fieldName) != column.Name():
		case !column.Leaf():
			noteTypes(found, column, field, fieldChildren)
		case field.GetByteSlot(slot(fieldTypeTag), 0) == timestampTag:
			found[column.Index()] = arrowType{zone: field.child(fieldType).text(timestampZone)}
		case field.GetByteSlot(slot(fieldTypeTag), 0) == durationTag && column.Type().Kind() == parquet.Int64:
			const defaultUnit = 1
			found[column.Index()] = arrowType{perSecond: []int64{1, 1e3, 1e6, 1e9}[field.child(fieldType).GetInt16Slot(slot(durationUnit), defaultUnit)]}
		}
	}
}

// table reads the fields of a FlatBuffers table by their places. It panics on damage.
type table struct{ *flatbuffers.Table }

func slot(place int) flatbuffers.VOffsetT {
	return flatbuffers.VOffsetT((flatbuffers.VtableMetadataFields + place) * flatbuffers.SizeVOffsetT)
}

// offset is 0 for a field that is absent.
func (t table) offset(place int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(slot(place)))
}

// at follows the reference at a position.
func (t table) at(position flatbuffers.UOffsetT) table {
	return table{&flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(position)}}
}

func (t table) child(place int) table { return t.at(t.Pos + t.offset(place)) }

func (t table) text(place int) string {
	if t.offset(place) == 0 {
		return ""
	}
	return t.String(t.Pos + t.offset(place))
}
