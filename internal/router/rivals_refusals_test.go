package router_test

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// correctionsAt overwrites one reading of the sensor a again and again. Each leaves a tombstone in a new layer, which reaches back over all earlier times.
func correctionsAt(second int) (statements []string) {
	for value := range 3 {
		statements = append(statements, fmt.Sprintf("INSERT INTO readings VALUES ('p', 'l', 'd', 'a', to_timestamp(%d), %d)", second, 7+value)+overwriting)
	}
	return statements
}

func TestCorrectionsOfOtherTimesDoNotRestartADelete(t *testing.T) {
	r := newRivalry(t)
	run(t, r.rival, "INSERT INTO readings VALUES ('p', 'l', 'other', 'a', 'epoch', 0)")
	r.meanwhile = correctionsAt(100)
	r.session.Must("DELETE FROM readings WHERE ts = (SELECT min(ts) FROM readings)")
	r.expect("a=9 t=0")
}

func TestARestartedDeleteReadsOnlyTheCorrectedDevices(t *testing.T) {
	r := newRivalry(t)
	run(t, r.rival, "CREATE TABLE doomed (plant text, line text, device text, sensor text, PRIMARY KEY (plant, line, device)); INSERT INTO doomed VALUES ('x', 'y', 'z', 'b')")
	// The condition would fail on the new device's reading.
	r.meanwhile = []string{correction("b", 1), "INSERT INTO readings VALUES ('p', 'l', 'other', 'b', 'epoch', 5)"}
	r.session.Must("DELETE FROM readings WHERE 1 / (value - 5) < 0 AND sensor IN (SELECT sensor FROM doomed)")
	r.expect("a=0 t=0 b=5")
}

func TestADeletedTimeIsFilledAgainBesideCorrectionsOfOtherTimes(t *testing.T) {
	r := newRivalry(t)
	run(t, r.rival, "DELETE FROM readings WHERE sensor = 'a'")
	r.meanwhile = correctionsAt(100)
	r.session.Must(correction("a", 1))
	r.expect("a=1 a=9 b=0 t=0")
}

func TestACorrectionThatAlsoAddsAReadingGivesWayOnlyToADelete(t *testing.T) {
	r := newRivalry(t)
	for _, step := range []struct{ meanwhile, code, want string }{
		{correction("a", 2), "", "a=1 b=0 c=1 t=0"},
		{"DELETE FROM readings WHERE sensor = 'a'", sqlstate.OutcomeUnknown, "b=0 t=0"},
	} {
		run(t, r.rival, "DELETE FROM readings WHERE sensor = 'a'", correction("a", 0))
		since := r.snapshot().Stamp
		run(t, r.rival, step.meanwhile)
		snapshot := r.snapshot()
		var readings []backend.Reading
		for _, sensor := range []string{"a", "c"} {
			readings = append(readings, backend.Reading{
				Table: snapshot.Catalog.Tables["readings"].ID, Device: keys.Device("p", "l", "d"), Sensor: sensor, Value: 1, Detail: &backend.Detail{Overwrites: true},
			})
		}
		_, err := r.WriteReadings(t.Context(), readings, backend.WriteOptions{Snapshot: &snapshot, Since: since})
		r.expectCode(err, step.code)
		r.expect(step.want)
		r.reset()
	}
}
