package mix

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

const (
	lateOwners = 8
	lateSlots  = 400 // ten minutes apart
)

// A lateOwner alone changes one device of a table that stores late readings. After an unknown outcome it
// repeats the request and leaves that sensor for good, so a copy that arrives later must change nothing.
type lateOwner struct {
	device, sensor int
	next           int64
	stored         map[[2]int]int64 // by sensor and slot
	log            []string

	mu     sync.Mutex
	states [][2]int64 // the count and sum after each request that was sent
	acked  int
	stuck  bool
}

type lateStore struct {
	*run
	owners [lateOwners]*lateOwner
	base   int64
}

func newLate(r *run) *work {
	l := &lateStore{run: r, base: r.began.Unix()/3600*3600 - lateSlots*600}
	for i := range l.owners {
		l.owners[i] = &lateOwner{device: i*devices/lateOwners + i%3, stored: map[[2]int]int64{}, states: [][2]int64{{}}}
	}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @stored (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')",
			`CREATE MATERIALIZED VIEW IF NOT EXISTS @storedroll WITH (timescaledb.continuous) AS SELECT plant, line, device, sensor,
			time_bucket('1 hour', ts) AS b, count(*) AS n, sum(value) AS total FROM @stored GROUP BY plant, line, device, sensor, b`},
		clients: []client{{lateOwners, 200 * time.Millisecond, l.change},
			{2, 100 * time.Millisecond, func(ctx context.Context, w *writer) { _ = l.totals(ctx, w.any(), w.rng.IntN(2), l.floors()) }}},
		audit: func(ctx context.Context, n *node) error {
			for _, o := range l.owners {
				if err := l.list(ctx, n, o, 0); err != nil {
					return err
				}
			}
			return l.totals(ctx, n, 1, l.floors())
		},
		backingUp: func() func(context.Context, *node) error {
			floors := l.floors()
			return func(ctx context.Context, n *node) error {
				if err := l.totals(ctx, n, 0, floors); err != nil {
					return err
				}
				return l.totals(ctx, n, 1, floors)
			}
		},
		needs: []string{"late listing", "late totals"},
	}
}

func (l *lateStore) time(slot int) string {
	return time.Unix(l.base+int64(slot)*600, 0).UTC().Format("'2006-01-02 15:04:05Z'")
}

func (l *lateStore) change(ctx context.Context, w *writer) {
	o := l.owners[w.home]
	if o.stuck {
		return
	}
	plant, line, device := l.fleet.key(o.device)
	how, from := w.rng.IntN(7), w.rng.IntN(lateSlots)
	to := min(lateSlots, from+1+w.rng.IntN(60))
	var values, lines []string
	for slot := from; slot < to; slot++ {
		key := [2]int{o.sensor, slot}
		_, used := o.stored[key]
		if how == 0 {
			o.stored[key] = 0 // Only DO UPDATE may fill a deleted stretch.
		} else if w.rng.IntN(4) == 0 && (!used || how < 3) {
			o.next++
			o.stored[key] = o.next
			values = append(values, fmt.Sprintf("(%s, 's%04d', %s, %d)", l.fleet.at(o.device), o.sensor, l.time(slot), o.next))
			lines = append(lines, fmt.Sprintf("%s,plant=%s,line=%s,device=%s s%04d=%d %d000000000", l.named("@stored"), plant, line, device, o.sensor, o.next, l.base+int64(slot)*600))
		}
	}
	sql := "INSERT INTO @stored VALUES " + strings.Join(values, ", ")
	if how == 0 {
		sql = fmt.Sprintf("DELETE FROM @stored WHERE %s AND sensor = 's%04d' AND ts >= %s AND ts < %s", l.fleet.where(o.device), o.sensor, l.time(from), l.time(to))
	} else if len(values) == 0 {
		return
	} else if how < 3 {
		sql += " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"
	}
	var state [2]int64
	for _, v := range o.stored {
		state[0], state[1] = state[0]+min(v, 1), state[1]+v
	}
	o.mu.Lock()
	o.states = append(o.states, state)
	o.mu.Unlock()
	sure, sensor := true, o.sensor
	o.stuck = retry(ctx, func() (err error) {
		n, sent := w.any(), l.now()
		if how > 4 {
			ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
			defer cancel()
			var status int
			if status, _, err = l.send(ctx, backlog+"late post", n, strings.Join(lines, "\n")); status == 400 {
				l.violate("rejected", "late readings of device %d at %v: %v", o.device, sent, err)
			}
			sure = sure && err == nil
		} else {
			var res result
			res, err = l.sql(ctx, backlog+"late change", n, "%s", sql)
			sure = sure && outcomeOf(res, err) != record.Unknown
		}
		o.log = append(o.log, fmt.Sprintf("%v node %d kind %d sensor %d slots %d-%d up to %d: %s", sent, n.ID, how, sensor, from, to, o.next, code(err)))
		return err
	}) != nil
	if o.stuck {
		l.violate("audit", "a change of late readings of device %d was never acknowledged", o.device)
		return
	}
	o.mu.Lock()
	o.acked++
	o.mu.Unlock()
	if !sure || w.rng.IntN(150) == 0 {
		o.sensor++
	}
	_ = l.list(ctx, w.any(), o, sensor) // Its reply has been judged.
}

