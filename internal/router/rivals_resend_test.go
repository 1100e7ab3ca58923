package router_test

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// Had the DELETE come first, the write would have saved both its readings.
func TestADeleteFollowsAWriteThatMetItsReadingsAndAddedOthers(t *testing.T) {
	r := newRivalry(t)
	r.mayReject = true
	const added = ", ('p', 'l', 'd', 'c', 'epoch', 0)"
	for _, late := range []string{"store", "reject"} {
		writes := map[string]string{"'epoch', 0)" + added: "t=0", "'epoch', 1)" + added: "t=0", "'epoch', 0), ('p', 'l', 'other', 'c', 'epoch', 0)": "t=0 c=0"}
		if late == "reject" {
			writes["to_timestamp(-1), 0)"+added] = "t=0"
		}
		for write, want := range writes {
			run(t, r.rival, "ALTER TABLE readings SET (late_readings = '"+late+"')")
			r.meanwhile = []string{"INSERT INTO readings VALUES ('p', 'l', 'd', 'a', " + write}
			r.session.Must("DELETE FROM readings")
			r.expect(want)
			r.reset()
		}
	}
}

func TestADeleteLeavesWhatArrivesBesideRepeatsThatDoNotConcernIt(t *testing.T) {
	r := newRivalry(t)
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', "
	for _, late := range []string{"store", "reject"} {
		for want, writes := range map[string][]string{
			"a=1 b=0 t=0":     {insert + "'epoch', 0)", insert + "to_timestamp(1), 1)"},
			"a=2 b=0 t=0":     {insert + "to_timestamp(1), 2), ('p', 'l', 'd', 'b', 'epoch', 0)"},
			"a=1 a=2 b=0 t=0": {insert + "to_timestamp(1), 1)", insert + "to_timestamp(1), 1), ('p', 'l', 'd', 'a', to_timestamp(2), 2)"},
		} {
			run(t, r.rival, "ALTER TABLE readings SET (late_readings = '"+late+"')")
			r.meanwhile = writes
			r.session.Must("DELETE FROM readings WHERE sensor = 'a'")
			r.expect(want)
			r.reset()
		}
	}
}

func TestAReadingIsNotLateForOneThatWasDeletedBeforeItsWrite(t *testing.T) {
	r := newRivalry(t)
	run(t, r.rival, "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', to_timestamp(1), 0)", "DELETE FROM readings WHERE sensor = 'a' AND ts = 'epoch'")
	snapshot := r.snapshot()
	table, device := snapshot.Catalog.Tables["readings"].ID, keys.Device("p", "l", "d")
	r.meanwhile = []string{"DELETE FROM readings"}
	readings := []backend.Reading{{Table: table, Device: device, Sensor: "a", Value: 1}, {Table: table, Device: device, Sensor: "c", Value: 1}}
	if _, err := r.WriteReadings(t.Context(), readings, backend.WriteOptions{Snapshot: &snapshot}); err == nil {
		r.expect("a=1 c=1 t=0")
	} else {
		r.expectCode(err, sqlstate.OutcomeUnknown)
		r.expect("t=0")
	}
}

func TestALoneReadingIsNotLateForThoseThatWereDeletedDuringItsWrite(t *testing.T) {
	r := newRivalry(t)
	r.mayReject = true
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', "
	for _, c := range []struct{ before, meanwhile, want string }{
		{"SELECT", "DELETE FROM readings", "a=1 t=0 a=1"},
		// A reading that was deleted earlier stays out.
		{insert + "to_timestamp(1), 1)", "DELETE FROM readings WHERE ts < to_timestamp(3)", "a=3 t=0 a=1"},
	} {
		run(t, r.rival, insert+"to_timestamp(2), 0)", insert+"to_timestamp(3), 3)", c.before, "DELETE FROM readings WHERE value = 1")
		snapshot := r.snapshot()
		r.meanwhile = []string{c.meanwhile}
		between := backend.Reading{Table: snapshot.Catalog.Tables["readings"].ID, Device: keys.Device("p", "l", "d"), Sensor: "a", Time: 1e6, Value: 1}
		// An overwrite of another device has the request start with its check.
		other := between
		other.Device, other.Detail = keys.Device("p", "l", "other"), &backend.Detail{Overwrites: true}
		if _, err := r.WriteReadings(t.Context(), []backend.Reading{between, other}, backend.WriteOptions{Snapshot: &snapshot}); err != nil {
			t.Fatal(err)
		}
		r.expect(c.want)
		r.reset()
	}
}
