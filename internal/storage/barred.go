package storage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// A DELETE bars its stretches to late readings. An old deletion, which is one of a release up to 0.3.0, has left only
// its tombstones. Those stand for its stretches, and no flattening drops them until a Bar has listed them.

// applyBarring carries out a command.Bar.
func (a *appender) applyBarring(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	c, err := command.DecodeBarring(encoded)
	switch {
	case err != nil:
		return command.Result{}, err
	case !a.r.span.Covers(c.Span()):
		return status(command.OutOfSpan), nil
	case !a.r.noteTable(c.Table):
		return status(command.Done), nil
	}
	defer a.end()
	for _, named := range c.Sensors {
		if !a.seek([]byte(named.Device)) {
			continue
		}
		s, err := a.loadCorrections(c.Table, named.Name)
		if err != nil {
			return command.Result{}, err
		}
		if s.Bar(named.Stretches, stamp) {
			if s.Barred.Touches(corrections.Overwritten) {
				// The mark has no time of its own, so its row expires with the restored readings.
				s.Latest = max(s.Latest, a.newestIn(s, 0))
			}
			a.saveCorrections(s, stamp)
		}
	}
	return status(command.Done), nil
}

func (b *batch) Barred(table catalog.TableID, sensor int, device int32, window scan.Window) ([]scan.Window, error) {
	name := b.Sensors(table)[sensor]
	row, _, err := b.layerCorrections(target{table: table, sensor: name}, b.slot(device))
	if row == nil {
		return nil, err
	}
	stretches := row.BarredAt(b.view.stamp)
	// Only a backfill's tombstones can be an overwrite's.
	if row.Deleted > b.view.stamp && row.Backfilled <= b.view.stamp && stretches.Touches(window) {
		reopened, err := b.reopened(row, table, sensor, device, window.From)
		if err != nil {
			return nil, err
		}
		stretches = stretches.Without(reopened)
	}
	old, err := b.oldDeletions(row.Row, table, name, device, window)
	if len(old) == 0 {
		return stretches, err
	}
	return append(old, stretches...).Joined(), err
}

// reopened returns the times after which the DELETEs that follow the view's stamp have left no reading. A stretch
// there may be theirs, and bars nothing once they are done. It leaves out the tombstones of earlier ones.
func (b *batch) reopened(row *corrections.Sensor, table catalog.TableID, sensor int, device int32, from int64) (corrections.DeadTimes, error) {
	empty := scan.Window{From: from, To: math.MaxInt64 - 1}
	layers, err := b.correctedSensor(table, sensor, device, empty)
	if layers == nil {
		return nil, err
	}
	var tombstones []scan.Window
	for i, l := range layers {
		tombstones, layers[i].dead = append(tombstones, l.dead...), row.AllDead[l.number]
	}
	left, err := b.lastOfLayers(layers, device, empty)
	if err != nil {
		return nil, err
	} else if left.Count > 0 {
		empty.From = left.LastTime + 1
	}
	earlier, err := b.deletionsAmong(slices.DeleteFunc(tombstones, func(w scan.Window) bool { return w.To < empty.From }), table, b.Sensors(table)[sensor], device)
	return corrections.DeadTimes{empty}.Without(earlier.Joined()), err
}

// oldDeletions returns those of a sensor that touch a window, and that its row does not yet list as barred.
func (b *batch) oldDeletions(row *corrections.Row, table catalog.TableID, name string, device int32, window scan.Window) (corrections.DeadTimes, error) {
	return b.deletionsAmong(row.Unbarred(b.view.stamp, window), table, name, device)
}

// deletionsAmong is corrections.Deletions for one of the batch's sensors.
func (b *batch) deletionsAmong(tombstones []scan.Window, table catalog.TableID, name string, device int32) (corrections.DeadTimes, error) {
	return corrections.Deletions(tombstones, func(ends scan.Window, visit func([]int64) bool) error {
		sensor, found := slices.BinarySearch(b.Sensors(table), name)
		if !found {
			return nil
		}
		return b.Readings(table, sensor, device, ends, false, func(times []int64, _ []float64) bool { return visit(times) })
	})
}

// BarOldDeletions hands propose the commands that list them as barred. The range must have applied all up to a stamp.
// It is meant for the leader. Any one goroutine may call it, and calling it again is cheap.
func (r *Range) BarOldDeletions(ctx context.Context, applied topology.Stamp, propose func(command []byte) error) error {
	if r.barredOld {
		return nil
	}
	v, err := r.Open(Read{Span: r.span, Stamp: max(applied, r.oldestReadable()), Task: cpu.From(ctx)})
	if err != nil {
		return err
	}
	defer v.Close()
	found := false
	err = v.Batches(func(visited scan.Batch) (err error) {
		for _, layers := range v.contents.tables {
			if table := keyspace.LayerOwner(layers); table != layers && err == nil {
				var sensors []command.BarredSensor
				sensors, err = visited.(*batch).allOldDeletions(ctx, table)
				for c := range command.Barrings(table, sensors) {
					if found = true; err == nil {
						err = propose(c.Encode(nil))
					}
				}
			}
		}
		return err
	})
	// A command may come to nothing, so only a search that finds no work is final.
	r.barredOld = err == nil && !found
	return err
}

func (b *batch) allOldDeletions(ctx context.Context, table catalog.TableID) (all []command.BarredSensor, err error) {
	unexpired := scan.Window{From: b.view.store.expired.Load().Of(table), To: math.MaxInt64}
	err = b.eachCorrected(table, func(device int, sensor string, encoded []byte) error {
		row, err := corrections.Decode(encoded)
		if err != nil {
			return err
		}
		old, err := b.oldDeletions(row, table, sensor, int32(device-b.first), unexpired)
		all = append(all, command.BarredSensor{Device: b.group.Line.Device(b.layout.Names[device]), Name: sensor, Stretches: old})
		return cmp.Or(err, cpu.Yield(ctx))
	})
	return all, err
}
