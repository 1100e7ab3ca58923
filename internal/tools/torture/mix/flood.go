package mix

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/runner"
)

const floodClients = 700 // for each node

// A node has a queue for each cost of query, so each flood reads one number of readings, of one device or of all.
const floodSQL = "SELECT sum(sin(value)) FROM @flooded WHERE %s AND ts < '2020-01-01 00:00Z'::timestamptz + interval '%d s'"

// flood offers more queries than the cluster can answer. It needs the load additions, and counts only if some were refused.
func (m *nemesis) flood(ctx context.Context, f *fault) error {
	var clients sync.WaitGroup
	var shed atomic.Int64
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer cancel()
	m.flooded.Store(true)
	defer m.flooded.Store(false)
	filter, readings := []string{"true", "true", m.fleet.where(0)}[m.rng.IntN(3)], 5000<<m.rng.IntN(4)
	sql := m.named(fmt.Sprintf(floodSQL, filter, readings))
	for i := range floodClients * len(m.Nodes) {
		n := m.Nodes[i%len(m.Nodes)]
		clients.Go(func() {
			own := newPool(n.SQLURL, 1)
			defer own.reset()
			for runner.Sleep(stop, 5*time.Millisecond) {
				if _, err := own.exec(patient(stop), sql); code(err) == "53000" {
					shed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	if f.note = fmt.Sprintf("%d queries refused, of %d readings where %s", shed.Load(), readings, filter); shed.Load() == 0 {
		return errors.New("the flood overloaded no node")
	}
	return nil
}

// Each of these adds one row or reading. It takes a device's key and a number that is used once.
var additions = map[string]string{
	"row":                  "INSERT INTO @added VALUES (%s, %d)",
	"row with no key":      "INSERT INTO @addedlog VALUES (%s, %d)",
	"row in a transaction": "BEGIN; INSERT INTO @added VALUES (%s, %d); COMMIT",
	"row unless there":     "INSERT INTO @added VALUES (%s, %d) ON CONFLICT DO NOTHING",
	"reading":              "INSERT INTO @addedreadings VALUES (%s, 's%d', now(), 1)",
	"text":                 "INSERT INTO text_@addedreadings VALUES (%s, 's%d', now(), 'on')",
}

const addition = long + "addition of a "

// newAdditions adds rows and readings in several ways, none of which a flood of queries may get refused.
func newAdditions(r *run) *work {
	var next atomic.Int64
	w := &work{needs: []string{"addition in a flood"},
		schema: []string{"CREATE TABLE IF NOT EXISTS @added (" + keyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @addedlog (" + keyColumns + ", id bigint)", "CREATE TABLE IF NOT EXISTS @addedreadings (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @flooded (LIKE readings INCLUDING ALL)",
			"INSERT INTO @flooded SELECT " + r.fleet.at(0) + ", 's', '2020-01-01 00:00Z'::timestamptz + g * interval '1 s', g FROM generate_series(1, 40000) g"},
		finish: func(context.Context) error { r.checkAdditions(); return nil }}
	add := func(send func(ctx context.Context, n *node, d int) error) {
		w.clients = append(w.clients, client{1, 200 * time.Millisecond, func(ctx context.Context, w *writer) {
			if send(patient(ctx), w.any(), w.rng.IntN(devices)) == nil && r.flooded.Load() {
				r.Count("addition in a flood")
			}
		}})
	}
	for _, name := range slices.Sorted(maps.Keys(additions)) {
		add(func(ctx context.Context, n *node, d int) error {
			return r.session(ctx, addition+name, n, func(q session) error {
				for sql := range strings.SplitSeq(fmt.Sprintf(additions[name], r.fleet.at(d), next.Add(1)), "; ") {
					if _, err := q("%s", sql); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	post := func(ctx context.Context, n *node, d int) error {
		plant, line, device := r.fleet.key(d)
		body := fmt.Sprintf(`%s,plant=%s,line=%s,device=%s s%d=1,t%[5]d="on" %d000`, r.named("@addedreadings"), plant, line, device, next.Add(1), time.Now().UnixMicro())
		_, _, err := r.send(ctx, addition+"post", n, body)
		if err == nil {
			_, _, err = r.send(ctx, addition+"repeated post", n, body)
		}
		return err
	}
	add(post)
	w.prepare = func(ctx context.Context) error { return retry(ctx, func() error { return post(ctx, r.Nodes[0], 0) }) } // That makes the table of texts.
	return w
}

func (h *history) checkAdditions() {
	for _, e := range h.failures {
		during := func(f *fault) bool { return f.kind == "flood" && e.sent >= f.start && e.sent < f.end }
		if (strings.HasPrefix(e.what, addition) || e.what == "post" && e.outcome != "timeout") && slices.ContainsFunc(h.faults, during) {
			h.violate("crowded-out", "%s on node %d at %v failed after %v: %s", e.what, e.node, e.sent, e.took, e.message)
		}
	}
}
