package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/sql/claims"
)

// A member that resumes a partition must know where earlier records went before it gives a reading a time. So it reads those again,
// from the root that its commit names, and saves nothing of them. It uses a client of its own, which leaves the group's position alone.

// errLookBack ends a membership. The next one starts at the commit, or after it if the broker has deleted those records.
var errLookBack = errors.New("the broker does not give the records before the commit")

// unread is the offsets before a partition's commit that its places are yet to learn.
type unread struct{ from, to int64 }

// lookBack reads what is unread of the partitions in which some decoded records need a time.
func (r *reader) lookBack(ctx context.Context, decoded []arrival) error {
	due, starts := map[partitionID]*partition{}, map[string]map[int32]kgo.Offset{}
	for _, a := range decoded {
		if p := a.partition; len(a.sensors) > 0 && p.unread.from < p.unread.to && due[p.partitionID] == nil {
			if due[p.partitionID] = p; starts[p.topic] == nil {
				starts[p.topic] = map[int32]kgo.Offset{}
			}
			starts[p.topic][p.number] = kgo.NewOffset().At(p.unread.from)
		}
	}
	if len(due) == 0 {
		return nil
	} else if err := r.prepareRear(ctx); err != nil {
		return err
	}
	client, err := kgo.NewClient(slices.Concat(r.login, r.fetching(), []kgo.Opt{kgo.ConsumePartitions(starts), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart())})...)
	if err != nil {
		return err
	}
	defer client.Close()
	for heardAt := time.Now(); len(due) > 0; {
		waiting, stop := context.WithDeadline(ctx, heardAt.Add(sessionTimeout))
		fetches := client.PollRecords(waiting, pollRecords)
		isSilent := fetches.NumRecords() == 0 && waiting.Err() != nil
		if stop(); isSilent {
			return fmt.Errorf("%w: %w", errLookBack, fetches.Err())
		}
		for record := range fetches.RecordsAll() {
			if p := due[partitionID{record.Topic, record.Partition}]; p != nil && !r.learn(p, record) {
				delete(due, p.partitionID)
				client.RemoveConsumePartitions(byTopic([]*partition{p}))
			}
		}
		if fetches.NumRecords() > 0 {
			heardAt = time.Now()
		}
	}
	return nil
}

// prepareRear makes the lane that decodes such records. It reads the cluster's claims, and adds none.
func (r *reader) prepareRear(ctx context.Context) error {
	if r.rear != nil {
		return nil
	}
	r.rear = r.newLane()
	return r.rear.claimer.ShareClaims(ctx, func(shared []claims.Claim) []claims.Claim {
		r.rear.labels.Exchange(shared)
		return nil
	})
}

// learn takes a partition's next record, and reports whether more are unread.
func (r *reader) learn(p *partition, record *kgo.Record) bool {
	if a := (arrival{Record: record}); record.Offset < p.unread.to && !record.Attrs.IsControl() {
		r.rear.reset()
		if r.rear.decode(&a); len(a.sensors) > 0 {
			p.places.put(record, a.sensors)
		}
	}
	p.unread.from = record.Offset + 1
	return p.unread.from < p.unread.to
}
