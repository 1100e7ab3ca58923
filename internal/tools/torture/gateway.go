package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// readingsPerWrite is how many readings of each sensor carry one write's id as their value.
const readingsPerWrite = 2

func sensors() []string { return []string{"a", "b"} }

// gateway writes one device's readings, by HTTP, INSERT and COPY. It repeats a
// request until it is acknowledged, but drops one that is refused outright, so
// that the record shows whether it stays unwritten.
type gateway struct {
	*lap
	device device
}

// batch is one request in each of its forms.
type batch struct{ lines, insert, csv string }

// newBatch lists each sensor's readings newest first, for the store to sort.
func (g *gateway) newBatch(id int64, at time.Time) batch {
	var lines, rows, records []string
	for _, sensor := range sensors() {
		for i := readingsPerWrite - 1; i >= 0; i-- {
			ts := at.Add(time.Duration(i) * time.Microsecond)
			lines = append(lines, g.line(sensor, id, ts))
			rows = append(rows, fmt.Sprintf("(%s, '%s', %s, %d)", g.device.key(), sensor, timestamp(ts), id))
			records = append(records, fmt.Sprintf("%s,%s,%s,%d\n", g.device.csv(), sensor, ts.UTC().Format(time.RFC3339Nano), id))
		}
	}
	return batch{strings.Join(lines, "\n"), "INSERT INTO torture_readings VALUES " + strings.Join(rows, ", "), strings.Join(records, "")}
}

func (g *gateway) line(sensor string, value int64, ts time.Time) string {
	d := g.device
	return fmt.Sprintf("torture_readings,plant=%s,line=%s,device=%s,sensor=%s value=%d %d", d.plant(), d.line(), d.name(), sensor, value, ts.UnixNano())
}

func (g *gateway) write(ctx context.Context) {
	operation := record.Operation{ID: g.lastID.Add(1), Sent: g.now(), Outcome: record.Unknown}
	for _, sensor := range sensors() {
		operation.Appends = append(operation.Appends, g.device.list(sensor))
	}
	at := time.Now().Truncate(time.Microsecond)
	b, attempts := g.newBatch(operation.ID, at), 0
	for ; operation.Outcome == record.Unknown && ctx.Err() == nil; attempts++ {
		outcome, note := g.send(ctx, b)
		operation.Note = fmt.Sprintf("attempt %d: %s", attempts+1, note)
		if outcome == record.Done || attempts == 0 {
			operation.Outcome = outcome
		}
		if outcome != record.Done && !g.mayRetry(ctx, operation.Sent, note) {
			break
		}
	}
	g.note(operation)
	if operation.Outcome != record.Done {
		return
	}
	switch rand.IntN(20) {
	case 0:
		g.send(ctx, b)
		g.Count("repeated requests")
	case 1:
		g.sendLate(ctx, at.Add(time.Duration(rand.IntN(2)-1)*time.Microsecond))
	}
}

// mayRetry pauses, and reports whether a request is still worth repeating.
func (l *lap) mayRetry(ctx context.Context, sent time.Duration, lastReply string) bool {
	if l.ending.Err() != nil && l.now()-sent > 2*recoveryTime {
		l.violated("a healed cluster does not take readings: %s", lastReply)
		return false
	}
	return runner.Sleep(ctx, 50*time.Millisecond)
}

func (g *gateway) send(ctx context.Context, b batch) (record.Outcome, string) {
	n := g.anyNode()
	switch rand.IntN(6) {
	case 0, 1:
		_, err := n.query(ctx, b.insert)
		return outcomeOf(err), fmt.Sprintf("INSERT on %v: %v", n, err)
	case 2:
		err := n.withSession(ctx, func(s session) error {
			return s.judge(ctx, "a COPY of readings", func(ctx context.Context) error { return s.copy(ctx, "torture_readings", b.csv) })
		})
		return outcomeOf(err), fmt.Sprintf("COPY on %v: %v", n, err)
	}
	err := n.post(ctx, b.lines)
	if !client.Temporary(err) {
		g.violated("%v refused good readings: %v\n%s", n, err, b.lines)
	}
	return outcomeOf(err), fmt.Sprintf("post to %v: %v", n, err)
}

// sendLate sends, until it has been rejected twice, a reading that is older than
// its sensor's newest or has the time of another.
func (g *gateway) sendLate(ctx context.Context, ts time.Time) {
	value, sent := -g.lastID.Add(1), g.now()
	for rejections := 0; rejections < 2; {
		n := g.anyNode()
		err := n.post(ctx, g.line(sensors()[0], value, ts))
		switch {
		case status(err) == http.StatusBadRequest:
			rejections++
		case err == nil || !client.Temporary(err):
			g.violated("%v answered a late reading of %s with %v instead of 400", n, g.device.list(""), err)
			return
		case !g.mayRetry(ctx, sent, err.Error()):
			return
		}
	}
	g.Count("late readings")
	g.recordMutex.Lock()
	defer g.recordMutex.Unlock()
	g.late = append(g.late, value)
}
