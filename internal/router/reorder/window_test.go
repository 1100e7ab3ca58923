package reorder

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func held(t *testing.T, due time.Duration, readings ...backend.Reading) *write {
	w := &write{due: due, encoded: command.EncodeWrite(nil, command.Terms{Whole: true}, readings)}
	if err := w.decode(); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestWhatIsTakenMakesNothingThatWaitsLate(t *testing.T) {
	random, device := rand.New(rand.NewPCG(1, 2)), keys.Device("p", "l", "d")
	var q window
	saved := map[string]int64{}
	for now := range time.Duration(3000) {
		if now < 2000 {
			name := string(rune('a' + random.IntN(4)))
			at := max(saved[name]+1, 10*int64(now)-random.Int64N(100))
			q.add(held(t, now+20, backend.Reading{Device: device, Sensor: name, Time: at}, backend.Reading{Device: device, Sensor: name, Time: at + 1 + random.Int64N(30)}))
		}
		taken := q.take(now)
		for _, w := range taken {
			if r := w.readings[0]; r.Time < saved[r.Sensor] {
				t.Fatalf("%v comes after %d", r, saved[r.Sensor])
			}
		}
		for _, w := range taken {
			saved[w.readings[1].Sensor] = max(saved[w.readings[1].Sensor], w.readings[1].Time)
		}
		if q.firstDue() <= now {
			t.Fatalf("a write that is due stays at %d", now)
		}
	}
	if len(q.writes)+len(q.bySensor)+q.bytes != 0 {
		t.Errorf("%+v is left", q)
	}
}

func TestAnotherSensorsClockCutsNoWindowShort(t *testing.T) {
	device := keys.Device("p", "l", "d")
	var q window
	q.add(held(t, 1, backend.Reading{Device: device, Sensor: "ahead", Time: 1000}))
	q.add(held(t, 2, backend.Reading{Device: device, Sensor: "behind", Time: 1}))
	if taken := q.take(1); len(taken) != 1 {
		t.Errorf("%d writes left", len(taken))
	}
}

func TestAnUndatedWriteBarsNoDeletedTimesOfAnothersSensors(t *testing.T) {
	device := keys.Device("p", "l", "d")
	of := func(name string, arrived int64) *write {
		w := held(t, 0, backend.Reading{Device: device, Sensor: name, Time: 1})
		w.terms.Guard.Arrived = arrived
		return w
	}
	live, refill, rival := of("live", 7), of("deleted", 0), of("live", 0)
	if got := byTerms([]*write{live, refill}); !reflect.DeepEqual(got, [][]*write{{refill}, {live}}) {
		t.Errorf("the writes of two sensors form the groups %v", got)
	}
	if got := byTerms([]*write{live, rival}); len(got) != 1 {
		t.Errorf("the writes of one sensor form the groups %v", got)
	}
}

func TestOnlyTheReadingsThatDifferAboutAStatusAreLeftOut(t *testing.T) {
	device := keys.Device("p", "l", "d")
	line := func(at int64, hasValue bool, status string) *write {
		var readings []backend.Reading
		if hasValue {
			readings = append(readings, backend.Reading{Device: device, Table: 1, Sensor: "n", Time: at})
		}
		if status != "" {
			readings = append(readings, backend.Reading{Device: device, Table: 2, Sensor: "n.quality", Time: at, Detail: &backend.Detail{Text: status, IsText: true}})
		}
		w := held(t, 0, readings...)
		w.terms.Statuses = []command.StatusTable{{Values: 1, Statuses: 2}}
		return w
	}
	bad, bare, good, later, repeat := line(1, false, "Bad"), line(1, true, ""), line(1, true, "Good"), line(2, true, "Good"), line(2, true, "Good")
	wide := held(t, 0, backend.Reading{Device: device, Table: 1, Sensor: "m", Time: 1}, backend.Reading{Device: device, Table: 1, Sensor: "n", Time: 2},
		backend.Reading{Device: device, Table: 3, Sensor: "n", Time: 1})
	wide.terms.Statuses = []command.StatusTable{{Values: 1, Statuses: 2}, {Values: 3, Statuses: 4}}
	m := merge([]*write{bad, bare, later, good, repeat, wide})
	var got [][]int
	for _, reply := range m.split(protocol.WriteReply{Outcome: protocol.WriteApplied, Result: new(command.Result).Encode()}) {
		result, _ := command.DecodeResult(reply.Result)
		got = append(got, result.Held)
	}
	if fmt.Sprint(got) != "[[] [0] [] [0 1] [] [1]]" || m.request.Count != 7 {
		t.Errorf("%d readings are merged, and %v are held", m.request.Count, got)
	}
}

func TestAWriteUnderALeaseIsMergedUnlessThatIsAboutToEnd(t *testing.T) {
	leased := func(through topology.Stamp) *write {
		w := held(t, 0, backend.Reading{Device: keys.Device("p", "l", "d"), Sensor: "n", Time: 1})
		w.request.Floor, w.terms.Guard.Latest = 10_000, through
		return w
	}
	plain, ending, long, short := leased(0), leased(10_500), leased(18_000), leased(15_000)
	groups := byLeases([]*write{ending, plain, long, short})
	if !reflect.DeepEqual(groups, [][]*write{{plain, long, short}, {ending}}) || strictest(groups[0]).Guard.Latest != 15_000 {
		t.Errorf("they form the groups %v", groups)
	}
}
