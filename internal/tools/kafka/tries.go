package kafka

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/tools/bridge"
	"shoal/internal/values/topology"
)

// Records after a commit may have been saved, and deleted since. So no member posts any until the commit says since which stamp that is possible.
// The next owner passes that stamp on to the cluster. A commit without one, as after a clean stop or an operator's rewind, has its records read as new.

// triesLinger is for how long a commit keeps its stamp after the last post, which spares the next one a commit of its own.
const triesLinger = 5 * time.Second

var errNotAnnounced = errors.New("the broker has not taken the commit that must precede a post")

// tries is what a member is posting of a partition. It is under the lock of offsets.
type tries struct {
	// since precedes the first try of the records that are not known to be saved, if isOpen, and otherwise of the last ones, at endedAt.
	since   topology.Stamp
	isOpen  bool
	endedAt time.Time
}

// inheritance says that former owners may have saved a partition's records before an offset, since a stamp. It belongs to the reader.
type inheritance struct {
	since topology.Stamp
	until int64
}

// at returns the stamp for the records from an offset on, or 0.
func (i inheritance) at(offset int64) topology.Stamp {
	if offset < i.until {
		return i.since
	}
	return 0
}

// announce comes before each try at some deliveries, and after the reading of a stamp.
func (o *offsets) announce(ctx context.Context, client *kgo.Client, now topology.Stamp, sending []bridge.Delivery) error {
	isSent := map[*atomic.Bool]bool{}
	for _, d := range sending {
		isSent[d.Withdrawn] = true
	}
	if now == 0 || o.open(isSent, now) {
		return nil
	}
	if o.commit(ctx, client, triesLinger); !o.open(isSent, now) {
		return errNotAnnounced
	}
	return nil
}

// open notes a try of some partitions, and reports whether the broker knows of it.
func (o *offsets) open(isSent map[*atomic.Bool]bool, now topology.Stamp) (isAnnounced bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isAnnounced = true
	for _, p := range o.assigned {
		if !isSent[&p.withdrawn] {
			continue
		}
		if !p.tries.isOpen {
			p.tries = tries{since: now, isOpen: true}
		}
		p.saved.tried = cmp.Or(p.saved.tried, now)
		isAnnounced = isAnnounced && p.committed.tried != 0
	}
	return isAnnounced
}

// advance takes a position before which all is saved, and after which nothing has been tried.
func (p *partition) advance(to position) {
	if p.saved.tried != 0 {
		to.tried = p.tries.since
	}
	p.saved, p.tries.isOpen, p.tries.endedAt = to, false, time.Now()
}

// retire takes the stamp from the next commit, if the last post has ended long enough ago.
func (p *partition) retire(linger time.Duration) {
	if !p.tries.isOpen && time.Since(p.tries.endedAt) >= linger {
		// The broker may take that commit and not say so.
		if p.saved.tried = 0; p.committed.tried != 0 {
			p.committed = position{}
		}
	}
}

// findEnds asks where the partitions end that have an inheritance. Of any that the broker leaves out, the first fetch tells.
func findEnds(ctx context.Context, client *kgo.Client, resumed []*partition) {
	heirs := slices.DeleteFunc(slices.Clone(resumed), func(p *partition) bool { return p.inherited.since == 0 })
	if len(heirs) == 0 {
		return
	}
	request, byID := kmsg.NewPtrListOffsetsRequest(), map[partitionID]*partition{}
	for _, p := range heirs {
		p.inherited.until, byID[p.partitionID] = math.MaxInt64, p
	}
	for topic, numbers := range byTopic(heirs) {
		asked := kmsg.ListOffsetsRequestTopic{Topic: topic}
		for _, number := range numbers {
			const latest = -1
			each := kmsg.NewListOffsetsRequestTopicPartition()
			each.Partition, each.Timestamp = number, latest
			asked.Partitions = append(asked.Partitions, each)
		}
		request.Topics = append(request.Topics, asked)
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	reply, err := request.RequestWith(ctx, client)
	for i := 0; err == nil && i < len(reply.Topics); i++ {
		for _, each := range reply.Topics[i].Partitions {
			if p := byID[partitionID{reply.Topics[i].Topic, each.Partition}]; p != nil && each.ErrorCode == 0 {
				p.inherited.until = each.Offset
			}
		}
	}
}
