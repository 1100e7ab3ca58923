package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// flawedReading is one that goes straight to its table's rejected readings.
type flawedReading struct {
	table  string
	sensor client.Sensor
	time   int64
	value  float64
	backend.Detail
}

func (r *flawedReading) textBytes() int {
	size := len(r.Text)
	for _, name := range r.sensor {
		size += len(name)
	}
	return size
}

// heldFlaw says which point of a series stands for a flawed reading.
type heldFlaw struct {
	position int
	flawedReading
}

// moveFlawed takes the flawed readings out of a series whose times are settled, and appends them to dst.
func (s *keyedSeries) moveFlawed(dst []flawedReading) []flawedReading {
	if len(s.flawed) == 0 {
		return dst
	}
	sound := s.points[:0]
	for i, point := range s.points {
		if len(s.flawed) == 0 || s.flawed[0].position != i {
			sound = append(sound, point)
			continue
		}
		s.flawed[0].time = point.Time
		dst, s.flawed = append(dst, s.flawed[0].flawedReading), s.flawed[1:]
	}
	s.points = sound
	return dst
}

// sendFlawed keeps readings in their tables' rejected readings, once however often they are sent.
func (s *sender) sendFlawed(ctx context.Context, nth int, readings []flawedReading) error {
	byTable, seen := map[string][]flawedReading{}, map[flawedReading]bool{}
	for _, r := range readings {
		if seen[r] {
			s.repeated.Add(1)
			continue
		}
		byTable[r.table], seen[r] = append(byTable[r.table], r), true
	}
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		for rest := byTable[table]; len(rest) > 0; {
			count := 0
			for size := 0; count < min(len(rest), rowsPerStatement) && size < bytesPerStatement; count++ {
				size += rest[count].textBytes()
			}
			part := rest[:count]
			rest = rest[count:]
			if err := s.target.Retry(ctx, nth, func(connection *pgx.Conn) error { return insertFlawed(ctx, connection, part) }); err != nil {
				return err
			}
			s.countRejected(table, len(part))
		}
	}
	return nil
}

func insertFlawed(ctx context.Context, connection *pgx.Conn, readings []flawedReading) error {
	var names [len(client.Sensor{})][]string
	var times []time.Time
	var numbers []float64
	var texts, reasons []string
	for _, r := range readings {
		for i, name := range r.sensor {
			names[i] = append(names[i], name)
		}
		times, numbers = append(times, time.UnixMicro(r.time)), append(numbers, r.value)
		texts, reasons = append(texts, r.Text), append(reasons, string(r.Reject))
	}
	valueType, values := "float8", any(numbers)
	if readings[0].IsText {
		valueType, values = "text", texts
	}
	statement := fmt.Sprintf(`INSERT INTO %s SELECT unnest($1::text[]), unnest($2::text[]), unnest($3::text[]), unnest($4::text[]),
		unnest($5::timestamptz[]), unnest($6::%s[]), unnest($7::text[]), now() ON CONFLICT DO NOTHING`, client.Table(catalog.RejectedPrefix+readings[0].table), valueType)
	_, err := connection.Exec(ctx, statement, names[0], names[1], names[2], names[3], times, values, reasons)
	return err
}
