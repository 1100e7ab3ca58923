package transport

import (
	"slices"
	"testing"
	"time"
)

// startRecorded returns a sender with an open link to node 2, and what arrives there.
func startRecorded(t *testing.T) (*Transport, chan byte) {
	n, received := newNetwork(t), make(chan byte, 256)
	n.start(2, func(t *Transport) {
		for _, kind := range []Kind{kindOther, kindOther + 1} {
			t.Handle(kind, func(m Message) { received <- m.Payload[0] })
		}
	})
	sender := n.start(1)
	mustEcho(t, sender, 2, kindEcho, []byte{0})
	return sender, received
}

func TestRidersFollowTheNextMessageUnlessItIsOfTheirKind(t *testing.T) {
	sender, received := startRecorded(t)
	for kind, want := range map[Kind][]byte{kindOther: {1, 2, 3}, kindOther + 1: {3, 1, 2}} {
		_ = sender.SendWithin(2, kindOther, []byte{1}, time.Hour)
		_ = sender.SendWithin(2, kindOther, []byte{2}, time.Hour)
		_ = sender.Send(2, kind, []byte{3})
		if got := []byte{<-received, <-received, <-received}; !slices.Equal(got, want) {
			t.Errorf("with a message of kind %d, they came in the order %v", kind, got)
		}
	}
}

func TestRidersLeaveAloneIfNothingComes(t *testing.T) {
	sender, received := startRecorded(t)
	for i := range byte(10) {
		mustEcho(t, sender, 2, kindEcho, []byte{0})
		_ = sender.SendWithin(2, kindOther, []byte{i}, time.Hour)
		_ = sender.SendWithin(2, kindOther, []byte{i}, 10*time.Millisecond)
		if first, second := <-received, <-received; first != i || second != i {
			t.Fatalf("round %d brought %d and %d", i, first, second)
		}
	}
}
