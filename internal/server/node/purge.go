package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/values/topology"
)

// purger frees the disk that deleted readings take, once no snapshot that is still promised
// shows them.
type purger struct {
	node *Node
	// stamp was the clock's at a time, or is 0.
	stamp topology.Stamp
	at    time.Time
}

func (p *purger) run(ctx context.Context, ranges []replica.RangeStatus) (err error) {
	var corrected []*storage.Range
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && data.Corrected() {
			corrected = append(corrected, data)
		}
	}
	if kept, _ := p.node.keptSnapshots(); len(corrected) == 0 || p.stamp != 0 && time.Since(p.at) < kept {
		return nil
	}
	through := p.stamp
	snapshot, err := p.node.router.Snapshot(ctx)
	p.stamp, p.at = snapshot.Stamp, time.Now()
	task := p.node.config.scheduler.Background(ctx)
	defer task.Pause()
	for _, data := range corrected {
		if failed := data.Purge(task, through); !errors.Is(failed, storage.ErrRetired) {
			err = errors.Join(err, failed)
		}
	}
	return err
}
