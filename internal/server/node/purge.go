package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// purger frees the rows and the memory that deleted readings take, once no snapshot that is still promised
// shows them. It also sees to staged writes that were abandoned.
type purger struct {
	node *Node
	// stamp was the clock's at a time, or is 0.
	stamp topology.Stamp
	at    time.Time
	// The last search for deleted texts began at redactedAt, and took redactTime.
	redactedAt time.Time
	redactTime time.Duration
}

// Such a search may read all of a sensor's history. So searches take a part in redactShare of the time, unless that puts one off for over longestRedactRest.
const redactShare, longestRedactRest = 20, 10 * time.Minute

// purge runs until ctx ends. It may wait long for history, which the sweep must not.
func (n *Node) purge(ctx context.Context) {
	p := purger{node: n}
	for wait.Tick(ctx, sweepInterval) {
		status, err := n.host.Status(ctx)
		if err == nil {
			err = p.run(ctx, status.Ranges)
		}
		if err != nil && ctx.Err() == nil {
			n.log.Info("freeing deleted readings is put off", "error", err)
		}
	}
}

func (p *purger) run(ctx context.Context, ranges []replica.RangeStatus) (err error) {
	var corrected []replica.RangeStatus
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && (data.Corrected() || data.Staged()) {
			corrected = append(corrected, r)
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
	note := func(failed error) {
		if !errors.Is(failed, storage.ErrRetired) {
			err = errors.Join(err, failed)
		}
	}
	redacts := through != 0 && time.Since(p.redactedAt) >= min(redactShare*p.redactTime, longestRedactRest)
	if redacts {
		p.redactedAt, p.redactTime = time.Now(), 0
	}
	for _, r := range corrected {
		if r.Leader == p.node.ID() {
			data, propose := r.Data.(*storage.Range), func(encoded []byte) error {
				task.Pause()
				return p.propose(ctx, replica.Proposal{Range: r.Range.ID, Floor: snapshot.Stamp, Command: encoded})
			}
			if through != 0 {
				note(data.BarOldDeletions(task, through, propose))
			}
			note(data.Reclaim(task, through, propose))
			if redacts {
				began := time.Now()
				note(data.Redact(task, through, propose))
				p.redactTime += time.Since(began)
			}
			note(data.ExpireStages(through, propose))
		}
	}
	return err
}

// propose ignores the command's result. The next run finds whatever it did not free.
func (p *purger) propose(ctx context.Context, proposal replica.Proposal) error {
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	_, _, err := p.node.host.Write(ctx, proposal)
	return err
}
