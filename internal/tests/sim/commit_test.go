package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// unreleased does for the model what storage.Range.Unreleased does.
func (s *scene) unreleased(on *server, device int, before topology.Stamp) (requests []command.Request) {
	held := &on.host.Lookup(deviceKey(device)).Data.(*storedRange).contents
	held.records(keys.Point(deviceKey(device)), ^topology.Stamp(0), func(request command.Request, record command.Decision) {
		if record.Stamp < before {
			request.Deadline = record.Stamp
			requests = append(requests, request)
		}
	})
	return requests
}

// The coordinator freezes once its last Decide is applied, and the reply is lost. The anchor's leader later
// finishes the commit and releases its records. The audit fails if the commit is then reported as refused.
func TestAFrozenCoordinatorDoesNotDenyItsCommit(t *testing.T) {
	t.Run("in two ranges", func(t *testing.T) {
		freezeCoordinator(t, command.Confirmed, func(s *scene, through *server) error { return s.transact(through, 1, 5) })
	})
	t.Run("in one range", func(t *testing.T) {
		freezeCoordinator(t, command.Committed, func(s *scene, through *server) error {
			return s.call(through, func(ctx context.Context, r *router.Router) error {
				row := backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: "lone", New: listRow([]int{0})}
				_, err := r.SaveAfter(ctx, []backend.Mutation{row}, backend.Prelude{Step: func() error { return nil }}, backend.Author{})
				return err
			})
		})
	})
}

func freezeCoordinator(t *testing.T, last command.Outcome, commit func(*scene, *server) error) {
	const gateway, anchor, other = 4, 1, 5
	stage(t, gateway, func(s *scene) {
		s.splitAt(4)
		s.place(anchor, 1, 2, 3)
		s.place(other, 1, 2, 3)
		s.expect("a first commit", func() error { return s.transact(s.node(gateway).server, anchor, other) })
		s.clients.sleep(time.Second)

		var told error
		ended := false
		s.node(gateway).networkDelay = 5 * time.Millisecond
		s.clients.Go(func() { told, ended = commit(s, s.node(gateway).server), true })
		s.awaitRecord(anchor, last)
		heal, resume := s.isolate(s.node(gateway)), s.pauseNode(s.node(gateway))
		for range 65 {
			s.clients.sleep(time.Second)
			s.expect("a write", func() error { return s.write(1, anchor, other) })
		}
		s.expect("the sweep", func() error {
			return s.call(s.node(1).server, func(ctx context.Context, r *router.Router) error {
				snapshot, err := r.Snapshot(ctx)
				if err != nil {
					return err
				}
				return r.FinishAbandoned(ctx, snapshot.Stamp, func(before topology.Stamp) ([]command.Request, error) {
					return append(s.unreleased(s.node(1).server, anchor, before), s.unreleased(s.node(1).server, other, before)...), nil
				})
			})
		})
		s.clients.sleep(100 * time.Millisecond)
		s.expect("a write", func() error { return s.write(1, anchor, other) })
		s.clients.sleep(time.Second)
		s.forgetVerdicts(s.node(1).server)
		s.node(gateway).networkDelay = 0
		heal()
		resume()
		for !ended {
			s.clients.sleep(time.Millisecond)
		}
		if !slices.Contains([]fate{acknowledged, doubtful}, s.judge(told)) {
			t.Errorf("the change is committed, and its client was told: %v", told)
		}
	}, withoutReadReplicas, func(s *setup) { s.length = 5 * time.Minute })
}

// loseFirstRange gives devices 1 and 5 ranges on different nodes. Its result takes the majority of the first away, until the
// function that it returns in turn is called.
func (s *scene) loseFirstRange() (lose func() (heal func())) {
	s.splitAt(4)
	others := s.others(s.keepers.Keepers[0])
	s.place(1, others[:3]...)
	s.place(5, others[3:6]...)
	s.expect("a first commit", func() error { return s.transact(s.node(s.keepers.Keepers[0]).server, 1, 5) })
	s.clients.sleep(time.Second)
	return func() func() {
		heals := []func(){s.isolate(s.node(others[0])), s.isolate(s.node(others[1]))}
		return func() { heals[0](); heals[1]() }
	}
}

