package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Format is a segment's last byte. Every release reads all the earlier ones.
type Format uint8

// Plain is the format of releases up to 0.5.0. Summarized adds cells, totals, leaves and marks.
const (
	Plain Format = 1 + iota
	Summarized
)

// FormatFor returns the newest that all the nodes of a cluster can read.
func FormatFor(cluster version.Cluster) Format {
	if cluster < version.V7 {
		return Plain
	}
	return Summarized
}

// The footer is the index's length and the Format.
const footerBytes = 4 + 1

// run is one sensor name of some neighbouring devices.
type run struct {
	sensor      string
	first, last keys.Key
	// start is the offset of its first chunk. It has no days if they would not be much fewer than its chunks.
	start        int64
	chunks, days extent
	window       scan.Window
	// roster is empty if it has no totals.
	roster extent
	// leaves are the tables that make up chunks. A run of a Summarized segment has them if it has days, and its cells are then those of the days.
	leaves []leaf
}

// leaf is the table of a run's chunks that start in an hour or a few. It has the devices of the run's days.
type leaf struct {
	table, chunks extent
	// window ends no earlier than that of the leaf before.
	window scan.Window
}

// leavesIn returns the positions of those that may have readings in a window.
func (r *run) leavesIn(w scan.Window) (first, end int) {
	first = sort.Search(len(r.leaves), func(i int) bool { return r.leaves[i].window.To >= w.From })
	for end = first; end < len(r.leaves) && r.leaves[end].window.From <= w.To; {
		end++
	}
	return first, end
}

// daysLayout is that of its table of days.
func (r *run) daysLayout() layout {
	if len(r.leaves) == 0 {
		return layout{isDays: true}
	}
	return layout{start: r.leaves[len(r.leaves)-1].chunks.end(), isDays: true}
}

func (r *run) appendLeaves(dst []byte) []byte {
	last := r.window.From
	dst = wire.AppendUint(dst, len(r.leaves))
	for _, l := range r.leaves {
		dst = wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, l.table.size), l.chunks.size), l.window.From-last), l.window.To-l.window.From)
		last = l.window.To
	}
	return dst
}

func (r *run) readLeaves(in *wire.Reader) {
	last := leaf{extent{offset: r.chunks.offset}, extent{offset: r.start}, scan.Window{To: r.window.From}}
	r.leaves = make([]leaf, in.Count())
	for i := range r.leaves {
		l := &r.leaves[i]
		l.table, l.chunks, l.window.From = extent{last.table.end(), in.Int()}, extent{last.chunks.end(), in.Int()}, last.window.To+in.Int()
		l.window.To = l.window.From + in.Int()
		if last = *l; l.table.size <= 0 || l.table.size > r.chunks.size {
			in.Fail()
		}
	}
	if len(r.leaves) == 0 || last.table.end() != r.chunks.end() {
		in.Fail()
	}
}

func compareRuns(a, b run) int {
	return cmp.Or(strings.Compare(a.sensor, b.sensor), cmp.Compare(a.first, b.first))
}

// index is a segment's runs, by sensor name and device. It is immutable.
type index struct {
	runs   []run
	format Format
}

func (x *index) bytes() (total int64) {
	const runBytes, leafBytes = 152, 48
	for _, r := range x.runs {
		total += runBytes + int64(leafBytes*len(r.leaves)+len(r.sensor)+len(r.first)+len(r.last))
	}
	return total
}

// from returns a sensor's runs, from the first that ends at or after a device.
func (x *index) from(sensor string, device keys.Key) []run {
	runs := x.runs[sort.Search(len(x.runs), func(i int) bool {
		return cmp.Or(strings.Compare(x.runs[i].sensor, sensor), cmp.Compare(x.runs[i].last, device)) >= 0
	}):]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].sensor != sensor })]
}

func appendIndex(dst []byte, runs []run, format Format) []byte {
	start := len(dst)
	dst = wire.AppendUint(dst, len(runs))
	var last run
	for _, r := range runs {
		dst = appendAfter(appendAfter(appendAfter(dst, last.sensor, r.sensor), last.last, r.first), r.first, r.last)
		for _, number := range [...]int64{
			r.start - last.start, r.chunks.offset - last.chunks.end(), r.chunks.size, r.days.offset - last.days.end(), r.days.size,
			r.window.From - last.window.From, r.window.To - last.window.To,
		} {
			dst = wire.AppendInt(dst, number)
		}
		if format >= Summarized {
			dst = wire.AppendInt(wire.AppendInt(dst, r.roster.offset-last.roster.end()), r.roster.size)
		}
		if format >= Summarized && r.days.size > 0 {
			dst = r.appendLeaves(dst)
		}
		last = r
	}
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(dst)-start)), byte(format))
}

// errMalformed is for bytes that have passed their checksums, so every copy has them.
func errMalformed(ref Ref) error { return fmt.Errorf("segment %s: %w", ref.ID, wire.ErrMalformed) }

func readIndex(source Source, ref Ref) (*index, error) {
	// That holds the index of a few lines, with the leaves of a large file.
	end := ref.payloadBytes()
	usualBytes := max(2*payloadBytes, min(end/4096, 16*payloadBytes))
	tail, _, err := read(source, ref, extent{max(end-usualBytes, 0), min(end, usualBytes)}, nil)
	if err != nil {
		return nil, err
	}
	if len(tail) < footerBytes {
		return nil, errMalformed(ref)
	}
	format := Format(tail[len(tail)-1])
	if format < Plain || format > Summarized {
		return nil, fmt.Errorf("segment %s has format %d, and this program knows only those up to %d", ref.ID, format, Summarized)
	}
	size := int64(binary.LittleEndian.Uint32(tail[len(tail)-footerBytes:])) + footerBytes
	if size > int64(len(tail)) {
		if tail, _, err = read(source, ref, extent{end - size, size}, nil); err != nil {
			return nil, err
		}
	}
	in := wire.NewReader(tail[int64(len(tail))-size : len(tail)-footerBytes])
	runs := make([]run, in.Count())
	var last run
	for i := range runs {
		r := &runs[i]
		r.sensor, r.first = readAfter(&in, last.sensor), readAfter(&in, last.last)
		r.last, r.start = readAfter(&in, r.first), last.start+in.Int()
		r.chunks, r.days = extent{last.chunks.end() + in.Int(), in.Int()}, extent{last.days.end() + in.Int(), in.Int()}
		r.window = scan.Window{From: last.window.From + in.Int(), To: last.window.To + in.Int()}
		if format >= Summarized {
			r.roster = extent{last.roster.end() + in.Int(), in.Int()}
		}
		if format >= Summarized && r.days.size > 0 {
			r.readLeaves(&in)
		}
		last = *r
	}
	if in.Err() != nil || in.Len() > 0 || !slices.IsSortedFunc(runs, compareRuns) {
		return nil, errMalformed(ref)
	}
	return &index{runs, format}, nil
}

// FormatOf returns a segment's.
func (f Files) FormatOf(ref Ref) (Format, error) {
	x, err := f.index(ref)
	if err != nil {
		return 0, err
	}
	return x.format, nil
}

// Describe returns all of a segment, from its index.
func (f Files) Describe(ref Ref) (Part, error) {
	x, err := f.index(ref)
	if err != nil {
		return Part{}, err
	}
	part := Part{ref, keys.Span{Start: keys.Max, End: keys.Min}, noTimes}
	for _, r := range x.runs {
		widen(&part.Window, r.window.From, r.window.To)
		part.Span = keys.Span{Start: min(part.Span.Start, r.first), End: max(part.Span.End, r.last.Next())}
	}
	return part, nil
}
