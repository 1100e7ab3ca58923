package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// limitMessages makes the network refuse the router's messages above a size, until the returned function is called.
func (s *scene) limitMessages(size int, code sqlstate.Code) (end func()) {
	s.refuseMessage = func(message []byte) error {
		if len(message) > size {
			return sqlstate.Errorf(code, "the message is too large")
		}
		return nil
	}
	return func() { s.refuseMessage = nil }
}

// readHistory reads all that two devices hold through a node.
func (s *scene) readHistory(through *server, args []byte) func() error {
	return func() error {
		return s.call(through, func(ctx context.Context, r *router.Router) error {
			snapshot, err := r.Snapshot(ctx)
			if err != nil {
				return err
			}
			fragment := question{history: true, page: deviceCount}.encode()
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{{Start: deviceKey(1), End: deviceKey(3)}}, Fragment: fragment, Args: args}
			_, err = r.Read(ctx, read, func([]byte) error { return nil })
			return err
		})
	}
}

func TestAMessageThatCannotBeSentEndsItsRead(t *testing.T) {
	const gateway, limit = 4, 200
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		for range 60 {
			s.expect("a write", func() error { return s.write(gateway, 1) })
		}
		server := s.node(gateway).server
		end := s.limitMessages(limit, sqlstate.PastLimit)
		s.expect("a read whose request is too large", s.readHistory(server, make([]byte, limit)), sqlstate.PastLimit)
		for _, n := range s.nodes {
			n.scanDelay = 300 * time.Millisecond
			defer func() { n.scanDelay = 0 }()
		}
		s.expect("a long scan whose reply is too large", s.readHistory(server, nil), sqlstate.PastLimit)
		s.limitMessages(limit, sqlstate.Overloaded)
		if err := s.readHistory(server, nil)(); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("a long scan whose reply finds no room ended with: %v", err)
		}
		end()
	}, withoutReadReplicas)
}

func TestAScanWhoseRepliesAreAllLostIsGivenUp(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		for range 60 {
			s.expect("a write", func() error { return s.write(gateway, 1) })
		}
		for _, n := range s.nodes {
			n.scanDelay = 300 * time.Millisecond
			defer func() { n.scanDelay = 0 }()
		}
		s.loseMessage = func(message []byte) bool { return len(message) > 200 }
		if err := s.readHistory(s.node(gateway).server, nil)(); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("the scan ended with: %v", err)
		}
		s.loseMessage = nil
	}, withoutReadReplicas)
}

func TestResultsThatFitNoOneReplyComeInSeveral(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		devices := devicesIn(everything())[1:]
		for range 30 {
			s.expect("a write", func() error { return s.write(gateway, devices...) })
		}
		whole := 0
		read := func() error {
			op, snapshot, _ := s.takeSnapshot(s.node(gateway).server)
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true}
			_, err := s.read(s.node(gateway).server, op, read, question{history: true, page: deviceCount})
			return err
		}
		s.loseMessage = func(message []byte) bool { whole += len(message); return false }
		s.expect("a read with no limit", read)
		defer s.limitMessages(whole/2, sqlstate.PastLimit)()
		s.expect("a read of twice what a message holds", read)
	}, withoutReadReplicas, func(s *setup) { s.serving.ReplyBytes = 1 })
}

// saveMany commits rows enough for several commands to a device.
func (s *scene) saveMany(through *server, device int) error {
	var rows []backend.Mutation
	for i := range 2000 {
		rows = append(rows, backend.Mutation{Table: listTable + 100, Device: deviceKey(device), RowKey: fmt.Sprint(i), New: listRow([]int{0})})
	}
	return s.call(through, func(ctx context.Context, r *router.Router) error {
		_, err := r.Save(ctx, rows, backend.Author{})
		return err
	})
}

// slowVoters gives device 1 voters that are no keepers, and slows their disks.
func (s *scene) slowVoters(delay time.Duration) (voters []topology.NodeID, end func()) {
	voters = s.others(s.keepers.Keepers[0])[:3]
	s.place(1, voters...)
	s.expect("a write", func() error { return s.write(s.keepers.Keepers[0], 1) })
	set := func(delay time.Duration) {
		for _, id := range voters {
			s.node(id).diskDelay = delay
		}
	}
	set(delay)
	return voters, func() { set(0) }
}

