package parquetcsv

import (
	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"
)

// rangeIndex is a data frame's column of evenly spaced numbers, which pandas keeps only in the file's metadata.
type rangeIndex struct {
	name        string
	start, step int64
}

// namedRange returns nil unless the file has such an index, with a name and a number for each row.
func namedRange(file *parquet.File) *rangeIndex {
	metadata, _ := file.Lookup("pandas")
	found := gjson.Get(metadata, `index_columns.#(kind=="range")`)
	index := &rangeIndex{found.Get("name").String(), found.Get("start").Int(), found.Get("step").Int()}
	if index.name == "" || index.step == 0 || file.Root().Column(index.name) != nil {
		return nil
	}
	// A part of a frame can keep the whole one's metadata.
	if past := index.start + file.NumRows()*index.step - found.Get("stop").Int(); past/index.step != 0 || past != 0 && (past < 0) != (index.step < 0) {
		return nil
	}
	return index
}

// pandasTypes returns the names that pandas has for the columns' types, such as "period[s]".
func pandasTypes(file *parquet.File) map[string]string {
	metadata, _ := file.Lookup("pandas")
	found := map[string]string{}
	for _, column := range gjson.Get(metadata, "columns").Array() {
		found[column.Get("field_name").String()] = column.Get("numpy_type").String()
	}
	return found
}
