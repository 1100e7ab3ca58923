package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
)

// OldHistory returns what the range has in Pebble from a release up to 0.3.0.
func (r *Range) OldHistory() *legacy.History { return r.history }

// IsMigrated reports whether a replica's data has no such history. That of the meta range has none.
func IsMigrated(data any) bool {
	r, ok := data.(*Range)
	return !ok || r.Sealed().Covers(r.span)
}

// IsHoled reports whether a replica's data may lack some of that history.
func IsHoled(data any) bool {
	r, ok := data.(*Range)
	return ok && r.history.Holed()
}

// NextToMigrate returns the first span whose history is still in Pebble, or its front if it has over some bytes, and about
// its size. It is empty if there is none. A front ends where a group starts.
func (r *Range) NextToMigrate(most int64) (span keys.Span, bytes int64) {
	contents := r.published.Load()
	span = r.span
	for _, done := range contents.sealed.Copy().Spans {
		if done.Start > span.Start {
			span.End = done.Start
			break
		}
		span.Start = done.End
	}
	groups := contents.groups.Overlapping(span)
	each := r.pebbleBytes.Load() / int64(max(len(contents.groups), 1))
	for _, e := range groups {
		if bytes >= most && e.Start > span.Start {
			return keys.Span{Start: span.Start, End: e.Start}, bytes
		}
		bytes += each + e.Bytes.Load()
	}
	return span, bytes
}

// unmigrated is a range as package legacy needs it.
type unmigrated struct{ *Range }

func (r unmigrated) Contents() legacy.Contents {
	appends, c := r.publishedAppends.Load(), r.published.Load()
	return legacy.Contents{Groups: c.groups, Tables: c.tables, Sealed: c.sealed, Appends: appends}
}

func (r unmigrated) SealedSince(span keys.Span) keyspace.Runs {
	all := r.Sealed().Copy().Spans.Intersect(keyspace.Runs{span})
	if successors := r.successors.Load(); successors != nil {
		for _, next := range *successors {
			all = all.Union(unmigrated{next}.SealedSince(span))
		}
	}
	return all
}

func (r unmigrated) WithBlocks(span keys.Span, use func(*pebble.Iterator) error) error {
	s, p := r.store, diskPin(span)
	if err := s.pins.add(p, r.Range); err != nil {
		return err
	}
	defer s.pins.remove(p)
	err := s.db.Iterate([]byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1}, func(iterator *pebble.Iterator) error {
		if p.lost(nil) {
			return ErrRetired
		}
		return use(iterator)
	})
	if err != nil {
		return s.db.ReadFailed(err)
	}
	return nil
}

func (r unmigrated) EachArchived(task *cpu.Task, span keys.Span, visit func(legacy.Archived) error) error {
	v, err := r.Open(Read{Span: span, Stamp: noStamp, Task: task})
	if err != nil {
		return err
	}
	defer v.Close()
	return v.Batches(func(visited scan.Batch) (err error) {
		b := visited.(*batch)
		for _, t := range b.layout.Tables() {
			for i := 0; i < len(t.Columns) && err == nil; i++ {
				err = b.eachArchived(target{b.group.Line, b.layout, t.ID, t.Sensors[i]}, t.Columns[i].Snapshot(), visit)
			}
		}
		return err
	})
}

func (b *batch) eachArchived(column target, snapshot series.Snapshot, visit func(legacy.Archived) error) error {
	for _, slot := range b.layout.Slots[b.first:b.end] {
		s := legacy.Archived{Sensor: column.at(slot), Column: snapshot, Slot: slot, Blocks: b.view.blocks.newest}
		if _, any := snapshot.Archived(slot); !any || b.view.sealedAt(s.Device).Holds(s.Device) {
			continue
		}
		s.Dead = func() (corrections.DeadTimes, error) { return b.deadIn(column, slot) }
		if err := visit(s); err != nil {
			return err
		}
	}
	return nil
}

// deadIn returns the times that are deleted from a device's column, which may be a further layer.
func (b *batch) deadIn(column target, slot series.Slot) (corrections.DeadTimes, error) {
	s, layer, err := b.layerCorrections(column, slot)
	if s == nil {
		return nil, err
	}
	return s.AllDead[layer], nil
}
