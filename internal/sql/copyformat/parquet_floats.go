package copyformat

import (
	"math"

	"github.com/parquet-go/parquet-go"
)

// unbounded is a type of floats, which are written with no bounds: those leave NaN out, and readers that trust them skip its rows.
// The library still writes an index of pages, and would bound each by zero there.
type unbounded struct{ parquet.Type }

func (t unbounded) NewColumnIndexer(sizeLimit int) parquet.ColumnIndexer {
	least, greatest := parquet.DoubleValue(math.Inf(-1)), parquet.DoubleValue(math.Inf(1))
	if t.Kind() == parquet.Float {
		least, greatest = parquet.FloatValue(float32(math.Inf(-1))), parquet.FloatValue(float32(math.Inf(1)))
	}
	return widestIndexer{t.Type.NewColumnIndexer(sizeLimit), least, greatest}
}

type widestIndexer struct {
	parquet.ColumnIndexer
	least, greatest parquet.Value
}

func (w widestIndexer) IndexPage(values, nulls int64, _, _ parquet.Value) {
	w.ColumnIndexer.IndexPage(values, nulls, w.least, w.greatest)
}
