package clienttest

import (
	"reflect"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"
	"github.com/jackc/pgx/v5"
)

var start = time.Date(2024, time.March, 30, 10, 0, 0, 0, time.UTC)

func expect(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, want %#v", got, want)
	}
}

func TestPgxInEveryMode(t *testing.T) {
	conn := startCluster(t).Connect(0)
	type trend struct {
		Device string
		Count  int
		Mean   float64
		Span   time.Duration
		Model  *string
	}
	for _, mode := range []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
	} {
		rows, _ := conn.Query(t.Context(), `
			SELECT device, count(*), avg(value), max(ts) - min(ts), model FROM readings JOIN equipment USING (plant, line, device)
			WHERE device = ANY($1) AND ts > $2 AND value < $3 GROUP BY device, model LIMIT $4`, mode, []string{"d2", "d9"}, start, 2.25, 5)
		got, err := pgx.CollectRows(rows, pgx.RowToStructByPos[trend])
		must(t, err)
		expect(t, got, []trend{{"d2", 4, 1.25, 3 * time.Minute, nil}})
	}
}

func TestPgxCopiesAndBatches(t *testing.T) {
	conn := startCluster(t).Connect(0)
	const count = 1000
	copied, err := conn.CopyFrom(t.Context(), pgx.Identifier{"readings"}, []string{"plant", "line", "device", "sensor", "ts", "value"},
		pgx.CopyFromSlice(count, func(i int) ([]any, error) {
			return []any{"p02", "l1", "d1", "speed", start.Add(time.Duration(i) * time.Second), float64(i)}, nil
		}))
	must(t, err)
	expect(t, copied, int64(count))

	var last float64
	var orders int
	batch := &pgx.Batch{}
	batch.Queue("INSERT INTO work_orders (plant, line, device, id) VALUES ($1, $2, $3, $4)", "p02", "l1", "d1", 1)
	batch.Queue("SELECT last(value, ts), count(DISTINCT id) FROM readings JOIN work_orders USING (plant, line, device)").
		QueryRow(func(row pgx.Row) error { return row.Scan(&last, &orders) })
	must(t, conn.SendBatch(t.Context(), batch).Close())
	expect(t, []any{last, orders}, []any{count - 1.0, 1})
}

func TestInfluxDBClientWritesWhatSQLReads(t *testing.T) {
	cluster := startCluster(t)
	client := influxdb.NewClientWithOptions(cluster.HTTPURL(0), cluster.Keys.Admin.Token, influxdb.DefaultOptions().SetUseGZip(true).SetPrecision(time.Millisecond))
	defer client.Close()
	point := influxdb.NewPoint("readings", map[string]string{"plant": "p02", "line": "l 1", "device": "d,1"}, map[string]any{"speed": 1.5, "parts": 7, "running": true}, start)
	must(t, client.WriteAPIBlocking("any", "any").WritePoint(t.Context(), point))

	var stored string
	must(t, cluster.Connect(0).QueryRow(t.Context(),
		"SELECT string_agg(sensor || '=' || value, ' ' ORDER BY sensor) FROM readings WHERE line = 'l 1' AND device = 'd,1' AND ts = $1", start).Scan(&stored))
	expect(t, stored, "parts=7 running=1 speed=1.5")
}
