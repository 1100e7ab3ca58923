package readings

import (
	"context"
	"math"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A TRUNCATE leaves no tombstones, so no range can keep the copies of its readings out. The catalog has how far those went.

// mayBeTruncated is why a reading is late that no newer one follows.
const mayBeTruncated = "the table has been truncated since this reading may first have been saved; to put it there, send it anew or backfill it"

// rejectTruncated marks the readings that may have been saved since a stamp, and truncated. A value must not be saved without its status.
func rejectTruncated(readings []backend.Reading, tables *catalog.Catalog, heldSince topology.Stamp) {
	if heldSince == 0 {
		return
	}
	through := map[catalog.TableID]int64{}
	for _, table := range tables.Tables {
		if table.Emptied.Stamp >= heldSince {
			through[table.ID] = table.Emptied.Through
		}
	}
	if len(through) == 0 {
		return
	}
	mayBeCopy := func(r *backend.Reading) bool {
		newest, isEmptied := through[r.Table]
		return isEmptied && r.Time <= newest
	}
	lacksStatus := map[int32]bool{}
	for i := range readings {
		if r := &readings[i]; r.IsStatus() && mayBeCopy(r) {
			lacksStatus[r.Line] = true
		}
	}
	for i := range readings {
		r := &readings[i]
		if isMarked := r.Detail != nil && r.Detail.Reject != ""; !isMarked && (mayBeCopy(r) || lacksStatus[r.Line]) {
			backend.Reject(r, backend.RejectedLate, mayBeTruncated)
		}
	}
}

// NewestTime asks every range, as backend.Corrector describes.
func (w *Writer) NewestTime(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID) (int64, error) {
	newest, fleet := snapshot.Cutoff(table), keys.Prefix()
	asked := protocol.Query{Task: protocol.TaskNewestTime, Stamp: snapshot.Stamp, Heavy: true, Extent: fleet}
	asked.Args = wire.AppendInt(wire.AppendUint(nil, table), snapshot.Cutoff(table))
	_, err := w.asker.Gather(ctx, &asked, []keys.Span{fleet}, func(served protocol.Part) error {
		in := wire.NewReader(served.Result)
		for in.Len() > 0 {
			newest = max(newest, in.Int())
		}
		return in.Err()
	})
	return newest, err
}

// FindNewestTime is a replica's part in NewestTime.
func FindNewestTime(args []byte, views []scan.View, out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	f := newestFinder{TableScope: scan.TableScope{Table: catalog.TableID(in.Uint()), Cutoff: in.Int()}, newest: catalog.NoCutoff}
	scan.Narrow(views, f.TableScope)
	err := in.Err()
	for i := 0; i < len(views) && err == nil; i++ {
		err = views[i].Batches(f.visit)
	}
	return wire.AppendInt(out, f.newest), err
}

type newestFinder struct {
	scan.TableScope
	newest int64
}

func (f *newestFinder) visit(batch scan.Batch) error {
	devices, summaries := make([]int32, len(batch.Devices())), make([]scan.Summary, len(batch.Devices()))
	for i := range devices {
		devices[i] = int32(i)
	}
	for sensor := range batch.Sensors(f.Table) {
		later := scan.Window{From: max(f.Cutoff, f.newest), To: math.MaxInt64 - 1}
		if err := batch.Summarize(f.Table, sensor, devices, later, scan.NeedLast, summaries); err != nil {
			return err
		}
		for _, device := range devices {
			if summaries[device].Count > 0 {
				f.newest = max(f.newest, summaries[device].LastTime)
			}
		}
	}
	corrected, err := batch.NewestCorrected(f.Table)
	f.newest = max(f.newest, corrected)
	return err
}
