package backup

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
)

// Readings that have only been sealed or merged since the last backup need not be stored again. Equal outlines merely
// suggest that they are the same, since a cluster may have gone back, and been given others. So both forms are read.

// Comparing reads at most comparedShare times the bytes that it may save, and comparedSlack.
const comparedShare, comparedSlack = 16, 64 << 20

var errNotWorthComparing = errors.New("storing these readings again takes less than comparing them")

// comparer serves one backup. Any goroutine may use it.
type comparer struct {
	ctx   context.Context
	links streams
	dest  *destination
	files segment.Files
	seed  maphash.Seed
	// allowed is how many more bytes may be read, and counted has the ids of the segments that have added to it.
	allowed atomic.Int64
	counted sync.Map
}

func newComparer(ctx context.Context, links streams, dest *destination) *comparer {
	c := &comparer{ctx: ctx, links: links, dest: dest, seed: maphash.MakeSeed()}
	c.files = bufferedSegments(c, export.SegmentReadBytes)
	c.allowed.Store(comparedSlack)
	return c
}

// areSame reports whether a stored part is known to have exactly the readings of a draft, which lacks some segments.
func (c *comparer) areSame(stored Part, draft *partWriter, lacking map[string]segment.Ref) bool {
	c.allowed.Add(comparedShare * draft.Bytes)
	for id, ref := range lacking {
		if _, counted := c.counted.LoadOrStore(id, true); !counted {
			c.allowed.Add(comparedShare * ref.Bytes)
		}
	}
	was, is := digest{comparer: c}, digest{comparer: c}
	return stored.eachRecord(c.ctx, c.dest.store, was.addPage) == nil &&
		draft.eachRecordIn(io.NewSectionReader(draft.file, 0, draft.Bytes), is.addPage) == nil && was.sum == is.sum
}

// ReadFrames implements segment.Source.
func (c *comparer) ReadFrames(ref segment.Ref, frames []byte, offset int64) error {
	if c.allowed.Load() <= 0 {
		return errNotWorthComparing
	}
	c.allowed.Add(-int64(len(frames)))
	if c.dest.has(segmentObject(ref.ID.String()), ref.Bytes) {
		return segmentStore{c.ctx, c.dest.store}.ReadFrames(ref, frames, offset)
	}
	return c.links.run(c.ctx, func(connection *pgx.Conn) error {
		for len(frames) > 0 {
			read, err := readSegment(c.ctx, connection, ref, offset)
			if err != nil {
				return err
			}
			n := copy(frames, read)
			frames, offset = frames[n:], offset+int64(n)
		}
		return nil
	})
}

// digest stands for some readings and their texts, in whatever order and files they come.
type digest struct {
	*comparer
	sum uint64
}

func (d *digest) addPage(record []byte) error {
	page, err := export.ReadPage(record)
	if err != nil {
		return err
	}
	identify := func(s *export.Sensor) uint64 {
		return maphash.Comparable(d.seed, [...]string{string(s.Device), s.Name})
	}
	for _, s := range page.Sensors {
		for _, texts := range s.Texts {
			for i, text := range texts.List {
				d.add(identify(&s), texts.First+int64(i), maphash.String(d.seed, text))
			}
		}
	}
	return page.Each(d.files, func(s *export.Sensor, times []int64, values []float64) error {
		sensor := identify(s)
		for i, at := range times {
			d.add(sensor, at, math.Float64bits(values[i]))
		}
		return d.ctx.Err()
	})
}

func (d *digest) add(sensor uint64, place int64, value uint64) {
	d.sum += maphash.Comparable(d.seed, [...]uint64{sensor, uint64(place), value})
}
