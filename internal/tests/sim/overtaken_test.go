package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router"
	"shoal/internal/router/protocol"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// amend changes device 1's corrected sensor from one time to another, in one of the corrector's ways.
func (s *scene) amend(through topology.NodeID, kind string, from, to int64) error {
	doomed := []backend.Deletion{{Device: deviceKey(1), Sensor: sensorNames()[0], Windows: []scan.Window{{From: from, To: to}}}}
	var readings []backend.Reading
	for time := from; time <= to; time++ {
		readings = append(readings, backend.Reading{Table: correctedTable, Device: deviceKey(1), Sensor: sensorNames()[0], Time: time})
	}
	return s.call(s.node(through).server, func(ctx context.Context, r *router.Router) error {
		return (&corrector{simulation: s.simulation}).attempt(ctx, r, kind, doomed, readings)
	})
}

func (s *scene) mustAmend(kind string, from, to int64) {
	if err := s.amend(1, kind, from, to); err != nil {
		s.failf("a client that %s %d to %d got: %v", kind, from, to, err)
	}
}

// overtake has node 4 send the times 5 and 6, pauses it at its first command, and lets it go on after meanwhile.
// That command is either lost, which leaves it in doubt, or was not sent.
func (s *scene) overtake(kind string, lost bool, meanwhile func()) (err error) {
	s.place(1, 1, 2, 3)
	s.mustAmend("writes", 1, 3)
	if kind == "deletes" {
		s.mustAmend("writes", 5, 6)
	}
	s.mustAmend("writes", 100, 100)
	if kind == "writes" {
		s.mustAmend("deletes", 100, 100)
	}
	var resume func()
	pauses := func(message []byte) bool {
		if resume != nil || protocol.Kind(message[0]) != protocol.KindWrite {
			return false
		}
		resume = s.pauseNode(s.node(4))
		return true
	}
	if lost {
		s.loseMessage = pauses
	} else {
		s.refuseMessage = func(message []byte) error {
			if pauses(message) {
				return errUnreachable
			}
			return nil
		}
	}
	ended := false
	s.clients.Go(func() { err, ended = s.amend(4, kind, 5, 6), true })
	for resume == nil {
		s.clients.sleep(time.Millisecond)
	}
	meanwhile()
	for resume(); !ended; {
		s.clients.sleep(time.Millisecond)
	}
	return err
}

func (s *scene) expectAmended(want string) {
	var times []int64
	err := s.call(s.node(1).server, func(ctx context.Context, r *router.Router) error {
		snapshot, err := r.Snapshot(ctx)
		if err != nil {
			return err
		}
		_, err = r.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: []byte(correctedQuestion)}, func(part []byte) error {
			for in := wire.NewReader(part[min(len(part), 2):]); in.Len() > 0; in.Float() {
				times = append(times, in.Int())
			}
			return nil
		})
		return err
	})
	if got := fmt.Sprint(times); err != nil || got != want {
		s.failf("the sensor has %s (%v), want %s", got, err, want)
	}
}

func TestAPausedWriteBringsNoDeletedReadingsBack(t *testing.T) {
	for kind, want := range map[string]string{"writes": "[1 2 3]", "backfills": "[1 2 3 100]"} {
		t.Run(kind, func(t *testing.T) {
			stage(t, 4, func(s *scene) {
				err := s.overtake(kind, false, func() {
					s.mustAmend(kind, 5, 6)
					s.mustAmend("deletes", 5, 6)
				})
				s.expectAmended(want)
				if !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
					s.failf("the paused request got %v", err)
				}
			}, func(s *setup) { s.keepers = 1 })
		})
	}
}

func TestARepeatedWriteIsSavedBesideADeletionOfOtherTimes(t *testing.T) {
	stage(t, 4, func(s *scene) {
		if err := s.overtake("writes", true, func() { s.mustAmend("deletes", 1, 1) }); err != nil {
			s.failf("the write got %v", err)
		}
		s.expectAmended("[2 3 5 6]")
	}, func(s *setup) { s.keepers = 1 })
}

func TestALaterBatchBringsNoDeletedReadingsBack(t *testing.T) {
	for kind, want := range map[string]string{"writes": "[1 2]", "backfills": "[1 2 100]"} {
		t.Run(kind, func(t *testing.T) {
			stage(t, 4, func(s *scene) {
				s.place(1, 1, 2, 3)
				var stream backend.ReadingStream
				send := func(time int64) error {
					return s.call(s.node(4).server, func(ctx context.Context, r *router.Router) error {
						if stream == nil && kind == "writes" {
							stream = r.StreamReadings(backend.WriteOptions{})
						} else if stream == nil {
							stream = r.BackfillReadings(backend.WriteOptions{})
						}
						_, err := stream.Write(ctx, []backend.Reading{{Table: correctedTable, Device: deviceKey(1), Sensor: sensorNames()[0], Time: time}})
						return cmp.Or(err, stream.Finish(ctx))
					})
				}
				if kind == "backfills" {
					s.mustAmend("writes", 100, 100)
				}
				if err := cmp.Or(send(1), send(2)); err != nil {
					s.failf("the first batches got %v", err)
				}
				s.mustAmend(kind, 5, 5)
				s.mustAmend("deletes", 5, 5)
				if err := send(5); !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
					s.failf("the overtaken batch got %v", err)
				}
				s.expectAmended(want)
			}, func(s *setup) { s.keepers = 1 })
		})
	}
}

func TestNoChangeOfReadingsIsAcknowledgedBehindALock(t *testing.T) {
	for _, kind := range []string{"writes", "backfills", "deletes"} {
		t.Run(kind, func(t *testing.T) {
			stage(t, 4, func(s *scene) {
				err := s.overtake(kind, false, func() {
					lock := func(next *catalog.Catalog) {
						next.SetPending(lockHolder, &catalog.Pending{Locked: []catalog.TableID{correctedTable}})
					}
					if err := s.editCatalog(s.node(1).server, lock); err != nil {
						s.failf("the lock got %v", err)
					}
				})
				if !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
					s.failf("the paused request got %v", err)
				}
			}, func(s *setup) { s.keepers = 1 })
		})
	}
}
