package sealed

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"shoal/internal/contract/scan"
)

// Time is cut into stretches, usually UTC days. Segments of about one size are merged as they gather, and a stretch that
// has ended is merged into final ones. So a reading is written about three times, and expiry drops whole files.
const (
	day = int64(24 * time.Hour / time.Microsecond)
	// Stretches that have under leastStretchBytes together are joined by fours, up to longestStretch.
	leastStretchBytes, longestStretch = 8 << 20, 64 * day
	// A stretch has ended once there are readings a part in lateShare of its length after it.
	lateShare = 24
	// tierCount segments under tierBytes are merged, if their sizes are within a factor of about four. Large ones that
	// are a good part of a stretch wait for its end.
	tierCount, tierBytes = 8, 64 << 20
	// Final segments are written again once later ones have a part in rewriteShare of their size.
	rewriteShare = 8
	// A segment that reaches into several stretches is cut, into pieces of at least about leastPieceBytes.
	leastPieceBytes, mostPieces = 64 << 10, 64
)

// Merge is a step that writes some segments of one table again. With no pieces, it only gives them up.
type Merge struct {
	Inputs []Entry
	// Pieces tile all time. No output has readings of two.
	Pieces []scan.Window
	// Final is the stretch whose outputs are, if any.
	Final scan.Window
}

// Rewrite returns the step that writes one segment again, as it is.
func Rewrite(e Entry) Merge {
	if e.Final {
		return Merge{[]Entry{e}, []scan.Window{everyTime}, e.Window}
	}
	return Merge{[]Entry{e}, []scan.Window{everyTime}, noTimes}
}

// Policy is what a table's merges depend on.
type Policy struct {
	// Before is the time below which its readings have expired, and Step how far that moves at once, or 0.
	Before, Step int64
	// HasDeleted reports whether a segment has deleted readings that may go.
	HasDeleted func(*Entry) bool
	// Fits, if set, reports whether the disks have room for some more bytes. It is not asked about a step that frees readings.
	Fits func(bytes int64) bool
}

// Affords reports whether a step may write some segments again, which then take their room twice until a census. Small ones must not pile up.
func (p Policy) Affords(inputs ...Entry) bool {
	bytes := totalBytes(inputs)
	return p.Fits == nil || bytes <= int64(len(inputs))*leastPieceBytes || p.Fits(bytes)
}

var (
	everyTime = scan.Window{From: math.MinInt64, To: math.MaxInt64}
	noTimes   = scan.Window{From: math.MaxInt64, To: math.MinInt64}
)

func floorDiv(time, length int64) int64 {
	if time%length < 0 {
		return time/length - 1
	}
	return time / length
}

func totalBytes(entries []Entry) (bytes int64) {
	for _, e := range entries {
		bytes += e.Bytes
	}
	return bytes
}

// Next returns the next step for a table's live entries, or one with no inputs. Steps come to an end.
func (p Policy) Next(live []Entry) Merge {
	if expired := slices.DeleteFunc(slices.Clone(live), func(e Entry) bool { return e.Window.To >= p.Before }); len(expired) > 0 {
		return Merge{Inputs: expired}
	}
	length, longest, newest := day, min(cmp.Or(p.Step, longestStretch), longestStretch), int64(math.MinInt64)
	for length > longest && length%2 == 0 {
		length /= 2
	}
	for _, e := range live {
		newest = max(newest, e.Window.To)
	}
	ended := func(own scan.Window) bool { return newest-length/lateShare > own.To }
	for own, entries := range byStretch(live, length) {
		if m := p.nextIn(entries, own, ended(own)); len(m.Inputs) > 0 {
			return m
		}
	}
	for joined := 4 * length; joined <= longest; joined *= 4 {
		for own, entries := range byStretch(live, joined) {
			within := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Window.To > own.To })
			if ended(own) && len(within) > 1 && totalBytes(within) < leastStretchBytes && p.Affords(within...) {
				return Merge{within, []scan.Window{everyTime}, own}
			}
		}
	}
	return Merge{}
}

// byStretch yields the entries that start in each stretch. They must be in order.
func byStretch(entries []Entry, length int64) iter.Seq2[scan.Window, []Entry] {
	return func(yield func(scan.Window, []Entry) bool) {
		for len(entries) > 0 {
			start := floorDiv(entries[0].Window.From, length) * length
			own := scan.Window{From: start, To: start + length - 1}
			n := sort.Search(len(entries), func(i int) bool { return entries[i].Window.From > own.To })
			if !yield(own, entries[:n]) {
				return
			}
			entries = entries[n:]
		}
	}
}

// nextIn is Next for the entries that start in a stretch.
func (p Policy) nextIn(entries []Entry, own scan.Window, ended bool) Merge {
	length := own.To - own.From + 1
	var final, others []Entry
	for _, e := range entries {
		switch pieces := min(floorDiv(e.Window.To, length)-floorDiv(own.From, length)+1, e.Bytes/leastPieceBytes, mostPieces); {
		case e.Window.From < p.Before && p.Before > own.To || p.HasDeleted(&e):
			if !e.Final {
				own = noTimes
			}
			return Merge{[]Entry{e}, []scan.Window{everyTime}, own}
		case e.Final:
			final = append(final, e)
		case ended && pieces > 1:
			if p.Affords(e) {
				return Merge{[]Entry{e}, cutInto(own, e.Window.To, pieces), noTimes}
			}
		default:
			others = append(others, e)
		}
	}
	within := slices.DeleteFunc(slices.Clone(others), func(e Entry) bool { return e.Window.To > own.To+length/lateShare })
	if ended && len(within) > 0 && (len(within)+len(final) > 1 || within[0].Window.To > own.To) && totalBytes(within) >= totalBytes(final)/rewriteShare && p.Affords(slices.Concat(final, within)...) {
		return Merge{slices.Concat(final, within), []scan.Window{{From: math.MinInt64, To: own.To}, {From: own.To + 1, To: math.MaxInt64}}, own}
	}
	tiers := map[int][]Entry{}
	for _, e := range others {
		if e.Bytes >= tierBytes || e.Bytes >= leastStretchBytes && e.Window.To-e.Window.From >= length/(2*tierCount) {
			continue
		}
		tier := bits.Len64(uint64(e.Bytes/leastPieceBytes)) / 2
		if tiers[tier] = append(tiers[tier], e); len(tiers[tier]) == tierCount && p.Affords(tiers[tier]...) {
			return Merge{tiers[tier], []scan.Window{everyTime}, noTimes}
		}
	}
	return Merge{}
}

// cutInto returns at most some pieces of whole stretches, from the first to a time. The outer ones are open.
func cutInto(first scan.Window, last, most int64) []scan.Window {
	length := first.To - first.From + 1
	length *= (floorDiv(last, length) - floorDiv(first.From, length) + most) / most
	pieces := []scan.Window{everyTime}
	for start := first.From + length; start <= last; start += length {
		pieces[len(pieces)-1].To = start - 1
		pieces = append(pieces, scan.Window{From: start, To: math.MaxInt64})
	}
	return pieces
}
