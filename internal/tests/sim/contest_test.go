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
	"shoal/internal/router/sched"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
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
	}}, backend.Author{})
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
				_, err = r.Save(ctx, stale, backend.Author{})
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

// This is a known issue, so the test is expected to fail. The write waits out some rivals, and its node is cut off just as it holds its rows.
// An attempt that starts after 2 s can only be refused late, and giving up before then would fail writes that are merely queueing on a healthy cluster.
func TestAWriteStartsNoAttemptThatCouldOnlyBeRefusedLate(t *testing.T) {
	var longest time.Duration
	for rivals := 2; rivals <= 5; rivals++ {
		stage(t, 3, func(s *scene) {
			s.place(1, 1, 2, 3)
			var rows []backend.Mutation
			for device := 1; device <= rivals; device++ {
				s.startRival(1, device)
				rows = append(rows, backend.Mutation{Table: listTable, Device: deviceKey(device), New: listRow([]int{0})})
			}
			s.clients.sleep(200 * time.Millisecond)
			began, heal := s.now, func() {}
			err := s.call(s.node(1).server, func(ctx context.Context, r *router.Router) error {
				_, err := r.SaveAfter(ctx, rows, backend.Prelude{Step: func() error {
					s.after(0, func() { heal = s.isolate(s.node(1)) })
					return nil
				}}, backend.Author{})
				return err
			})
			took := s.now - began
			if longest = max(longest, took); err == nil || took > 4500*time.Millisecond {
				t.Errorf("behind %d rivals, it ended after %v with %v", rivals, took, err)
			}
			heal()
			s.clients.sleep(10 * time.Second)
		})
	}
	if longest > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", longest)
	}
	t.Errorf("this now ends within %v: make it a plain test, and remove the known issue", longest)
}

func TestAWriteWaitsOutThreeSecondsOfRivals(t *testing.T) {
	stage(t, 3, func(s *scene) {
		devices := []int{1, 2, 3, 4, 5, 6}
		for _, device := range devices {
			s.startRival(1, device)
		}
		s.clients.sleep(200 * time.Millisecond)
		began, server := s.now, s.node(2).server
		err := s.call(server, func(ctx context.Context, r *router.Router) error { return holdRows(ctx, r, server, 0, devices...) })
		if took := s.now - began; !errors.Is(err, errRolledBack) || took < 3*time.Second {
			t.Errorf("the commit ended after %v with %v", took, err)
		}
		s.clients.sleep(10 * time.Second)
	})
}

// A statement draws from a sequence between stretches of computing, and each time its node's copy of the counter is stale.
func TestARequestMayWinOneContestAfterAnother(t *testing.T) {
	stage(t, 3, func(s *scene) {
		began, server := s.now, s.node(2).server
		err := s.call(server, func(ctx context.Context, r *router.Router) (err error) {
			for draws := 0; draws < 15 && err == nil; draws++ {
				_ = sched.Sleep(ctx, server.scheduler(), 600*time.Millisecond)
				err = increment(ctx, r, map[int]int{}, 1)
			}
			return err
		})
		if err != nil {
			t.Errorf("the request ended after %v with %v", s.now-began, err)
		}
	})
}

// increment adds to the counters of some devices as SQL does: it starts from what a snapshot had, and works its rows out again after each conflict.
func increment(ctx context.Context, r *router.Router, counters map[int]int, devices ...int) error {
	rows := make([]backend.Mutation, len(devices))
	expect := func(i, count int) {
		rows[i] = backend.Mutation{Table: listTable + 100, Device: deviceKey(devices[i]), RowKey: "counter", New: listRow([]int{count + 1})}
		if count > 0 {
			rows[i].Old = listRow([]int{count})
		}
	}
	for i, device := range devices {
		expect(i, counters[device])
	}
	for {
		err := r.Commit(ctx, rows)
		conflict, lost := errors.AsType[*backend.ConflictError](err)
		if !lost {
			for i := 0; i < len(devices) && err == nil; i++ {
				counters[devices[i]] = max(counters[devices[i]], listOf(rows[i].New)[0])
			}
			return err
		}
		for _, found := range conflict.Conflicts {
			expect(found.Mutation, listOf(found.Newest)[0])
		}
	}
}

