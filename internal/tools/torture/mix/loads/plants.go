package loads

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A limiter keeps changing a user's plant. The user's open sessions must then get that plant alone from a query.
type limiter struct {
	*traffic.Run
	name, query string
	sessions    map[*traffic.Node]*traffic.Slot
	// turn counts the changes that were sent, and done lists those that were acknowledged.
	turn int
	done []int
}

func limiting(r *traffic.Run, name, query string) *traffic.Work {
	l := &limiter{Run: r, name: name, query: query, sessions: map[*traffic.Node]*traffic.Slot{}}
	return &traffic.Work{Prepare: l.createUser, Finish: l.finish, Needs: []string{name + " read"},
		Clients: []traffic.Client{{Copies: 1, Pause: 200 * time.Millisecond, Step: l.step}}}
}

// newPlants limits readings and rows of devices.
func newPlants(r *traffic.Run) *traffic.Work {
	return limiting(r, "plants", "SELECT plant FROM work_orders UNION SELECT plant FROM readings GROUP BY 1")
}

// newByPlant limits a small table.
func newByPlant(r *traffic.Run) *traffic.Work {
	w := limiting(r, "byplant", "SELECT plant FROM @shifts")
	w.Schema = []string{"CREATE TABLE IF NOT EXISTS @shifts (plant text PRIMARY KEY)", "ALTER TABLE @shifts SET (by_plant)"}
	for d := 0; d < fleet.Devices; d += fleet.PerPlant {
		plant, _, _ := r.Fleet.Key(d)
		w.Schema = append(w.Schema, fmt.Sprintf("INSERT INTO @shifts VALUES ('%s') ON CONFLICT DO NOTHING", plant))
	}
	return w
}

func (l *limiter) user() string { return l.Named("@guest_" + l.name) }

func (l *limiter) createUser(ctx context.Context) error {
	_, err := l.SQL(ctx, "setup", l.Nodes[0], "CREATE USER %s PASSWORD 'guest'", l.user())
	return err
}

func (l *limiter) step(ctx context.Context, w *traffic.Writer) {
	l.turn++
	plant, _, _ := l.Fleet.Key(w.Rand.IntN(fleet.Devices))
	n := w.AnyNode()
	if n.Paused.On() {
		return
	}
	if res, err := l.SQL(ctx, "limit", n, "SELECT shoal.limit_to_plants('%s', ARRAY['%s']) AS turn%d", l.user(), plant, l.turn); traffic.OutcomeOf(res, err) == record.Unknown {
		runner.Sleep(ctx, 15*time.Second) // It may still take effect.
		return
	} else if err != nil {
		return
	}
	l.done, n = append(l.done, l.turn), w.AnyNode()
	if l.sessions[n] == nil {
		l.sessions[n] = &traffic.Slot{Simple: n.ID%2 == 0}
	}
	u, _ := url.Parse(n.SQLURL) // The runner has parsed it before.
	u.User = url.UserPassword(l.user(), "guest")
	if res, err := l.sessions[n].Exec(ctx, u.String(), l.Named(l.query)); err == nil {
		if l.Count(l.name + " read"); len(res.Rows) != 1 || res.Rows[0][0] != plant {
			l.Violate(l.name, "%s shows %v to a user of %s", l.Place(n), res.Rows, plant)
		}
	}
}

// finish wants each acknowledged change in the audit log.
func (l *limiter) finish(ctx context.Context) error {
	return traffic.Retry(ctx, func() error {
		res, err := l.SQL(ctx, "setup", l.Nodes[0],
			"SELECT split_part(statement, ' AS turn', 2) FROM shoal.audit_log WHERE statement LIKE '%%limit_to_plants%%%s%% AS turn%%'", l.user())
		logged := firstColumn(res.Rows)
		for _, turn := range l.done {
			if err == nil && !logged[int64(turn)] {
				l.Violate("unlogged", "the audit log lacks the acknowledged limit %d of %s", turn, l.user())
			}
		}
		return err
	})
}
