package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/topology"
)

// staged returns the Stage of ten readings of deviceB.
func staged(id byte, number int) []byte {
	write := command.EncodeWrite(nil, command.Terms{}, steady(deviceB, epoch+int64(number)*50*second, 10))
	return (&command.Staging{ID: command.RequestID{id}, Device: deviceB, Number: number, Write: write}).Encode(nil)
}

func reveal(t *testing.T, r *Range, stamp topology.Stamp, id byte, count int, want command.Status) {
	t.Helper()
	if got := apply(r, stamp, (&command.Staging{ID: command.RequestID{id}, Device: deviceB, Number: count}).Encode(nil)); got.Status != want {
		t.Fatalf("at %d a Reveal answers %d, want %d", stamp, got.Status, want)
	}
}

func TestStagedWritesAppearAtOneStampWhereverTheirDeviceGoes(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	r.Apply(1, staged(1, 0))
	left, r := splitAt(r, deviceB)
	reveal(t, left, 2, 1, 3, command.OutOfSpan)
	r.Apply(2, staged(1, 1))
	r.Forget(2)
	r = reopen(t, fs, r)[1]
	reveal(t, r, 3, 1, 3, command.Expired)
	r.Apply(3, staged(1, 2))

	peer := must(openOn(vfs.NewMem(), "data"))
	defer peer.Close()
	for _, r := range []statemachine.Range{stage(t, r.Export(), peer, r.id, r.span).Install(nil, nil, ignore), r} {
		r := r.(*Range)
		reveal(t, r, 4, 1, 3, command.Done)
		r.Apply(5, staged(1, 0))
		reveal(t, r, 5, 1, 3, command.Done)
		expectCount(t, r, 3, epoch, 0)
		expectCount(t, r, 4, epoch, 30)
		expectCount(t, r, 5, epoch, 30)
	}
}

func TestARevealSaysIfAnyReadingWasLeftOut(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceB, epoch+45*second, 1))
	r.Apply(1, staged(1, 0))
	r.Apply(1, staged(1, 1))
	reveal(t, r, 2, 1, 2, command.Unfinished)
	expectCount(t, r, 2, epoch, 11)
}

// Otherwise the readings that were taken out would be late when they are sent again.
func TestASensorThatOneStageHadNoRoomForGetsNothingFromTheOthers(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	r.Apply(1, staged(1, 0))
	r.Apply(1, must(command.FilterStage(staged(1, 1), func(command.Offer) bool { return false })))
	r.Apply(1, staged(1, 2))
	reveal(t, r, 2, 1, 3, command.Unfinished)
	if result := appendReadings(r, 3, steady(deviceB, epoch, 30)); len(result.Skipped) > 0 {
		t.Errorf("%d readings were skipped", len(result.Skipped))
	}
	expectCount(t, r, 3, epoch, 30)
}

// A backfill's later chunks of a sensor have no check of their own.
func TestAStageThatContinuesASkippedOneIsNotApplied(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceB, epoch, 1))
	next := must(command.DecodeStaging(staged(1, 1)))
	next.Continues = true
	r.Apply(2, staged(1, 0))
	r.Apply(2, next.Encode(nil))
	reveal(t, r, 3, 1, 2, command.Unfinished)
	expectCount(t, r, 3, epoch, 10)
}

func TestAbandonedStagesExpire(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	r.Apply(1, staged(1, 0))
	check(t, save(r))
	reveal(t, r, 2+command.StageLifetime, 1, 1, command.Expired)
	r.Forget(2 + command.StageLifetime)
	check(t, save(r))
	if rows := keysOnDisk(r.store, keyspace.KindRow); rows > 0 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestAbandonedStagesOfAnIdleRangeFreeTheirDisk(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	s, write := r.store, command.EncodeWrite(nil, command.Terms{}, steady(deviceB, epoch, 50_000))
	for number := range 4*disk.LeastFreedBytes/len(write) + 1 {
		r.Apply(1, (&command.Staging{Device: deviceB, Number: number, Write: write}).Encode(nil))
	}
	check(t, errors.Join(save(r), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	// sweep does what the range's leader does, and returns how many commands that takes.
	sweep := func(now topology.Stamp) (commands int) {
		check(t, r.ExpireStages(now, func(encoded []byte) error {
			if commands++; apply(r, now, encoded).Status != command.Done {
				t.Error("the command has failed")
			}
			r.Forget(now)
			return save(r)
		}))
		return commands
	}
	if !r.Staged() || sweep(command.StageLifetime) != 0 || sweep(2+command.StageLifetime) != 1 || sweep(3+command.StageLifetime) != 0 {
		t.Fatal("the range was not written just once, when its Stages had expired")
	}
	// Without a compaction this would never end.
	for s.db.Metrics().Total().TablesSize > disk.LeastFreedBytes {
		time.Sleep(10 * time.Millisecond)
	}
}
