package router_test

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// saves writes a reading of the sensor a, as a post that may be a copy, and reports whether that was taken.
func (r *rivalry) saves(device string, at int64, options backend.WriteOptions) bool {
	r.t.Helper()
	now := r.snapshot()
	options.Undated = now.Now
	reading := backend.Reading{Device: keys.Device("p", "l", device), Table: now.Catalog.Tables["readings"].ID, Sensor: "a", Time: at, Value: 7}
	rejections, err := r.WriteReadings(r.t.Context(), []backend.Reading{reading}, options)
	r.expectCode(err, "")
	return len(rejections) == 0
}

func TestTheBarOfADeletionEndsAfterTenMinutes(t *testing.T) {
	const tenMinutes topology.Stamp = 600_000
	r := newRivalry(t)
	run(t, r.rival, "ALTER TABLE readings RESET (late_readings)")
	before := r.snapshot().Stamp
	run(t, r.rival, "DELETE FROM readings")
	after := r.snapshot().Stamp
	if command.DeletedFor != tenMinutes || r.saves("d", 0, backend.WriteOptions{Since: before + tenMinutes}) {
		t.Error("the reading is back within ten minutes")
	}
	if r.saves("d", 0, backend.WriteOptions{Since: after + 10*tenMinutes, HeldSince: before}) {
		t.Error("a reading that was held for longer is back")
	}
	if !r.saves("d", 0, backend.WriteOptions{Since: after + tenMinutes}) {
		t.Error("its time is still barred after ten minutes")
	}
}

func TestAHeldReadingThatWasTruncatedStaysAway(t *testing.T) {
	const newest = 5_000_000
	for name, removal := range map[string][]string{
		"alone":            {"TRUNCATE readings"},
		"twice":            {"TRUNCATE readings", correction("a", 1), "TRUNCATE readings", "TRUNCATE readings"},
		"deleted first":    {"DELETE FROM readings", "TRUNCATE readings"},
		"deleted widely":   {"DELETE FROM readings WHERE ts < '2100-01-01' AND device = 'e'", "TRUNCATE readings"},
		"in a transaction": {"BEGIN; TRUNCATE readings; TRUNCATE readings; ALTER TABLE readings SET (retention = '100 years'); COMMIT"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRivalry(t)
			held := backend.WriteOptions{HeldSince: r.snapshot().Stamp}
			r.saves("e", newest, held)
			run(t, r.rival, removal...)
			got := fmt.Sprint(r.saves("e", newest, held), r.saves("e", newest+1, held), r.saves("f", newest, backend.WriteOptions{HeldSince: r.snapshot().Stamp + 1}))
			if want := "false true true"; got != want {
				t.Errorf("the copy, a newer reading and one that was first sent afterwards are saved: %s, want %s", got, want)
			}
		})
	}
}

func TestAHeldReadingStaysAwayIfItWasHiddenAtATruncation(t *testing.T) {
	r := newRivalry(t)
	held := backend.WriteOptions{HeldSince: r.snapshot().Stamp}
	r.saves("e", 0, held)
	run(t, r.rival, "ALTER TABLE readings SET (retention = '1 day')", "TRUNCATE readings", "ALTER TABLE readings RESET (retention)")
	if r.saves("e", 0, held) {
		t.Error("the truncated reading is back")
	}
}

// stallingSender is there at the first look, and has left when its node goes on, at some later stamp.
type stallingSender struct {
	stall   func()
	hasLeft bool
}

func (s *stallingSender) Gone() bool {
	if s.hasLeft {
		return true
	}
	s.stall()
	s.hasLeft = true
	return false
}

// awaitStamp returns once the readings have been seen after a stamp.
func (r *rivalry) awaitStamp(stamp topology.Stamp) {
	r.cluster.Await(0, "t", fmt.Sprintf("SELECT shoal.stamp() > %d", stamp))
	r.expect("a=0 b=0 t=0")
}

