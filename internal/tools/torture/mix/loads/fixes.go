package loads

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A track is one sensor name on ten devices, with one writer that extends it, deletes from it and
// backfills it. Each request makes a version. In an answer, every device must be at one of two
// neighbouring versions, from the last that was acknowledged or seen to the last that was asked for.
type track struct {
	*traffic.Run
	sensor  string
	text    bool
	devices []int // a line, and two in other plants
	base    time.Time
	step    time.Duration // of a slot

	acked  atomic.Pointer[version]
	floors []atomic.Int64 // by device: the newest version that an answer has shown
	broken atomic.Bool    // One wrong answer is enough, and the audit then explains it.

	lock   sync.Mutex // guards log, and the versions' void and seen
	log    []change
	unsure []slots // A request with an unknown outcome may arrive at any time, so these never change again.
	layers int
}

type point struct{ slot, value int64 }

// slots is the interval [from, to).
type slots struct{ from, to int64 }

func (s slots) meets(o slots) bool { return s.from < o.to && o.from < s.to }

type version struct {
	number     int64
	points     []point // in order, and never changed
	next       atomic.Pointer[version]
	void, seen bool // its request was refused; an answer fitted no other
}

type change struct {
	slots
	story string
}

func within(points []point, s slots) []point {
	find := func(slot int64) int {
		return sort.Search(len(points), func(i int) bool { return points[i].slot >= slot })
	}
	return points[find(s.from):find(s.to)]
}

const (
	tracks    = 6
	maxLayers = 900 // Past 1,024, backfills are rejected.
	allSlots  = 1 << 31
)

func newFixes(r *traffic.Run) *traffic.Work {
	var all []*track
	for i := range tracks {
		t := &track{Run: r, sensor: fmt.Sprint("c", i), text: i%3 == 2, base: r.Began.Truncate(time.Second), step: time.Millisecond}
		if i%2 == 1 { // Mostly on disk.
			t.base, t.step = t.base.Add(-45*24*time.Hour), 10*time.Second
		}
		for d := range fleet.PerLine {
			t.devices = append(t.devices, 2*i*fleet.PerLine+d)
		}
		t.devices = append(t.devices, (t.devices[0]+fleet.PerPlant)%fleet.Devices, (t.devices[3]+2*fleet.PerPlant)%fleet.Devices)
		t.floors = make([]atomic.Int64, len(t.devices))
		t.acked.Store(&version{})
		all = append(all, t)
	}
	crowd := func(ctx context.Context, w *traffic.Writer) { // It stays on one track and node, which then follows and indexes it.
		turn := r.Rand(-100 - int(r.Now()/(12*time.Second)))
		t, n := all[turn.IntN(tracks)], r.Nodes[turn.IntN(len(r.Nodes))]
		if turn.IntN(3) == 0 {
			n = w.AnyNode()
		}
		if t.look(ctx, n, w.Rand, fleet.PerLine) != nil {
			runner.Sleep(ctx, 20*time.Millisecond)
		}
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @fix (LIKE readings INCLUDING ALL)", "ALTER TABLE @fix SET (backfill = on)"},
		Clients: []traffic.Client{
			{Copies: tracks, Pause: 250 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { all[w.Home].change(ctx, w) }},
			{Copies: 3, Pause: 40 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_ = all[w.Rand.IntN(tracks)].look(ctx, w.AnyNode(), w.Rand, []int{1, fleet.PerLine, fleet.PerLine + 2}[w.Rand.IntN(3)]) // Errors are counted.
			}},
			{Copies: 2, Pause: 3 * time.Millisecond, Step: crowd}},
		Audit: func(ctx context.Context, n *traffic.Node) (err error) {
			for _, t := range all {
				if err == nil {
					err = t.audit(ctx, n)
				}
			}
			return err
		},
		BackingUp: func() func(context.Context, *traffic.Node) error {
			var from []*version
			for _, t := range all {
				from = append(from, t.acked.Load())
			}
			return func(ctx context.Context, n *traffic.Node) (err error) {
				for i, t := range all {
					if err == nil {
						err = t.ask(ctx, n, t.shape(0, nil, slots{0, allSlots}), len(t.devices), from[i], make([]int64, len(t.devices)))
					}
				}
				return err
			}
		},
		Needs: []string{"track append", "track delete", "track backfill", "track read"},
	}
}

