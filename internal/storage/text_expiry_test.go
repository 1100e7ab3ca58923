package storage

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// textOf returns the text that a code stands for in the only sensor of a range.
func textOf(r *Range, stamp topology.Stamp, code float64) (text string, err error) {
	view := openAt(r, stamp)
	defer view.Close()
	err = view.Batches(func(b scan.Batch) error {
		if err := b.Summarize(readingsTable, 0, []int32{0}, scan.Window{From: epoch + 1000*second, To: allTime.To}, scan.NeedLast, make([]scan.Summary, 1)); err != nil {
			return err
		}
		texts, err := b.Texts(readingsTable, 0, 0, []float64{code}, nil)
		if err == nil {
			text = texts[0]
		}
		return err
	})
	return text, err
}

// Until the next save, each old dictionary leaves an empty chain, whose key may lie inside a new one.
func TestAForgottenTextSensorThatComesBackShowsItsNewTexts(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	var long []string
	for i := range 12 {
		long = append(long, fmt.Sprint(i, strings.Repeat(".", 500)))
	}
	writeTexts(r, 1, deviceA, 0, long)
	check(t, save(r))
	r.Apply(2, (&command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: keyspace.Everything, Before: epoch + 1000*second}).Encode(nil))
	states := numberedTexts(12, func(i int) int { return i })
	writeTexts(r, 3, deviceA, 1000, states)
	for code, want := range states {
		if got, err := textOf(r, 3, float64(code)); got != want || err != nil {
			t.Fatalf("code %d stands for %q: %v", code, got, err)
		}
	}
}

func TestANumberThatIsReadAsTextFailsOnlyThatRead(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 10))
	if _, err := textOf(r, 1, 7); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("the read gives %v", err)
	}
	check(t, r.store.Err())
	check(t, save(r))
}

type textPoint struct {
	time int64
	text string
}

// textHistory changes a range's text sensors at random, and keeps what each should hold.
type textHistory struct {
	*testing.T
	random      *rand.Rand
	r           *Range
	model       map[sensorID][]textPoint
	now, cutoff int64
	stamp       topology.Stamp
}

// add makes a reading, and puts it in the model.
func (h *textHistory) add(id sensorID, time int64, padding int) backend.Reading {
	text := fmt.Sprint(h.random.IntN(1<<h.random.IntN(9))) + strings.Repeat(".", padding)
	h.model[id] = append(h.model[id], textPoint{time, text})
	return backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: time, Detail: &backend.Detail{Text: text, IsText: true}}
}

func (h *textHistory) mustSaveAll(encoded []byte) {
	if result := apply(h.r, h.stamp, encoded); result.Status != command.Done || len(result.Skipped) > 0 {
		h.Fatalf("at %d a write gives %+v", h.stamp, result)
	}
}

func (h *textHistory) write(id sensorID, padding int) {
	at := h.now
	if held := h.model[id]; len(held) > 0 && h.random.IntN(2) == 0 {
		at = held[len(held)-1].time
	}
	var readings []backend.Reading
	for range 1 << h.random.IntN(9) {
		at += 20*second + h.random.Int64N(1000)
		readings = append(readings, h.add(id, at, padding))
	}
	h.now = max(h.now, at)
	h.mustSaveAll(command.EncodeWrite(nil, command.Terms{Since: h.stamp - 1}, readings))
}

func (h *textHistory) backfill(id sensorID, padding int) {
	held := h.model[id]
	at := held[h.random.IntN(len(held))].time
	var readings []backend.Reading
	for range 1 << h.random.IntN(9) {
		at += 7*second + h.random.Int64N(1000)
		if at < held[len(held)-1].time && !slices.ContainsFunc(held, func(p textPoint) bool { return p.time == at }) {
			readings = append(readings, h.add(id, at, padding))
		}
	}
	slices.SortFunc(h.model[id], func(a, b textPoint) int { return int(a.time - b.time) })
	if len(readings) > 0 {
		h.mustSaveAll(command.EncodeBackfill(nil, command.Terms{Since: h.stamp - 1, Checked: h.stamp - 1}, readings, nil))
	}
}