// list compares a device's readings, from one sensor on, with the model.
func (l *lateStore) list(ctx context.Context, n *node, o *lateOwner, first int) error {
	res, err := l.sql(ctx, "late listing", n, "SELECT sensor, extract(epoch FROM ts), value FROM @stored WHERE %s AND sensor >= 's%04d'", l.fleet.where(o.device), first)
	if err != nil || o.stuck {
		return err
	}
	want := maps.Clone(o.stored)
	maps.DeleteFunc(want, func(key [2]int, v int64) bool { return v == 0 || key[0] < first })
	extra := slices.DeleteFunc(res.rows, func(row []string) bool {
		key := [2]int{int(number(row[0][1:])), int(int64(number(row[1]))-l.base) / 600}
		if want[key] != int64(number(row[2])) {
			return false
		}
		delete(want, key)
		return true
	})
	if len(want)+len(extra) > 0 {
		l.violate("late", "node %d at %v, device %d lacks %.300s and has %.300s after %q", n.ID, l.now(), o.device, fmt.Sprint(want), fmt.Sprint(extra), o.log[max(0, len(o.log)-4):])
	}
	return nil
}

func (l *lateStore) floors() (floors [lateOwners]int) {
	for i, o := range l.owners {
		o.mu.Lock()
		floors[i] = o.acked
		o.mu.Unlock()
	}
	return floors
}

// totals wants each device in a state that it has had since the floors, by the table or by its roll-up.
func (l *lateStore) totals(ctx context.Context, n *node, way int, floors [lateOwners]int) error {
	res, err := l.sql(ctx, "late totals", n, "SELECT plant, line, device, %s GROUP BY 1, 2, 3", []string{"count(*), sum(value) FROM @stored", "sum(n), sum(total) FROM @storedroll"}[way])
	for i := 0; err == nil && i < lateOwners; i++ {
		o := l.owners[i]
		got := l.fleet.totalOf(o.device, res.rows)
		o.mu.Lock()
		if !slices.Contains(o.states[floors[i]:], got) {
			l.violate([]string{"late", "rollup"}[way], "node %d at %v, device %d has %v, which is state %d and not one of %d to %d", n.ID, l.now(), o.device, got, slices.Index(o.states, got), floors[i], len(o.states)-1)
		}
		o.mu.Unlock()
	}
	return err
}

// totalOf adds up the count and sum in a device's rows.
func (f fleet) totalOf(d int, rows [][]string) (total [2]int64) {
	plant, line, device := f.key(d)
	for _, row := range rows {
		if slices.Equal(row[:3], []string{plant, line, device}) {
			total[0], total[1] = total[0]+int64(number(row[3])), total[1]+int64(number(row[4]))
		}
	}
	return total
}

// counting has six devices count up in a table, by step readings a post. The query must give each a fresh prefix.
func counting(r *run, name string, step int64, pause time.Duration, at func(i int64) int64, query string) *work {
	var sent, acked [6]atomic.Int64
	device := func(i int) int { return i * devices / len(sent) }
	begin := func() func(context.Context, *node) error {
		var floors [len(sent)]int64
		for i := range floors {
			floors[i] = acked[i].Load()
		}
		return func(ctx context.Context, n *node) error {
			res, err := r.sql(ctx, name+" read", n, "SELECT plant, line, device, %s GROUP BY 1, 2, 3", query)
			for i := 0; err == nil && i < len(sent); i++ {
				if got := r.fleet.totalOf(device(i), res.rows); got[0] < floors[i] || got[0] > sent[i].Load() || got[0]%step != 0 || got[1] != got[0]*(got[0]+1)/2 {
					r.violate(name, "node %d at %v, device %d has the count and sum %v, after %d were acknowledged and %d sent", n.ID, r.now(), device(i), got, floors[i], sent[i].Load())
				}
			}
			return err
		}
	}
	post := func(ctx context.Context, w *writer) {
		from := acked[w.home].Load()
		if !sent[w.home].CompareAndSwap(from, from+step) {
			return
		}
		var body strings.Builder
		plant, line, device := r.fleet.key(device(w.home))
		for i, table := from+1, r.named("@"+name); i <= from+step; i++ {
			fmt.Fprintf(&body, "%s,plant=%s,line=%s,device=%s s%d=%d %d000\n", table, plant, line, device, i%3, i, at(i))
		}
		if err := retry(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
			defer cancel()
			status, _, err := r.send(ctx, backlog+name+" post", w.any(), body.String())
			if status == 400 {
				r.violate("rejected", "%s at %v: %v", name, r.now(), err)
			}
			return err
		}); err != nil {
			r.violate("audit", "a post of %s was never acknowledged: %v", name, err)
			return
		}
		acked[w.home].Add(step)
	}
	audit := func(ctx context.Context, n *node) error { return begin()(ctx, n) }
	return &work{audit: audit, backingUp: begin, needs: []string{name + " read", name + " seen"},
		clients: []client{{len(sent), pause, post}, {2, 150 * time.Millisecond, func(ctx context.Context, w *writer) { _ = audit(ctx, w.any()) }}}}
}

