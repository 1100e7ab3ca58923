package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/record"
)

// An outage is judged from outageGrace after its start.
const (
	outageGrace  = 500 * time.Millisecond
	RefuseWithin = 2100 * time.Millisecond // The promise, and a little for the client.
)

// Fold checks one answer by itself and reduces it to a value for each stream. A row is
// plant, line, device, sensor, count, max, sum and, in a join, the order's id and priority.
func (h *History) Fold(f fleet.Fleet, r *Read, rows [][]string, join bool) {
	width, want := 7, (r.Hi-r.Lo)*fleet.Sensors
	if join {
		width, want = 9, 2*want
	}
	seen, found := map[int]int64{}, map[[3]int]bool{}
	for _, row := range rows {
		if len(row) != width {
			h.Violate("rows", "%v: malformed row %v", r, row)
			return
		}
		d, _ := strconv.Atoi(strings.TrimPrefix(row[2], "d"))
		sensor, order, n := slices.Index([]string{"s0", "s1"}, row[3]), 0, fleet.Number(row[4])
		values := map[int]float64{d: n}
		if join {
			order = slices.Index([]string{"1", "2"}, row[7])
			values[[]int{fleet.DeviceOrder(d), fleet.PlantOrder(d)}[max(order, 0)]] = fleet.Number(row[8])
		}
		plant, line, device := f.Key(d)
		id := [3]int{d, sensor, order}
		if d < r.Lo || d >= r.Hi || sensor < 0 || order < 0 || found[id] || !slices.Equal(row[:3], []string{plant, line, device}) {
			h.Violate("rows", "%v: repeated or foreign row %v", r, row)
			return
		}
		found[id] = true
		if n < 1 || fleet.Number(row[5]) != n || fleet.Number(row[6]) != fleet.Triangle(n) {
			h.Violate("prefix", "%v: count, max and sum disagree in %v", r, row)
			return
		}
		for stream, v := range values {
			if old, ok := seen[stream]; v != math.Trunc(v) || ok && old != int64(v) {
				h.Violate("torn", "%v: row %v disagrees with the rest of stream %d", r, row, stream)
				return
			}
			seen[stream] = int64(v)
		}
	}
	if len(rows) != want { // Every row exists before the first query.
		h.Violate("partial", "%v: %d rows of %d", r, len(rows), want)
		return
	}
	r.Seen = seen
}

// Check judges a finished history.
func (h *History) Check() {
	h.checkOrder()
	for _, r := range h.Reads {
		if r.Total != nil {
			h.checkTotal(r)
		}
	}
	for _, f := range h.Faults {
		if f.Outage != nil {
			h.CheckOutage(f)
		}
		if f.Gentle || f.Minor {
			h.CheckGentle(f)
		}
		if f.Kind == "lone" {
			h.checkLone(f)
		}
	}
	for _, r := range h.refusedSteps() {
		if h.Quiet(r.Sent, r.Replied) {
			h.Violate("unavailable", "%v: refused with no fault: %v", r, r.Why)
		}
	}
}

// A streamWrite names a write in a complaint.
type streamWrite struct {
	stream int
	Write
}

func (w streamWrite) String() string {
	acked := w.Acked.String()
	if w.Acked == Never {
		acked = "no reply"
	}
	return fmt.Sprintf("write of %d to stream %d [%v, %s]", w.Value, w.stream, w.Sent, acked)
}