// For six seconds, the leader can tell no command's outcome in time.
func TestALargeCommitOutlastsDisksThatHaveJustBecomeSlow(t *testing.T) {
	stage(t, 4, func(s *scene) {
		_, end := s.slowVoters(1500 * time.Millisecond)
		began := s.now
		s.after(6*time.Second, end)
		if err := s.saveMany(s.node(s.keepers.Keepers[0]).server, 1); err != nil {
			t.Errorf("it ended after %v with %v", s.now-began, err)
		}
		end()
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

func TestALargeCommitThatWaitsForSlowDisksIsRefusedOnceTheirMajorityIsLost(t *testing.T) {
	t.Parallel()
	for spared := range 3 {
		stage(t, 4, func(s *scene) {
			voters, end := s.slowVoters(1500 * time.Millisecond)
			// The node's pause excuses it from the check of its whole wait.
			gateway, lost := s.node(s.keepers.Keepers[0]), s.now+4*time.Second
			s.after(time.Millisecond, func() { s.pauseNode(gateway)() })
			var heals []func()
			s.after(lost-s.now, func() {
				heals = append(heals, s.isolate(s.node(voters[(spared+1)%3])), s.isolate(s.node(voters[(spared+2)%3])))
			})
			if err := s.saveMany(gateway.server, 1); err == nil || s.now < lost || s.now > lost+2*time.Second {
				t.Errorf("with voter %d left, it ended %v after the loss with %v", spared, s.now-lost, err)
			}
			s.clients.sleep(4 * time.Second)
			for _, undo := range append(heals, end) {
				undo()
			}
		}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
	}
}

func TestACommitThatReplacesLargeRowsWaitsForASlowLeader(t *testing.T) {
	stage(t, 4, func(s *scene) {
		_, end := s.slowVoters(2500 * time.Millisecond)
		s.after(4*time.Second, end)
		rows := []backend.Mutation{{Table: listTable + 100, Device: deviceKey(1), New: listRow([]int{0}), StoredExcess: 100 << 20}}
		err := s.call(s.node(s.keepers.Keepers[0]).server, func(ctx context.Context, r *router.Router) error {
			_, err := r.Save(ctx, rows, backend.Author{})
			return err
		})
		if end(); err != nil {
			t.Error(err)
		}
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

func TestACommitThatOutlastsItsLifetimeBlamesNoRival(t *testing.T) {
	t.Parallel()
	stage(t, 4, func(s *scene) {
		_, end := s.slowVoters(time.Second)
		var rows []backend.Mutation
		for i := range 50 {
			rows = append(rows, backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(i), New: listRow([]int{0}), StoredExcess: 100 << 20})
		}
		// A range's stamps follow the clock only while it is read.
		readers := s.startLoad(500*time.Millisecond, s.querying(s.keepers.Keepers[0], 2, 2))
		defer s.stop(readers, 1)
		rows[0].RowKey = strings.Repeat("k", 200<<10)
		err := s.call(s.node(s.keepers.Keepers[0]).server, func(ctx context.Context, r *router.Router) error {
			_, err := r.Save(ctx, rows, backend.Author{})
			return err
		})
		if end(); !sqlstate.Is(err, sqlstate.Overloaded) || !strings.Contains(err.Error(), "30 s") {
			t.Errorf("it ended with %v", err)
		}
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

func TestAReadWaitsOnlyOnceForHistoryThatIsSilent(t *testing.T) {
	t.Parallel()
	const patience = 4 * time.Second
	for _, gateway := range []topology.NodeID{1, 4} {
		for _, silent := range [][]topology.NodeID{{1, 2, 3}, {1}, {2}, {3}} {
			stage(t, 4, func(s *scene) {
				s.place(1, 1, 2, 3)
				s.expect("a write", func() error { return s.write(gateway, 1) })
				for _, id := range silent {
					s.node(id).silentFor = patience
					defer func() { s.node(id).silentFor = 0 }()
				}
				began := s.now
				err := s.call(s.node(gateway).server, func(ctx context.Context, r *router.Router) error {
					snapshot, err := r.Snapshot(ctx)
					if err != nil {
						return err
					}
					read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{history: true, page: deviceCount}.encode(), Heavy: true}
					_, err = r.Read(ctx, read, func([]byte) error { return nil })
					return err
				})
				if isRight := len(silent) < 3 && err == nil || len(silent) == 3 && sqlstate.Is(err, pgerrcode.IOError); !isRight || s.now-began > patience+time.Second {
					t.Errorf("through node %d with %v silent, it ended after %v with %v", gateway, silent, s.now-began, err)
				}
			}, withoutReadReplicas)
		}
	}
}
