package loads

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// An aged table has hourly readings on a few devices. The one whose value is h is h hours old, less 55 minutes,
// when the run begins. So for 55 minutes, a retention of h hours shows the values from 1 to h.
const (
	agedDevices = 6
	agedHours   = 200
)

// aged is an INSERT of the values from 1 to hours. It suits numbers and texts.
func aged(r *traffic.Run, table string, hours int) string {
	var values []string
	for d := range agedDevices {
		for h := hours; h > 0; h-- {
			at := r.Began.Add(55*time.Minute - time.Duration(h)*time.Hour).UTC().Format(time.RFC3339)
			values = append(values, fmt.Sprintf("(%s, 's', '%s', '%d')", r.Fleet.At(d*fleet.Devices/agedDevices), at, h))
		}
	}
	return "INSERT INTO " + table + " VALUES " + strings.Join(values, ", ")
}

// showsHours reports whether there are so many rows, each with the count and sum of an aged table's newest hours.
func showsHours(rows [][]string, want, hours int) bool {
	return len(rows) == want && !slices.ContainsFunc(rows, func(row []string) bool {
		return fleet.Number(row[0]) != float64(agedDevices*hours) || fleet.Number(row[1]) != agedDevices*fleet.Triangle(float64(hours))
	})
}

// A setting has one writer. A value whose outcome is unknown may take effect at any later time.
type setting struct {
	mu       sync.Mutex
	sent     []int
	outcomes []record.Outcome
	acked    int // the index of the newest that was acknowledged
}

func (s *setting) change(value int, send func() record.Outcome) {
	s.mu.Lock()
	i := len(s.sent)
	s.sent, s.outcomes = append(s.sent, value), append(s.outcomes, record.Unknown)
	s.mu.Unlock()
	known := send()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outcomes[i] = known; known == record.Done {
		s.acked = i
	}
}

// watch is called before a read. Its result, called afterwards, gives the values that the read may have met.
func (s *setting) watch() func() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	floor := s.acked
	return func() (values []int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for i, known := range s.outcomes {
			if known == record.Unknown || known == record.Done && i >= floor {
				values = append(values, s.sent[i])
			}
		}
		return values
	}
}

func checkUndo(h *history.History, where string, rows [][]string, retentions []int) {
	if !slices.ContainsFunc(retentions, func(hours int) bool { return showsHours(rows, 2, min(hours, agedHours)) }) {
		h.Violate("undo", "%s: numbers and texts have the counts and sums %v, under one of the retentions %v hours", where, rows, retentions)
	}
}

// newUndo keeps shortening and lengthening a retention. Each hides readings at once, and none frees any.
func newUndo(r *traffic.Run) *traffic.Work {
	const longest = agedHours + 50
	retention := &setting{sent: []int{longest}, outcomes: []record.Outcome{record.Done}}
	read := func(ctx context.Context, n *traffic.Node) error {
		possible := retention.watch()
		res, err := r.SQL(ctx, "undo read", n, "SELECT count(*), sum(value) FROM @undo UNION ALL SELECT count(*), sum(value::float8) FROM text_@undo")
		if err == nil {
			checkUndo(&r.History, r.Place(n), res.Rows, possible())
		}
		return err
	}
	change := func(ctx context.Context, w *traffic.Writer) {
		hours, rolledBack := 1+w.Rand.IntN(longest), w.Rand.IntN(5) == 0
		retention.change(hours, func() record.Outcome {
			if rolledBack {
				_ = r.Transaction(ctx, "undo rollback", w.AnyNode(), "ROLLBACK", fmt.Sprintf("ALTER TABLE @undo SET (retention = '%d hours')", hours))
				return record.Refused
			}
			return traffic.OutcomeOf(r.SQL(ctx, "undo change", w.AnyNode(), "ALTER TABLE @undo SET (retention = '%d hours')", hours))
		})
		_ = read(ctx, w.AnyNode())
		if w.Rand.IntN(100) == 0 { // Nodes get the time to free what they must not.
			for end := r.Now() + 80*time.Second; r.Now() < end && !r.Stopped.Load() && runner.Sleep(ctx, time.Second); {
				_ = read(ctx, w.AnyNode())
			}
		}
	}
	return &traffic.Work{
		Schema: []string{fmt.Sprintf("CREATE TABLE IF NOT EXISTS @undo (LIKE readings INCLUDING ALL) WITH (retention = '%d hours')", longest),
			aged(r, "@undo", agedHours), aged(r, "text_@undo", agedHours)},
		Clients: []traffic.Client{{Copies: 1, Pause: 600 * time.Millisecond, Step: change}, {Copies: 2, Pause: 200 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = read(ctx, w.AnyNode()) }}},
		Audit:   read, Needs: []string{"undo read", "undo change"},
	}
}