func (t *track) time(slot int64) time.Time { return t.base.Add(time.Duration(slot) * t.step) }

func (t *track) table() string { return map[bool]string{false: "@fix", true: "text_@fix"}[t.text] }

func (t *track) number() string {
	return map[bool]string{false: "value", true: "value::float8"}[t.text]
}

func (t *track) where(s slots) string {
	if s.to == allSlots {
		return fmt.Sprintf("sensor = '%s' AND ts >= %s", t.sensor, traffic.Stamp(t.time(s.from)))
	}
	return fmt.Sprintf("sensor = '%s' AND ts >= %s AND ts < %s", t.sensor, traffic.Stamp(t.time(s.from)), traffic.Stamp(t.time(s.to)))
}

func (t *track) readings(points []point) (all []traffic.Reading) {
	for _, d := range t.devices {
		plant, line, device := t.Fleet.Key(d)
		for _, p := range points {
			all = append(all, traffic.Reading{Plant: plant, Line: line, Device: device, Sensor: t.sensor, At: t.time(p.slot), Value: fmt.Sprint(p.value)})
		}
	}
	return all
}

func (t *track) fresh(rng *rand.Rand, slot int64) point {
	if t.text {
		return point{slot, rng.Int64N(150)}
	}
	return point{slot, rng.Int64N(1000000)}
}

// change makes one request, most often about the times of the last.
func (t *track) change(ctx context.Context, w *traffic.Writer) {
	old, choice := t.acked.Load().points, w.Rand.IntN(100)
	if t.broken.Load() {
		return
	} else if choice < 45 || len(old) < 10 || t.layers > maxLayers {
		t.extend(ctx, w, old)
		return
	}
	s := t.log[len(t.log)-1].slots
	if size := 1 + w.Rand.IntN(min(len(old)-1, 1<<w.Rand.IntN(8))); w.Rand.IntN(2) == 0 {
		i := []int{len(old) - size, w.Rand.IntN(len(old) - size + 1)}[w.Rand.IntN(2)]
		s = slots{old[i].slot, old[i+size-1].slot + 1}
	}
	if slices.ContainsFunc(t.unsure, s.meets) {
		return
	}
	t.layers++
	t.BackingUp.RLock()
	defer t.BackingUp.RUnlock()
	if choice < 75 {
		t.remove(ctx, w, old, s)
	} else {
		t.backfill(ctx, w, old, s, choice >= 90)
	}
}

// extend adds readings after the newest that remains, and so often at times that were deleted.
func (t *track) extend(ctx context.Context, w *traffic.Writer, old []point) {
	var slot int64
	if len(old) > 0 {
		slot = old[len(old)-1].slot + 1
	}
	for _, s := range t.unsure {
		slot = max(slot, s.to)
	}
	if t.step == time.Millisecond && w.Rand.IntN(3) == 0 {
		slot = max(slot, int64(time.Since(t.base)/t.step))
	}
	var added []point
	for range 1 + w.Rand.IntN(1<<w.Rand.IntN(8)) {
		added = append(added, t.fresh(w.Rand, slot))
		slot += 1 + w.Rand.Int64N(2)
	}
	way := [...]int{traffic.ByRefill, traffic.ByInsert, traffic.ByCopy}[w.Rand.IntN(traffic.ByBackfill)]
	t.deliver(ctx, w, "append", slots{added[0].slot, slot}, slices.Concat(old, added), t.sender(ctx, way, added))
}

func (t *track) sender(ctx context.Context, way int, points []point) func(*traffic.Node, bool) (record.Outcome, error) {
	readings := t.readings(points)
	return func(n *traffic.Node, _ bool) (record.Outcome, error) {
		known, rejected, err := t.Store(traffic.Patient(ctx), traffic.SizeOf("track write", way, readings), n, way, "fix", t.text, readings)
		if rejected {
			t.fail("rejected", "node %d rejected good readings: %v", n.ID, err)
		}
		return known, err
	}
}