// Eight clients, two on each node, each change two of four ranges' rows again and again. None sends a refused request again.
func TestContendingTransfersAllCommitInTime(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const nodes, accounts, clients, each = 4, 4, 8, 30
	for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond} {
		stage(t, nodes, func(s *scene) {
			s.splitAt(2, 3, 4)
			for i := range topology.NodeID(accounts) {
				s.place(int(i+1), i%3+1, (i+1)%3+1, (i+2)%3+1)
			}
			for _, n := range s.nodes {
				n.networkDelay = delay
			}
			counters, left := map[int]int{}, clients
			for nth := range clients {
				s.clients.Go(func() {
					for range each {
						began := s.now
						err := s.call(s.nodes[nth%nodes].server, func(ctx context.Context, r *router.Router) error {
							return increment(ctx, r, counters, nth%accounts+1, (nth+1)%accounts+1)
						})
						if err != nil {
							t.Errorf("with a delay of %v, a transfer ended after %v with %v", delay, s.now-began, err)
						}
					}
					left--
				})
			}
			for left > 0 {
				s.clients.sleep(time.Millisecond)
			}
			for device, count := range counters {
				if count != 2*clients*each/accounts {
					t.Errorf("with a delay of %v, row %d was changed %d times", delay, device, count)
				}
			}
		})
	}
}

// loseOnce has a request that is old enough to keep a place find a device's counter changed.
func (s *scene) loseOnce(through *server, device int) (conflict *backend.ConflictError) {
	stale := []backend.Mutation{{Table: listTable + 100, Device: deviceKey(device), RowKey: "counter", Old: listRow([]int{7}), New: listRow([]int{8})}}
	err := s.call(through, func(ctx context.Context, r *router.Router) error {
		_, _ = r.Save(ctx, stale, backend.Author{})
		_ = sched.Sleep(ctx, through.scheduler(), 250*time.Millisecond)
		_, err := r.Save(ctx, stale, backend.Author{})
		return err
	})
	conflict, _ = errors.AsType[*backend.ConflictError](err)
	return conflict
}

func TestARowIsKeptForASeniorUntilItGivesUpOrFallsSilent(t *testing.T) {
	for _, givesUp := range []bool{false, true} {
		stage(t, 3, func(s *scene) {
			senior, least, most := s.node(2).server, 300*time.Millisecond, 650*time.Millisecond
			if conflict := s.loseOnce(senior, 1); givesUp {
				senior.scheduler().Go(conflict.GiveUp)
				least, most = 0, 100*time.Millisecond
			}
			began := s.now
			err := s.call(s.node(3).server, func(ctx context.Context, r *router.Router) error { return increment(ctx, r, map[int]int{}, 1) })
			if took := s.now - began; err != nil || took < least || took > most {
				t.Errorf("if the senior gives up (%v), a junior ends after %v with %v", givesUp, took, err)
			}
		})
	}
}

// Its wait for its turn on its own node has made the request old, but has lost it no race.
func TestACommitRacesForItsRowBeforeItKeepsAPlace(t *testing.T) {
	stage(t, 3, func(s *scene) {
		senior := s.node(2).server
		_ = s.call(senior, func(ctx context.Context, r *router.Router) error {
			_ = backend.TimesheetOf(ctx).Contend()
			_ = sched.Sleep(ctx, senior.scheduler(), time.Second)
			_, err := r.Save(ctx, []backend.Mutation{{Table: listTable + 100, Device: deviceKey(1), RowKey: "counter", Old: listRow([]int{7})}}, backend.Author{})
			return err
		})
		began := s.now
		err := s.call(s.node(3).server, func(ctx context.Context, r *router.Router) error { return increment(ctx, r, map[int]int{}, 1) })
		if took := s.now - began; err != nil || took > 100*time.Millisecond {
			t.Errorf("a junior ends after %v with %v", took, err)
		}
	})
}

