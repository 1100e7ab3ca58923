package mix

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"shoal/internal/tools/torture/record"
)

const (
	outageGrace  = 500 * time.Millisecond
	refuseWithin = 2100 * time.Millisecond // The promise, and a little for the client.
)

// number gives NaN, which equals nothing, for NULL and for junk.
func number(text string) float64 {
	if v, err := strconv.ParseFloat(text, 64); err == nil {
		return v
	}
	return math.NaN()
}

func triangle(n float64) float64 { return n * (n + 1) / 2 }

// fold checks one answer by itself and reduces it to a value for each stream. A row is
// plant, line, device, sensor, count, max, sum and, in a join, the order's id and priority.
func (h *history) fold(f fleet, r *read, rows [][]string, join bool) {
	width, want := 7, (r.hi-r.lo)*sensors
	if join {
		width, want = 9, 2*want
	}
	seen, found := map[int]int64{}, map[[3]int]bool{}
	for _, row := range rows {
		if len(row) != width {
			h.violate("rows", "%v: malformed row %v", r, row)
			return
		}
		d, _ := strconv.Atoi(strings.TrimPrefix(row[2], "d"))
		sensor, order, n := slices.Index([]string{"s0", "s1"}, row[3]), 0, number(row[4])
		values := map[int]float64{d: n}
		if join {
			order = slices.Index([]string{"1", "2"}, row[7])
			values[[]int{deviceOrder(d), plantOrder(d)}[max(order, 0)]] = number(row[8])
		}
		plant, line, device := f.key(d)
		id := [3]int{d, sensor, order}
		if d < r.lo || d >= r.hi || sensor < 0 || order < 0 || found[id] || !slices.Equal(row[:3], []string{plant, line, device}) {
			h.violate("rows", "%v: repeated or foreign row %v", r, row)
			return
		}
		found[id] = true
		if n < 1 || number(row[5]) != n || number(row[6]) != triangle(n) {
			h.violate("prefix", "%v: count, max and sum disagree in %v", r, row)
			return
		}
		for stream, v := range values {
			if old, ok := seen[stream]; v != math.Trunc(v) || ok && old != int64(v) {
				h.violate("torn", "%v: row %v disagrees with the rest of stream %d", r, row, stream)
				return
			}
			seen[stream] = int64(v)
		}
	}
	if len(rows) != want { // Every row exists before the first query.
		h.violate("partial", "%v: %d rows of %d", r, len(rows), want)
		return
	}
	r.seen = seen
}

// check judges a finished history.
func (h *history) check() {
	h.checkOrder()
	for _, r := range h.reads {
		if r.total != nil {
			h.checkTotal(r)
		}
	}
	for _, f := range h.faults {
		if f.outage != nil {
			h.checkOutage(f)
		}
		if f.gentle || f.minor {
			h.checkGentle(f)
		}
		if f.kind == "lone" {
			h.checkLone(f)
		}
	}
	for _, r := range h.refusedSteps() {
		if h.quiet(r.sent, r.replied) {
			h.violate("unavailable", "%v: refused with no fault: %v", r, r.why)
		}
	}
}

// A streamWrite names a write in a complaint.
type streamWrite struct {
	stream int
	write
}

func (w streamWrite) String() string {
	acked := w.acked.String()
	if w.acked == never {
		acked = "no reply"
	}
	return fmt.Sprintf("write of %d to stream %d [%v, %s]", w.value, w.stream, w.sent, acked)
}

// checkOrder decides strict serializability. A read that saw a stream's write i comes after it and before write i+1.
func (h *history) checkOrder() {
	var writes [streams][]*record.Event
	for s := range streams {
		for _, w := range h.writes[s] {
			writes[s] = append(writes[s], &record.Event{Name: streamWrite{s, w}, Sent: w.sent, Replied: w.acked})
		}
		record.InOrder(writes[s])
	}
	all := slices.Concat(writes[:]...)
	for _, r := range h.reads {
		if r.seen == nil {
			continue
		}
		e := &record.Event{Name: r, IsRead: true, Sent: r.sent, Replied: r.replied}
		all = append(all, e)
		for _, s := range slices.Sorted(maps.Keys(r.seen)) {
			v, ws := r.seen[s], h.writes[s]
			next := sort.Search(len(ws), func(i int) bool { return ws[i].value > v })
			switch {
			case v > h.latest(s):
				h.violate("future", "%v saw %d in stream %d, which was never sent", r, v, s)
			case next > 0 && ws[next-1].value == v:
				e.Follows(writes[s][next-1])
			case v != 0:
				h.violate("torn", "%v saw %d in stream %d, which is part of a request", r, v, s)
			}
			if next < len(ws) {
				writes[s][next].Follows(e)
			}
		}
	}
	for _, v := range record.CheckOrder(all) {
		h.Note(v)
	}
}

