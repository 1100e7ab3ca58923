package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// errWrong ends a run.
var errWrong = errors.New("a wrong answer")

var kindNames = []string{"chart", "model-chart", "model", "plant", "top", "cell", "device"}

// kind is one part of a mix.
type kind struct {
	text, name     string
	window, bucket time.Duration
	share          float64
}

func parseMix(text string) (mix []*kind, _ error) {
	for part := range strings.SplitSeq(text, ",") {
		text, share, _ := strings.Cut(part, "=")
		fields := strings.Split(text+":1m", ":")
		if len(fields) < 3 || !slices.Contains(kindNames, fields[0]) {
			return nil, fmt.Errorf("%q is not kind:window[:bucket][=share], with a kind of %v", part, kindNames)
		}
		k := &kind{text: text, name: fields[0]}
		var failures [3]error
		k.window, failures[0] = time.ParseDuration(fields[1])
		k.bucket, failures[1] = time.ParseDuration(fields[2])
		k.share, failures[2] = strconv.ParseFloat(cmp.Or(share, "1"), 64)
		if err := errors.Join(failures[:]...); err != nil {
			return nil, fmt.Errorf("%q: %w", part, err)
		}
		mix = append(mix, k)
	}
	return mix, nil
}

// query has a count and a sum as its last two columns. Unless it is a top ten, their totals are those of some devices of some lines.
type query struct {
	sql                                        string
	start, end                                 int64
	firstLine, endLine, firstDevice, endDevice int
	isTop                                      bool
}

func (b *bench) newQuery(k *kind, line int) query {
	const neighbours, figures = 50, "max(value), count(*), sum(value)"
	q := query{end: b.acknowledged.Load() - rand.Int64N(b.age.Microseconds()+1), firstLine: line, endLine: line + 1, endDevice: b.devices}
	q.start = q.end - k.window.Microseconds()
	at := func(t int64) string { return time.UnixMicro(t).UTC().Format("2006-01-02T15:04:05.000000Z") }
	plant, own := namesOf(line)
	window := fmt.Sprintf("sensor = 'vibration' AND ts >= '%s' AND ts < '%s'", at(q.start), at(q.end))
	where, bucket := fmt.Sprintf("plant = '%s' AND line = '%s'", plant, own), fmt.Sprintf("time_bucket('%d seconds', ts)", int(k.bucket.Seconds()))
	switch k.name {
	case "plant":
		q.firstLine = line - line%linesPerPlant
		where, q.endLine = fmt.Sprintf("plant = '%s'", plant), min(q.firstLine+linesPerPlant, b.lines)
		fallthrough
	case "model":
		q.sql = fmt.Sprintf(`WITH v AS (SELECT plant, line, device, sum(value) AS total, count(*) AS n FROM readings WHERE %s AND %s GROUP BY 1, 2, 3),
			o AS (SELECT plant, line, device, count(*) AS n FROM work_orders WHERE %[1]s AND status = 'open' GROUP BY 1, 2, 3)
			SELECT line, model, sum(o.n), sum(v.n), sum(total) FROM v JOIN equipment USING (plant, line, device) LEFT JOIN o USING (plant, line, device) GROUP BY 1, 2 ORDER BY 1, 2`, where, window)
	case "chart":
		q.sql = fmt.Sprintf("SELECT %s, %s FROM readings WHERE %s AND %s GROUP BY 1 ORDER BY 1", bucket, figures, where, window)
	case "model-chart":
		q.sql = fmt.Sprintf("SELECT %s, model, %s FROM readings JOIN equipment USING (plant, line, device) WHERE %s AND %s GROUP BY 1, 2 ORDER BY 1, 2", bucket, figures, where, window)
	case "top":
		q.sql, q.isTop = fmt.Sprintf("SELECT device, %s FROM readings WHERE %s AND %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10", figures, where, window), true
	case "device":
		q.firstDevice = rand.N(b.devices)
		q.endDevice = q.firstDevice + 1
		q.sql = fmt.Sprintf("SELECT %s, %s FROM readings WHERE %s AND device = '%s' AND %s GROUP BY 1 ORDER BY 1", bucket, figures, where, deviceName(q.firstDevice), window)
	case "cell":
		q.firstDevice = rand.N(max(b.devices-neighbours, 1))
		q.endDevice = min(q.firstDevice+neighbours, b.devices)
		q.sql = fmt.Sprintf("SELECT device, model, count(*), sum(value) FROM readings JOIN equipment USING (plant, line, device) WHERE %s AND device >= '%s' AND device < '%s' AND %s GROUP BY 1, 2 ORDER BY 1",
			where, deviceName(q.firstDevice), deviceName(q.endDevice), window)
	}
	return q
}

// ask sends a query of some kind, and checks its answer.
func (b *bench) ask(ctx context.Context, c *pgconn.PgConn, k *kind, line int) error {
	q := b.newQuery(k, line)
	results, err := c.Exec(ctx, q.sql).ReadAll()
	if err != nil {
		return err
	}
	var gotCount, gotSum float64
	var count, sum int64
	want := func(line, device int) {
		n, total := b.total(line, device, max(q.start, b.begin), max(q.end, b.begin))
		count, sum = count+n, sum+total
	}
	// What is not a number counts as 0, and so is wrong.
	for _, row := range results[0].Rows {
		n, _ := strconv.ParseFloat(string(row[len(row)-2]), 64)
		total, _ := strconv.ParseFloat(string(row[len(row)-1]), 64)
		if gotCount, gotSum = gotCount+n, gotSum+total; q.isTop {
			device, _ := strconv.Atoi(strings.TrimPrefix(string(row[0]), "d"))
			want(line, device)
		}
	}
	for line := q.firstLine; line < q.endLine && !q.isTop; line++ {
		for device := q.firstDevice; device < q.endDevice; device++ {
			want(line, device)
		}
	}
	if q.isTop && count == 0 && q.end > b.begin+period || int64(gotCount) != count || math.Abs(gotSum*1000-float64(sum)) > 1e-9*float64(sum) {
		return fmt.Errorf("%w: got %v and %v, want %v and %v: %s", errWrong, gotCount, gotSum, count, float64(sum)/1000, q.sql)
	}
	return nil
}
