package torture

import (
	"context"
	"fmt"
	"strings"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
)

// A backlog is one request with many readings of one device, all of which carry
// its id. They are more than one command usually holds, and must show together.
const (
	backlogList     = "backlog"
	backlogSensors  = 10
	backlogReadings = 30_000
)

func (l *lap) backlogDevice() device { return device(l.number % devices) }

// writeBacklog sends one until it is acknowledged.
func (l *lap) writeBacklog(ctx context.Context) {
	g := gateway{l, l.backlogDevice()}
	operation := record.Operation{ID: l.lastID.Add(1), Sent: l.now(), Outcome: record.Unknown, Appends: []string{backlogList}}
	var lines strings.Builder
	prefix := fmt.Sprintf("%s,plant=%s,line=%s,device=%s", l.table(backlogList), g.device.plant(), g.device.line(), g.device.name())
	first := max(time.Now().UnixMicro(), l.backlogEnd)
	l.backlogEnd = first + backlogReadings/backlogSensors
	for i := range int64(backlogReadings) {
		fmt.Fprintf(&lines, "%s s%d=%d %d000\n", prefix, i%backlogSensors, operation.ID, first+i/backlogSensors)
	}
	for {
		n := l.anyNode()
		limited, cancel := context.WithTimeout(ctx, bulkTimeout)
		err := l.clients.Post(limited, n.index, []byte(lines.String()), false)
		cancel()
		operation.Note = fmt.Sprintf("post to %v: %v", n, err)
		if err == nil {
			operation.Outcome = record.Done
			l.Count("backlogs")
		} else if !client.Temporary(err) {
			l.violated("%v refused a backlog of good readings: %v", n, err)
		} else if g.mayRetry(ctx, operation.Sent, operation.Note) {
			continue
		}
		l.note(operation)
		return
	}
}

func (l *lap) readBacklogs(ctx context.Context) {
	n, sent := l.anyNode(), l.now()
	result, err := n.query(ctx, fmt.Sprintf("SELECT count(*), coalesce(sum(value), 0) FROM %s WHERE %s", l.table(backlogList), l.backlogDevice().where()))
	if err != nil {
		return
	}
	count, sum := integer(result.Rows[0][0]), integer(result.Rows[0][1])
	if count%backlogReadings != 0 || sum%backlogReadings != 0 {
		l.violated("%v shows part of a request of %d readings: it counts %d that sum to %d", n, backlogReadings, count, sum)
		return
	}
	l.note(record.Operation{Sent: sent, Outcome: record.Done, Note: fmt.Sprint("the backlogs on ", n),
		Saw: []record.Sight{{List: backlogList, Length: int(count / backlogReadings), Sum: sum / backlogReadings}}})
}

func (l *lap) fetchBacklogs(ctx context.Context) error {
	return l.fetchWhole(ctx, fmt.Sprintf("SELECT value, count(*) FROM %s GROUP BY value ORDER BY min(ts)", l.table(backlogList)),
		backlogReadings, func(int64) string { return backlogList })
}