// All of a node's requests wait behind its change of a counter, whichever of them makes it.
func TestAnOldRequestDoesNotPassOthersAtASequencesCounter(t *testing.T) {
	stage(t, 3, func(s *scene) {
		stale := []backend.Mutation{{Table: catalog.SequenceTable, Device: keys.Global, RowKey: "counter", Old: listRow([]int{7}), New: listRow([]int{1})}}
		first, old := s.node(2).server, s.node(3).server
		var waited time.Duration
		done := false
		s.clients.Go(func() {
			_ = s.call(old, func(ctx context.Context, r *router.Router) error {
				_ = sched.Sleep(ctx, old.scheduler(), 3300*time.Millisecond)
				began, fresh := s.now, slices.Clone(stale)
				fresh[0].Old = nil
				if _, err := r.Save(ctx, fresh, backend.Author{}); err != nil {
					t.Error(err)
				}
				waited, done = s.now-began, true
				return nil
			})
		})
		s.clients.sleep(3 * time.Second)
		// This one takes a place, and lets it lapse.
		_ = s.call(first, func(ctx context.Context, r *router.Router) error {
			_, _ = r.Save(ctx, stale, backend.Author{})
			_ = sched.Sleep(ctx, first.scheduler(), 200*time.Millisecond)
			_, err := r.Save(ctx, stale, backend.Author{})
			return err
		})
		s.clients.sleep(3 * time.Second)
		if !done || waited < 200*time.Millisecond {
			t.Errorf("the old request waited %v behind a change that began before its own", waited)
		}
	})
}

func TestCommitsOfManyRowsKeepPlacesAndYieldToThem(t *testing.T) {
	for _, size := range []struct{ senior, junior int }{{900, 1}, {1, 900}} {
		stage(t, 3, func(s *scene) {
			inserts := func(count int) (rows []backend.Mutation) {
				for i := range count {
					rows = append(rows, backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(i), New: listRow([]int{1})})
				}
				return rows
			}
			senior, stale := s.node(2).server, inserts(size.senior)
			stale[0].Old = listRow([]int{7})
			_ = s.call(senior, func(ctx context.Context, r *router.Router) error {
				_, _ = r.Save(ctx, stale, backend.Author{})
				_ = sched.Sleep(ctx, senior.scheduler(), 250*time.Millisecond)
				_, err := r.Save(ctx, stale, backend.Author{})
				return err
			})
			began := s.now
			err := s.call(s.node(3).server, func(ctx context.Context, r *router.Router) error { return r.Commit(ctx, inserts(size.junior)) })
			if took := s.now - began; err != nil || took < 300*time.Millisecond {
				t.Errorf("behind a senior of %d rows, a junior of %d ends after %v with %v", size.senior, size.junior, took, err)
			}
		})
	}
}

// So it is when an UPDATE works its row out again with nextval.
func TestACommitKeepsItsPlaceAcrossAnotherOfItsRequest(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		for round := range 8 {
			err := d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
				row := backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(round), Old: listRow([]int{7}), New: listRow([]int{1})}
				for range 2 {
					_ = sched.Sleep(ctx, d.coordinator.server.scheduler(), 150*time.Millisecond)
					_, _ = r.Save(ctx, []backend.Mutation{row}, backend.Author{})
				}
				if _, err := r.Save(ctx, []backend.Mutation{{Table: listTable + 101, Device: deviceKey(5), RowKey: row.RowKey, New: row.New}}, backend.Author{}); err != nil {
					return err
				}
				began := d.now
				row.Old = nil
				_, err := r.Save(ctx, []backend.Mutation{row}, backend.Author{})
				if took := d.now - began; took > 200*time.Millisecond {
					t.Errorf("the commit waited %v behind its own place", took)
				}
				return err
			})
			if err != nil {
				t.Error(err)
			}
		}
	})
}

