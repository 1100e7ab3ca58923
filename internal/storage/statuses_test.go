package storage

import (
	"fmt"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// Replicas differ in which sensors they have in memory, and must all hold the same devices.
func TestAValueThatIsNotNewerThanItsStatusesIsHeldWhereverThoseAre(t *testing.T) {
	const statusTable, sensors = readingsTable + 1, 1500
	terms := command.Terms{Whole: true, Notes: true, Statuses: []command.StatusTable{{Values: readingsTable, Statuses: statusTable}}}
	device := keys.Device("p", "l", "d")
	for _, state := range []string{"in memory", "restarted", "idle"} {
		r := newSealedRange(t)
		for i := range sensors {
			status := backend.Reading{Device: device, Table: statusTable, Sensor: fmt.Sprint(i, ".quality"), Time: epoch, Detail: &backend.Detail{Text: "Bad", IsText: true}}
			r.do(command.EncodeWrite(nil, command.Terms{Since: r.stamp}, []backend.Reading{status}))
		}
		if r.sealAll(); state == "idle" {
			r.evict(1 << 20)
		}
		if check(t, save(r.Range)); state != "in memory" {
			r.restart()
		}
		if isIdle := r.Size().Sensors == 0; isIdle != (state == "idle") {
			t.Fatalf("%s: %d sensors are in memory", state, r.Size().Sensors)
		}
		for _, each := range []struct {
			sensor string
			time   int64
			held   []int
		}{{"1", epoch, []int{0}}, {"2", epoch - 1, []int{0}}, {"3", epoch + 1, nil}, {"3", epoch, nil}, {"other", epoch, nil}} {
			r.stamp++
			terms.Since = r.stamp - 1
			value := backend.Reading{Device: device, Table: readingsTable, Sensor: each.sensor, Time: each.time}
			if got := apply(r.Range, r.stamp, command.EncodeWrite(nil, terms, []backend.Reading{value})); !slices.Equal(got.Held, each.held) {
				t.Errorf("%s: %+v gave %+v", state, each, got)
			}
		}
	}
}

func TestAStatusThatIsNotNewerThanItsValuesIsHeld(t *testing.T) {
	const statusTable = readingsTable + 1
	r, device := newSealedRange(t), keys.Device("p", "l", "d")
	r.do(command.EncodeWrite(nil, command.Terms{Since: r.stamp}, []backend.Reading{{Device: device, Table: readingsTable, Sensor: "n", Time: epoch}}))
	for _, each := range []struct {
		time int64
		held []int
	}{{epoch, []int{0}}, {epoch - 1, []int{0}}, {epoch + 1, nil}, {epoch, nil}} {
		terms := command.Terms{Since: r.stamp, Whole: true, Notes: true, Statuses: []command.StatusTable{{Values: readingsTable, Statuses: statusTable}}}
		status := backend.Reading{Device: device, Table: statusTable, Sensor: "n.quality", Time: each.time, Detail: &backend.Detail{Text: "Bad", IsText: true}}
		r.stamp++
		if got := apply(r.Range, r.stamp, command.EncodeWrite(nil, terms, []backend.Reading{status})); !slices.Equal(got.Held, each.held) {
			t.Errorf("%+v gave %+v", each, got)
		}
	}
}

func TestABackfillIsHeldIfAStatusHasTakenItsTimeSinceItsCheck(t *testing.T) {
	const statusTable, none = readingsTable + 1, 0
	device := keys.Device("p", "l", "d")
	value := func(at int64) []backend.Reading {
		return []backend.Reading{{Device: device, Table: readingsTable, Sensor: "n", Time: epoch + at}}
	}
	status := func(at int64) []backend.Reading {
		return []backend.Reading{{Device: device, Table: statusTable, Sensor: "n.quality", Time: epoch + at, Detail: &backend.Detail{Text: "Bad", IsText: true}}}
	}
	// The backfill has the time 5. The partner has a reading before its check, and gains one afterwards.
	for _, each := range []struct {
		before, since int64
		isHeld        bool
	}{{none, 5, true}, {2, 5, true}, {7, 5, true}, {none, none, false}, {2, 3, false}, {7, none, false}, {7, 8, false}, {7, 4, false}, {5, none, false}} {
		for _, roles := range [][2]func(int64) []backend.Reading{{value, status}, {status, value}} {
			r, own, partner := newSealedRange(t), roles[0], roles[1]
			r.do(command.EncodeWrite(nil, command.Terms{Since: r.stamp}, own(9)))
			if each.before != none {
				r.do(command.EncodeWrite(nil, command.Terms{Since: r.stamp}, partner(each.before)))
			}
			r.stamp++
			terms := command.Terms{Since: r.stamp, Checked: r.stamp, Whole: true, Notes: true, Statuses: []command.StatusTable{{Values: readingsTable, Statuses: statusTable}}}
			if p := partner(5)[0]; each.before >= 5 {
				terms.Partners = []command.Partner{{Device: device, Table: p.Table, Sensor: p.Sensor, Through: p.Time}}
			}
			if each.since > each.before {
				r.do(command.EncodeWrite(nil, command.Terms{Since: r.stamp}, partner(each.since)))
			} else if each.since != none {
				r.do(command.EncodeBackfill(nil, command.Terms{Since: r.stamp, Checked: r.stamp, Whole: true}, partner(each.since), nil))
			}
			// Every replica must say the same after a power cut.
			check(t, save(r.Range))
			r.restart()
			if got := apply(r.Range, r.stamp+1, command.EncodeBackfill(nil, terms, own(5), nil)); len(got.Held) > 0 != each.isHeld {
				t.Errorf("%+v of %s gave %+v", each, partner(0)[0].Sensor, got)
			}
		}
	}
}
