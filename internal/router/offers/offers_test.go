package offers

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/values/topology"
)

// scene has a Line of commands of 10 bytes, and the ids that it has invited since the last check.
type scene struct {
	*testing.T
	line    *Line
	now     time.Duration
	offers  map[uint64]Offer
	invited []uint64
}

func newScene(t *testing.T, windows Windows) *scene {
	return &scene{T: t, line: NewLine(windows), offers: map[uint64]Offer{}}
}

func (s *scene) note(calls []Call) {
	for _, call := range calls {
		s.invited = append(s.invited, call.ID)
	}
}

func (s *scene) offer(id uint64, from topology.NodeID, in topology.RangeID, request protocol.WriteRequest) {
	s.offers[id] = Offer{Offer: protocol.Offer{WriteRequest: request, Bytes: 10}, Call: Call{from, id}, Came: s.now, Range: in, Ready: true}
	calls, _ := s.line.Add(new(s.offers[id]), s.now)
	s.note(calls)
}

func (s *scene) arrive(ids ...uint64) {
	for _, id := range ids {
		s.note(s.line.Arrived(new(s.offers[id]), s.now))
	}
}

func (s *scene) answer(id uint64) (isFree bool) {
	calls, isFree := s.line.End(s.offers[id].Call, s.now)
	s.note(calls)
	return isFree
}

func (s *scene) pass(length time.Duration) Review {
	s.now += length
	review := s.line.Review(s.now, func(*Offer) bool { return true })
	s.note(review.Invited)
	return review
}

func (s *scene) expect(when string, ids ...uint64) {
	s.Helper()
	if !slices.Equal(s.invited, ids) {
		s.Fatalf("%s, it invited %v and not %v", when, s.invited, ids)
	}
	s.invited = nil
}

var large = protocol.WriteRequest{Large: true}

func TestOnlyAWindowOfCommandsIsOnItsWay(t *testing.T) {
	s := newScene(t, Windows{Transit: 15, Range: 100, Node: 100})
	for id := range uint64(4) {
		s.offer(id, 1, 1, large)
	}
	s.expect("at first", 0, 1)
	s.arrive(1)
	s.expect("once one had come", 2)
}

func TestAFullRangeHoldsUpNoOther(t *testing.T) {
	s := newScene(t, Windows{Transit: 100, Range: 20, Node: 30})
	for id, in := range []topology.RangeID{1, 1, 1, 2, 2, 3} {
		s.offer(uint64(id), 1, in, large)
	}
	s.offer(6, 1, 0, protocol.WriteRequest{Relay: true})
	s.offer(7, 1, 1, protocol.WriteRequest{Hold: time.Second})
	s.expect("at first", 0, 1, 3, 5, 6, 7)
	s.arrive(0, 1, 3, 5, 6, 7)
	s.expect("before any was answered")
	s.answer(5)
	s.answer(0)
	s.expect("after two answers", 2)
}

func TestAWriteWithAShortDeadlinePassesLargeOnesAndIsRefusedInTime(t *testing.T) {
	s := newScene(t, Windows{Transit: 100, Range: 1, Node: 1})
	s.offer(0, 1, 1, large)
	s.offer(1, 1, 1, large)
	s.arrive(0)
	s.pass(10 * time.Second)
	s.offer(2, 1, 1, protocol.WriteRequest{})
	s.offer(3, 1, 1, protocol.WriteRequest{})
	s.answer(0)
	s.expect("after an answer", 0, 2)
	s.arrive(2)
	if expired := s.pass(shortPatience).Expired; len(expired) != 1 || expired[0].ID != 3 {
		t.Fatalf("after a second, %v had expired", expired)
	}
	if review := s.pass(deadline.BulkLimit); len(review.Expired) != 1 || review.Waiting {
		t.Fatalf("the large one still waits: %+v", review)
	}
}

func TestASenderThatStandsStillHoldsUpOthersOnlyBriefly(t *testing.T) {
	s := newScene(t, Windows{Transit: 1, Range: 1, Node: 1})
	s.offer(0, 1, 1, large)
	s.offer(1, 1, 1, large)
	s.offer(2, 2, 1, large)
	s.pass(lateAfter + time.Millisecond)
	s.expect("once the first was late", 0, 2)
	s.arrive(2)
	if s.pass(lapseAfter); s.line.Has(s.offers[0].Call, s.now) || !s.line.Has(s.offers[1].Call, s.now) {
		t.Fatal("only the invitation should have lapsed")
	}
	s.line.Forget(1)
	s.answer(2)
	s.expect("after its link broke")
}

func TestAPausedSenderOfHugeCommandsGetsNoShortWriteRefused(t *testing.T) {
	s := newScene(t, WindowsFor(1))
	for id := range uint64(3) {
		calls, _ := s.line.Add(&Offer{Offer: protocol.Offer{WriteRequest: large, Bytes: 4 << 20}, Call: Call{1, id}, Range: 1, Ready: true}, s.now)
		s.note(calls)
	}
	s.offer(10, 2, 1, protocol.WriteRequest{})
	s.offer(11, 3, 1, large)
	s.expect("at first", 0)
	s.pass(lateAfter)
	s.expect("long before the short write's patience ends", 10)
	s.arrive(10)
	s.answer(10)
	s.pass(5 * time.Second)
	s.expect("once the invitation has lapsed", 11)
	s.arrive(11)
	s.answer(11)
	s.line.Has(Call{1, 1}, s.now)
	s.pass(time.Millisecond)
	s.expect("once its sender has spoken again", 1)
}

func TestACommandThatComesUnaskedTakesUpRoom(t *testing.T) {
	s := newScene(t, Windows{Transit: 100, Range: 1, Node: 1})
	s.offers[0] = Offer{Offer: protocol.Offer{Bytes: 10}, Call: Call{1, 0}, Range: 1}
	s.arrive(0)
	s.offer(1, 2, 1, large)
	s.expect("beside it")
	if s.answer(0) {
		t.Error("its sender may send another, though an offer waited")
	}
	s.expect("after it", 1)
	if s.arrive(1); !s.answer(1) {
		t.Error("the next sender may not, though none waits")
	}
}
