package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/tools/bridge"
	"shoal/internal/values/topology"
)

const (
	commitEvery   = 250 * time.Millisecond
	commitTimeout = 5 * time.Second
	// mostCommitted bounds the partitions of one request. A broker writes it as one batch, which by default may have 1 MiB.
	mostCommitted = 1000
)

type partitionID struct {
	topic  string
	number int32
}

func (id partitionID) String() string { return fmt.Sprintf("%s, partition %d", id.topic, id.number) }

// partition is one for as long as it stays assigned.
type partition struct {
	partitionID
	// next belongs to the reader. It is the offset that is expected, or negative if the group has none.
	next int64
	// places and unread belong to the reader too.
	places places
	unread unread
	// backlogEnd belongs to the reader as well. It is where the partition ended at its first fetch. Another reader may have saved what is before that.
	backlogEnd int64
	inherited  inheritance
	// proof is that of the commit at which it resumed.
	proof string
	// saved and committed are under the lock of offsets.
	saved, committed position
	tries            tries
	// withdrawn is set once it is no longer assigned.
	withdrawn atomic.Bool
}

// position is a place in a partition.
type position struct {
	*partition
	// offset is the one that follows it, and epoch its leader's.
	offset int64
	epoch  int32
	// root is where a member that resumes there starts to look back.
	root int64
	// inherited and tried, unless they are 0, are the stamps since which former owners and this one may have saved later records.
	inherited, tried topology.Stamp
}

// A commit's metadata has a proof, perhaps heldLabel and a stamp, and then rootLabel and the root.
const heldLabel, rootLabel = "; held ", "; root "

// metadata spells that of its commit. A member that has not proved its own flags leaves the proof as it was.
func (p position) metadata(proof string) string {
	if proof = cmp.Or(proof, p.proof); p.inherited != 0 || p.tried != 0 {
		proof = fmt.Sprint(proof, heldLabel, uint64(cmp.Or(p.inherited, p.tried)))
	}
	return fmt.Sprint(proof, rootLabel, p.root)
}

// resume starts it at a commit.
func (p *partition) resume(offset int64, metadata string) {
	head, spelled, _ := strings.Cut(metadata, rootLabel)
	root, err := strconv.ParseInt(spelled, 10, 64)
	if err != nil || root < 0 || root > offset {
		root = max(offset-farthest, 0)
	}
	if p.next, p.unread = offset, (unread{root, offset}); root < offset {
		p.places.noteRoot(offset-1, root)
	}
	p.proof, spelled, _ = strings.Cut(head, heldLabel)
	if since, err := strconv.ParseUint(spelled, 10, 64); err == nil {
		p.inherited.since = topology.Stamp(since)
	}
}

// startAt says where it stands, which takes no commit.
func (p *partition) startAt(offset int64, epoch int32, root int64) {
	p.saved = position{partition: p, offset: offset, epoch: epoch, root: root, inherited: p.inherited.at(offset)}
	p.committed = p.saved
}

// latest keeps the last of each partition's positions.
func latest(positions []position) []position {
	last := map[*partition]position{}
	for _, p := range positions {
		last[p.partition] = p
	}
	return slices.AppendSeq(positions[:0], maps.Values(last))
}

// offsets commits what has been saved of the partitions that are still assigned. Any goroutine may use it.
type offsets struct {
	log      *slog.Logger
	failures clientLog
	// proof starts a commit's metadata once the poster has proved the flags. It tells that to any member with the same.
	poster *bridge.Poster
	proof  string
	// committing is held throughout a commit, and is taken before mu.
	committing, mu sync.Mutex
	assigned       map[partitionID]*partition
}

func newOffsets(log *slog.Logger, poster *bridge.Poster, flags string) *offsets {
	return &offsets{log: log, poster: poster, proof: "shoal flags " + flags, failures: clientLog{log: log}, assigned: map[partitionID]*partition{}}
}

func (o *offsets) options() []kgo.Opt {
	return []kgo.Opt{
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.OnOffsetsFetched(o.resume),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, added map[string][]int32) {
			if len(added) > 0 {
				o.log.Info("assigned", "partitions", added)
			}
		}),
		kgo.OnPartitionsRevoked(func(ctx context.Context, client *kgo.Client, revoked map[string][]int32) {
			o.commit(ctx, client, 0)
			if o.drop(revoked) {
				waiting, stop := context.WithTimeout(ctx, sessionTimeout)
				defer stop()
				o.poster.AwaitLastTry(waiting)
			}
		}),
		kgo.OnPartitionsLost(func(_ context.Context, _ *kgo.Client, lost map[string][]int32) { o.drop(lost) }),
	}
}

