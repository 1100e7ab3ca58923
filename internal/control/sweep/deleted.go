package sweep

import (
	"context"
	"errors"
	"time"

	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/storage"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

// Deleted frees the rows and the memory that deleted readings take, once no snapshot that is still promised
// shows them. It also sees to staged writes that were abandoned.
type Deleted struct {
	Node   topology.NodeID
	Host   *replica.Host
	Router *router.Router
	CPU    *cpu.Scheduler
	// Kept returns for how long the node keeps snapshots readable.
	Kept func() time.Duration

	// stamp was the clock's at a time, or is 0.
	stamp topology.Stamp
	at    time.Time
	// The last search for deleted texts began at searchedAt, and took searchTime.
	searchedAt time.Time
	searchTime time.Duration
}

// Such a search may read all of a sensor's history. So searches take a part in searchShare of the time, unless that puts one off for over longestSearchRest.
const searchShare, longestSearchRest = 20, 10 * time.Minute

// Job runs on every node, for the ranges that it leads. A round may wait long for history.
func (d *Deleted) Job() upkeep.Job {
	return upkeep.Job{Round: upkeep.OverReplicas(d.Host, d.run), Every: upkeep.Period, Failure: "freeing deleted readings is put off"}
}

func (d *Deleted) run(ctx context.Context, ranges []replica.RangeStatus) (err error) {
	var corrected []replica.RangeStatus
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && (data.Corrected() || data.Staged()) {
			corrected = append(corrected, r)
		}
	}
	if len(corrected) == 0 || d.stamp != 0 && time.Since(d.at) < d.Kept() {
		return nil
	}
	through := d.stamp
	snapshot, err := d.Router.Snapshot(ctx)
	d.stamp, d.at = snapshot.Stamp, time.Now()
	task := d.CPU.Background(ctx)
	defer task.Pause()
	note := func(failed error) {
		if !errors.Is(failed, storage.ErrRetired) {
			err = errors.Join(err, failed)
		}
	}
	searches := through != 0 && time.Since(d.searchedAt) >= min(searchShare*d.searchTime, longestSearchRest)
	if searches {
		d.searchedAt, d.searchTime = time.Now(), 0
	}
	for _, r := range corrected {
		if r.Leader == d.Node {
			data, propose := r.Data.(*storage.Range), func(encoded []byte) error {
				task.Pause()
				return d.propose(ctx, replica.Proposal{Range: r.Range.ID, Floor: snapshot.Stamp, Command: encoded})
			}
			if through != 0 {
				note(data.BarOldDeletions(task, through, propose))
			}
			note(data.EraseSensors(task, through, propose))
			if searches {
				began := time.Now()
				note(data.EraseTexts(task, through, propose))
				d.searchTime += time.Since(began)
			}
			note(data.ExpireStages(through, propose))
		}
	}
	return err
}

// propose ignores the command's result. The next run finds whatever it did not free.
func (d *Deleted) propose(ctx context.Context, proposal replica.Proposal) error {
	ctx, cancel := context.WithTimeout(ctx, upkeep.Period)
	defer cancel()
	_, _, err := d.Host.Write(ctx, proposal)
	return err
}
