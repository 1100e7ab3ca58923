package parquetcsv

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// chunk is one column of a row group.
type chunk struct {
	*format.ColumnMetaData
	leaf          parquet.LeafColumn
	hasDictionary bool
}

// checkPages fails if the header of a page, which no checksum covers, disagrees with the page or with the footer.
// It also has the library test the checksums of dictionaries, which it does not when it reads rows.
func checkPages(file *parquet.File, group int) error {
	for i, path := range file.Schema().Columns() {
		c := chunk{ColumnMetaData: &file.Metadata().RowGroups[group].Columns[i].MetaData}
		c.leaf, _ = file.Schema().Lookup(path...)
		if err := c.check(file, file.RowGroups()[group].ColumnChunks()[i].Pages()); err != nil {
			return errUnreadable(fmt.Sprintf("column %q: %v", path, err))
		}
	}
	return nil
}

func (c *chunk) check(file io.ReaderAt, pages parquet.Pages) error {
	defer pages.Close()
	start := c.DataPageOffset
	if c.DictionaryPageOffset != 0 {
		start = c.DictionaryPageOffset
	}
	stored := bufio.NewReader(io.NewSectionReader(file, start, c.TotalCompressedSize))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(stored))
	for left := c.NumValues; left != 0; {
		var header format.PageHeader
		if err := headers.Decode(&header); err != nil {
			return err
		}
		body, err := io.ReadAll(io.LimitReader(stored, int64(header.CompressedPageSize)))
		if err != nil {
			return err
		} else if header.Type == format.DictionaryPage {
			c.hasDictionary = true
			if encoding := header.DictionaryPageHeader.V.Encoding; encoding != format.Plain && encoding != parquet.PlainDictionary.Encoding() {
				return fmt.Errorf("a dictionary has the encoding %v", encoding)
			}
			continue
		}
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		values, nulls := page.NumValues(), page.NumNulls()
		parquet.Release(page)
		if err := c.checkDataPage(&header, body, values, nulls); err != nil {
			return err
		}
		left -= values
	}
	return nil
}

// checkDataPage is given the counts that the page's levels show.
func (c *chunk) checkDataPage(header *format.PageHeader, body []byte, values, nulls int64) error {
	encoding, room := header.DataPageHeader.V.Encoding, int64(header.UncompressedPageSize)
	if header.Type == format.DataPageV2 {
		h := header.DataPageHeaderV2.V
		middle, end := h.RepetitionLevelsByteLength, h.RepetitionLevelsByteLength+h.DefinitionLevelsByteLength
		if int64(h.NumNulls) != nulls && c.leaf.MaxRepetitionLevel == 0 ||
			outlastsLevels(body[:middle], values, c.leaf.MaxRepetitionLevel) || outlastsLevels(body[middle:end], values, c.leaf.MaxDefinitionLevel) {
			return errors.New("a page's levels are not as its header says")
		}
		encoding, room = h.Encoding, room-int64(end)
	}
	if values > nulls && !c.mayUse(encoding) {
		return fmt.Errorf("a page has the encoding %v, which the footer does not list", encoding)
	} else if encoding == format.Plain && 8*room < (values-nulls)*c.leastBits() {
		return errors.New("a page is too short for its values")
	}
	return nil
}

// mayUse reports whether a page of data can have an encoding. Writers differ in how they list that of a dictionary.
func (c *chunk) mayUse(encoding format.Encoding) bool {
	if encoding == parquet.PlainDictionary.Encoding() || encoding == format.RLEDictionary {
		return c.hasDictionary
	} else if len(c.EncodingStats) == 0 {
		return encoding == format.Plain && !c.hasDictionary || slices.Contains(c.Encoding, encoding)
	}
	return slices.ContainsFunc(c.EncodingStats, func(s format.PageEncodingStats) bool {
		return s.PageType != format.DictionaryPage && s.Encoding == encoding
	})
}

// leastBits is the size of a plain value, or of the length before it.
func (c *chunk) leastBits() int64 {
	switch t := c.leaf.Node.Type(); t.Kind() {
	case parquet.Boolean:
		return 1
	case parquet.Int64, parquet.Double:
		return 64
	case parquet.Int96:
		return 96
	case parquet.FixedLenByteArray:
		return 8 * int64(t.Length())
	default:
		return 32
	}
}

// outlastsLevels reports whether bytes follow the runs that hold count levels. They would be missing from the values.
func outlastsLevels(runs []byte, count int64, maxLevel int) bool {
	width := uint64(bits.Len(uint(maxLevel)))
	for count > 0 && len(runs) > 0 {
		head, headBytes := binary.Uvarint(runs)
		if headBytes <= 0 {
			return true
		}
		levels, size := head>>1, (width+7)/8
		if isPacked := head&1 == 1; isPacked {
			levels, size = 8*levels, width*levels
		}
		count, runs = count-int64(levels), runs[min(uint64(headBytes)+size, uint64(len(runs))):]
	}
	return len(runs) > 0
}
