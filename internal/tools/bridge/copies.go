package bridge

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/values/topology"
)

// Lines may have been saved already: by an earlier try, or by a reader that has taken over this one's session. Dropping them could lose them,
// since a broker may forget. So their post says since when that is possible, and the cluster brings back no reading that was deleted after it.

const (
	// aloneFor is how long the broker's answer stands for the present.
	aloneFor = 250 * time.Millisecond
	// AnyStamp comes before every deletion.
	AnyStamp topology.Stamp = 1
)

// tenure is how long a reader is known to have been the only one with its messages.
type tenure struct {
	// proof is nil until the cluster has told a stamp. Round trips replace it, one at a time.
	proof    atomic.Pointer[proof]
	isAsking atomic.Bool
}

// proof is a round trip that the broker has answered, and the stamp that preceded it.
type proof struct {
	askedAt, answeredAt time.Time
	stamp               topology.Stamp
}

// begin takes a stamp from before the first message.
func (t *tenure) begin(stamp topology.Stamp) {
	if stamp != 0 && t.proof.Load() == nil {
		t.proof.Store(&proof{stamp: stamp})
	}
}

// check returns the last stamp at which no other reader had the messages, and whether that is still so.
// It waits for the broker only after a lull, since the answer queues behind the messages.
func (t *tenure) check(ctx context.Context, now topology.Stamp, roundTrip func() error) (_ topology.Stamp, isAlone bool) {
	t.begin(AnyStamp)
	if last := t.proof.Load(); time.Since(last.askedAt) > aloneFor/2 && t.isAsking.CompareAndSwap(false, true) {
		waiting, stop := context.WithTimeout(ctx, RetryPause)
		go func(askedAt time.Time) {
			if roundTrip() == nil {
				t.proof.Store(&proof{askedAt, time.Now(), now})
			}
			t.isAsking.Store(false)
			stop()
		}(time.Now())
		if time.Since(last.answeredAt) > aloneFor {
			<-waiting.Done()
		}
	}
	last := t.proof.Load()
	return last.stamp, time.Since(last.askedAt) <= aloneFor
}

// mayBeSavedSince comes before each try, and returns the stamp since which the lines may have been saved, or 0 if they cannot have been.
func (p *Poster) mayBeSavedSince(ctx context.Context) topology.Stamp {
	for _, d := range p.sending {
		if d.HeldSince != 0 {
			p.heldSince = min(cmp.Or(p.heldSince, d.HeldSince), d.HeldSince)
		}
	}
	if p.heldSince != 0 {
		return p.heldSince
	}
	isAlone := true
	if p.heldSince = p.stamp; p.RoundTrip != nil && slices.ContainsFunc(p.sending, func(d Delivery) bool { return d.IsOwed }) {
		p.heldSince, isAlone = p.tenure.check(ctx, p.stamp, p.RoundTrip)
	}
	if isAlone {
		return 0
	}
	return p.heldSince
}

// ReceiptKey is that of a Message's Receipt.
const ReceiptKey = "kafka_record"

// Receipts is what the cluster may make of those of a delivery. The highest of a post holds for all of it.
type Receipts uint8

const (
	// ReceiptsSought says that an earlier reader may have saved its lines at other times.
	ReceiptsSought Receipts = iota + 1
	// ReceiptsAlike says that one message has readings so close in time that its receipt would take one for another.
	ReceiptsAlike
)

// seeksReceipts reports whether the cluster is to look for those of some deliveries.
func seeksReceipts(deliveries []Delivery) bool {
	var highest Receipts
	for _, d := range deliveries {
		highest = max(highest, d.Receipts)
	}
	return highest == ReceiptsSought
}