func TestALargeUpdateGetsPastABusyWriterOfOneOfItsRows(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	starved := false
	stage(t, 3, func(s *scene) {
		for _, n := range s.nodes {
			n.networkDelay = 10 * time.Millisecond
		}
		counters, stopAt, stopped := map[int]int{}, s.now+3*time.Second, false
		s.clients.Go(func() {
			for s.now < stopAt {
				s.expect("a small write", func() error {
					return s.call(s.node(s.rangeOf(1).Leader()).server, func(ctx context.Context, r *router.Router) error { return increment(ctx, r, counters, 1) })
				})
			}
			stopped = true
		})
		s.clients.sleep(200 * time.Millisecond)
		rows := make([]backend.Mutation, 2500)
		for i := range rows {
			rows[i] = backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(i), New: listRow([]int{0})}
		}
		busy := &rows[0]
		busy.RowKey = "counter"
		err := s.call(s.node(2).server, func(ctx context.Context, r *router.Router) error {
			for {
				err := r.Commit(ctx, rows)
				conflict, lost := errors.AsType[*backend.ConflictError](err)
				if !lost {
					return err
				}
				busy.Old = conflict.Conflicts[0].Newest
				busy.New = listRow([]int{listOf(busy.Old)[0] + 1})
			}
		})
		if starved = s.now >= stopAt; err != nil {
			t.Errorf("the large update ended with %v", err)
		}
		for !stopped {
			s.clients.sleep(10 * time.Millisecond)
		}
	})
	if starved {
		t.Error("it got through only once the writer had stopped")
	}
}

func TestALargeCommitKeepsItsRankAfterAConflict(t *testing.T) {
	t.Parallel()
	stage(t, 3, func(s *scene) {
		rows := []backend.Mutation{{Table: listTable, Device: deviceKey(1), Old: listRow([]int{7}), New: listRow([]int{1})}}
		for i := range 2500 {
			rows = append(rows, backend.Mutation{Table: listTable + 100, Device: deviceKey(2), RowKey: fmt.Sprint(i), New: listRow([]int{0})})
		}
		server := s.node(2).server
		_ = s.call(server, func(ctx context.Context, r *router.Router) error {
			if _, err := r.Save(ctx, rows, backend.Author{}); !errors.As(err, new(*backend.ConflictError)) {
				t.Errorf("the stale commit gave %v", err)
			}
			s.after(200*time.Millisecond, func() { s.startRival(1, 1) })
			_ = sched.Sleep(ctx, server.scheduler(), 400*time.Millisecond)
			began := s.now
			rows[0].Old = nil
			_, err := r.SaveAfter(ctx, rows, backend.Prelude{Step: func() error { return errRolledBack }}, backend.Author{})
			if !errors.Is(err, errRolledBack) || s.now-began > 200*time.Millisecond {
				t.Errorf("it took %v to get its rows from a junior: %v", s.now-began, err)
			}
			return nil
		})
		s.clients.sleep(10 * time.Second)
	})
}

func TestAWriteThatRivalsHavePutOffHasTimeForItsSteps(t *testing.T) {
	for rivals := 3; rivals <= 5; rivals++ {
		stageDoubt(t, func(d doubt) {
			distance{disk: 100 * time.Millisecond}.drift(d)
			var rows []backend.Mutation
			for _, device := range []int{2, 6, 3, 7, 8}[:rivals] {
				row := backend.Mutation{Table: listTable + 101, Device: deviceKey(device), New: listRow([]int{0})}
				rows = append(rows, row)
				d.clients.Go(func() {
					_ = d.call(d.bystander.server, func(ctx context.Context, r *router.Router) error {
						_, err := r.SaveAfter(ctx, []backend.Mutation{row}, backend.Prelude{Step: func() error {
							return errors.Join(sched.Sleep(ctx, d.bystander.server.scheduler(), time.Duration(rivals)*500*time.Millisecond), errRolledBack)
						}}, backend.Author{})
						return err
					})
				})
			}
			d.clients.sleep(300 * time.Millisecond)
			began := d.now
			if err := d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error { return r.Commit(ctx, rows) }); err != nil {
				t.Errorf("behind %d rivals, a commit ended after %v with %v", rivals, d.now-began, err)
			}
			d.clients.sleep(5 * time.Second)
		})
	}
}
