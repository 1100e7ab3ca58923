package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// clockTolerance is how far now() may lie outside the time from a query's sending to its reply.
const clockTolerance = 100 * time.Millisecond

// look is a query over the lists of the devices from first up to but not including end.
type look struct {
	first, end      device
	where           string
	readings, marks bool
	// small joins the marks to the small table.
	small bool
}

func lookAtAll() look {
	return look{end: devices, where: allDevices, readings: true, marks: true, small: true}
}

func lookAt(d device) look {
	return look{first: d, end: d + 1, where: d.where(), readings: true, marks: true}
}

// drawLook draws spans whose ends fall on, before and after the cuts.
func drawLook() look {
	d, k := device(rand.IntN(devices)), lookAtAll()
	switch rand.IntN(5) {
	case 0:
		k = lookAt(d)
	case 1:
		last := d + device(rand.IntN(devicesPerLine-int(d)%devicesPerLine))
		k.first, k.end = d, last+1
		k.where = fmt.Sprintf("plant = '%s' AND line = '%s' AND device BETWEEN '%s' AND '%s'", d.plant(), d.line(), d.name(), last.name())
	case 2:
		k.first = d / devicesPerPlant * devicesPerPlant
		k.end, k.where = k.first+devicesPerPlant, fmt.Sprintf("plant = '%s'", d.plant())
	}
	tables := 1 + rand.IntN(3)
	k.readings, k.marks = tables&1 != 0, tables&2 != 0
	k.small = k.marks && rand.IntN(3) == 0
	return k
}

func (l *lap) sql(k look) string {
	readings := fmt.Sprintf("SELECT plant, line, device, sensor, count(*), sum(value) FROM torture_readings WHERE %s AND ts >= %s "+
		"GROUP BY plant, line, device, sensor", k.where, l.since)
	marks := fmt.Sprintf("SELECT plant, line, device, '%s', n, total FROM torture_marks WHERE %s AND lap = %d", marksList, k.where, l.number)
	if k.small {
		marks += fmt.Sprintf(" UNION ALL SELECT DISTINCT %s, s.n, s.total FROM torture_marks JOIN torture_small s USING (lap) WHERE %s AND lap = %d", smallKey, k.where, l.number)
	}
	switch {
	case !k.marks:
		return readings
	case !k.readings:
		return marks
	}
	return readings + " UNION ALL " + marks
}

// see runs a look. A sensor without a row is an empty list; marks always have one.
func (l *lap) see(ctx context.Context, s session, k look, expected ...string) ([]record.Sight, error) {
	result, err := s.run(ctx, l.sql(k), expected...)
	if client.Code(err) == pgerrcode.StatementCompletionUnknown {
		l.violated("%v answered a read with %v", s.node, err)
	}
	if err != nil {
		return nil, err
	}
	rows := map[string][]string{}
	for _, row := range result.Rows {
		rows[listName(row)] = row
	}
	var sights []record.Sight
	matched, whole := 0, true
	add := func(list string, entriesPerWrite int64, required bool) {
		sight := record.Sight{List: list}
		row, found := rows[list]
		if found {
			count, sum := integer(row[4]), integer(row[5])
			sight.Length, sight.Sum = int(count/entriesPerWrite), sum/entriesPerWrite
			matched, whole = matched+1, whole && count%entriesPerWrite == 0 && sum%entriesPerWrite == 0
		}
		sights, whole = append(sights, sight), whole && (found || !required)
	}
	for d := k.first; d < k.end; d++ {
		for _, sensor := range sensors() {
			if k.readings {
				add(d.list(sensor), readingsPerWrite, false)
			}
		}
		if k.marks {
			add(d.list(marksList), 1, true)
		}
	}
	if k.small {
		add(smallList, 1, true)
	}
	if matched != len(result.Rows) || !whole {
		l.violated("%v returned a row too many or too few, or part of a request: %v, for: %s", s.node, result.Rows, l.sql(k))
	}
	return sights, nil
}

// integer parses a number that may be written as a float. Anything else is -1,
// which no check accepts.
func integer(text string) int64 {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return -1
	}
	return int64(value)
}

// read records looks that must all see one snapshot: a single one, or several
// in a REPEATABLE READ transaction.
func (l *lap) read(ctx context.Context, n *node, looks ...look) error {
	operation := record.Operation{Sent: l.now(), Outcome: record.Done, Note: fmt.Sprintf("%v, %d statements, %s", n, len(looks), looks[0].where)}
	err := n.withSession(ctx, func(s session) (err error) {
		if len(looks) == 1 {
			operation.Saw, err = l.see(ctx, s, looks[0])
			return err
		}
		if _, err := s.run(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
			return err
		}
		began := time.Now()
		for _, k := range looks {
			sights, err := l.see(ctx, s, k, pgerrcode.SnapshotTooOld)
			if err != nil {
				s.judgeSnapshot(began, err)
				return err
			}
			operation.Saw = append(operation.Saw, sights...)
			runner.Sleep(ctx, rand.N(200*time.Millisecond))
		}
		_, err = s.run(ctx, "COMMIT")
		return err
	})
	if len(operation.Saw) > 0 {
		l.note(operation)
	}
	return err
}

func (l *lap) readSomewhere(ctx context.Context) {
	looks := []look{drawLook()}
	if rand.IntN(25) == 0 {
		looks = append(looks, drawLook(), lookAtAll())
	}
	// A read may fail; session.run has judged how.
	_ = l.read(ctx, l.anyNode(), looks...)
}

func (l *lap) readClock(ctx context.Context) { l.readClockOf(ctx, l.anyNode()) }

// readClockOf checks that now() is the time, whatever one node's clock says.
func (l *lap) readClockOf(ctx context.Context, n *node) {
	sent := time.Now()
	result, err := n.query(ctx, "SELECT now()")
	if err != nil {
		return
	}
	now, err := time.Parse(timeLayout, result.Rows[0][0])
	if err != nil || now.Before(sent.Add(-clockTolerance)) || now.After(time.Now().Add(clockTolerance)) {
		l.violated("%v said that now() is %s when asked at %s", n, result.Rows[0][0], timestamp(sent))
	}
	l.Count("clock reads")
}
