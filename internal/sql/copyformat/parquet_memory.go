package copyformat

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"

	"shoal/internal/system/memory"
)

const (
	// valueBytes is what any value takes in a row group, beside its text.
	valueBytes = 8
	// A text has textCopies in a row group: in its dictionary, which grows by doubling, and encoded and compressed. Its first
	// nameBytes count once, since short texts mostly repeat. A column's longest has longestCopies more, as a part and as bounds.
	nameBytes, textCopies, longestCopies = 16, 4, 12
	// The footer keeps chunkFooterBytes for each column of each row group, and pageFooterBytes for each page.
	chunkFooterBytes, pageFooterBytes = 2 << 10, 256
)

// parquetMemory charges for what the library keeps: each column's buffers, which never shrink, and the footer.
type parquetMemory struct {
	held    *memory.Reservation
	columns []columnMemory
}

// columnMemory has a column's bytes and its longest text in this row group, and the most that each has been.
type columnMemory struct{ bytes, mostBytes, longest, mostLongest int64 }

func (m *parquetMemory) addValue(column, textBytes int) error {
	if textBytes == 0 {
		return nil
	}
	c, length := &m.columns[column], int64(textBytes)
	c.longest = max(c.longest, length)
	return m.add(column, length+(textCopies-1)*max(length-nameBytes, 0))
}

func (m *parquetMemory) add(column int, bytes int64) error {
	c := &m.columns[column]
	c.bytes += bytes
	more := max(c.bytes-c.mostBytes, 0) + longestCopies*max(c.longest-c.mostLongest, 0)
	c.mostBytes, c.mostLongest = max(c.mostBytes, c.bytes), max(c.mostLongest, c.longest)
	return m.held.Grow(more)
}

// groupBytes returns what the row group takes so far.
func (m *parquetMemory) groupBytes() (bytes int64) {
	for i := range m.columns {
		bytes += m.columns[i].bytes
	}
	return bytes
}

// endGroup charges for a row group's part of the footer, which has the least and the greatest value of each column in full.
func (m *parquetMemory) endGroup() error {
	var footer int64
	for i := range m.columns {
		c := &m.columns[i]
		footer += chunkFooterBytes + c.bytes/pageBytes*pageFooterBytes + 2*c.longest
		c.bytes, c.longest = 0, 0
	}
	return m.held.Grow(footer)
}

// shortlyIndexed is a type of bytes whose index of pages holds only the starts of their bounds. The library writes no more of them, but would keep them whole.
type shortlyIndexed struct{ parquet.Type }

func (t shortlyIndexed) NewColumnIndexer(sizeLimit int) parquet.ColumnIndexer {
	// One byte more tells the library to round the upper bound up.
	return shortIndexer{t.Type.NewColumnIndexer(sizeLimit), sizeLimit + 1}
}

// NewDictionary keeps that index for a column with a dictionary, whose type the library takes from there.
func (t shortlyIndexed) NewDictionary(column, values int, data encoding.Values) parquet.Dictionary {
	return shortlyIndexedDictionary{t.Type.NewDictionary(column, values, data)}
}

type shortlyIndexedDictionary struct{ parquet.Dictionary }

func (d shortlyIndexedDictionary) Type() parquet.Type { return shortlyIndexed{d.Dictionary.Type()} }

type shortIndexer struct {
	parquet.ColumnIndexer
	length int
}

func (s shortIndexer) IndexPage(values, nulls int64, least, greatest parquet.Value) {
	start := func(v parquet.Value) parquet.Value {
		return parquet.ByteArrayValue(v.ByteArray()[:min(len(v.ByteArray()), s.length)])
	}
	s.ColumnIndexer.IndexPage(values, nulls, start(least), start(greatest))
}
