package segments

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
)

// modernizer remembers which of the node's files need not be written again in the newest format, or not yet.
type modernizer struct {
	// settled has the zero time for a file of that format, and for one that has failed, when to try it again.
	settled map[segment.ID]time.Time
	// pruneAt is the size at which it forgets the files that have gone.
	pruneAt int
}

func (m *modernizer) settle(id segment.ID, until time.Time, held *segment.Folder) {
	const leastPruned = 1024
	if m.settled == nil {
		m.settled = map[segment.ID]time.Time{}
	}
	if m.settled[id] = until; len(m.settled) >= m.pruneAt {
		maps.DeleteFunc(m.settled, func(id segment.ID, _ time.Time) bool {
			_, found := held.Find(id)
			return !found
		})
		m.pruneAt = 2*len(m.settled) + leastPruned
	}
}

// modernize writes the newest of a range's files that lack summaries again, and reports whether it has. Those in a bucket stay as they are.
func (mg *merger) modernize(ctx context.Context, task *cpu.Task, r led, room func() int64) (done bool, _ error) {
	// The old files keep their room until a census, and nothing needs this work. So it leaves room for
	// several more such files, and for a part in spareShare of all that the node has.
	const spareFiles, spareShare = 8, 4
	format, folder := mg.Format(), mg.config.Folder
	if format == segment.Plain {
		return false, nil
	}
	for _, e := range slices.Backward(entriesOf(r.data)) {
		if until, found := mg.modernizer.settled[e.ID]; !e.NeedsDisk() || found && (until.IsZero() || time.Now().Before(until)) {
			continue
		}
		if held, found := folder.Find(e.ID); !found || held.Damaged {
			continue
		}
		own, err := segment.Files{Source: folder, Cache: new(segment.Cache)}.FormatOf(e.Ref)
		switch {
		case err == nil && own >= format:
			mg.modernizer.settle(e.ID, time.Time{}, folder)
			if err := task.Yield(); err != nil {
				return false, err
			}
			continue
		case err == nil && room() < max(spareFiles*e.Bytes, folder.Bytes()/spareShare):
			return false, nil
		case err == nil:
			err = mg.takeStep(ctx, task, r, sealed.Rewrite(e))
		}
		if err != nil {
			mg.modernizer.settle(e.ID, time.Now().Add(mg.config.Tuning.CensusEvery), folder)
		}
		return err == nil, err
	}
	return false, nil
}