// checkTotal bounds an aggregate over many devices by what was acknowledged and what was sent.
func (h *history) checkTotal(r *read) {
	var least, most [2]float64
	add := func(to *[2]float64, ws []write, beyond func(i int) bool) {
		if i := sort.Search(len(ws), beyond); i > 0 {
			to[0] += sensors * float64(ws[i-1].value)
			to[1] += sensors * triangle(float64(ws[i-1].value))
		}
	}
	for _, ws := range h.writes[r.lo:r.hi] {
		add(&least, ws, func(i int) bool { return ws[i].acked >= r.sent })
		add(&most, ws, func(i int) bool { return ws[i].sent > r.replied })
	}
	if t := *r.total; !(least[0] <= t[0] && t[0] <= most[0] && least[1] <= t[1] && t[1] <= most[1]) {
		h.violate("total", "%v: count and sum %v are outside %v to %v", r, t, least, most)
	}
}

// meets reports whether a read needs the outage's range, and went to a surviving node before the outage ended.
func (f *fault) meets(r *read) bool {
	return r.sent < f.outage.to && r.lo <= f.outage.device && f.outage.device < r.hi && !slices.Contains(f.victims, r.node)
}

// spares reports whether all the ranges of a read are known to have kept their majority.
func (o *outage) spares(r *read) bool {
	for d := r.lo; d < r.hi; d++ {
		if !o.spared[d] {
			return false
		}
	}
	return !o.crossed[[2]int{r.lo, r.hi}]
}

// checkRefusal judges one request that met an outage. It reports false if the outage ended too soon to tell.
func (h *history) checkRefusal(o *outage, r *read, mayAnswer bool) (judged bool) {
	late := min(r.replied, o.to) > max(r.sent, o.from)+refuseWithin && r.kind != "backup" // That command retries what is refused.
	switch {
	case r.err == "" && r.replied < o.to && !mayAnswer:
		h.violate("answered", "%v: device %d had no majority", r, o.device)
	case r.err != "" && r.replied < o.to && r.err != "58000" && r.err != "53000" && (!late || r.err != "timeout"): // Before hang, which -starved only counts.
		h.violate("unclear", "%v: failed with %q, not with 58000", r, r.err)
	case late:
		h.violate("hang", "%v: not refused within %v", r, refuseWithin)
	case r.replied >= o.to:
		return false
	}
	return true
}

// checkOutage demands that the surviving nodes refuse, promptly, whatever needs the lost range.
func (h *history) checkOutage(f *fault) {
	o, probes := f.outage, 0
	for _, r := range h.reads {
		if r.cursor == nil && r.sent > o.from+outageGrace && f.meets(r) && h.checkRefusal(o, r, false) {
			probes++
		}
	}
	for _, r := range h.cursors {
		if !slices.Contains(f.victims, r.node) {
			h.checkCursor(o, r)
		}
	}
	for _, r := range slices.Concat(h.reads, h.refusedSteps()) {
		if r.err == "58000" && r.sent > o.from && r.replied < o.to && !slices.Contains(f.victims, r.node) && o.spares(r) {
			kind := "bystander"
			underWay := func(w write) bool { return w.sent < o.from+outageGrace && w.acked > o.from-outageGrace }
			if strings.HasSuffix(r.kind, "join") && slices.ContainsFunc(h.writes[plantOrder(r.lo)], underWay) {
				kind = "bystander-join" // Its rows may belong to a commit that only the lost range can tell of.
			}
			h.violate(kind, "%v: refused, though its ranges had their majority: %v", r, r.why)
		}
	}
	for _, s := range []int{o.device, deviceOrder(o.device), plantOrder(o.device)} {
		for _, w := range h.writes[s] {
			if w.sent > o.from && w.acked < o.to {
				h.violate("answered", "write to stream %d [%v, %v]: device %d had no majority", s, w.sent, w.acked, o.device)
			}
		}
	}
	if f.note = fmt.Sprintf("%d queries judged", probes); probes == 0 {
		f.skipped = fmt.Errorf("no query met the outage")
	}
}

// checkGentle demands that no query is told of a lost majority during a drain or a rolling restart,
// or during another node's fault.
func (h *history) checkGentle(f *fault) {
	for _, r := range slices.Concat(h.reads, h.refusedSteps()) {
		if r.err == "58000" && r.sent > f.start && r.replied < f.end && (f.gentle || !slices.Contains(f.victims, r.node)) {
			h.violate("unavailable", "%v: refused during %s: %v", r, f.kind, r.why)
		}
	}
}

// checkRaw compares a device's rows (sensor, value), in time order, with all that was written.
func (h *history) checkRaw(d int, rows [][]string) {
	n := int(h.latest(d))
	ok := len(rows) == sensors*n
	for i := 0; ok && i < len(rows); i++ {
		ok = len(rows[i]) == 2 && rows[i][0] == fmt.Sprint("s", i/n) && number(rows[i][1]) == float64(i%n+1)
	}
	if !ok {
		h.violate("audit", "device %d: its %d rows are not 1 to %d for each sensor", d, len(rows), n)
	}
}