func (t *track) remove(ctx context.Context, w *traffic.Writer, old []point, s slots) {
	sql, divisor := fmt.Sprintf("DELETE FROM %s WHERE %s", t.table(), t.where(s)), int64(1)
	if w.Rand.IntN(3) == 0 {
		sql, divisor = sql+" AND value::bigint % 2 = 0", 2
	}
	left := slices.DeleteFunc(slices.Clone(old), func(p point) bool { return s.from <= p.slot && p.slot < s.to && p.value%divisor == 0 })
	t.deliver(ctx, w, "delete", s, left, func(n *traffic.Node, first bool) (record.Outcome, error) {
		res, err := t.SQL(traffic.Patient(ctx), "track deletion", n, "%s", sql)
		if want := int64((len(old) - len(left)) * len(t.devices)); err == nil && (res.Affected > want || first && res.Affected != want) {
			t.fail("correction", "node %d deleted %d readings of %d in %v", n.ID, res.Affected, want, s)
		}
		return traffic.OutcomeOf(res, err), err
	})
}

// backfill fills vacant slots, by COPY or by having them rejected as late and then moving them.
func (t *track) backfill(ctx context.Context, w *traffic.Writer, old []point, s slots, late bool) {
	s.to = min(s.to, s.from+200, old[len(old)-1].slot)
	var added []point
	for slot := s.from; slot < s.to; slot++ {
		if len(within(old, slots{slot, slot + 1})) == 0 && w.Rand.IntN(3) > 0 {
			added = append(added, t.fresh(w.Rand, slot))
		}
	}
	if len(added) == 0 {
		return
	}
	next := slices.Concat(old, added)
	slices.SortFunc(next, func(a, b point) int { return int(a.slot - b.slot) })
	if !late {
		t.deliver(ctx, w, "backfill", s, next, t.sender(ctx, traffic.ByBackfill, within(next, s))) // With repeats of stored ones.
		return
	}
	readings := t.readings(added)
	if traffic.Retry(ctx, func() error {
		known, rejected, err := t.Store(traffic.Patient(ctx), traffic.SizeOf("track write", traffic.ByPost, readings), w.AnyNode(), traffic.ByPost, "fix", t.text, readings)
		if known != record.Done {
			t.unsure = append(t.unsure, s)
			return err
		} else if !rejected {
			t.fail("correction", "late readings in %v were taken", s)
		}
		return nil
	}) != nil {
		t.broken.Store(true)
		return
	}
	for done := false; !done && !t.broken.Load(); {
		done = t.deliver(ctx, w, "move", s, next, func(n *traffic.Node, first bool) (record.Outcome, error) {
			res, err := t.SQL(traffic.Patient(ctx), history.Backlog+"track move", n, "SELECT shoal.backfill('rejected_%s', $$%s$$)", t.table(), t.where(s))
			if err == nil && first && fleet.Number(res.Rows[0][0]) != float64(len(readings)) {
				t.fail("correction", "node %d moved %v of %d rejected readings in %v", n.ID, res.Rows, len(readings), s)
			}
			return traffic.OutcomeOf(res, err), err
		})
	}
}

// deliver repeats a request until it is saved, unless it is refused at once. It must then never show.
func (t *track) deliver(ctx context.Context, w *traffic.Writer, what string, s slots, points []point, try func(n *traffic.Node, first bool) (record.Outcome, error)) bool {
	before := t.acked.Load()
	v := &version{number: before.number + 1, points: points}
	before.next.Store(v)
	known, first, story := record.Unknown, true, fmt.Sprintf("%d: %s of %v", v.number, what, s)
	err := traffic.Retry(ctx, func() (err error) {
		n, sent := w.AnyNode(), t.Now()
		known, err = try(n, first)
		story += fmt.Sprintf(", node %d [%.3f, %.3f] %s", n.ID, sent.Seconds(), t.Now().Seconds(), history.Code(err))
		if known == record.Done || known == record.Refused && first {
			return nil
		}
		// A DELETE that was answered has taken its snapshot, and can remove nothing later.
		if first = false; known == record.Unknown && (what != "delete" || history.Code(err) != "40003") {
			t.unsure = append(t.unsure, s)
		}
		return err
	})
	t.lock.Lock()
	t.log = append(t.log, change{s, story})
	v.void = err == nil && known == record.Refused
	ghost := v.void && v.seen
	t.lock.Unlock()
	if err != nil {
		t.broken.Store(true) // The audit still accepts both versions.
		return false
	} else if ghost {
		t.fail("ghost", "a request that was refused has been seen")
	}
	if v.void {
		again := &version{number: v.number + 1, points: before.points}
		v.next.Store(again)
		t.acked.Store(again)
		_ = traffic.Retry(ctx, func() error { return t.ask(ctx, w.AnyNode(), t.shape(2, nil, s), len(t.devices), again, t.seen()) })
		return false
	}
	t.acked.Store(v)
	t.Count("track " + what)
	return true
}

