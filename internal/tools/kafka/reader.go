package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bridge"
)

// pollRecords bounds one poll. It is about a batch of the smallest records.
const pollRecords = 50_000

// mostLanes decode about as much as one post at a time can save.
const mostLanes = 4

// parcel is the lines of some records, and how far those reach in their partitions.
type parcel struct {
	bridge.Batch
	reached []position
}

// arrival is a record in its partition.
type arrival struct {
	*kgo.Record
	partition *partition
	// due is the highest timestamp of its partition up to it, in milliseconds, and end counts that partition's bytes.
	due int64
	end int
	// untimed and receipts are set once it is decoded.
	untimed
	receipts bridge.Receipts
}

// reader turns what has been fetched into parcels.
type reader struct {
	*consumer
	lanes []*lane
	// rear decodes the records before a commit. It is nil until one is needed.
	rear *lane
	// notes starts the next parcel.
	notes    bridge.Batch
	failures clientLog
	merge    merge
}

func (c *consumer) newReader() *reader {
	r := &reader{consumer: c, failures: clientLog{log: c.Log}}
	for range min(runtime.GOMAXPROCS(0), mostLanes) {
		r.lanes = append(r.lanes, c.newLane())
	}
	return r
}

// read goes on until ctx ends, or a setting turns out to be wrong.
func (r *reader) read(ctx context.Context, parcels chan<- *parcel) (err error) {
	var polled []arrival
	for err == nil && ctx.Err() == nil {
		clear(polled)
		polled, err = r.poll(ctx, polled[:0])
		for rest := polled; err == nil && (len(rest) > 0 || len(r.notes.Refused) > 0); {
			var next *parcel
			if next, rest, err = r.decodeSome(ctx, rest); err != nil {
				break
			}
			select {
			case parcels <- next:
			case <-ctx.Done():
				return nil
			}
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// poll appends the next records. No partition changes hands until they are bound to theirs.
func (r *reader) poll(ctx context.Context, polled []arrival) (_ []arrival, refusal error) {
	if polled = r.merge.release(polled); len(polled) > 0 {
		return polled, nil
	}
	fetches := r.fetch(ctx)
	defer r.client.AllowRebalance()
	r.client.ResumeFetchPartitions(byTopic(r.merge.follow(r.offsets.list())))
	fetches.EachPartition(func(fetched kgo.FetchTopicPartition) {
		if fetched.Err != nil {
			refusal = errors.Join(refusal, r.noteFailure(fetched))
		}
		if len(fetched.Records) == 0 {
			return
		}
		r.hasWorked = true
		p := r.offsets.partition(fetched.Topic, fetched.Partition, fetched.Records[0].Offset)
		p.inherited.until = min(p.inherited.until, fetched.HighWatermark)
		p.backlogEnd = cmp.Or(p.backlogEnd, fetched.HighWatermark)
		r.noteGap(p, min(fetched.LogStartOffset, fetched.Records[0].Offset))
		r.noteReturn(p, fetched.Records[0].Offset)
		p.next = fetched.Records[len(fetched.Records)-1].Offset + 1
		r.merge.add(p, fetched.Records, p.next < fetched.LastStableOffset)
	})
	return r.merge.release(polled), refusal
}

// fetch waits for records, but not for long while others wait.
func (r *reader) fetch(ctx context.Context) kgo.Fetches {
	pause, resume, isWaiting := r.merge.pace()
	r.client.ResumeFetchPartitions(byTopic(resume))
	if r.client.PauseFetchPartitions(byTopic(pause)); isWaiting {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, fetchWait/2)
		defer cancel()
	}
	began := time.Now()
	defer func() { r.merge.waited += time.Since(began) }()
	return r.client.PollRecords(ctx, pollRecords)
}

// noteGap takes the first offset that the broker still has.
func (r *reader) noteGap(p *partition, first int64) {
	switch {
	case p.next >= 0 && first > p.next:
		r.notes.Counts.Missed += first - p.next
		r.notes.Record(p.String(), nil, fmt.Errorf("a gap: the broker deleted the offsets from %d to %d before they were read", p.next, first-1))
	case p.next < 0 && first > 0:
		r.notes.Record(p.String(), nil, fmt.Errorf("a gap: the broker has deleted the offsets up to %d, and the group has no commit to show that they were read; "+
			"it is new, or has been away for longer than offsets.retention.minutes", first-1))
	}
}

// noteReturn takes the first offset that was fetched. The client goes back if the partition ends before the expected one.
func (r *reader) noteReturn(p *partition, first int64) {
	if first < p.next {
		r.notes.Record(p.String(), nil, fmt.Errorf("the partition ends before the offset %d, so it is read again from %d; "+
			"the broker has lost its newest records, or the group's commit was too high", p.next, first))
		p.unread = unread{max(first-farthest, 0), first}
	}
}

// noteFailure returns an error that shows a wrong setting, or errMadeAgain. The client goes on after any other.
func (r *reader) noteFailure(fetched kgo.FetchTopicPartition) error {
	_, isLoss := errors.AsType[*kgo.ErrDataLoss](fetched.Err)
	switch {
	case isStop(fetched.Err), fetched.Topic == "" && errors.Is(fetched.Err, context.DeadlineExceeded):
	case isRefusal(fetched.Err) && !r.hasWorked:
		return fmt.Errorf("the broker refuses: %w", fetched.Err)
	case errors.Is(fetched.Err, kerr.UnknownTopicID):
		r.offsets.dropTopic(fetched.Topic)
		return fmt.Errorf("%w: %s", errMadeAgain, fetched.Topic)
	case isLoss:
		r.notes.Record(fetched.Topic, nil, fetched.Err)
	default:
		r.failures.Log(kgo.LogLevelWarn, "trying the brokers again", "topic", fetched.Topic, "error", fetched.Err)
	}
	return nil
}

// decodeSome returns a parcel of the first records, and the others.
func (r *reader) decodeSome(ctx context.Context, polled []arrival) (next *parcel, rest []arrival, _ error) {
	count := 0
	for bytes := 0; count < len(polled) && bytes < bridge.BatchBytes; count++ {
		a := &polled[count]
		if bytes += sizeOf(a.Record); !a.Attrs.IsControl() {
			l := r.laneOf(a)
			l.records = append(l.records, a)
		}
	}
	var decoding errgroup.Group
	for _, l := range r.lanes {
		decoding.Go(func() error { return l.decodeAll(ctx) })
	}
	if err := decoding.Wait(); err != nil {
		return nil, nil, err
	} else if err := r.lookBack(ctx, polled[:count]); err != nil {
		return nil, nil, err
	}
	next, r.notes = &parcel{Batch: r.notes, reached: r.place(polled[:count])}, bridge.Batch{}
	for _, l := range r.lanes {
		l.out.DoubtTimes(l.doubted)
		next.Add(&l.out)
		l.records = l.records[:0]
	}
	markReceipts(next, polled[:count])
	return next, polled[count:], nil
}

// markReceipts has the cluster look for a parcel's receipts if another reader may have saved some of its records.
// That one may have given them other times: it may have known records that are gone, or have had another rule.
func markReceipts(next *parcel, decoded []arrival) {
	var highest bridge.Receipts
	for i := range decoded {
		if a := &decoded[i]; a.receipts == bridge.ReceiptsAlike || a.Offset < a.partition.backlogEnd {
			highest = max(highest, a.receipts)
		}
	}
	for i := range next.Deliveries {
		next.Deliveries[i].Receipts = highest
	}
}

// place settles the times of some decoded records, and returns how far they reach.
func (r *reader) place(decoded []arrival) (reached []position) {
	for i := range decoded {
		a := &decoded[i]
		if len(a.sensors) > 0 {
			r.laneOf(a).place(a)
		}
		if i == len(decoded)-1 || decoded[i+1].partition != a.partition {
			p, next := a.partition, a.Offset+1
			reached = append(reached, position{partition: p, offset: next, epoch: a.LeaderEpoch, root: p.places.rootOf(next), inherited: p.inherited.at(next)})
		}
	}
	return reached
}

// laneOf keeps a device's records in one lane, and so in order.
func (r *reader) laneOf(a *arrival) *lane {
	if r.sources.key == nil {
		return r.lanes[(xxhash.Sum64String(a.Topic)+uint64(a.Partition))%uint64(len(r.lanes))]
	}
	return r.lanes[xxhash.Sum64(a.Key)%uint64(len(r.lanes))]
}
