package sim

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// Most of what these tests check is checked by read, and by the audit of the record.

func (s *scene) mustRead(through *node, asked question, spans ...keys.Span) {
	op, snapshot, err := s.takeSnapshot(through.server)
	if err == nil {
		_, err = s.read(through.server, op, &backend.Read{Snapshot: snapshot, Spans: spans}, asked)
	}
	if err != nil {
		s.t.Errorf("a read of %v: %v", spans, err)
	}
}

// The gateway is slow to reach, so the split falls before, within and after each request.
func TestRequestsThatRaceASplitReachEveryDeviceOnce(t *testing.T) {
	splitFirst := map[bool]bool{}
	for after := time.Duration(0); after < 60*time.Millisecond; after += 3 * time.Millisecond {
		stage(t, 4, func(s *scene) {
			s.place(1, 1, 2, 3)
			gateway, all := s.node(4), question{history: true, page: deviceCount}
			s.mustRead(gateway, all, keys.Prefix())
			gateway.networkDelay = 5 * time.Millisecond
			s.after(after, func() {
				s.node(1).server.host.StartChange(s.rangeOf(1).Range.ID, s.cutsAt(deviceKey(4), deviceKey(7)), func(error) {})
			})
			s.keepDoing(time.Second, func() { s.expect("a write in no order", func() error { return s.write(gateway.id, 8, 2, 5, 1, 9) }) })
			s.keepDoing(time.Second, func() {
				s.mustRead(gateway, all, keys.Point(deviceKey(2)), keys.Point(deviceKey(5)), keys.Point(deviceKey(8)))
			})
			s.mustRead(gateway, all, keys.Prefix())
			splitFirst[s.rangeOf(1).Range != s.rangeOf(9).Range] = true
		})
	}
	if len(splitFirst) != 2 {
		t.Errorf("the reads must fall on both sides of the split: %v", splitFirst)
	}
}

func TestBoundsOnAndBesideEveryCut(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.splitAt(2, 4, 5, 9)
		s.place(4, 4, 3, 2)
		s.expect("a write", func() error { return s.write(1, 1, 2, 3, 4, 5, 6, 7, 8, 9) })
		var bounds []keys.Key
		for _, device := range devicesIn(keys.Prefix()) {
			key := deviceKey(device)
			bounds = append(bounds, key[:len(key)-1], key, key.Next())
		}
		for i, start := range bounds {
			for _, end := range bounds[i+1:] {
				s.mustRead(pick(s.world, s.nodes...), question{history: true, page: deviceCount}, keys.Span{Start: start, End: end})
			}
		}
	})
}

func TestPagesKeepTheirSnapshotWhileTheirNodesFail(t *testing.T) {
	for _, strike := range []fault{(*simulation).killNode, (*simulation).pauseNode, (*simulation).skewTimer} {
		stage(t, 5, func(s *scene) {
			s.place(1, 1, 2, 3)
			s.node(4).networkDelay = 10 * time.Millisecond
			s.keepDoing(time.Millisecond, (&gateway{simulation: s.simulation, devices: devicesIn(keys.Prefix())}).step)
			for _, victim := range s.nodes[:3] {
				s.after(100*time.Millisecond, func() { s.inflict(strike, victim, 300*time.Millisecond) })
				began := s.now
				s.mustRead(s.node(4), question{history: true, page: 1}, keys.Prefix())
				if s.now-began < 150*time.Millisecond {
					t.Error("the read was over before the fault")
				}
				s.clients.sleep(2 * time.Second)
			}
		})
	}
}

// A read is answered by its own node, by a peer, or through a relay.
func TestAWriteIsSeenAtOnceThroughEveryNodeWhateverTheirClocks(t *testing.T) {
	stage(t, 9, func(s *scene) {
		s.splitAt(4, 7)
		s.place(1, 1, 2, 3)
		s.place(4, 4, 5, 6)
		s.place(7, 6, 7, 8)
		for i, n := range s.nodes {
			n.server.setTimerRate([]float64{0.3, 1, 3}[i%3])
			n.wallOffset = time.Duration(i-4) * time.Hour
		}
		for _, writer := range s.nodes {
			for _, reader := range s.nodes {
				s.expect("a write", func() error { return s.write(writer.id, 1, 4, 7) })
				s.mustRead(reader, question{page: deviceCount}, keys.Prefix())
			}
		}
	}, func(s *setup) { s.fanOut = 2 })
}

// The command arrives late, at a leader whose followers answer but do not sync.
func TestACommandThatALeaderHoldsEndsWithinItsRequestsTime(t *testing.T) {
	const gateway = 4
	stage(t, 5, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		s.after(time.Second, s.isolate(s.node(gateway)))
		s.after(time.Second, func() { s.node(2).diskDelay, s.node(3).diskDelay = 3*time.Second, 3*time.Second })
		s.expect("a write", func() error { return s.write(gateway, 1) }, sqlstate.OutcomeUnknown)
		s.node(2).diskDelay, s.node(3).diskDelay = 0, 0
	}, func(s *setup) { s.keepers = 5 })
}
