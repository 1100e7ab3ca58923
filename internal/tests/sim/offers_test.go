package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/offers"
	"shoal/internal/router/protocol"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// largeWrites saves rows of device 1, each by one large command, through a node that is no voter. It counts the router's messages.
type largeWrites struct {
	*scene
	begun, ended, commands int
	messages               map[protocol.Kind]int
}

const largeGateway = 4

func stageLargeWrites(t *testing.T, script func(*largeWrites), adjust ...func(*setup)) {
	t.Helper()
	stage(t, 5, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a write", func() error { return s.write(largeGateway, 1) })
		s.node(largeGateway).server.router.SetLarge(true)
		w := &largeWrites{scene: s, messages: map[protocol.Kind]int{}}
		s.loseMessage = func(message []byte) bool {
			if w.messages[protocol.Kind(message[0])]++; len(message) >= protocol.BulkBytes {
				w.commands++
			}
			return false
		}
		script(w)
		s.loseMessage = nil
	}, append([]func(*setup){withoutReadReplicas, func(s *setup) { s.keepers = 3 }}, adjust...)...)
}

func (w *largeWrites) save() (err error) {
	w.begun++
	defer func() { w.ended++ }()
	rows := []backend.Mutation{{
		Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(w.begun), New: listRow(make([]int, protocol.BulkBytes)), StoredExcess: 100 << 20,
	}}
	// A write that has queued is refused within 2 s of an outage, and not of its arrival as call would check.
	lost := w.call(w.node(largeGateway).server, func(ctx context.Context, r *router.Router) error {
		_, err = r.Save(ctx, rows, backend.Author{})
		return nil
	})
	return cmp.Or(lost, err)
}

// start begins so many at once, which may fail only with the given codes.
func (w *largeWrites) start(count int, codes ...sqlstate.Code) {
	for range count {
		w.clients.Go(func() {
			if err := w.save(); err != nil && !slices.Contains(codes, sqlstate.From(err).Code) {
				w.t.Errorf("a large write ended with %v", err)
			}
		})
	}
	w.clients.sleep(time.Millisecond)
}

func (w *largeWrites) finish() {
	for w.ended < w.begun {
		w.clients.sleep(10 * time.Millisecond)
	}
}

// oneAtATime has a range take one large command at a time. Only node 1 keeps the clock.
func oneAtATime(s *setup) {
	s.serving.Windows, s.keepers = offers.Windows{Transit: 1, Range: 1, Node: 1}, 1
}

func TestLargeWritesDoNotBuryARangeThatHasNoLeader(t *testing.T) {
	const writers, outage = 8, 10 * time.Second
	stageLargeWrites(t, func(w *largeWrites) {
		heal := w.cutReplicas(func(_, _ topology.NodeID) bool { return true })
		w.clients.sleep(2 * time.Second)
		until := w.now + outage
		for range writers {
			w.clients.Go(func() {
				for w.now < until {
					w.expect("a large write", w.save, sqlstate.Unavailable)
				}
			})
		}
		if w.clients.sleep(outage + 2*time.Second); w.commands > 0 {
			t.Errorf("%d writes sent their commands %d times", w.begun, w.commands)
		}
		heal()
		w.clients.sleep(4 * time.Second)
		w.expect("a large write after the election", w.save)
	})
}

func TestLargeWritesWaitQuietlyAtTheirSendersUntilThereIsRoom(t *testing.T) {
	const writes, transit = 30, 100 * time.Millisecond
	stageLargeWrites(t, func(w *largeWrites) {
		w.node(largeGateway).bulkDelay = transit
		w.start(writes)
		if w.clients.sleep(10 * transit); w.commands > 11 {
			t.Errorf("%d commands were sent in the time that ten take", w.commands)
		}
		if w.finish(); w.commands != writes || w.messages[protocol.KindOffer] != writes || w.messages[protocol.KindProbe] > 5*writes {
			t.Errorf("%d writes took %d commands, and these messages of each kind: %v", writes, w.commands, w.messages)
		}
	}, oneAtATime)
}

// loseAfterAWait cuts some nodes off while node 2 leads and offers have long waited there. It returns how long the writes went on.
func (w *largeWrites) loseAfterAWait(lost []topology.NodeID, codes ...sqlstate.Code) time.Duration {
	w.place(1, 2, 3, 5)
	w.node(largeGateway).bulkDelay = 100 * time.Millisecond
	w.start(30, codes...)
	w.clients.sleep(2 * time.Second)
	w.node(largeGateway).bulkDelay = 0
	defer w.cut(func(from, to topology.NodeID) bool { return slices.Contains(lost, from) || slices.Contains(lost, to) })()
	began := w.now
	w.finish()
	return w.now - began
}

func TestLargeWritesThatWaitForRoomFollowANewLeader(t *testing.T) {
	stageLargeWrites(t, func(w *largeWrites) { w.loseAfterAWait([]topology.NodeID{2}) }, oneAtATime)
}

func TestLargeWritesThatWaitForRoomSoonHearOfALostMajority(t *testing.T) {
	for _, lost := range [][]topology.NodeID{{2, 3}, {3, 5}} {
		stageLargeWrites(t, func(w *largeWrites) {
			if took := w.loseAfterAWait(lost, sqlstate.Unavailable, sqlstate.OutcomeUnknown); took > 2*time.Second {
				t.Errorf("without nodes %v, the last was refused after %v", lost, took)
			}
		}, oneAtATime)
	}
}

func TestNoCommandIsOfferedUntilEveryNodeKnowsOffers(t *testing.T) {
	stageLargeWrites(t, func(w *largeWrites) {
		w.catalog.ClusterVersion = version.V7
		if w.expect("a large write", w.save); w.messages[protocol.KindOffer] > 0 {
			t.Error("a command was offered")
		}
	})
}

func TestASteadyWriterOffersOnlyItsFirstCommand(t *testing.T) {
	stageLargeWrites(t, func(w *largeWrites) {
		for range 5 {
			w.expect("a large write", w.save)
		}
		w.clients.sleep(time.Second)
		if w.expect("one after a pause", w.save); w.messages[protocol.KindOffer] != 2 {
			t.Errorf("it made %d offers", w.messages[protocol.KindOffer])
		}
	})
}