func (h *textHistory) step() {
	h.stamp++
	id := sensorID{readingsTable, keys.Device("p", "l", fmt.Sprint(h.random.IntN(3))), fmt.Sprint("s", h.random.IntN(2))}
	held, padding := h.model[id], []int{0, 100, 1500, 5000}[h.random.IntN(4)]
	switch roll := h.random.IntN(94); {
	case roll < 45:
		h.write(id, padding)
	case roll < 55 && len(held) > 1:
		h.backfill(id, padding)
	case roll < 65 && len(held) > 0:
		i := h.random.IntN(len(held))
		j := min(len(held)-1, i+h.random.IntN(1<<h.random.IntN(11)))
		h.r.Apply(h.stamp, tombstonesOf(h.r, id, h.stamp-1, h.cutoff, scan.Window{From: held[i].time, To: held[j].time}).Encode(nil))
		h.model[id] = slices.Delete(held, i, j+1)
	case roll < 78:
		h.cutoff += h.random.Int64N(max(1, h.now-h.cutoff))
		if h.random.IntN(2) == 0 {
			check(h, h.r.store.Expire(h.Context(), readingsTable, h.cutoff))
		}
		h.r.Apply(h.stamp, (&command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: keyspace.Everything, Before: h.cutoff}).Encode(nil))
		for id, held := range h.model {
			h.model[id] = slices.DeleteFunc(held, func(p textPoint) bool { return p.time < h.cutoff })
		}
	case roll < 82:
		check(h, save(h.r))
	case roll < 88:
		h.r.Forget(h.stamp - 1)
		reclaim(h.T, h.r, h.stamp-1, h.stamp)
		check(h, h.r.EraseTexts(h.Context(), h.stamp-1, func(encoded []byte) error {
			// A write may use a text again just before either command.
			h.stamp++
			h.write(id, padding)
			h.mustSaveAll(encoded)
			return nil
		}))
		check(h, purgeAsBefore(h.r, h.stamp-1))
	case roll < 92:
		left, right := splitAt(h.r, keys.Device("p", "l", "1"))
		h.r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	default:
		check(h, save(h.r))
		h.r = (&sealedRange{Range: h.r, t: h}).restart()[0]
	}
}

// verify counts every sensor's readings, and looks up some of their texts in no order.
func (h *textHistory) verify() {
	unseen := 0
	for _, held := range h.model {
		unseen += len(held)
	}
	view := openAt(h.r, h.stamp)
	defer view.Close()
	check(h, view.Batches(func(b scan.Batch) error {
		for sensor, name := range b.Sensors(readingsTable) {
			for _, device := range allDevices(b) {
				want := h.model[sensorID{readingsTable, deviceOf(b, device), name}]
				var times []int64
				var codes []float64
				check(h, b.Readings(readingsTable, sensor, device, scan.Window{From: h.cutoff, To: allTime.To}, false, func(t []int64, c []float64) bool {
					times, codes = append(times, t...), append(codes, c...)
					return true
				}))
				if unseen -= len(times); len(times) != len(want) {
					return fmt.Errorf("at %d a sensor has %d of %d readings", h.stamp, len(times), len(want))
				}
				for range min(10, len(times)) {
					i := h.random.IntN(len(times))
					if got, err := b.Texts(readingsTable, sensor, device, codes[i:i+1], nil); err != nil || want[i] != (textPoint{times[i], got[0]}) {
						return errors.Join(fmt.Errorf("at %d a reading is not as it was written", h.stamp), err)
					}
				}
			}
		}
		return nil
	}))
	if unseen != 0 {
		h.Fatalf("at %d, %d readings are missing", h.stamp, unseen)
	}
}

func TestRandomTextsOutlastCorrectionsAndExpiry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h := textHistory{
			T: t, random: rand.New(rand.NewPCG(seed, 0)), r: newWhole(t, vfs.NewCrashableMem()),
			model: map[sensorID][]textPoint{}, now: epoch, cutoff: epoch - 1, stamp: 1,
		}
		for range 400 {
			h.step()
			h.verify()
		}
	}
}

func TestRandomTextsOutlastTheirSensorsLeavingMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := newSealedRange(t)
		h := textHistory{T: t, random: rand.New(rand.NewPCG(seed, 0)), r: r.Range, model: map[sensorID][]textPoint{}, now: epoch, cutoff: epoch - 1, stamp: 1}
		for range 300 {
			if h.step(); h.random.IntN(4) == 0 {
				r.Range, r.stamp = h.r, h.stamp
				r.sealAll()
				r.do(command.Eviction{Span: r.span, Since: math.MaxInt64, ToDisk: true}.Encode(nil))
				h.stamp = r.stamp
			}
			h.verify()
		}
	}
}
