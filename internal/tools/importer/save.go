package importer

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// One statement takes up to sendBytes of readings, or rows up to either limit.
const sendBytes, rowsPerStatement, bytesPerStatement = 16 << 20, 5000, 4 << 20

// Save sends all that was loaded, each sensor's readings oldest first, and tells progress how many more have gone.
// It sends nothing if a time in a repeated hour is ambiguous, or the status 0 is.
func (im *Importer) Save(ctx context.Context, progress func(readings int)) error {
	if err := im.checkStoredCodes(ctx); err != nil {
		return err
	}
	im.settleGaps()
	// The cluster saves sensors fastest in its own order. Each connection takes a stretch, and so keeps other ranges busy.
	keys := slices.Sorted(maps.Keys(im.series))
	for _, key := range keys {
		if err := im.series[key].settleHours(im.Options.RepeatedHour); err != nil {
			return fmt.Errorf("%s: %w", strings.ReplaceAll(key[1:len(key)-1], separator, "/"), err)
		}
	}
	if err := im.findMisfits(ctx); err != nil {
		return err
	}
	// Statuses come first, so a stored value that has none is another's.
	first, _ := slices.BinarySearch(keys, statusesKind)
	end, _ := slices.BinarySearch(keys, rowsKind)
	if err := im.saveSeries(ctx, keys[first:end], progress); err != nil {
		return err
	}
	if err := im.saveSeries(ctx, keys[:first], progress); err != nil {
		return err
	}
	return im.saveRowFiles(ctx)
}

func (im *Importer) saveSeries(ctx context.Context, keys []string, progress func(readings int)) error {
	var sending errgroup.Group
	for nth, streams := 0, max(im.Options.Streams, 1); nth < streams; nth++ {
		s := &sender{Importer: im, nth: nth, progress: progress}
		sending.Go(func() error {
			for i, key := range keys {
				if i*streams/len(keys) == nth {
					if err := s.take(ctx, im.series[key], key); err != nil {
						return err
					}
				}
			}
			return s.send(ctx)
		})
	}
	return sending.Wait()
}

// sender has one connection. It gathers readings whose keys start with the same group: their kind and their table.
type sender struct {
	*Importer
	progress func(readings int)
	fence    client.Fence
	group    string
	sound    []client.Series
	// flawed holds the columns of the readings that go straight to the rejected ones.
	flawed                        [7][]string
	nth, gathered, repeats, bytes int
}

// take gathers a whole series, and frees its memory.
func (s *sender) take(ctx context.Context, each *series, key string) (err error) {
	taken := each.misfits
	if strings.HasPrefix(key, statusesKind) {
		if taken, err = s.bareTimes(key); err != nil {
			return err
		}
	}
	err = s.visit(each, func(records []record) error { return s.gather(ctx, strings.Split(key, separator), records, taken) })
	each.data = nil
	return err
}

// gather takes a sensor's next readings, and leaves out those that repeat the one before. Those at the taken times are conflicts.
func (s *sender) gather(ctx context.Context, names []string, records []record, taken []int64) error {
	isText, sensor := s.has(client.TextTable, names[0][1:]), client.Sensor(names[1:])
	for i, r := range records {
		if s.group != names[0] || s.bytes >= sendBytes || len(s.flawed[0]) == rowsPerStatement {
			if err := s.send(ctx); err != nil {
				return err
			}
		}
		if s.group, s.gathered, s.bytes = names[0], s.gathered+1, s.bytes+8+len(r.value); i > 0 && r.at == records[i-1].at && r.value == records[i-1].value {
			s.repeats++
			continue
		}
		reason, text, _ := strings.Cut(r.value, separator)
		if _, isTaken := slices.BinarySearch(taken, r.at); reason == "" && (isTaken || names[0][:1] == readingsKind && followsBad(records, i)) {
			reason = string(backend.RejectedConflict)
		}
		if reason != "" {
			if !isText {
				text = fmt.Sprint(numberOf(text))
			}
			for i, text := range [...]string{sensor[0], sensor[1], sensor[2], sensor[3], time.UnixMicro(r.at).UTC().Format(time.RFC3339Nano), text, reason} {
				s.flawed[i], s.bytes = append(s.flawed[i], text), s.bytes+len(text)
			}
			continue
		}
		if len(s.sound) == 0 || s.sound[len(s.sound)-1].Sensor != sensor {
			s.sound = append(s.sound, client.Series{Sensor: sensor, Points: make([]client.Point, 0, min(len(records)-i, sendBytes/16))})
		}
		if last := &s.sound[len(s.sound)-1]; isText {
			last.AddText(r.at, text)
		} else {
			last.Points = append(last.Points, client.Point{Time: r.at, Value: numberOf(text)})
		}
	}
	return nil
}

func numberOf(bits string) float64 {
	return math.Float64frombits(binary.LittleEndian.Uint64([]byte(bits)))
}

func (s *sender) send(ctx context.Context) error {
	if s.gathered == 0 {
		return nil
	}
	table, rejected := s.group[1:], 0
	err := s.target.Retry(ctx, s.nth, func(connection *pgx.Conn) (err error) {
		if f := s.flawed; f[0] != nil {
			valueType := map[bool]string{true: "text", false: "float8"}[s.has(client.TextTable, table)]
			err = s.fence.Write(ctx, connection, func(setting string) error {
				var batch pgx.Batch
				for statement := range strings.FieldsFuncSeq(setting, func(r rune) bool { return r == ';' }) {
					batch.Queue(statement)
				}
				batch.Queue(fmt.Sprintf(`INSERT INTO %s SELECT unnest($1::text[]), unnest($2::text[]), unnest($3::text[]), unnest($4::text[]), unnest($5::text[])::timestamptz,
					unnest($6::text[])::%s, unnest($7::text[]), now() ON CONFLICT DO NOTHING`, client.Table(catalog.RejectedPrefix+table), valueType), f[0], f[1], f[2], f[3], f[4], f[5], f[6])
				return connection.SendBatch(ctx, &batch).Close()
			})
		}
		if err == nil && len(s.sound) > 0 {
			err = s.fence.Write(ctx, connection, func(setting string) (err error) {
				mode := client.CopyMode{Backfills: s.Options.Backfill, OnlyStatuses: s.group[:1] == statusesKind, Setting: setting}
				rejected, err = client.CopySeries(ctx, connection, table, s.sound, mode)
				return err
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if rejected += len(s.flawed[0]); s.group[:1] == readingsKind {
		s.report.Saved, s.report.Rejected, s.report.Repeated = s.report.Saved+int64(s.gathered-s.repeats-rejected), s.report.Rejected+int64(rejected), s.report.Repeated+int64(s.repeats)
		s.report.RejectedIn[catalog.RejectedPrefix+table] += rejected
	} else {
		s.report.RejectedStatuses += int64(rejected)
	}
	s.progress(s.gathered)
	s.sound, s.flawed, s.gathered, s.repeats, s.bytes = nil, [7][]string{}, 0, 0, 0
	return nil
}
