package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/tools/torture/record"
)

// past is what earlier laps left in the store, all of which must stay there.
type past struct {
	laps int
	// readings is the count and the sum of their readings.
	readings [2]int64
	// trails holds their marks, by lap and list.
	trails map[int64]map[string][]int64
	// unknown holds the writes that may yet take effect.
	unknown map[int64]bool
}

func newPast() past { return past{trails: map[int64]map[string][]int64{}, unknown: map[int64]bool{}} }

// check reads everything back from the healed cluster and checks the lap's record.
func (l *lap) check(ctx context.Context) error {
	for _, n := range l.nodes {
		if l.troubleGoesOn {
			break
		}
		if err := eventually(ctx, fmt.Sprint("read everything through ", n), func() error { return l.read(ctx, n, lookAtAll()) }); err != nil {
			return err
		}
	}
	if err := l.auditReplicas(ctx); err != nil {
		return err
	}
	if err := errors.Join(l.audit(ctx), l.auditLogs(ctx)); err != nil {
		return err
	}
	for _, operation := range l.lists.Operations {
		if operation.Outcome == record.Unknown {
			l.past.unknown[operation.ID] = true
		}
	}
	return nil
}

// audit compares what is stored with the lap's record and with the past, to which it adds the lap.
func (l *lap) audit(ctx context.Context) error {
	l.lists.Final = map[string][]int64{}
	for _, step := range []func(context.Context) error{
		l.checkPastReadings, l.fetchReadings, l.fetchMarks, l.fetchBulks, l.fetchBacklogs, l.fetchShapes, l.fetchWanderer, l.checkRejected, l.auditArchive, l.auditDenseLine, l.auditTracks,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	for _, problem := range l.lists.Check() {
		l.violated("%w", problem)
	}
	return nil
}

func (l *lap) checkPastReadings(ctx context.Context) error {
	rows, err := l.readBack(ctx, fmt.Sprintf("SELECT count(*), coalesce(sum(value), 0) FROM torture_readings WHERE %s AND ts < %s", allDevices, l.since))
	if err != nil {
		return err
	}
	if got := [2]int64{integer(rows[0][0]), integer(rows[0][1])}; got != l.past.readings {
		l.violated("the count and sum of earlier laps' readings went from %d to %d", l.past.readings, got)
	}
	return nil
}

func (l *lap) fetchReadings(ctx context.Context) error {
	rows, err := l.readBack(ctx, fmt.Sprintf("SELECT plant, line, device, sensor, value FROM torture_readings WHERE %s AND ts >= %s "+
		"ORDER BY plant, line, device, sensor, ts", allDevices, l.since))
	for write := range slices.Chunk(rows, readingsPerWrite) {
		if len(write) < readingsPerWrite || !slices.Equal(write[0], write[len(write)-1]) {
			l.violated("a request's readings are not stored once each: %v", write)
			break
		}
		list, id := listName(write[0]), integer(write[0][4])
		l.lists.Final[list] = append(l.lists.Final[list], id)
		l.past.readings[0] += readingsPerWrite
		l.past.readings[1] += readingsPerWrite * id
	}
	return err
}

// fetchMarks also checks that only writes of unknown outcome have changed earlier laps' rows.
func (l *lap) fetchMarks(ctx context.Context) error {
	rows, err := l.readBack(ctx, fmt.Sprintf("SELECT plant, line, device, '%s', lap, trail FROM torture_marks "+
		"UNION ALL SELECT %s, lap, trail FROM torture_small", marksList, smallKey))
	if err != nil {
		return err
	}
	if want := l.number * (devices + 1); len(rows) != want {
		l.violated("there are %d rows of marks instead of %d", len(rows), want)
	}
	l.past.trails[int64(l.number)] = map[string][]int64{}
	for _, row := range rows {
		list, number := listName(row), integer(row[4])
		var trail []int64
		for id := range strings.FieldsSeq(row[5]) {
			trail = append(trail, integer(id))
		}
		known := l.past.trails[number][list]
		switch {
		case l.past.trails[number] == nil:
			l.violated("a statement that failed left a row behind: %v", row)
			continue
		case number == int64(l.number):
			l.lists.Final[list] = trail
		case len(trail) < len(known) || !slices.Equal(trail[:len(known)], known) ||
			slices.ContainsFunc(trail[len(known):], func(id int64) bool { return !l.past.unknown[id] || slices.Contains(known, id) }):
			l.violated("%s of lap %d went from %v to %v", list, number, known, trail)
		}
		l.past.trails[number][list] = trail
	}
	return nil
}

// checkRejected expects each late reading once, and no good one.
func (l *lap) checkRejected(ctx context.Context) error {
	rows, err := l.readBack(ctx, fmt.Sprintf("SELECT value FROM rejected_torture_readings WHERE %s AND ts >= %s", allDevices, l.since))
	if err != nil {
		return err
	}
	counts := map[int64]int{}
	for _, row := range rows {
		counts[integer(row[0])]++
	}
	for _, value := range l.late {
		if counts[value] != 1 {
			l.violated("the late reading %d is in rejected_readings %d times", value, counts[value])
		}
		delete(counts, value)
	}
	if len(counts) > 0 {
		l.violated("rejected_readings holds readings of good writes (id: times): %v", counts)
	}
	return nil
}
