package loads

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	erasers      = 6
	eraseBatch   = 1500
	eraseSensors = 3
)

// An eraser alone extends one device's old readings, and deletes from them. Reading i has the value i, and lies in second i.
// The first readings of the newest batch always stay, so a stray copy of an earlier post is late. Every DELETE ends at a time that has been written.
// So no request that arrives again may change anything.
type eraser struct {
	device int
	alive  []bool
	total  [2]int64
	sure   bool // that no copy of the newest batch is under way
	stuck  bool

	mu     sync.Mutex
	states [][2]int64 // the count and sum after each request that was sent
	acked  int
}

type erasure struct {
	*traffic.Run
	owners [erasers]*eraser
	base   int64
}

// newErase deletes readings that ranges have sealed.
func newErase(r *traffic.Run) *traffic.Work {
	e := &erasure{Run: r, base: r.Began.AddDate(0, 0, -90).Unix()}
	for i := range e.owners {
		e.owners[i] = &eraser{device: i*fleet.Devices/erasers + 1, states: [][2]int64{{}}}
	}
	w := &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @erased (LIKE readings INCLUDING ALL)"},
		Needs: []string{"deletion within a segment", history.Long + "erased totals", history.Long + "erased listing"},
		Clients: []traffic.Client{{Copies: erasers, Pause: 400 * time.Millisecond, Step: e.change},
			{Copies: 2, Pause: 300 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_ = e.totals(ctx, w.AnyNode(), e.owners[w.Rand.IntN(erasers)], w.Rand.IntN(2))
			}}},
		Audit: func(ctx context.Context, n *traffic.Node) (err error) {
			for i := 0; i < 2*erasers && err == nil; i++ {
				err = e.totals(ctx, n, e.owners[i/2], i%2)
			}
			return err
		}}
	w.Prepare = e.fill
	if r.Bucket != nil {
		w.Schema = append(w.Schema, useBucketSQL, "ALTER TABLE @erased SET (archive_after = '1 day')")
		w.Needs = append(w.Needs, "deletion within an object")
	}
	return w
}

// fill posts until a range seals, which frequent elections could otherwise put off for the whole run.
func (e *erasure) fill(ctx context.Context) error {
	return traffic.Retry(ctx, func() error {
		var posts sync.WaitGroup
		for i, o := range e.owners {
			posts.Go(func() {
				for w, turn := (&traffic.Writer{Run: e.Run, Rand: e.Rand(i), Home: i}), 0; turn < 50 && !o.stuck; turn++ {
					e.extend(ctx, w, o)
				}
			})
		}
		posts.Wait()
		return hasSegment(ctx, e.Run, "@erased")
	})
}

func hasSegment(ctx context.Context, r *traffic.Run, table string) error {
	if res, err := r.SQL(ctx, "setup", r.Nodes[0], "SELECT 1 FROM shoal.segments WHERE table_name = '%s'", table); len(res.Rows) == 0 {
		return errors.Join(errors.New("nothing was sealed"), err)
	}
	return nil
}

// set changes the model's readings in [from, to) that leave a remainder.
func (o *eraser) set(from, to, modulus, remainder int, alive bool) {
	for i := from; i < to; i++ {
		if i%modulus == remainder && o.alive[i] != alive {
			sign := int64(-1)
			if o.alive[i] = alive; alive {
				sign = 1
			}
			o.total[0], o.total[1] = o.total[0]+sign, o.total[1]+sign*int64(i)
		}
	}
}

