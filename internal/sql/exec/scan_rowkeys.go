package exec

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

var allKeys = []scan.KeyRange{{End: scan.AfterKeys}}

// rowKeys works out the ranges of row keys that a scan reads, and finds them among rows.
type rowKeys struct {
	x         *execution
	positions []int
	// boxes is nil if the scan reads all keys.
	boxes *boxFinder
	// ranges holds for the run in epoch.
	ranges  []scan.KeyRange
	epoch   uint64
	scratch []byte
}

func keyOf(v types.Value) string { return string(types.AppendKey(nil, v)) }

func (b builder) rowKeys(n *plan.RowScan) *rowKeys {
	k := &rowKeys{x: b.x, positions: n.Key}
	if n.Keys == nil {
		return k
	}
	k.boxes = b.boxFinder(n.Keys, keySpace{
		part: func(c plan.Column) int {
			return slices.Index(n.Key, n.Fields[slices.IndexFunc(n.Fields, func(f plan.Field) bool { return f.Column.ID == c.ID })].Position)
		},
		name:  keyOf,
		start: func(prefix string) string { return strings.TrimSuffix(keyOf(types.NewText(prefix)), "\x00\x00") },
		after: func(key string) string { return key + scan.AfterKeys },
	})
	return k
}

// find returns disjoint ranges in order, from a key on. It returns nil for all keys.
func (k *rowKeys) find(from string) []scan.KeyRange {
	ranges := allKeys
	if k.boxes == nil && from == "" {
		return nil
	}
	if k.boxes != nil {
		if k.epoch != k.x.epoch {
			k.ranges, k.epoch = k.evaluate(), k.x.epoch
		}
		ranges = k.ranges
	}
	if from == "" {
		return ranges
	}
	rest := slices.Clone(ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].End > from }):])
	if len(rest) > 0 {
		rest[0].From = max(rest[0].From, from)
	}
	return rest
}

func (k *rowKeys) evaluate() []scan.KeyRange {
	boxes, err := k.boxes.find()
	if err != nil {
		// The filter above reports it, if any row gets that far.
		return allKeys
	}
	if spanBytes(boxes) > pageMemoryBytes {
		return allKeys
	}
	ranges := make([]scan.KeyRange, len(boxes))
	for i := range boxes {
		ranges[i] = boxes[i].keyRange()
	}
	slices.SortFunc(ranges, func(a, b scan.KeyRange) int { return cmp.Compare(a.From, b.From) })
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.From <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// keyRange returns the smallest range of row keys that holds b.
func (b *box) keyRange() scan.KeyRange {
	prefix := ""
	for _, part := range b {
		switch {
		case part.exact:
			prefix += part.low
		case part.bounded:
			return scan.KeyRange{From: prefix + part.low, End: prefix + part.high}
		default:
			return scan.KeyRange{From: prefix + part.low, End: prefix + scan.AfterKeys}
		}
	}
	return scan.KeyRange{From: prefix, End: prefix + scan.AfterKeys}
}

// of returns a row's key, which is valid until the next call.
func (k *rowKeys) of(piece *scan.Rows, row int) []byte {
	k.scratch = k.scratch[:0]
	for _, position := range k.positions {
		k.scratch = types.AppendKey(k.scratch, piece.Columns[position].Get(row))
	}
	return k.scratch
}

// search returns the first of one device's rows, from first up to end, that is at or above a key.
func (k *rowKeys) search(piece *scan.Rows, first, end int, key string) int {
	return first + sort.Search(end-first, func(i int) bool { return string(k.of(piece, first+i)) >= key })
}
