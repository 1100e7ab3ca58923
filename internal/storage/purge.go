package storage

import (
	"context"
	"errors"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

// Corrected reports whether anything has been deleted from the range, or backfilled into it.
func (r *Range) Corrected() bool { return r.published.Load().corrected }

// Purge frees the archived blocks that hold only readings which were deleted at or below a stamp.
// From then on, a view of their table below that deletion fails with ErrTooOld. Each replica purges
// by itself. It may take long. Any one goroutine may call it, and calling it often is cheap.
func (r *Range) Purge(ctx context.Context, through topology.Stamp) error {
	if !r.Corrected() || !r.history.Complete() {
		return nil
	}
	if r.history.refilled.Swap(false) {
		r.purged = nil
	}
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return err
	}
	defer v.Close()
	p := purger{view: v, through: through, done: r.purged, next: map[*group.Group]purgeMark{}, job: writer.NewJob(nil)}
	if err := v.Batches(func(b scan.Batch) error { return p.purgeGroup(ctx, b.(*batch)) }); err != nil {
		return err
	}
	r.purged = p.next
	if len(p.prefixes) == 0 {
		return nil
	}
	err = r.store.writer.Submit(p.job)()
	v.blocks.release()
	for prefix := range p.prefixes {
		if from, end := keyspace.Bounds([]byte(prefix), r.span); err == nil {
			err = r.store.db.Compact(ctx, from, end, false)
		}
	}
	return err
}

// purgeMark says how far a group has been purged.
type purgeMark struct {
	// through is the highest stamp of a deletion that has been.
	through topology.Stamp
	// settled is set if no other waited, as of the change correctedAt.
	settled     bool
	correctedAt uint64
}

// purger is one run of Purge.
type purger struct {
	view       *View
	through    topology.Stamp
	done, next map[*group.Group]purgeMark
	job        *writer.Job
	// prefixes holds those of the partitions that have lost blocks.
	prefixes map[string]bool
}

func (p *purger) purgeGroup(ctx context.Context, b *batch) error {
	old, correctedAt := p.done[b.group], b.group.CorrectedAt.Load()
	p.next[b.group] = old
	if old.settled && old.correctedAt == correctedAt {
		return nil
	}
	mark := purgeMark{old.through, correctedAt <= p.view.contents.change, correctedAt}
	for _, layers := range p.view.contents.tables {
		if !keyspace.IsLayerTable(layers) {
			continue
		}
		table := keyspace.LayerOwner(layers)
		err := b.eachCorrected(table, func(device int, sensor string, row []byte) error {
			s, err := corrections.Decode(row)
			if err != nil {
				return err
			}
			return p.purgeSensor(ctx, target{b.group.Line, b.layout, table, sensor}, b.layout.Slots[device], s, old.through, &mark)
		})
		if err != nil {
			return err
		}
	}
	p.next[b.group] = mark
	return nil
}

// purgeSensor acts if the sensor has a deletion that is due and is above done. The sensor may have left memory.
func (p *purger) purgeSensor(ctx context.Context, own target, slot series.Slot, s *corrections.Row, done topology.Stamp, mark *purgeMark) error {
	var due topology.Stamp
	for _, tombstones := range s.Layers {
		for _, t := range tombstones {
			if t.Stamp <= p.through {
				due = max(due, t.Stamp)
			}
		}
	}
	if s.Deleted <= p.through {
		due = max(due, s.Deleted)
	}
	mark.through, mark.settled = max(mark.through, due), mark.settled && s.Deleted <= p.through
	// A merge frees what is sealed.
	if device := own.line.Device(own.layout.NameOf(slot)); due <= done || p.view.sealedAt(device).Holds(device) {
		return cpu.Yield(ctx)
	}
	store := p.view.store
	store.noteExpired(keyspace.LayerTable(own.table), int64(due))
	for layer := range s.Layers {
		blocks := own
		blocks.table, blocks.sensor = corrections.LayerColumn(own.table, own.sensor, layer)
		for _, dead := range s.Dead(layer, p.through) {
			dead.From = max(dead.From, store.expired.Load().Of(own.table))
			if err := p.purgeWindow(ctx, blocks, slot, dead); err != nil {
				return err
			}
		}
	}
	return nil
}

// purgeWindow deletes a layer's blocks that lie in a window, and its rollups that end there.
func (p *purger) purgeWindow(ctx context.Context, blocks target, slot series.Slot, dead scan.Window) error {
	c := &p.view.blocks
	p.view.from = dead.From
	for _, kept := range [...]target{blocks, blocks.rollups()} {
		c.target = blocks
		if err := c.Seek(slot, dead, dead.To, false); err != nil {
			return err
		}
		// Only the first block can start before the window.
		c.target = kept
		for first := kept.table == blocks.table; c.step() && keyspace.BlockTime(c.iterator.Key()) <= dead.To; first = false {
			if first {
				if b, err := c.decode(); err != nil {
					return p.view.store.db.ReadFailed(err)
				} else if b.First < dead.From {
					continue
				}
			}
			p.remove(c.iterator.Key())
		}
		if err := errors.Join(c.iterator.Error(), p.flushIfFull(), cpu.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (p *purger) remove(key []byte) {
	if p.job.Batch.Empty() {
		p.view.store.saveExpired(p.job)
	}
	if p.prefixes == nil {
		p.prefixes = map[string]bool{}
	}
	if prefix := key[:keyspace.BlockPrefixLength]; !p.prefixes[string(prefix)] {
		p.prefixes[string(prefix)] = true
	}
	disk.Remove(p.job.Batch, key)
}

func (p *purger) flushIfFull() error {
	if p.job.Batch.Len() < chunks.Bytes {
		return nil
	}
	full := p.job
	full.Durable, p.job = false, writer.NewJob(nil)
	return p.view.store.writer.Submit(full)()
}