func (t *track) fail(kind, format string, args ...any) {
	if !t.broken.Swap(true) {
		t.Violate(kind, "track %s at %v: %s%s", t.sensor, t.Now(), fmt.Sprintf(format, args...), t.stories(slots{0, allSlots}))
	}
}

// stories gives the last requests about some slots.
func (t *track) stories(s slots) (text string) {
	t.lock.Lock()
	defer t.lock.Unlock()
	last := slices.DeleteFunc(slices.Clone(t.log), func(c change) bool { return !c.meets(s) })
	for _, c := range last[max(0, len(last)-5):] {
		text += "\n    " + c.story
	}
	return text
}

// A shape is a query, and the rows that it must give for one device, without the device's name.
type shape struct {
	sql    string // with %s for the devices
	window slots
	rows   func(points []point) [][]string
	merged bool // The rows are (bucket, count, sum) of all devices together.
}

func sumOf(points []point) (sum int64) {
	for _, p := range points {
		sum += p.value
	}
	return sum
}

const shapes = 8

func (t *track) shape(kind int, rng *rand.Rand, s slots) shape {
	from, v := fmt.Sprintf("FROM %s WHERE %s AND %%s", t.table(), t.where(s)), t.number()
	const byDevice = " GROUP BY plant, line, device"
	byValue := func(a, b point) int { return int(a.value - b.value) }
	switch kind {
	case 1:
		return shape{"SELECT device, count(*), first(value, ts), last(value, ts), min(ts) " + from + byDevice, s, func(p []point) [][]string {
			return [][]string{fleet.Cells(len(p), p[0].value, p[len(p)-1].value, t.time(p[0].slot))}
		}, false}
	case 2:
		return shape{"SELECT device, ts, value " + from + " ORDER BY plant, line, device, sensor, ts", s, func(points []point) (rows [][]string) {
			for _, p := range points {
				rows = append(rows, fleet.Cells(t.time(p.slot), p.value))
			}
			return rows
		}, false}
	case 3, 4:
		width := map[time.Duration]time.Duration{time.Millisecond: 2 * time.Second, 10 * time.Second: 20 * time.Minute}[t.step] * time.Duration(1+2*rng.IntN(2))
		sql := fmt.Sprintf("time_bucket('%.0f seconds', ts) AS b, count(*), sum(%s) %s", width.Seconds(), v, from)
		if kind == 3 {
			sql = "SELECT device, " + sql + byDevice + ", b ORDER BY b"
		} else {
			sql = "SELECT " + sql + " GROUP BY b ORDER BY b"
		}
		return shape{sql, s, func(p []point) (rows [][]string) {
			for len(p) > 0 {
				start := t.time(p[0].slot).Truncate(width)
				n := sort.Search(len(p), func(i int) bool { return t.time(p[i].slot).Sub(start) >= width })
				rows, p = append(rows, fleet.Cells(start, n, sumOf(p[:n]))), p[n:]
			}
			return rows
		}, kind == 4}
	case 5:
		return shape{"SELECT DISTINCT ON (plant, line, device) device, ts, value " + from + " ORDER BY plant, line, device, ts DESC", s, func(p []point) [][]string {
			return [][]string{fleet.Cells(t.time(p[len(p)-1].slot), p[len(p)-1].value)}
		}, false}
	case 6:
		limit := t.fresh(rng, 0).value
		return shape{fmt.Sprintf("SELECT device, count(*) FILTER (WHERE %s > %d), max(ts) %s%s", v, limit, from, byDevice), s, func(points []point) [][]string {
			above := 0
			for _, p := range points {
				if p.value > limit {
					above++
				}
			}
			return [][]string{fleet.Cells(above, t.time(points[len(points)-1].slot))}
		}, false}
	case 7:
		from = strings.Replace(from, "WHERE", "JOIN work_orders USING (plant, line, device) WHERE id = 1 AND", 1)
	}
	return shape{fmt.Sprintf("SELECT device, count(*), sum(%s), min(%[1]s), max(%[1]s) %s%s", v, from, byDevice), s, func(p []point) [][]string {
		return [][]string{fleet.Cells(len(p), sumOf(p), slices.MinFunc(p, byValue).value, slices.MaxFunc(p, byValue).value)}
	}, false}
}

