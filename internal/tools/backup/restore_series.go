package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// A restore sends readings in one statement up to either limit.
const pointsPerCopy, bytesPerCopy = 500_000, 32 << 20

// lanesFor gives a part its share of the streams.
func lanesFor(part Part, manifest *Manifest, streams int) int {
	all := int64(1)
	for _, other := range manifest.Parts {
		all += other.Rows
	}
	return 1 + int(int64(streams)*part.Rows/all)
}

// lane sends some devices' readings in order: one statement while it gathers the next.
type lane struct {
	save         func([]client.Series) error
	sending      errgroup.Group
	batch        []client.Series
	points, size int
}

func (l *lane) add(series client.Series, bytes int) error {
	l.batch, l.points, l.size = append(l.batch, series), l.points+len(series.Points), l.size+bytes
	if l.points >= pointsPerCopy || l.size >= bytesPerCopy {
		return l.send()
	}
	return nil
}

func (l *lane) send() error {
	batch, err := l.batch, l.sending.Wait()
	if l.batch, l.points, l.size = nil, 0, 0; err == nil && len(batch) > 0 {
		l.sending.Go(func() error { return l.save(batch) })
	}
	return err
}

// replaySeries writes the readings of a part from before format 4, which has no segments.
func replaySeries(ctx context.Context, target client.Target, nth int, store objects.Store, part Part, count int) error {
	lanes := make([]lane, count)
	for i := range lanes {
		lanes[i].save = func(batch []client.Series) error {
			// This spares the node a sort of single readings.
			slices.SortStableFunc(batch, func(a, b client.Series) int { return slices.Compare(a.Sensor[:], b.Sensor[:]) })
			var fence client.Fence
			save := func(connection *pgx.Conn) error {
				return fence.Write(ctx, connection, func(setting string) error {
					rejected, err := client.CopySeries(ctx, connection, part.Table, batch, client.CopyMode{Setting: setting})
					if rejected > 0 {
						return fmt.Errorf("%d readings were rejected: something else writes to the cluster", rejected)
					}
					return err
				})
			}
			return awaitRoom(ctx, 0, func() error { return target.Retry(ctx, nth+i, save) })
		}
	}
	err := part.eachRecord(ctx, store, func(record []byte) error {
		series, err := readSeries(record, part.Text)
		if err != nil {
			return err
		}
		return lanes[xxhash.Sum64String(series.Sensor[catalog.DeviceColumn])%uint64(count)].add(series, len(record))
	})
	for i := 0; i < count && err == nil; i++ {
		err = lanes[i].send()
	}
	for i := range lanes {
		err = cmp.Or(err, lanes[i].sending.Wait())
	}
	return err
}