// checkOrder decides strict serializability. A read that saw a stream's write i comes after it and before write i+1.
func (h *History) checkOrder() {
	var writes [fleet.Streams][]*record.Event
	for s := range fleet.Streams {
		for _, w := range h.Writes[s] {
			writes[s] = append(writes[s], &record.Event{Name: streamWrite{s, w}, Sent: w.Sent, Replied: w.Acked})
		}
		record.InOrder(writes[s])
	}
	all := slices.Concat(writes[:]...)
	for _, r := range h.Reads {
		if r.Seen == nil {
			continue
		}
		e := &record.Event{Name: r, IsRead: true, Sent: r.Sent, Replied: r.Replied}
		all = append(all, e)
		for _, s := range slices.Sorted(maps.Keys(r.Seen)) {
			v, ws := r.Seen[s], h.Writes[s]
			next := sort.Search(len(ws), func(i int) bool { return ws[i].Value > v })
			switch {
			case v > h.Latest(s):
				h.Violate("future", "%v saw %d in stream %d, which was never sent", r, v, s)
			case next > 0 && ws[next-1].Value == v:
				e.Follows(writes[s][next-1])
			case v != 0:
				h.Violate("torn", "%v saw %d in stream %d, which is part of a request", r, v, s)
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
func (h *History) checkTotal(r *Read) {
	var least, most [2]float64
	add := func(to *[2]float64, ws []Write, beyond func(i int) bool) {
		if i := sort.Search(len(ws), beyond); i > 0 {
			to[0] += fleet.Sensors * float64(ws[i-1].Value)
			to[1] += fleet.Sensors * fleet.Triangle(float64(ws[i-1].Value))
		}
	}
	for _, ws := range h.Writes[r.Lo:r.Hi] {
		add(&least, ws, func(i int) bool { return ws[i].Acked >= r.Sent })
		add(&most, ws, func(i int) bool { return ws[i].Sent > r.Replied })
	}
	if t := *r.Total; !(least[0] <= t[0] && t[0] <= most[0] && least[1] <= t[1] && t[1] <= most[1]) {
		h.Violate("total", "%v: count and sum %v are outside %v to %v", r, t, least, most)
	}
}

// meets reports whether a read needs the outage's range, and went to a surviving node before the outage ended.
func (f *Fault) meets(r *Read) bool {
	return r.Sent < f.Outage.To && r.Lo <= f.Outage.Device && f.Outage.Device < r.Hi && !slices.Contains(f.Victims, r.Node)
}

// spares reports whether all the ranges of a read are known to have kept their majority.
func (o *Outage) spares(r *Read) bool {
	for d := r.Lo; d < r.Hi; d++ {
		if !o.Spared[d] {
			return false
		}
	}
	return !o.Crossed[[2]int{r.Lo, r.Hi}]
}

// checkRefusal judges one request that met an outage. It reports false if the outage ended too soon to tell.
func (h *History) checkRefusal(o *Outage, r *Read, mayAnswer bool) (judged bool) {
	late := min(r.Replied, o.To) > max(r.Sent, o.From)+RefuseWithin && r.Kind != "backup" // That command retries what is refused.
	switch {
	case r.Err == "" && r.Replied < o.To && !mayAnswer:
		h.Violate("answered", "%v: device %d had no majority", r, o.Device)
	case r.Err != "" && r.Replied < o.To && r.Err != "58000" && r.Err != "53000" && (!late || r.Err != "timeout"): // Before hang, which --starved only counts.
		h.Violate("unclear", "%v: failed with %q, not with 58000", r, r.Err)
	case late:
		h.Violate("hang", "%v: not refused within %v", r, RefuseWithin)
	case r.Replied >= o.To:
		return false
	}
	return true
}

// CheckOutage demands that the surviving nodes refuse, promptly, whatever needs the lost range.
func (h *History) CheckOutage(f *Fault) {
	o, probes := f.Outage, 0
	for _, r := range h.Reads {
		if r.Cursor == nil && r.Sent > o.From+outageGrace && f.meets(r) && h.checkRefusal(o, r, false) {
			probes++
		}
	}
	for _, r := range h.Cursors {
		if !slices.Contains(f.Victims, r.Node) {
			h.CheckCursor(o, r)
		}
	}
	for _, r := range slices.Concat(h.Reads, h.refusedSteps()) {
		if r.Err == "58000" && r.Sent > o.From && r.Replied < o.To && !slices.Contains(f.Victims, r.Node) && o.spares(r) {
			kind := "bystander"
			underWay := func(w Write) bool { return w.Sent < o.From+outageGrace && w.Acked > o.From-outageGrace }
			if strings.HasSuffix(r.Kind, "join") && slices.ContainsFunc(h.Writes[fleet.PlantOrder(r.Lo)], underWay) {
				kind = "bystander-join" // Its rows may belong to a commit that only the lost range can tell of.
			}
			h.Violate(kind, "%v: refused, though its ranges had their majority: %v", r, r.Why)
		}
	}
	for _, s := range []int{o.Device, fleet.DeviceOrder(o.Device), fleet.PlantOrder(o.Device)} {
		for _, w := range h.Writes[s] {
			if w.Sent > o.From && w.Acked < o.To {
				h.Violate("answered", "write to stream %d [%v, %v]: device %d had no majority", s, w.Sent, w.Acked, o.Device)
			}
		}
	}
	if f.Note = fmt.Sprintf("%d queries judged", probes); probes == 0 {
		f.Skipped = fmt.Errorf("no query met the outage")
	}
}

// CheckGentle demands that no query is told of a lost majority during a drain or a rolling restart,
// or during another node's fault.
func (h *History) CheckGentle(f *Fault) {
	for _, r := range slices.Concat(h.Reads, h.refusedSteps()) {
		if r.Err == "58000" && r.Sent > f.Start && r.Replied < f.End && (f.Gentle || !slices.Contains(f.Victims, r.Node)) {
			h.Violate("unavailable", "%v: refused during %s: %v", r, f.Kind, r.Why)
		}
	}
}

// CheckRaw compares a device's rows (sensor, value), in time order, with all that was written.
func (h *History) CheckRaw(d int, rows [][]string) {
	n := int(h.Latest(d))
	ok := len(rows) == fleet.Sensors*n
	for i := 0; ok && i < len(rows); i++ {
		ok = len(rows[i]) == 2 && rows[i][0] == fmt.Sprint("s", i/n) && fleet.Number(rows[i][1]) == float64(i%n+1)
	}
	if !ok {
		h.Violate("audit", "device %d: its %d rows are not 1 to %d for each sensor", d, len(rows), n)
	}
}

// One node is troubled for LoneTime.
const (
	LoneTime = 4 * time.Second
	// stalledAfter is ten times a documented failover, and less than one message or sync of a slow node takes.
	stalledAfter = 500 * time.Millisecond
)

// checkLone wants the other nodes to answer every query promptly.
func (h *History) checkLone(f *Fault) {
	for _, r := range h.Reads {
		if r.Due == Never || r.Sent >= f.Alone[1] || r.Replied <= f.Alone[0] || slices.Contains(f.Victims, r.Node) {
			continue
		}
		if h.Count("query beside one troubled node"); r.Err != "" || r.Replied-r.Sent > stalledAfter {
			h.Violate("stalled", "%v took %v beside node %d (%s): %v", r, r.Replied-r.Sent, f.Victims[0], f.Note, r.Why)
		}
	}
}