func TestADeleteThatWasGivenUpAfterItsScanDeletesNothing(t *testing.T) {
	r := newRivalry(t)
	deadline := r.snapshot().Stamp + 1000
	r.session.Must(fmt.Sprintf("SELECT shoal.set_deadline(%d)", deadline))
	r.beforeChange = func() { r.awaitStamp(deadline) }
	if _, err := r.session.Run("DELETE FROM readings"); err == nil {
		t.Error("it went ahead")
	}
	r.expect("a=0 b=0 t=0")
}

func TestADeleteWhoseNodeStandsStillAfterItsLastCheckDeletesNothing(t *testing.T) {
	tier.Long(t)
	for name, lasts := range map[string]topology.Stamp{"its deadline": 1000, "its connection": 5000} {
		t.Run(name, func(t *testing.T) {
			r := newRivalry(t)
			now := r.snapshot()
			by := backend.Author{Sender: &stallingSender{stall: func() { r.awaitStamp(r.snapshot().Stamp + lasts) }}}
			if name == "its deadline" {
				by.Deadline = backend.Deadline(now.Stamp + lasts)
			}
			doomed := []backend.Deletion{{Device: keys.Device("p", "l", "d"), Sensor: "a", Windows: []scan.Window{{To: 10}}}}
			// Being large, it outlasts the stall.
			ctx := deadline.WithArrival(t.Context(), sched.New(), true)
			if err := r.DeleteReadings(ctx, now, now.Catalog.Tables["readings"].ID, doomed, by); err == nil {
				t.Error("it went ahead")
			}
			r.expect("a=0 b=0 t=0")
		})
	}
}

// savesBesideOverlappingStatus posts a late value and some long texts, and reports whether the value is saved.
// A Bad line takes its time between the post's check and its command.
func (r *rivalry) savesBesideOverlappingStatus(texts int) bool {
	run(r.t, r.rival, "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', to_timestamp(9), 0)")
	checked, device := r.snapshot(), keys.Device("p", "l", "d")
	run(r.t, r.rival, "INSERT INTO text_readings VALUES ('p', 'l', 'd', 'a.quality', to_timestamp(5), 'Bad')")
	table := checked.Catalog.Tables["readings"]
	readings := []backend.Reading{{Device: device, Table: table.ID, Sensor: "a", Time: 5_000_000, Value: 7}}
	for i := range texts {
		long := &backend.Detail{Text: fmt.Sprintf("%060000d", i), IsText: true}
		readings = append(readings, backend.Reading{Device: device, Table: table.Text, Sensor: "t", Time: int64(1 + i), Line: int32(1 + i), Detail: long})
	}
	// An overwrite has it checked before it is sent, as a backlog is.
	readings = append(readings, backend.Reading{Device: device, Table: table.ID, Sensor: "c", Line: int32(1 + texts), Detail: &backend.Detail{Overwrites: true}})
	_, err := r.WriteReadings(r.t.Context(), readings, backend.WriteOptions{WithStatuses: true, Snapshot: &checked})
	r.expectCode(err, "")
	var isSaved bool
	r.expectCode(r.rival.QueryRow(r.t.Context(), "SELECT count(*) > 0 FROM readings WHERE value = 7").Scan(&isSaved), "")
	return isSaved
}

func TestALateValueIsNotSavedBesideAStatusThatFollowedItsCheck(t *testing.T) {
	if newRivalry(t).savesBesideOverlappingStatus(0) {
		t.Error("it is saved")
	}
}

// This is a known issue, so the test is expected to fail.
func TestALongPostsLateValueIsNotSavedBesideAStatusThatFollowedItsCheck(t *testing.T) {
	if newRivalry(t).savesBesideOverlappingStatus(80) {
		t.Skip("expected to fail: it shows as Bad")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail.
func TestAHeldReadingThatWasTruncatedStaysAwayBeforeFinalizing(t *testing.T) {
	r := newRivalry(t, nodetest.Unfinalized)
	held := backend.WriteOptions{HeldSince: r.snapshot().Stamp}
	if run(t, r.rival, "TRUNCATE readings"); r.saves("d", 0, held) {
		t.Skip("expected to fail: the reading is back")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
