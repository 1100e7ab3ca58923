package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// archiveAge is how long before the run the archive starts. Recent readings
	// reach a new replica by another way than old ones, and these stay old.
	archiveAge  = 5 * time.Hour
	archivePart = 3600
	// unsummarized equals the value, but no summary can give its sum, so every block is read.
	unsummarized = "round(sqrt(value * value))"
)

// archive is a reading a second of every device, from long ago. Its values are
// known, so every answer about it can be checked exactly.
type archive struct {
	start time.Time
	// length is how many readings of each device have been acknowledged.
	length atomic.Int64
}

func (r *archive) time(index int64) time.Time { return r.start.Add(time.Duration(index) * time.Second) }

func archiveValue(d device, index int64) int64 { return (index*index + int64(d)*7919) % 10007 }

// extendArchive adds archivePart readings to each device.
func (a *arena) extendArchive(ctx context.Context) error {
	first := a.archive.length.Load()
	for d := range device(devices) {
		var lines strings.Builder
		for index := first; index < first+archivePart; index++ {
			fmt.Fprintf(&lines, "torture_archive,plant=%s,line=%s,device=%s old=%d %d\n",
				d.plant(), d.line(), d.name(), archiveValue(d, index), a.archive.time(index).UnixNano())
		}
		if err := eventually(ctx, "write old readings", func() error { return a.anyNode().post(ctx, lines.String()) }); err != nil {
			return err
		}
	}
	a.archive.length.Add(archivePart)
	return nil
}

// excerpt is some devices' readings in the archive, from first up to but not including end.
type excerpt struct {
	*arena
	look       look
	first, end int64
}

func (a *arena) wholeArchive() excerpt { return excerpt{a, lookAtAll(), 0, a.archive.length.Load()} }

func (a *arena) drawExcerpt(longest int64) excerpt {
	length := a.archive.length.Load()
	first := rand.Int64N(length)
	return excerpt{a, drawLook(), first, min(length, first+1+rand.Int64N(longest))}
}

func (e excerpt) source() string {
	return fmt.Sprintf("torture_archive WHERE %s AND ts >= %s AND ts < %s", e.look.where, timestamp(e.archive.time(e.first)), timestamp(e.archive.time(e.end)))
}

// checkSums asks for each device's count, and its sum of a term that is the value or equal to it.
func (e excerpt) checkSums(ctx context.Context, s session, term string) error {
	sql := fmt.Sprintf("SELECT count(*), sum(%s) FROM %s GROUP BY plant, line, device ORDER BY plant, line, device", term, e.source())
	result, err := s.run(ctx, sql)
	if err != nil {
		return err
	}
	var got, want [][2]int64
	for _, row := range result.Rows {
		got = append(got, [2]int64{integer(row[0]), integer(row[1])})
	}
	for d := e.look.first; d < e.look.end; d++ {
		sum := int64(0)
		for index := e.first; index < e.end; index++ {
			sum += archiveValue(d, index)
		}
		want = append(want, [2]int64{e.end - e.first, sum})
	}
	if !slices.Equal(got, want) {
		e.violated("%v counts and sums old readings as %v instead of %v, for: %s", s.node, got, want, sql)
	}
	e.Count("sums of old readings")
	return nil
}

func (l *lap) sumArchive(ctx context.Context) {
	// A read may fail; session.run has judged how.
	_ = l.anyNode().withSession(ctx, func(s session) error { return l.drawExcerpt(4*archivePart).checkSums(ctx, s, "value") })
}

func (l *lap) auditArchive(ctx context.Context) error {
	return eventually(ctx, "read all old readings", func() error {
		return l.witness().withSession(ctx, func(s session) error {
			if err := l.wholeArchive().checkSums(ctx, s, "value"); err != nil {
				return err
			}
			return l.wholeArchive().checkSums(ctx, s, unsummarized)
		})
	})
}

// listArchive checks a long result row by row.
func (l *lap) listArchive(ctx context.Context) {
	e := l.drawExcerpt(archivePart)
	sql := fmt.Sprintf("SELECT value FROM %s ORDER BY plant, line, device, sensor, ts", e.source())
	_ = l.anyNode().withSession(ctx, func(s session) error {
		rows, err := s.list(ctx, sql)
		if err != nil {
			return err
		}
		span := e.end - e.first
		if want := span * int64(e.look.end-e.look.first); int64(len(rows)) != want {
			l.violated("%v lists %d old readings instead of %d, for: %s", s.node, len(rows), want, sql)
			return nil
		}
		for i, row := range rows {
			if want := archiveValue(e.look.first+device(int64(i)/span), e.first+int64(i)%span); integer(row[0]) != want {
				l.violated("%v lists %s instead of %d in row %d, for: %s", s.node, row[0], want, i, sql)
				break
			}
		}
		l.Count("listings of old readings")
		return nil
	})
}

// useBucket returns once some old readings are in the configured bucket, if there is one.
func (a *arena) useBucket(ctx context.Context) error {
	if a.Bucket == "" {
		return nil
	}
	statements := []string{fmt.Sprintf("ALTER SYSTEM SET shoal.archive = '%s'", strings.ReplaceAll(a.Bucket, "'", "''"))}
	for _, table := range []string{"readings", "torture_readings", "torture_archive", "torture_dense", "torture_tracks", "torture_fleeting"} {
		statements = append(statements, "ALTER TABLE "+table+" SET (archive_after = '1 second')")
	}
	for _, sql := range statements {
		if _, err := a.insist(ctx, sql); err != nil {
			return err
		}
	}
	return eventually(ctx, "move old readings to the bucket", func() error {
		return a.anyNode().withSession(ctx, func(s session) error {
			result, err := s.run(ctx, "SELECT count(object), max(problem) FROM shoal.segments")
			if err == nil && integer(result.Rows[0][0]) == 0 {
				return fmt.Errorf("none has moved: %s", result.Rows[0][1])
			}
			return err
		})
	})
}
