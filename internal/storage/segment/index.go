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

// Plain is the format of releases up to 0.5.0. Summarized adds cells, totals and marks.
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
	const runBytes = 120
	for _, r := range x.runs {
		total += runBytes + int64(len(r.sensor)+len(r.first)+len(r.last))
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
		last = r
	}
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(dst)-start)), byte(format))
}

// errMalformed is for bytes that have passed their checksums, so every copy has them.
func errMalformed(ref Ref) error { return fmt.Errorf("segment %s: %w", ref.ID, wire.ErrMalformed) }

func readIndex(source Source, ref Ref) (*index, error) {
	// That holds the index of a few lines.
	const usualBytes = 2 * payloadBytes
	end := ref.payloadBytes()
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
