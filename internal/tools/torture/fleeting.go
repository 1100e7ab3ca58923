package torture

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/tools/bench/client"
)

const (
	// fleetingRetention is so short that nodes free readings, and forget their sensors, all through a run.
	fleetingRetention = 8 * time.Second
	fleetingStep      = 200 * time.Millisecond
	// A sensor name is used for fleetingTurn readings, and comes back once all the others have been.
	fleetingTurn, fleetingNames = 25, 20
)

// fleeting is a reading of every device at each step since start. Its value is its number.
type fleeting struct {
	start time.Time
	// length is how many readings of each device have been acknowledged, or have expired.
	length atomic.Int64
	rolled rolled
}

func (f *fleeting) time(index int64) time.Time {
	return f.start.Add(time.Duration(index) * fleetingStep)
}

// writeFleeting sends the readings that are due.
func (l *lap) writeFleeting(ctx context.Context) {
	f, n := &l.fleeting, l.anyNode()
	first, end := f.length.Load(), int64(time.Since(f.start)/fleetingStep)
	first = max(first, end-int64(fleetingRetention/fleetingStep)-2)
	var lines strings.Builder
	for index := first; index < end; index++ {
		for d := range device(devices) {
			fmt.Fprintf(&lines, "torture_fleeting,plant=%s,line=%s,device=%s s%d=%d %d\n",
				d.plant(), d.line(), d.name(), index/fleetingTurn%fleetingNames, index, f.time(index).UnixNano())
		}
	}
	if first == end {
		return
	}
	switch err := n.post(ctx, lines.String()); {
	case err == nil, status(err) == http.StatusBadRequest && time.Since(f.time(first))+clockTolerance > fleetingRetention:
		if err == nil {
			f.rolled.noteSaved(first, end)
		}
		f.length.Store(end)
	case !client.Temporary(err):
		l.violated("%v refused readings from %s on, which have not expired: %v", n, timestamp(f.time(first)), err)
	}
}

// readFleeting checks that each device has every acknowledged reading that has not expired, and none that has.
func (l *lap) readFleeting(ctx context.Context) {
	f, n, sent := &l.fleeting, l.anyNode(), time.Now()
	length := f.length.Load()
	result, err := n.query(ctx, "SELECT min(ts), count(*) FILTER (WHERE value < "+fmt.Sprint(length)+") FROM torture_fleeting WHERE "+allDevices+" GROUP BY plant, line, device")
	if err != nil {
		return
	}
	// No reading before oldest may show, and all from certain on must.
	oldest := sent.Add(-fleetingRetention - clockTolerance)
	certain := max(0, int64((time.Since(f.start)+clockTolerance-fleetingRetention)/fleetingStep)+1)
	right := len(result.Rows) == devices || certain >= length
	for _, row := range result.Rows {
		first, err := time.Parse(timeLayout, row[0])
		index := int64(first.Sub(f.start) / fleetingStep)
		right = right && err == nil && !first.Before(oldest) && (certain >= length || index <= certain && integer(row[1]) >= length-certain && integer(row[1]) <= length-index)
	}
	if !right {
		l.violated("%v, asked at %s, must show the readings from %s to %s and none before %s, but its devices start at, and have of those up to there: %v",
			n, timestamp(sent), timestamp(f.time(certain)), timestamp(f.time(length-1)), timestamp(oldest), result.Rows)
	}
	l.Count("reads of fleeting readings")
}
