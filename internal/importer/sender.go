package importer

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/client"
)

// SortedReadings is how many readings are held and sorted before any is sent. Within
// that many, the order of a file does not matter.
const SortedReadings = 8_000_000

// sender saves one batch of readings while the next is being read. Batches are saved one
// after the other, so a sensor's readings stay in order.
type sender struct {
	target  client.Target
	streams int

	// tables holds the batch being filled.
	tables map[string]*tableBatch
	held   int
	key    []byte

	sending         *errgroup.Group
	saved, rejected atomic.Int64
}

type tableBatch struct {
	series    []client.Series
	positions map[string]int
	// last is the series that was added to last. Files tend to repeat it, or to go on to
	// the one that came after it before, and both are cheaper to try than the map.
	last int
}

func newSender(target client.Target, streams int) *sender {
	return &sender{target: target, streams: streams, tables: map[string]*tableBatch{}, sending: new(errgroup.Group)}
}

// add holds a reading. It keeps none of the sensor's strings.
func (s *sender) add(ctx context.Context, table string, sensor client.Sensor, point client.Point) error {
	batch := s.tables[table]
	if batch == nil {
		batch = &tableBatch{positions: map[string]int{}}
		s.tables[table] = batch
	}
	series := &batch.series[s.find(batch, sensor)]
	series.Points = append(series.Points, point)
	if s.held++; s.held == SortedReadings {
		return s.flush(ctx)
	}
	return nil
}

func (s *sender) find(batch *tableBatch, sensor client.Sensor) int {
	for guess := batch.last; guess < min(batch.last+2, len(batch.series)); guess++ {
		if batch.series[guess].Sensor == sensor {
			batch.last = guess
			return guess
		}
	}
	s.key = s.key[:0]
	for _, name := range sensor {
		s.key = append(append(s.key, name...), 0)
	}
	position, known := batch.positions[string(s.key)]
	if !known {
		key := string(s.key)
		position = len(batch.series)
		batch.positions[key] = position
		batch.series = append(batch.series, client.Series{Sensor: client.Sensor(strings.Split(key, "\x00"))})
	}
	batch.last = position
	return position
}

func (s *sender) flush(ctx context.Context) error {
	tables := s.tables
	s.tables, s.held = map[string]*tableBatch{}, 0
	if err := s.sending.Wait(); err != nil {
		return err
	}
	for table, batch := range tables {
		share := (len(batch.series) + s.streams - 1) / s.streams
		stream := 0
		for series := range slices.Chunk(batch.series, share) {
			nth := stream
			s.sending.Go(func() error { return s.send(ctx, nth, table, series) })
			stream++
		}
	}
	return nil
}

func (s *sender) send(ctx context.Context, nth int, table string, series []client.Series) error {
	count := 0
	for _, each := range series {
		// Of two readings with one time, the first in the file is the one that is kept.
		slices.SortStableFunc(each.Points, client.Point.Compare)
		count += len(each.Points)
	}
	return s.target.Retry(ctx, nth, func(connection *pgx.Conn) error {
		rejected, err := client.CopySeries(ctx, connection, table, series)
		if err == nil {
			s.saved.Add(int64(count - rejected))
			s.rejected.Add(int64(rejected))
		}
		return err
	})
}

func (s *sender) finish(ctx context.Context) error {
	if err := s.flush(ctx); err != nil {
		return err
	}
	return s.sending.Wait()
}
