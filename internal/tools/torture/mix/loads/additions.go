package loads

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// Each of these adds one row or reading. It takes a device's key and a number that is used once.
var additions = map[string]string{
	"row":                  "INSERT INTO @added VALUES (%s, %d)",
	"row with no key":      "INSERT INTO @addedlog VALUES (%s, %d)",
	"row in a transaction": "BEGIN; INSERT INTO @added VALUES (%s, %d); COMMIT",
	"row unless there":     "INSERT INTO @added VALUES (%s, %d) ON CONFLICT DO NOTHING",
	"reading":              "INSERT INTO @addedreadings VALUES (%s, 's%d', now(), 1)",
	"text":                 "INSERT INTO text_@addedreadings VALUES (%s, 's%d', now(), 'on')",
}

const addition = history.Long + "addition of a "

// newAdditions adds rows and readings in several ways, none of which a flood of queries may get refused.
func newAdditions(r *traffic.Run) *traffic.Work {
	var next atomic.Int64
	w := &traffic.Work{Needs: []string{"addition in a flood"},
		Schema: []string{"CREATE TABLE IF NOT EXISTS @added (" + fleet.KeyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @addedlog (" + fleet.KeyColumns + ", id bigint)", "CREATE TABLE IF NOT EXISTS @addedreadings (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @flooded (LIKE readings INCLUDING ALL)",
			"INSERT INTO @flooded SELECT " + r.Fleet.At(0) + ", 's', '2020-01-01 00:00Z'::timestamptz + g * interval '1 s', g FROM generate_series(1, 40000) g"},
		Finish: func(context.Context) error { checkAdditions(&r.History); return nil }}
	add := func(send func(ctx context.Context, n *traffic.Node, d int) error) {
		w.Clients = append(w.Clients, traffic.Client{Copies: 1, Pause: 200 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			if send(traffic.Patient(ctx), w.AnyNode(), w.Rand.IntN(fleet.Devices)) == nil && r.Flooded.Load() {
				r.Count("addition in a flood")
			}
		}})
	}
	for _, name := range slices.Sorted(maps.Keys(additions)) {
		add(func(ctx context.Context, n *traffic.Node, d int) error {
			return r.Session(ctx, addition+name, n, func(q traffic.Session) error {
				for sql := range strings.SplitSeq(fmt.Sprintf(additions[name], r.Fleet.At(d), next.Add(1)), "; ") {
					if _, err := q("%s", sql); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	post := func(ctx context.Context, n *traffic.Node, d int) error {
		plant, line, device := r.Fleet.Key(d)
		body := fmt.Sprintf(`%s,plant=%s,line=%s,device=%s s%d=1,t%[5]d="on" %d000`, r.Named("@addedreadings"), plant, line, device, next.Add(1), time.Now().UnixMicro())
		_, _, err := r.Send(ctx, addition+"post", n, body)
		if err == nil {
			_, _, err = r.Send(ctx, addition+"repeated post", n, body)
		}
		return err
	}
	add(post)
	w.Prepare = func(ctx context.Context) error {
		return traffic.Retry(ctx, func() error { return post(ctx, r.Nodes[0], 0) })
	} // That makes the table of texts.
	return w
}

func checkAdditions(h *history.History) {
	for _, e := range h.Failures {
		during := func(f *history.Fault) bool { return f.Kind == "flood" && e.Sent >= f.Start && e.Sent < f.End }
		if (strings.HasPrefix(e.What, addition) || e.What == "post" && e.Outcome != "timeout") && slices.ContainsFunc(h.Faults, during) {
			h.Violate("crowded-out", "%s on node %d at %v failed after %v: %s", e.What, e.Node, e.Sent, e.Took, e.Message)
		}
	}
}
