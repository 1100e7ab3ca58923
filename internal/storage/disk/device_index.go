package disk

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Rows sort by table before device, and a flush has only those that changed. So between the first and last key of one of Pebble's
// blocks or tables lie many ranges of which it has nothing. Its device index says which devices' rows it may have, so
// that its damage costs no other range. A block's is in the table's index, and a table's is among its properties, with a spare apart.

// deviceIndexName is that of the property.
const deviceIndexName = "shoal.devices"

// A device index has at most so many spans.
const blockDeviceSpans, tableDeviceSpans = 32, 1024

// deviceIndex is a set of devices, as spans.
type deviceIndex = keyspace.Runs

// coarsened returns at most some sorted spans that cover a device index. It joins the neighbours whose keys are most alike, as ranges seldom part those.
func coarsened(spans deviceIndex, most int) deviceIndex {
	if spans = spans.Union(nil); len(spans) <= most {
		return spans
	}
	type gap struct{ before, alike int }
	gaps := make([]gap, len(spans)-1)
	for i := range gaps {
		gaps[i] = gap{i + 1, sharedLength(spans[i].End, spans[i+1].Start)}
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.alike, b.alike) })
	for _, joined := range gaps[most-1:] {
		spans[joined.before-1].End = spans[joined.before].Start
	}
	return spans.Union(nil)
}

func sharedLength(a, b keys.Key) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func appendDeviceIndex(dst []byte, spans deviceIndex) []byte {
	// The first bound shares nothing, so device indexes can follow each other.
	var last keys.Key
	for _, span := range spans {
		for _, bound := range [...]keys.Key{span.Start, span.End} {
			shared := sharedLength(last, bound)
			dst, last = wire.AppendBytes(wire.AppendUint(dst, shared), bound[shared:]), bound
		}
	}
	return dst
}

// deviceIndexMeets reports whether an encoded device index may have a device of a span.
func deviceIndexMeets(encoded []byte, span keys.Span) bool {
	in := wire.NewReader(encoded)
	var bounds [2]keys.Key
	for in.Len() > 0 {
		for i := range bounds {
			last, shared := bounds[1-i], in.Uint()
			if shared > uint64(len(last)) {
				return true
			}
			bounds[i] = last[:shared] + keys.Key(in.Bytes())
		}
		if in.Err() != nil || span.Overlaps(keys.Span{Start: bounds[0], End: bounds[1]}) {
			return true
		}
	}
	return false
}

// deviceIndexer makes the device indexes of one table. Pebble gives it deletions too, but for those of runs of keys.
type deviceIndexer struct {
	block, lastBlock, index, table deviceIndex
	// device is that of the block's last row.
	device []byte
}

func newDeviceIndexer() pebble.BlockPropertyCollector { return new(deviceIndexer) }

func (*deviceIndexer) Name() string { return deviceIndexName }

func (o *deviceIndexer) AddPointKey(internal sstable.InternalKey, _ []byte) error {
	key := internal.UserKey
	if len(key) <= keyspace.RowPrefixLength || key[0] != keyspace.KindRow || len(o.device) > 0 && bytes.HasPrefix(key[keyspace.RowPrefixLength:], o.device) {
		return nil
	}
	device, span := keyspace.DeviceOfRow(key), keyspace.Everything
	if device != "" {
		span = keys.Point(device)
	}
	o.device, o.block = append(o.device[:0], device...), append(o.block, span)
	return nil
}

func (o *deviceIndexer) FinishDataBlock(dst []byte) ([]byte, error) {
	o.table = gather(o.table, o.block)
	o.lastBlock, o.block, o.device = coarsened(o.block, blockDeviceSpans), o.block[:0], o.device[:0]
	return appendDeviceIndex(dst, o.lastBlock), nil
}

func (o *deviceIndexer) AddPrevDataBlockToIndexBlock() {
	o.index, o.lastBlock = gather(o.index, o.lastBlock), nil
}

func (o *deviceIndexer) FinishIndexBlock(dst []byte) ([]byte, error) {
	dst, o.index = appendDeviceIndex(dst, coarsened(o.index, tableDeviceSpans)), nil
	return dst, nil
}

func (o *deviceIndexer) FinishTable(dst []byte) ([]byte, error) {
	return appendDeviceIndex(dst, coarsened(o.table, tableDeviceSpans)), nil
}

func gather(all, more deviceIndex) deviceIndex {
	if all = append(all, more...); len(all) > 8*tableDeviceSpans {
		return coarsened(all, tableDeviceSpans)
	}
	return all
}

func (*deviceIndexer) AddRangeKeys(sstable.Span) error { return nil }

func (*deviceIndexer) SupportsSuffixReplacement() bool { return false }

func (*deviceIndexer) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// rowsOf has an iterator pass over the blocks that have no row of a span.
type rowsOf keys.Span

func (rowsOf) Name() string { return deviceIndexName }

func (f rowsOf) Intersects(encoded []byte) (bool, error) {
	return deviceIndexMeets(encoded, keys.Span(f)), nil
}

func (f rowsOf) SyntheticSuffixIntersects(encoded, _ []byte) (bool, error) {
	return f.Intersects(encoded)
}
