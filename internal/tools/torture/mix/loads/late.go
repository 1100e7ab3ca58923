package loads

import (
	"context"
	"fmt"
	"maps"
	"slices"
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
	*traffic.Run
	owners [lateOwners]*lateOwner
	base   int64
}

func newLate(r *traffic.Run) *traffic.Work {
	l := &lateStore{Run: r, base: r.Began.Unix()/3600*3600 - lateSlots*600}
	for i := range l.owners {
		l.owners[i] = &lateOwner{device: i*fleet.Devices/lateOwners + i%3, stored: map[[2]int]int64{}, states: [][2]int64{{}}}
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @stored (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')",
			`CREATE MATERIALIZED VIEW IF NOT EXISTS @storedroll WITH (timescaledb.continuous) AS SELECT plant, line, device, sensor,
			time_bucket('1 hour', ts) AS b, count(*) AS n, sum(value) AS total FROM @stored GROUP BY plant, line, device, sensor, b`},
		Clients: []traffic.Client{{Copies: lateOwners, Pause: 200 * time.Millisecond, Step: l.change},
			{Copies: 2, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_ = l.totals(ctx, w.AnyNode(), w.Rand.IntN(2), l.floors())
			}}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			for _, o := range l.owners {
				if err := l.list(ctx, n, o, 0); err != nil {
					return err
				}
			}
			return l.totals(ctx, n, 1, l.floors())
		},
		BackingUp: func() func(context.Context, *traffic.Node) error {
			floors := l.floors()
			return func(ctx context.Context, n *traffic.Node) error {
				if err := l.totals(ctx, n, 0, floors); err != nil {
					return err
				}
				return l.totals(ctx, n, 1, floors)
			}
		},
		Needs: []string{"late listing", "late totals"},
	}
}

func (l *lateStore) time(slot int) string {
	return time.Unix(l.base+int64(slot)*600, 0).UTC().Format("'2006-01-02 15:04:05Z'")
}

