package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/version"
)

// history is the times that load restores, and what it needs for that.
type history struct {
	begin, end int64
	target     client.Target
	table      int64
	format     segment.Format
}

// load restores some whole days, and today up to half an hour ago, with a range for each line.
func (b *bench) load(ctx context.Context) error {
	h := history{end: time.Now().Add(-30*time.Minute).UnixMicro() / period * period}
	h.begin = (h.end/day - int64(b.days)) * day
	for _, n := range b.cluster.Nodes {
		h.target = append(h.target, n.SQL)
	}
	c, err := h.target.Connect(ctx, 0)
	if err != nil {
		return err
	}
	var clusterVersion int64
	if err := c.QueryRow(ctx, "SELECT cluster_version FROM shoal.cluster").Scan(&clusterVersion); err != nil {
		return err
	}
	h.format = segment.FormatFor(version.Cluster(clusterVersion))
	err = c.QueryRow(ctx, "SELECT shoal.begin_restore('readings')").Scan(&h.table)
	exec := func(sql string, args ...any) {
		if err == nil {
			_, err = c.Exec(ctx, sql, args...)
		}
	}
	for line := 1; line < b.lines; line++ {
		plant, own := namesOf(line)
		exec("SELECT shoal.split($1, $2, '')", plant, own)
	}
	if err != nil {
		return err
	}
	var adopting errgroup.Group
	adopting.SetLimit(8)
	for n := range b.lines * (b.days + 1) {
		adopting.Go(func() error { return b.adoptDay(ctx, h, n%b.lines, h.begin+int64(n/b.lines)*day) })
	}
	err = adopting.Wait()
	for line := range b.lines {
		exec("SELECT shoal.adopt($1, $2)", h.table, b.sensorsOf(h, line).Encode(nil))
	}
	exec("SELECT shoal.end_restore($1)", h.table)
	for line := range b.lines {
		plant, own := namesOf(line)
		exec("INSERT INTO equipment (plant, line, device, model) SELECT $1, $2, 'd' || lpad(d::text, 5, '0'), 'm' || d % 12 FROM generate_series(0, $3::int) d", plant, own, b.devices-1)
		exec("INSERT INTO work_orders (plant, line, device, id, status) SELECT $1, $2, 'd' || lpad(d::text, 5, '0'), 1, 'open' FROM generate_series(0, $3::int, 5) d", plant, own, b.devices-1)
	}
	if err != nil {
		return err
	}
	b.begin = h.begin
	return b.noteAcknowledged(h.end)
}

func (b *bench) adoptDay(ctx context.Context, h history, line int, start int64) error {
	var file bytes.Buffer
	w := segment.NewWriter(&file, segment.NewID(), h.format)
	var times []int64
	var values []float64
	for device := range b.devices {
		times, values = times[:0], values[:0]
		for i, end := b.firstFrom(device, start), b.firstFrom(device, min(start+day, h.end)); i < end; i++ {
			times, values = append(times, b.timeOf(device, i)), append(values, b.valueOf(line, device, i))
		}
		if err := w.Add("vibration", keyOf(line, device), times, values); err != nil {
			return err
		}
	}
	info, err := w.Finish()
	if err != nil {
		return err
	}
	link := client.Link{Target: h.target, Nth: line}
	return link.Retry(ctx, func(c *pgx.Conn) error {
		return backup.AdoptFile(ctx, c, h.table, export.File{Part: info.Part(), Source: segment.Memory(file.Bytes()), Final: start+day <= h.end})
	})
}

func (b *bench) sensorsOf(h history, line int) *command.Adoption {
	var all command.Adoption
	for device := range b.devices {
		last := b.firstFrom(device, h.end) - 1
		all.Sensors = append(all.Sensors, command.AdoptedSensor{
			Device: keyOf(line, device), Name: "vibration", Last: b.valueOf(line, device, last),
			Window: scan.Window{From: b.timeOf(device, b.firstFrom(device, h.begin)), To: b.timeOf(device, last)},
		})
	}
	return &all
}

func (b *bench) acknowledgedPath() string { return filepath.Join(b.cluster.dir, "acked") }

// noteAcknowledged keeps the time for the next run too.
func (b *bench) noteAcknowledged(time int64) error {
	b.acknowledged.Store(time)
	path := b.acknowledgedPath()
	if err := os.WriteFile(path+".new", fmt.Append(nil, b.begin, time), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// catchUp writes the readings since the last run.
func (b *bench) catchUp(ctx context.Context) error {
	text, err := os.ReadFile(b.acknowledgedPath())
	if err != nil {
		return err
	}
	var last int64
	_, err = fmt.Sscan(string(text), &b.begin, &last)
	b.acknowledged.Store(last)
	for done := false; !done && err == nil; {
		done, err = b.write(ctx)
	}
	return err
}

// write sends the readings that are due, or a minute of them, and reports whether that was all.
func (b *bench) write(ctx context.Context) (done bool, _ error) {
	start, now := b.acknowledged.Load(), time.Now().UnixMicro()
	end := min(now, start+60*second)
	var posting errgroup.Group
	for line := range b.lines {
		posting.Go(func() error {
			var body []byte
			plant, own := namesOf(line)
			for device := range b.devices {
				for i := b.firstFrom(device, start); b.timeOf(device, i) < end; i++ {
					body = fmt.Appendf(body, "readings,plant=%s,line=%s,device=%s vibration=%g %d000\n", plant, own, deviceName(device), b.valueOf(line, device, i), b.timeOf(device, i))
				}
			}
			const tries = 100
			err := b.post(ctx, line, body)
			for try := 1; try < tries && err != nil; try++ {
				log.Print(err)
				time.Sleep(200 * time.Millisecond)
				err = b.post(ctx, line+try, body)
			}
			return err
		})
	}
	if err := posting.Wait(); err != nil {
		return false, err
	}
	return end == now, b.noteAcknowledged(end)
}

func (b *bench) post(ctx context.Context, node int, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, b.cluster.Nodes[node%len(b.cluster.Nodes)].HTTP+"/write", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Token "+b.cluster.Token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("a post got %d: %.200s", reply.StatusCode, text)
	}
	return err
}