func (s shape) expect(v *version) [][]string {
	if points := within(v.points, s.window); len(points) > 0 {
		return s.rows(points)
	}
	return nil
}

func (t *track) seen() []int64 {
	floors := make([]int64, len(t.floors))
	for i := range floors {
		floors[i] = t.floors[i].Load()
	}
	return floors
}

// look asks a random question about the track's first count devices.
func (t *track) look(ctx context.Context, n *traffic.Node, rng *rand.Rand, count int) error {
	from, kind, s := t.acked.Load(), rng.IntN(shapes), slots{0, allSlots}
	if p := from.points; len(p) > 0 && (kind == 2 || rng.IntN(4) > 0) {
		size := 1 + rng.IntN(min(len(p), 1<<rng.IntN(map[bool]int{false: 14, true: 8}[kind == 2])))
		if s.from = p[len(p)-size].slot; rng.IntN(3) == 0 {
			i := rng.IntN(len(p) - size + 1)
			s = slots{p[i].slot, p[i+size-1].slot + 1}
		}
	}
	return t.ask(ctx, n, t.shape(kind, rng, s), count, from, t.seen())
}

func (t *track) ask(ctx context.Context, n *traffic.Node, s shape, count int, from *version, floors []int64) error {
	plant, line, _ := t.Fleet.Key(t.devices[0])
	scope := map[int]string{1: t.Fleet.Where(t.devices[0]), fleet.PerLine: fmt.Sprintf("plant = '%s' AND line = '%s'", plant, line), fleet.PerLine + 2: "true"}[count]
	sent, sql := t.Now(), fmt.Sprintf(s.sql, scope)
	res, err := t.SQL(ctx, "track read", n, "%s", sql)
	if err == nil && !t.broken.Load() {
		if why := t.misfit(s, res.Rows, count, from, floors); why != "" {
			t.fail("correction", "node %d, asked at %v: %s\n    %.700s", n.ID, sent, sql, why)
		}
	}
	return err
}

// misfit says what is wrong with an answer, if anything.
func (t *track) misfit(s shape, rows [][]string, count int, from *version, floors []int64) string {
	var versions []*version
	var wants [][][]string
	for v := from; v != nil; v = v.next.Load() {
		versions, wants = append(versions, v), append(wants, s.expect(v))
	}
	t.lock.Lock()
	defer t.lock.Unlock()
	if s.merged {
		for j := range versions {
			for ahead := range count + 1 {
				next := min(j+1, len(versions)-1)
				if (ahead == count || !versions[j].void) && (ahead == 0 || !versions[next].void) && mixes(rows, wants[j], wants[next], count-ahead, ahead) {
					return ""
				}
			}
		}
		return fmt.Sprintf("versions %d to %d do not add up to %v", from.number, versions[len(versions)-1].number, rows)
	}
	got := map[string][][]string{}
	for _, row := range rows {
		got[row[0]] = append(got[row[0]], row[1:])
	}
	fits := make([][]int, count) // by device
	for i, d := range t.devices[:count] {
		_, _, name := t.Fleet.Key(d)
		for j, v := range versions {
			if !v.void && v.number >= floors[i] && slices.EqualFunc(got[name], wants[j], sameRow) {
				fits[i] = append(fits[i], j)
			}
		}
		if fits[i] == nil {
			return fmt.Sprintf("%s fits no version from %d (seen: %d) to %d: got %.250v, where the first has %.250v",
				name, from.number, floors[i], versions[len(versions)-1].number, fmt.Sprint(got[name]), fmt.Sprint(wants[0]))
		}
		delete(got, name)
	}
	if len(got) > 0 {
		return fmt.Sprintf("rows of other devices: %v", got)
	}
	for j := range versions {
		if !slices.ContainsFunc(fits, func(fit []int) bool { return !slices.Contains(fit, j) && !slices.Contains(fit, j+1) }) {
			for i, fit := range fits {
				traffic.Raise(&t.floors[i], versions[fit[0]].number)
				versions[fit[0]].seen = versions[fit[0]].seen || len(fit) == 1
			}
			return ""
		}
	}
	return fmt.Sprintf("no snapshot has the devices at these versions after %d: %v", from.number, fits)
}