func (e *erasure) during(o *eraser, from, to int) string {
	at := func(i int) string { return time.Unix(e.base+int64(i), 0).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("%s AND ts >= '%s' AND ts < '%s'", e.Fleet.Where(o.device), at(from), at(to))
}

func (e *erasure) change(ctx context.Context, w *traffic.Writer) {
	if o := e.owners[w.Home]; o.stuck {
		return
	} else if len(o.alive) < 2*eraseBatch || w.Rand.IntN(4) > 0 {
		e.extend(ctx, w, o)
	} else {
		e.erase(ctx, w, o)
	}
}

// settle repeats the request that leads to the model's state, until it is acknowledged.
func (e *erasure) settle(ctx context.Context, o *eraser, request func() error) {
	o.mu.Lock()
	o.states = append(o.states, o.total)
	o.mu.Unlock()
	if err := traffic.Retry(ctx, request); err != nil {
		o.stuck = true
		e.Violate("audit", "a change of the old readings of device %d was never acknowledged: %v", o.device, err)
		return
	}
	o.mu.Lock()
	o.acked++
	o.mu.Unlock()
}

func (e *erasure) extend(ctx context.Context, w *traffic.Writer, o *eraser) {
	var body strings.Builder
	plant, line, device := e.Fleet.Key(o.device)
	from, table := len(o.alive), e.Named("@erased")
	for i := int64(from); i < int64(from+eraseBatch); i++ {
		fmt.Fprintf(&body, "%s,plant=%s,line=%s,device=%s s%d=%d %d000\n", table, plant, line, device, i%eraseSensors, i, (e.base+i)*1e6+i*i%999983)
	}
	o.alive, o.sure = append(o.alive, make([]bool, eraseBatch)...), true
	o.set(from, from+eraseBatch, 1, 0, true)
	e.settle(ctx, o, func() error {
		ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
		defer cancel()
		status, _, err := e.Send(ctx, history.Backlog+"erased post", w.AnyNode(), body.String())
		if o.sure = o.sure && err == nil; status == 400 {
			e.Violate("rejected", "old readings of device %d at %v: %v", o.device, e.Now(), err)
		}
		return err
	})
}

// erase deletes a stretch of all sensors, of one, or of some values. It is mostly old, and sometimes the newest.
func (e *erasure) erase(ctx context.Context, w *traffic.Writer, o *eraser) {
	newest := len(o.alive) - eraseBatch
	from := w.Rand.IntN(newest)
	to := min(newest, from+1+w.Rand.IntN(4<<w.Rand.IntN(12)))
	if w.Rand.IntN(5) == 0 && o.sure {
		from, to = newest+eraseSensors+w.Rand.IntN(eraseBatch-eraseSensors), len(o.alive)
	}
	filter, modulus := e.during(o, from, to), []int{1, eraseSensors, 50}[w.Rand.IntN(3)]
	remainder := w.Rand.IntN(modulus)
	if modulus == eraseSensors {
		filter += fmt.Sprintf(" AND sensor = 's%d'", remainder)
	} else if modulus > 1 {
		filter += fmt.Sprintf(" AND value::bigint %% %d = %d", modulus, remainder)
	}
	e.countSealed(ctx, w.AnyNode(), o, to)
	before, sure := o.total[0], true
	o.set(from, to, modulus, remainder, false)
	e.settle(ctx, o, func() error {
		n := w.AnyNode()
		res, err := e.SQL(ctx, history.Long+"erasure", n, "DELETE FROM @erased WHERE %s", filter)
		if err == nil {
			checkDeleted(&e.History, filter+" on "+e.Place(n), res.Affected, before-o.total[0], sure)
		}
		sure = sure && traffic.Refused(res, err)
		return err
	})
	n, from, to := w.AnyNode(), max(0, from-20), min(len(o.alive), to+20)
	if res, err := e.SQL(ctx, history.Long+"erased listing", n, "SELECT value FROM @erased WHERE %s ORDER BY ts", e.during(o, from, to)); err == nil && !o.stuck {
		checkRemains(&e.History, filter+" on "+e.Place(n), res.Rows, o.alive, from, to)
	}
}

// countSealed shows that the load reaches what it is for.
func (e *erasure) countSealed(ctx context.Context, n *traffic.Node, o *eraser, at int) {
	plant, line, device := e.Fleet.Key(o.device)
	res, _ := e.SQL(ctx, history.Long+"erased segments", n, `SELECT start_key, end_key, object IS NOT NULL FROM shoal.segments
		WHERE table_name = '@erased' AND to_timestamp(%d) BETWEEN first_ts AND last_ts`, e.base+int64(at)) // Without an answer, nothing counts.
	for _, row := range res.Rows {
		if path := []string{"", plant, line, device}; slices.Compare(runner.Range{Start: row[0]}.Path(), path) <= 0 && slices.Compare(path, runner.Range{Start: row[1]}.Path()) <= 0 {
			if e.Count("deletion within a segment"); row[2] == "t" {
				e.Count("deletion within an object")
			}
			return
		}
	}
}

// checkDeleted allows a lower count only if an earlier attempt may have deleted something.
func checkDeleted(h *history.History, where string, got, want int64, sure bool) {
	if got > want || sure && got < want {
		h.Violate("erased", "the DELETE of %s counted %d readings for %d", where, got, want)
	}
}

func checkRemains(h *history.History, where string, rows [][]string, alive []bool, from, to int) {
	var want []int
	for i := from; i < to; i++ {
		if alive[i] {
			want = append(want, i)
		}
	}
	if !slices.EqualFunc(rows, want, func(row []string, i int) bool { return fleet.Number(row[0]) == float64(i) }) {
		h.Violate("erased", "after the DELETE of %s there are %d readings for %d: %.300s", where, len(rows), len(want), fmt.Sprint(rows))
	}
}

// totals reads a device by its summaries, or reading by reading.
func (e *erasure) totals(ctx context.Context, n *traffic.Node, o *eraser, way int) error {
	o.mu.Lock()
	floor := o.acked
	o.mu.Unlock()
	sum := []string{"sum(value)", "sum(abs(value))"}[way]
	res, err := e.SQL(ctx, history.Long+"erased totals", n, "SELECT plant, line, device, count(*), %s FROM @erased WHERE %s GROUP BY 1, 2, 3", sum, e.Fleet.Where(o.device))
	if err == nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		checkErased(&e.History, fmt.Sprintf("%s of device %d on %s", sum, o.device, e.Place(n)), totalOf(e.Fleet, o.device, res.Rows), o.states, floor)
	}
	return err
}

func checkErased(h *history.History, where string, got [2]int64, states [][2]int64, floor int) {
	if !slices.Contains(states[floor:], got) {
		h.Violate("erased", "the count and %s are %v, which is state %d and none of %v from %d on", where, got, slices.Index(states, got), states[floor:], floor)
	}
}
