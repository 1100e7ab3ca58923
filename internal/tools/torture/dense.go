package torture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"
)

// The dense line has enough old readings for its segments to have every kind of summary. Its devices lie between those
// of a line of the recorded clients, so that splits cut it. Its values are known, so every answer can be checked exactly.
const (
	denseDevices, denseKinds = 80, 3
	densePeriod              = 5 * time.Second
	denseReadings            = int(150 * time.Minute / densePeriod)
	denseLine                = "plant = 't2' AND line = 'l1'"
)

func denseName(d int) string { return fmt.Sprintf("d%d-%02d", 1+d*devicesPerLine/denseDevices, d) }

func denseValue(d, index int) int64 { return int64(index*index+d*7919) % 10007 }

func (a *arena) denseTime(d, index int) time.Time {
	return a.archive.start.Add(time.Duration(index)*densePeriod + time.Duration(d)*50*time.Millisecond)
}

func (a *arena) fillDenseLine(ctx context.Context) error {
	var kinds []string
	for d := range denseDevices {
		var lines strings.Builder
		for index := range denseReadings {
			fmt.Fprintf(&lines, "torture_dense,plant=t2,line=l1,device=%s old=%d %d\n", denseName(d), denseValue(d, index), a.denseTime(d, index).UnixNano())
		}
		if err := eventually(ctx, "write the dense line", func() error { return a.anyNode().post(ctx, lines.String()) }); err != nil {
			return err
		}
		kinds = append(kinds, fmt.Sprintf("('t2', 'l1', '%s', %d)", denseName(d), d%denseKinds))
	}
	_, err := a.insist(ctx, "INSERT INTO torture_dense_kinds VALUES "+strings.Join(kinds, ", ")+" ON CONFLICT DO NOTHING")
	return err
}

// denseChart asks for the count, sum and maximum of the dense line's devices from first up to end, by bucket and by class.
type denseChart struct {
	first, end int
	from, to   time.Time
	// bucket is 0 for just one.
	bucket time.Duration
	// class is "line", "kind" or "device".
	class string
}

func (a *arena) drawDenseChart() denseChart {
	length := time.Duration(denseReadings) * densePeriod
	grain := []time.Duration{time.Millisecond, time.Millisecond, time.Minute}[rand.IntN(3)]
	c := denseChart{
		end: denseDevices, from: a.archive.start.Add(rand.N(length / 2)).Truncate(grain), to: a.archive.start.Add(length/2 + rand.N(length)).Truncate(grain),
		bucket: []time.Duration{0, 0, time.Minute, 5 * time.Minute, 5 * time.Minute, time.Hour}[rand.IntN(6)], class: []string{"line", "line", "kind", "device"}[rand.IntN(4)],
	}
	switch {
	case c.class == "device" && c.bucket > 0:
		c.first = rand.IntN(denseDevices)
		c.end = c.first + 1
	case rand.IntN(4) == 0:
		c.first = rand.IntN(denseDevices / 2)
	}
	return c
}

func (c denseChart) sql() string {
	bucket, tables := "0", "torture_dense"
	if c.bucket > 0 {
		bucket = fmt.Sprintf("time_bucket('%g seconds', ts)", c.bucket.Seconds())
	}
	if c.class == "kind" {
		tables += " JOIN torture_dense_kinds USING (plant, line, device)"
	}
	where := fmt.Sprintf("%s AND sensor = 'old' AND ts >= %s AND ts < %s", denseLine, timestamp(c.from), timestamp(c.to))
	if c.end-c.first < denseDevices {
		where += fmt.Sprintf(" AND device BETWEEN '%s' AND '%s'", denseName(c.first), denseName(c.end-1))
	}
	return fmt.Sprintf("SELECT %s, %s, count(*), sum(value), max(value) FROM %s WHERE %s GROUP BY 1, 2", bucket, c.class, tables, where)
}

// denseRows maps a bucket and a class to their figures.
type denseRows map[[2]string][3]int64

func (a *arena) rowsOf(c denseChart) denseRows {
	rows := denseRows{}
	for d := c.first; d < c.end; d++ {
		key := [2]string{"0", map[string]string{"line": "l1", "kind": fmt.Sprint(d % denseKinds), "device": denseName(d)}[c.class]}
		var bucket time.Time
		for index := range denseReadings {
			at := a.denseTime(d, index)
			if at.Before(c.from) || !at.Before(c.to) {
				continue
			}
			if own := at.Truncate(c.bucket); c.bucket > 0 && !own.Equal(bucket) {
				bucket, key[0] = own, own.UTC().Format(time.DateTime)+"+00"
			}
			old, value := rows[key], denseValue(d, index)
			rows[key] = [3]int64{old[0] + 1, old[1] + value, max(old[2], value)}
		}
	}
	return rows
}

func (a *arena) checkDenseChart(ctx context.Context, s session, c denseChart) error {
	result, err := s.run(ctx, c.sql())
	if err != nil {
		return err
	}
	got, want := denseRows{}, a.rowsOf(c)
	for _, row := range result.Rows {
		got[[2]string(row)] = [3]int64{integer(row[2]), integer(row[3]), integer(row[4])}
	}
	if len(result.Rows) != len(want) || !maps.Equal(got, want) {
		a.violated("%v charts the dense line as %v instead of %v, for: %s", s.node, got, want, c.sql())
	}
	a.Count("charts of the dense line")
	return nil
}

func (l *lap) chartDenseLine(ctx context.Context) {
	// A read may fail; session.run has judged how.
	_ = l.anyNode().withSession(ctx, func(s session) error { return l.checkDenseChart(ctx, s, l.drawDenseChart()) })
}

func (l *lap) auditDenseLine(ctx context.Context) error {
	whole := denseChart{end: denseDevices, from: l.archive.start, to: l.denseTime(0, denseReadings), bucket: 5 * time.Minute, class: "line"}
	each := whole
	each.bucket, each.class = 0, "device"
	return eventually(ctx, "read all the dense line", func() error {
		return l.witness().withSession(ctx, func(s session) error {
			return errors.Join(l.checkDenseChart(ctx, s, whole), l.checkDenseChart(ctx, s, each))
		})
	})
}