// seen counts a query's rows at the end, to show that the load reached what it is for.
func (r *run) seen(name, query string) func(context.Context) error {
	return func(ctx context.Context) error {
		return retry(ctx, func() error {
			res, err := r.sql(ctx, "setup", r.Nodes[0], "%s", query)
			for range res.rows {
				r.Count(name + " seen")
			}
			return err
		})
	}
}

// newFrozen wants a roll-up to keep every reading once, while its table expires and frees them.
func newFrozen(r *run) *work {
	w := counting(r, "frozen", 3, 200*time.Millisecond, func(int64) int64 { return time.Now().UnixMicro() }, "sum(n), sum(total) FROM @frozenroll")
	w.schema = []string{"CREATE TABLE IF NOT EXISTS @frozen (LIKE readings INCLUDING ALL)",
		`CREATE MATERIALIZED VIEW IF NOT EXISTS @frozenroll WITH (timescaledb.continuous) AS SELECT plant, line, device,
		time_bucket('5 seconds', ts) AS b, count(*) AS n, sum(value) AS total FROM @frozen GROUP BY plant, line, device, b`,
		"ALTER TABLE @frozen SET (retention = '65 seconds')", "SELECT shoal.free_expired('@frozen')"}
	w.finish = r.seen("frozen", "SELECT 1 FROM frozen_@frozenroll")
	return w
}

// newSealed sends enough old readings for ranges to seal them.
func newSealed(r *run) *work {
	w := counting(r, "sealed", 1500, 600*time.Millisecond, func(i int64) int64 { return r.began.AddDate(0, 0, -90).UnixMicro() + i*1e6 + i*i%999983 }, "count(*), sum(value) FROM @sealed")
	w.schema = []string{"CREATE TABLE IF NOT EXISTS @sealed (LIKE readings INCLUDING ALL)"}
	w.finish = r.seen("sealed", "SELECT 1 FROM shoal.segments WHERE table_name = '@sealed'")
	return w
}

// newReorder has a post overtake an older one, within a table's window.
func newReorder(r *run) *work {
	var mu sync.Mutex
	var lateOnes [][2]instant
	var next atomic.Int64
	step := func(ctx context.Context, w *writer) {
		d, id, at, sent := w.rng.IntN(devices), next.Add(1), time.Now().UnixMicro(), r.now()
		plant, line, device := r.fleet.key(d)
		var posts sync.WaitGroup
		var status [2]int
		for i := 1; i >= 0; i-- {
			n := w.any()
			posts.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
				defer cancel()
				status[i], _, _ = r.send(ctx, "reorder post", n, fmt.Sprintf("%s,plant=%s,line=%s,device=%s s%d=%d %d000", r.named("@reorder"), plant, line, device, id, i, at+int64(i)))
			})
			runner.Sleep(ctx, 40*time.Millisecond)
		}
		if posts.Wait(); status[0] == 400 {
			mu.Lock()
			lateOnes = append(lateOnes, [2]instant{sent, r.now()})
			mu.Unlock()
		}
		res, err := r.sql(ctx, "reorder read", w.any(), "SELECT value FROM @reorder WHERE %s AND sensor = 's%d' UNION ALL SELECT value + 2 FROM rejected_@reorder WHERE %[1]s AND sensor = 's%[2]d'", r.fleet.where(d), id)
		has := firstColumn(res.rows)
		for i := int64(0); err == nil && i < 2; i++ {
			if status[i] == 204 && !has[i] || status[i] == 400 && !has[i+2] || has[i] && has[i+2] || has[3] || len(has) != len(res.rows) {
				r.violate("reorder", "sensor %d of device %d at %v got %v and has %v", id, d, sent, status, res.rows)
			}
		}
	}
	return &work{schema: []string{"CREATE TABLE IF NOT EXISTS @reorder (LIKE readings INCLUDING ALL) WITH (reorder_window = '1s')"},
		clients: []client{{8, 100 * time.Millisecond, step}}, needs: []string{"reorder post", "reorder read"},
		finish: func(context.Context) error {
			for _, span := range lateOnes {
				if r.quiet(span[0], span[1]) && !r.starved {
					r.violate("reorder", "a reading within the window was late at %v, with no fault", span[0])
				}
			}
			return nil
		}}
}
