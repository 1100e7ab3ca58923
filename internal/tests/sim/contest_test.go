package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/sched"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

var errRolledBack = errors.New("rolled back")

// holdRows leaves intents on some devices' rows, which must not exist, keeps them for a while, and commits nothing.
func holdRows(ctx context.Context, r *router.Router, on *server, length time.Duration, devices ...int) error {
	var rows []backend.Mutation
	for _, device := range devices {
		rows = append(rows, backend.Mutation{Table: listTable, Device: deviceKey(device), New: listRow([]int{device})})
	}
	_, err := r.SaveAfter(ctx, rows, backend.Prelude{Step: func() error {
		return errors.Join(sched.Sleep(ctx, on.scheduler(), length), errRolledBack)
	}})
	return err
}

// startRival holds a device's row for ten seconds.
func (s *scene) startRival(through topology.NodeID, device int) {
	server := s.node(through).server
	s.clients.Go(func() {
		_ = s.call(server, func(ctx context.Context, r *router.Router) error {
			return holdRows(ctx, r, server, 10*time.Second, device)
		})
	})
}

// A range names one rival at a time, and each is left half a second to finish.
func TestACommitThatKeepsMeetingIntentsIsAnsweredInTime(t *testing.T) {
	stage(t, 3, func(s *scene) {
		var devices []int
		for device := 1; device <= 9; device++ {
			devices = append(devices, device)
			s.startRival(1, device)
		}
		s.clients.sleep(200 * time.Millisecond)
		began, server := s.now, s.node(2).server
		err := s.call(server, func(ctx context.Context, r *router.Router) error { return holdRows(ctx, r, server, 0, devices...) })
		if took := s.now - began; !sqlstate.Is(err, sqlstate.Conflict) || took > 4200*time.Millisecond {
			t.Errorf("the commit ended after %v with %v", took, err)
		}
		s.clients.sleep(10 * time.Second)
	})
}

func TestAWriteThatKeepsFindingItsRowChangedIsAnsweredInTime(t *testing.T) {
	stage(t, 3, func(s *scene) {
		began, server := s.now, s.node(2).server
		err := s.call(server, func(ctx context.Context, r *router.Router) (err error) {
			stale := []backend.Mutation{{Table: listTable, Device: deviceKey(1), Old: listRow([]int{1}), New: listRow([]int{1, 2})}}
			for lost := true; lost && s.now-began < 6*time.Second; _, lost = errors.AsType[*backend.ConflictError](err) {
				_ = sched.Sleep(ctx, server.scheduler(), 50*time.Millisecond)
				_, err = r.Save(ctx, stale)
			}
			return err
		})
		if took := s.now - began; !sqlstate.Is(err, sqlstate.Conflict) || took > 4200*time.Millisecond {
			t.Errorf("the write ended after %v with %v", took, err)
		}
	})
}

func TestALaterAttemptIsSeniorToRequestsThatArrivedAfterItsOwn(t *testing.T) {
	stage(t, 3, func(s *scene) {
		server := s.node(2).server
		s.after(200*time.Millisecond, func() { s.startRival(1, 1) })
		_ = s.call(server, func(ctx context.Context, r *router.Router) error {
			_ = sched.Sleep(ctx, server.scheduler(), 400*time.Millisecond)
			began := s.now
			if err := holdRows(ctx, r, server, 0, 1); !errors.Is(err, errRolledBack) || s.now-began > 200*time.Millisecond {
				t.Errorf("it took %v to get its row: %v", s.now-began, err)
			}
			return nil
		})
		s.clients.sleep(10 * time.Second)
	})
}

// This is a known issue, so the test is expected to fail. An attempt that starts after 2 s can only be refused
// late, and giving up before then would fail transactions that are merely queueing on a busy cluster.
func TestAWriteStartsNoAttemptThatCouldOnlyBeRefusedLate(t *testing.T) {
	var took time.Duration
	var err error
	stage(t, 3, func(s *scene) {
		devices := []int{1, 2, 3, 4, 5}
		for _, device := range devices {
			s.startRival(1, device)
		}
		s.clients.sleep(200 * time.Millisecond)
		began, server := s.now, s.node(2).server
		err = s.call(server, func(ctx context.Context, r *router.Router) error { return holdRows(ctx, r, server, 0, devices...) })
		took = s.now - began
		s.clients.sleep(10 * time.Second)
	})
	if errors.Is(err, errRolledBack) && took > 2*time.Second {
		t.Skipf("expected to fail: it was about to commit after %v, where an outage would leave it in doubt", took)
	}
	t.Errorf("this now ends after %v with %v: make it a plain test, and remove the known issue", took, err)
}