// resume starts some partitions at what was committed for them.
func (o *offsets) resume(ctx context.Context, client *kgo.Client, fetched *kmsg.OffsetFetchResponse) error {
	var resumed []*partition
	var epochs []int32
	for _, topic := range fetched.Topics {
		for _, committed := range topic.Partitions {
			p := &partition{partitionID: partitionID{topic.Topic, committed.Partition}}
			if p.resume(committed.Offset, *cmp.Or(committed.Metadata, new(string))); p.proof == o.proof {
				o.poster.Prove()
			}
			resumed, epochs = append(resumed, p), append(epochs, committed.LeaderEpoch)
		}
	}
	findEnds(ctx, client, resumed)
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, p := range resumed {
		if o.assigned[p.partitionID] = p; p.next >= 0 {
			p.startAt(p.next, epochs[i], p.unread.from)
		}
	}
	return nil
}

// partition returns one of which records have just been polled, from an offset on.
func (o *offsets) partition(topic string, number int32, first int64) *partition {
	o.mu.Lock()
	defer o.mu.Unlock()
	id := partitionID{topic, number}
	if o.assigned[id] == nil {
		o.assigned[id] = &partition{partitionID: id, next: -1}
	}
	p := o.assigned[id]
	if p.next < 0 {
		p.startAt(first, -1, first)
	}
	return p
}

// drop forgets some partitions, and reports whether it had any. What is not committed of them is their next owner's to save.
func (o *offsets) drop(partitions map[string][]int32) (had bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for topic, numbers := range partitions {
		for _, number := range numbers {
			if p := o.assigned[partitionID{topic, number}]; p != nil {
				p.withdrawn.Store(true)
				delete(o.assigned, p.partitionID)
				had = true
			}
		}
	}
	return had
}

// list returns the partitions that are assigned.
func (o *offsets) list() []*partition {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Values(o.assigned))
}

// dropTopic forgets one that is gone. Its offsets would skip the records of a new one with its name.
func (o *offsets) dropTopic(topic string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.assigned, func(id partitionID, _ *partition) bool { return id.topic == topic })
}

// noteSaved takes positions that have been posted, and returns those whose partitions have lines among the deliveries that wait.
func (o *offsets) noteSaved(positions []position, waiting []bridge.Delivery) (held []position) {
	isWaiting := map[*atomic.Bool]bool{}
	for _, d := range waiting {
		isWaiting[d.Withdrawn] = true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range positions {
		if isWaiting[&p.withdrawn] {
			held = append(held, p)
		} else {
			p.advance(p)
		}
	}
	return held
}

func (o *offsets) keepCommitting(ctx context.Context, client *kgo.Client) {
	for ; ctx.Err() == nil; bridge.Pause(ctx, commitEvery) {
		o.commit(ctx, client, triesLinger)
	}
}

func (o *offsets) due(linger time.Duration) (due []position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.assigned {
		if p.retire(linger); p.saved != p.committed {
			due = append(due, p.saved)
		}
	}
	return due
}

// commit leaves what fails for the next.
func (o *offsets) commit(ctx context.Context, client *kgo.Client, linger time.Duration) {
	o.committing.Lock()
	defer o.committing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for some := range slices.Chunk(o.due(linger), mostCommitted) {
		o.commitSome(ctx, client, some)
	}
}

func (o *offsets) commitSome(ctx context.Context, client *kgo.Client, some []position) {
	due, wanted := map[partitionID]position{}, map[string]map[int32]kgo.EpochOffset{}
	for _, p := range some {
		if due[p.partitionID] = p; wanted[p.topic] == nil {
			wanted[p.topic] = map[int32]kgo.EpochOffset{}
		}
		wanted[p.topic][p.number] = kgo.EpochOffset{Epoch: p.epoch, Offset: p.offset}
	}
	var proof string
	if o.poster.IsProven() {
		proof = o.proof
	}
	ctx = kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, topic := range request.Topics {
			for i, each := range topic.Partitions {
				topic.Partitions[i].Metadata = new(due[partitionID{topic.Topic, each.Partition}].metadata(proof))
			}
		}
		return nil
	})
	client.CommitOffsetsSync(ctx, wanted, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, reply *kmsg.OffsetCommitResponse, err error) {
		if err == nil {
			err = o.noteCommitted(due, reply)
		}
		if err != nil && !isStop(err) && !errors.Is(err, kerr.RebalanceInProgress) {
			o.failures.Log(kgo.LogLevelWarn, "saved records are not committed yet", "error", err)
		}
	})
}

func (o *offsets) noteCommitted(due map[partitionID]position, reply *kmsg.OffsetCommitResponse) (failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, topic := range reply.Topics {
		for _, each := range topic.Partitions {
			if err := kerr.ErrorForCode(each.ErrorCode); err != nil {
				failure = err
			} else if p, isDue := due[partitionID{topic.Topic, each.Partition}]; isDue {
				p.committed = p
			}
		}
	}
	return failure
}