// sameRow lets 1e+06 equal 1000000.
func sameRow(a, b []string) bool {
	return slices.EqualFunc(a, b, func(x, y string) bool { return x == y || fleet.Number(x) == fleet.Number(y) })
}

// mixes reports whether rows (bucket, count, sum) are m times a, and n times b.
func mixes(rows, a, b [][]string, m, n int) bool {
	rest := map[string][2]float64{}
	add := func(rows [][]string, times int) {
		for _, row := range rows {
			old := rest[row[0]]
			rest[row[0]] = [2]float64{old[0] + float64(times)*fleet.Number(row[1]), old[1] + float64(times)*fleet.Number(row[2])}
		}
	}
	add(rows, -1)
	add(a, m)
	add(b, n)
	for _, left := range rest {
		if left != [2]float64{} {
			return false
		}
	}
	return true
}

// audit compares every reading, and wants no rejected ones but those of requests in doubt.
func (t *track) audit(ctx context.Context, n *traffic.Node) error {
	v := t.acked.Load()
	s := t.shape(2, nil, slots{0, allSlots})
	res, err := t.SQL(traffic.Patient(ctx), history.Long+"audit", n, s.sql, "true")
	if err != nil {
		return err
	}
	if v.next.Load() != nil { // Each device must still have one of the two versions.
		t.Violate("audit", "track %s: its last request was never acknowledged%s", t.sensor, t.stories(slots{0, allSlots}))
		if why := t.misfit(s, res.Rows, len(t.devices), v, t.seen()); why != "" {
			t.Violate("correction", "track %s on node %d at the end: %.700s", t.sensor, n.ID, why)
		}
		return nil
	}
	slot := func(ts string) int64 {
		at, _ := time.Parse("2006-01-02 15:04:05.999999-07", ts)
		return int64(at.Sub(t.base) / t.step)
	}
	surplus := map[[3]string]int{}
	for _, row := range res.Rows {
		surplus[[3]string(row)]++
	}
	for _, row := range s.expect(v) {
		for _, d := range t.devices {
			_, _, name := t.Fleet.Key(d)
			surplus[[3]string{name, row[0], row[1]}]--
		}
	}
	reported := map[bool]bool{}
	for row, extra := range surplus {
		if at := slot(row[1]); extra != 0 && !reported[extra > 0] {
			reported[extra > 0] = true
			t.Violate(map[bool]string{false: "lost", true: "ghost"}[extra > 0], "track %s on node %d at the end: slot %d, %v%s", t.sensor, n.ID, at, row, t.stories(slots{at, at + 1}))
		}
	}
	if res, err = t.SQL(ctx, "audit", n, "SELECT ts, device, reason FROM rejected_%s WHERE sensor = '%s'", t.table(), t.sensor); err != nil || t.broken.Load() {
		return err
	}
	for _, row := range res.Rows {
		if at := slot(row[0]); !slices.ContainsFunc(t.unsure, slots{at, at + 1}.meets) {
			t.Violate("rejected", "track %s: slot %d is among the rejected readings: %v%s", t.sensor, at, row, t.stories(slots{at, at + 1}))
			break
		}
	}
	return nil
}