func (l *lateStore) change(ctx context.Context, w *traffic.Writer) {
	o := l.owners[w.Home]
	if o.stuck {
		return
	}
	plant, line, device := l.Fleet.Key(o.device)
	how, from := w.Rand.IntN(7), w.Rand.IntN(lateSlots)
	to := min(lateSlots, from+1+w.Rand.IntN(60))
	var values, lines []string
	for slot := from; slot < to; slot++ {
		key := [2]int{o.sensor, slot}
		_, used := o.stored[key]
		if how == 0 {
			o.stored[key] = 0 // Only DO UPDATE may fill a deleted stretch.
		} else if w.Rand.IntN(4) == 0 && (!used || how < 3) {
			o.next++
			o.stored[key] = o.next
			values = append(values, fmt.Sprintf("(%s, 's%04d', %s, %d)", l.Fleet.At(o.device), o.sensor, l.time(slot), o.next))
			lines = append(lines, fmt.Sprintf("%s,plant=%s,line=%s,device=%s s%04d=%d %d000000000", l.Named("@stored"), plant, line, device, o.sensor, o.next, l.base+int64(slot)*600))
		}
	}
	sql := "INSERT INTO @stored VALUES " + strings.Join(values, ", ")
	if how == 0 {
		sql = fmt.Sprintf("DELETE FROM @stored WHERE %s AND sensor = 's%04d' AND ts >= %s AND ts < %s", l.Fleet.Where(o.device), o.sensor, l.time(from), l.time(to))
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
	o.stuck = traffic.Retry(ctx, func() (err error) {
		n, sent := w.AnyNode(), l.Now()
		if how > 4 {
			ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
			defer cancel()
			var status int
			if status, _, err = l.Send(ctx, history.Backlog+"late post", n, strings.Join(lines, "\n")); status == 400 {
				l.Violate("rejected", "late readings of device %d at %v: %v", o.device, sent, err)
			}
			sure = sure && err == nil
		} else {
			var res traffic.Result
			res, err = l.SQL(ctx, history.Backlog+"late change", n, "%s", sql)
			sure = sure && traffic.OutcomeOf(res, err) != record.Unknown
		}
		o.log = append(o.log, fmt.Sprintf("%v node %d kind %d sensor %d slots %d-%d up to %d: %s", sent, n.ID, how, sensor, from, to, o.next, history.Code(err)))
		return err
	}) != nil
	if o.stuck {
		l.Violate("audit", "a change of late readings of device %d was never acknowledged", o.device)
		return
	}
	o.mu.Lock()
	o.acked++
	o.mu.Unlock()
	if !sure || w.Rand.IntN(150) == 0 {
		o.sensor++
	}
	_ = l.list(ctx, w.AnyNode(), o, sensor) // Its reply has been judged.
}

// list compares a device's readings, from one sensor on, with the model.
func (l *lateStore) list(ctx context.Context, n *traffic.Node, o *lateOwner, first int) error {
	res, err := l.SQL(ctx, "late listing", n, "SELECT sensor, extract(epoch FROM ts), value FROM @stored WHERE %s AND sensor >= 's%04d'", l.Fleet.Where(o.device), first)
	if err != nil || o.stuck {
		return err
	}
	want := maps.Clone(o.stored)
	maps.DeleteFunc(want, func(key [2]int, v int64) bool { return v == 0 || key[0] < first })
	extra := slices.DeleteFunc(res.Rows, func(row []string) bool {
		key := [2]int{int(fleet.Number(row[0][1:])), int(int64(fleet.Number(row[1]))-l.base) / 600}
		if want[key] != int64(fleet.Number(row[2])) {
			return false
		}
		delete(want, key)
		return true
	})
	if len(want)+len(extra) > 0 {
		l.Violate("late", "node %d at %v, device %d lacks %.300s and has %.300s after %q", n.ID, l.Now(), o.device, fmt.Sprint(want), fmt.Sprint(extra), o.log[max(0, len(o.log)-4):])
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
func (l *lateStore) totals(ctx context.Context, n *traffic.Node, way int, floors [lateOwners]int) error {
	res, err := l.SQL(ctx, "late totals", n, "SELECT plant, line, device, %s GROUP BY 1, 2, 3", []string{"count(*), sum(value) FROM @stored", "sum(n), sum(total) FROM @storedroll"}[way])
	for i := 0; err == nil && i < lateOwners; i++ {
		o := l.owners[i]
		got := totalOf(l.Fleet, o.device, res.Rows)
		o.mu.Lock()
		if !slices.Contains(o.states[floors[i]:], got) {
			l.Violate([]string{"late", "rollup"}[way], "node %d at %v, device %d has %v, which is state %d and not one of %d to %d", n.ID, l.Now(), o.device, got, slices.Index(o.states, got), floors[i], len(o.states)-1)
		}
		o.mu.Unlock()
	}
	return err
}

// totalOf adds up the count and sum in a device's rows.
func totalOf(f fleet.Fleet, d int, rows [][]string) (total [2]int64) {
	plant, line, device := f.Key(d)
	for _, row := range rows {
		if slices.Equal(row[:3], []string{plant, line, device}) {
			total[0], total[1] = total[0]+int64(fleet.Number(row[3])), total[1]+int64(fleet.Number(row[4]))
		}
	}
	return total
}

// counting has six devices count up in a table, by step readings a post. The query must give each a fresh prefix.
func counting(r *traffic.Run, name string, step int64, pause time.Duration, at func(i int64) int64, query string) *traffic.Work {
	var sent, acked [6]atomic.Int64
	device := func(i int) int { return i * fleet.Devices / len(sent) }
	begin := func() func(context.Context, *traffic.Node) error {
		var floors [len(sent)]int64
		for i := range floors {
			floors[i] = acked[i].Load()
		}
		return func(ctx context.Context, n *traffic.Node) error {
			res, err := r.SQL(ctx, name+" read", n, "SELECT plant, line, device, %s GROUP BY 1, 2, 3", query)
			for i := 0; err == nil && i < len(sent); i++ {
				if got := totalOf(r.Fleet, device(i), res.Rows); got[0] < floors[i] || got[0] > sent[i].Load() || got[0]%step != 0 || got[1] != got[0]*(got[0]+1)/2 {
					r.Violate(name, "node %d at %v, device %d has the count and sum %v, after %d were acknowledged and %d sent", n.ID, r.Now(), device(i), got, floors[i], sent[i].Load())
				}
			}
			return err
		}
	}
	post := func(ctx context.Context, w *traffic.Writer) {
		from := acked[w.Home].Load()
		if !sent[w.Home].CompareAndSwap(from, from+step) {
			return
		}
		var body strings.Builder
		plant, line, device := r.Fleet.Key(device(w.Home))
		for i, table := from+1, r.Named("@"+name); i <= from+step; i++ {
			fmt.Fprintf(&body, "%s,plant=%s,line=%s,device=%s s%d=%d %d000\n", table, plant, line, device, i%3, i, at(i))
		}
		if err := traffic.Retry(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
			defer cancel()
			status, _, err := r.Send(ctx, history.Backlog+name+" post", w.AnyNode(), body.String())
			if status == 400 {
				r.Violate("rejected", "%s at %v: %v", name, r.Now(), err)
			}
			return err
		}); err != nil {
			r.Violate("audit", "a post of %s was never acknowledged: %v", name, err)
			return
		}
		acked[w.Home].Add(step)
	}
	audit := func(ctx context.Context, n *traffic.Node) error { return begin()(ctx, n) }
	return &traffic.Work{Audit: audit, BackingUp: begin, Needs: []string{name + " read", name + " seen"},
		Clients: []traffic.Client{{Copies: len(sent), Pause: pause, Step: post}, {Copies: 2, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = audit(ctx, w.AnyNode()) }}}}
}

// seen counts a query's rows at the end, to show that the load reached what it is for.
func seen(r *traffic.Run, name, query string) func(context.Context) error {
	return func(ctx context.Context) error {
		return traffic.Retry(ctx, func() error {
			res, err := r.SQL(ctx, "setup", r.Nodes[0], "%s", query)
			for range res.Rows {
				r.Count(name + " seen")
			}
			return err
		})
	}
}

// newFrozen wants a roll-up to keep every reading once, while its table expires and frees them.
func newFrozen(r *traffic.Run) *traffic.Work {
	w := counting(r, "frozen", 3, 200*time.Millisecond, func(int64) int64 { return time.Now().UnixMicro() }, "sum(n), sum(total) FROM @frozenroll")
	w.Schema = []string{"CREATE TABLE IF NOT EXISTS @frozen (LIKE readings INCLUDING ALL)",
		`CREATE MATERIALIZED VIEW IF NOT EXISTS @frozenroll WITH (timescaledb.continuous) AS SELECT plant, line, device,
		time_bucket('5 seconds', ts) AS b, count(*) AS n, sum(value) AS total FROM @frozen GROUP BY plant, line, device, b`,
		"ALTER TABLE @frozen SET (retention = '65 seconds')", "SELECT shoal.free_expired('@frozen')"}
	w.Finish = seen(r, "frozen", "SELECT 1 FROM frozen_@frozenroll")
	return w
}

// newSealed sends enough old readings for ranges to seal them.
func newSealed(r *traffic.Run) *traffic.Work {
	w := counting(r, "sealed", 1500, 600*time.Millisecond, func(i int64) int64 { return r.Began.AddDate(0, 0, -90).UnixMicro() + i*1e6 + i*i%999983 }, "count(*), sum(value) FROM @sealed")
	w.Schema = []string{"CREATE TABLE IF NOT EXISTS @sealed (LIKE readings INCLUDING ALL)"}
	w.Finish = seen(r, "sealed", "SELECT 1 FROM shoal.segments WHERE table_name = '@sealed'")
	return w
}

// newReorder has a post overtake an older one, within a table's window.
func newReorder(r *traffic.Run) *traffic.Work {
	var mu sync.Mutex
	var lateOnes [][2]history.Instant
	var next atomic.Int64
	step := func(ctx context.Context, w *traffic.Writer) {
		d, id, at, sent := w.Rand.IntN(fleet.Devices), next.Add(1), time.Now().UnixMicro(), r.Now()
		plant, line, device := r.Fleet.Key(d)
		var posts sync.WaitGroup
		var status [2]int
		for i := 1; i >= 0; i-- {
			n := w.AnyNode()
			posts.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
				defer cancel()
				status[i], _, _ = r.Send(ctx, "reorder post", n, fmt.Sprintf("%s,plant=%s,line=%s,device=%s s%d=%d %d000", r.Named("@reorder"), plant, line, device, id, i, at+int64(i)))
			})
			runner.Sleep(ctx, 40*time.Millisecond)
		}
		if posts.Wait(); status[0] == 400 {
			mu.Lock()
			lateOnes = append(lateOnes, [2]history.Instant{sent, r.Now()})
			mu.Unlock()
		}
		res, err := r.SQL(ctx, "reorder read", w.AnyNode(), "SELECT value FROM @reorder WHERE %s AND sensor = 's%d' UNION ALL SELECT value + 2 FROM rejected_@reorder WHERE %[1]s AND sensor = 's%[2]d'", r.Fleet.Where(d), id)
		has := firstColumn(res.Rows)
		for i := int64(0); err == nil && i < 2; i++ {
			if status[i] == 204 && !has[i] || status[i] == 400 && !has[i+2] || has[i] && has[i+2] || has[3] || len(has) != len(res.Rows) {
				r.Violate("reorder", "sensor %d of device %d at %v got %v and has %v", id, d, sent, status, res.Rows)
			}
		}
	}
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @reorder (LIKE readings INCLUDING ALL) WITH (reorder_window = '1s')"},
		Clients: []traffic.Client{{Copies: 8, Pause: 100 * time.Millisecond, Step: step}}, Needs: []string{"reorder post", "reorder read"},
		Finish: func(context.Context) error {
			for _, span := range lateOnes {
				if r.Quiet(span[0], span[1]) && !r.Starved {
					r.Violate("reorder", "a reading within the window was late at %v, with no fault", span[0])
				}
			}
			return nil
		}}
}