func TestRefusedCommitsHoldUpNoReadOfTheirHealthyRanges(t *testing.T) {
	stage(t, 7, func(s *scene) {
		gateway := s.keepers.Keepers[0]
		defer s.loseFirstRange()()()
		reads := s.startLoad(20*time.Millisecond, s.querying(gateway, 5, 5))
		for range 3 {
			s.expect("a commit", func() error { return s.transact(s.node(gateway).server, 1, 5) }, sqlstate.Unavailable)
		}
		if slowest := s.stop(reads, 1); slowest > 100*time.Millisecond {
			t.Errorf("a read of the healthy range took %v", slowest)
		}
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

// The anchor's range takes its intents, and then goes. The commit is refused, and must leave none elsewhere.
func TestALargeCommitThatLosesItsAnchorFreesItsOtherRanges(t *testing.T) {
	stage(t, 7, func(s *scene) {
		gateway, lose := s.node(s.keepers.Keepers[0]), s.loseFirstRange()
		const unread = listTable + 100
		mutations := []backend.Mutation{{Table: unread, Device: deviceKey(1), RowKey: "other", New: listRow([]int{0})}}
		for i := range 2500 {
			mutations = append(mutations, backend.Mutation{Table: unread, Device: deviceKey(5), RowKey: fmt.Sprint(i), New: listRow([]int{0})})
		}
		intents := func(device int) (count int) {
			leader := s.node(s.rangeOf(device).Leader()).server
			for _, stored := range leader.host.Lookup(deviceKey(device)).Data.(*storedRange).contents[device].rows {
				if stored.decode().Locked {
					count++
				}
			}
			return count
		}
		var told error
		ended := false
		gateway.networkDelay = 5 * time.Millisecond
		s.clients.Go(func() {
			told = s.call(gateway.server, func(ctx context.Context, r *router.Router) error { return r.Commit(ctx, mutations) })
			ended = true
		})
		for intents(5) == 0 {
			s.clients.sleep(100 * time.Microsecond)
		}
		s.clients.sleep(3 * time.Millisecond)
		defer lose()()
		for !ended {
			s.clients.sleep(time.Millisecond)
		}
		s.clients.sleep(500 * time.Millisecond)
		if gateway.networkDelay = 0; !sqlstate.Is(told, sqlstate.Unavailable) || intents(5) > 0 {
			t.Errorf("the commit ended with %v, and left %d intents in the healthy range", told, intents(5))
		}
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

// Each client works its rows out again after a conflict, as SQL does. Nothing else may refuse it.
func TestACommitOutlastsOlderOnesThatKeepAbortingIt(t *testing.T) {
	const nodes, devices, clients, each = 5, 4, 16, 5
	stage(t, nodes, func(s *scene) {
		s.splitAt(2, 3, 4)
		for device := range devices {
			s.place(device+1, 1, 2, 3)
		}
		// A near commit takes its row back before the far one that aborted it has got there.
		s.node(4).networkDelay, s.node(5).networkDelay = 8*time.Millisecond, 8*time.Millisecond
		left := clients * each
		for nth := range clients {
			done := 0
			s.keepDoing(time.Millisecond, func() {
				if done == each {
					return
				}
				err := s.transact(s.node(topology.NodeID(nth%nodes+1)).server, nth%devices+1, (nth+1)%devices+1)
				if _, lost := errors.AsType[*backend.ConflictError](err); lost {
					return
				}
				if done, left = done+1, left-1; err != nil {
					t.Errorf("a commit ended with %v", err)
				}
			})
		}
		if s.clients.sleep(20 * time.Second); left > 0 {
			t.Errorf("%d commits have not ended", left)
		}
	})
}
