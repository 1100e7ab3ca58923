package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/memory"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

var sensorA = sensorID{readingsTable, deviceA, "s"}

// reclaim applies what a range finds to free, and returns the commands.
func reclaim(t *testing.T, r *Range, through, stamp topology.Stamp) (commands [][]byte) {
	t.Helper()
	check(t, r.EraseSensors(t.Context(), through, func(encoded []byte) error {
		commands = append(commands, encoded)
		if result := apply(r, stamp, encoded); result.Status != command.Done {
			return fmt.Errorf("a Reclaim answered %+v", result)
		}
		return nil
	}))
	return commands
}

func deleteWindow(r *Range, stamp topology.Stamp, id sensorID, window scan.Window) {
	r.Apply(stamp, tombstonesOf(r, id, stamp-1, math.MinInt64, window).Encode(nil))
}

// awaitDisk waits until Pebble's tables take less than some bytes.
func awaitDisk(t *testing.T, s *Store, most int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); s.db.Metrics().Total().TablesSize > most; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tables take %d bytes, and should take at most %d", s.db.Metrics().Total().TablesSize, most)
		}
	}
}

// settledDisk saves a range, compacts it all, and returns the size of Pebble's tables.
func settledDisk(t *testing.T, r *Range) int64 {
	check(t, errors.Join(save(r), r.store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	return r.store.db.Metrics().Total().TablesSize
}

func TestASensorWithNoReadingLeftLeavesMemoryAndCanComeBack(t *testing.T) {
	const count = 3000
	r, unpurged := newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
	old := steady(deviceA, epoch, count)
	backfill := command.EncodeBackfill(nil, command.Terms{Since: 1, Checked: 1}, steady(deviceA, epoch-count*5*second, count), nil)
	for _, each := range []*Range{r, unpurged} {
		appendReadings(each, 1, append(steady(deviceA, epoch, count), steady(deviceB, epoch, 10)...))
		each.Apply(2, backfill)
		deleteWindow(each, 3, sensorA, scan.Window{From: corrections.Earliest, To: old[count-1].Time})
		check(t, save(each))
	}
	if commands := reclaim(t, r, 2, 4); len(commands) > 0 {
		t.Fatal("a sensor was freed while snapshots from before its deletion were kept")
	}
	commands := reclaim(t, r, 3, 4)
	unpurged.Apply(4, commands[0])
	check(t, purgeAsBefore(r, 3))
	if left := len(archiveKeys(t, r, readingsTable)) + len(archiveKeys(t, r, keyspace.LayerTable(readingsTable))); r.Size().Sensors != 1 || left > 0 {
		t.Fatalf("%d sensors and %d blocks are left", r.Size().Sensors, left)
	}
	for _, each := range []*Range{r, unpurged} {
		if _, err := countFrom(each, 2, math.MinInt64); !errors.Is(err, ErrTooOld) {
			t.Errorf("a snapshot from before the deletion gave the error %v", err)
		}
		// A repeat of a write from before the deletion brings nothing back, and a new one may have the same times.
		each.Apply(5, command.EncodeWrite(nil, command.Terms{Since: 1}, old[:1000]))
		expectCount(t, each, 5, math.MinInt64, 10)
		each.Apply(6, command.EncodeWrite(nil, command.Terms{Since: 5}, steady(deviceA, epoch+1000*5*second, 2*count)))
		each.Apply(7, commands[0])
		check(t, save(each))
		expectCount(t, each, 7, math.MinInt64, 10+2*count)
		if hole := findHole(each); hole != nil {
			t.Errorf("the sensor has the hole %+v", hole)
		}
	}
}

func TestDecodedCorrectionsStayWithinTheirShareOfMemory(t *testing.T) {
	const limit = 16 << 20
	// The sensors are spread over many groups, or are all of one device.
	for _, devices := range []int{2000, 1} {
		s := must(Open(Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Memory: memory.New(limit)}))
		defer s.Close()
		r, doomed := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range), command.Deletion{Table: readingsTable}
		var readings []backend.Reading
		const sensors = 20_000
		for i := range sensors {
			device, sensor := keys.Device("p", "l", fmt.Sprintf("d%04d", i/(sensors/devices))), fmt.Sprint(i%(sensors/devices))
			for at := range int64(2) {
				readings = append(readings, backend.Reading{Table: readingsTable, Device: device, Sensor: sensor, Time: epoch + at})
			}
			doomed.Sensors = append(doomed.Sensors, command.SensorTombstones{
				Device: device, Sensor: sensor, Tombstones: []scan.Tombstone{{Window: scan.Window{From: corrections.Earliest, To: epoch}}},
			})
		}
		appendReadings(r, 1, readings)
		r.Apply(2, doomed.Encode(nil))
		expectCount(t, r, 1, math.MinInt64, 2*sensors)
		expectCount(t, r, 2, math.MinInt64, sensors)
		decoded := 0
		for _, e := range r.groups {
			if all := e.Corrections.Get(readingsTable, 0); all != nil {
				for _, column := range all.Sensors {
					decoded += len(column.BySlot)
				}
			}
		}
		if decoded*corrections.DecodedSensorBytes > limit*correctionsPercent/100 {
			t.Errorf("with %d devices, the corrections of %d sensors stay decoded", devices, decoded)
		}
	}
}

func TestDeletedAndExpiredTextsLeaveTheDisk(t *testing.T) {
	const count, kept = 8000, 300
	texts, firstKept := numberedTexts(count, func(i int) int { return i }), epoch+(count-kept)*5*second
	for i := range texts {
		texts[i] += strings.Repeat("x", 500)
	}
	for name, free := range map[string]func(*testing.T, *Range) (left []string){
		"some are deleted": func(t *testing.T, r *Range) []string {
			deleteWindow(r, 2, sensorA, scan.Window{From: epoch + 10*5*second, To: firstKept - 1})
			reclaim(t, r, 2, 3)
			expectTexts(t, r, 3, deviceA, 0, append(texts[:10:10], texts[count-kept:]...))
			return texts[count-kept:]
		},
		"all are deleted": func(t *testing.T, r *Range) []string {
			deleteWindow(r, 2, sensorA, scan.Window{From: epoch, To: epoch + count*5*second})
			reclaim(t, r, 2, 3)
			writeTexts(r, 3, deviceA, count-kept, texts[:kept])
			return texts[:kept]
		},
		"some expire": func(t *testing.T, r *Range) []string {
			expect(t, r, 3, command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: keyspace.Everything, Before: firstKept}, command.Done)
			return texts[count-kept:]
		},
		"the table is dropped": func(t *testing.T, r *Range) []string {
			expect(t, r, 3, command.Change{Kind: command.DropTable, Table: readingsTable}, command.Done)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newWhole(t, vfs.NewMem())
			writeTexts(r, 1, deviceA, 0, texts)
			before := settledDisk(t, r)
			left := free(t, r)
			check(t, save(r))
			awaitDisk(t, r.store, before/8)
			expectTexts(t, r, 3, deviceA, count-kept, left)
		})
	}
}

func TestADeletionUnderARetentionReachesBackToTheReadingsThatItHides(t *testing.T) {
	const day = 24 * 3600 * second
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, append(steady(deviceA, epoch, 1), steady(deviceA, epoch+10*day, 1)...))
	r.Apply(2, tombstonesOf(r, sensorA, 1, epoch+8*day, scan.Window{From: epoch + 10*day, To: epoch + 10*day}).Encode(nil))
	written := append(steady(deviceA, epoch, 1), steady(deviceA, epoch+5*day, 1)...)
	if skipped := apply(r, 3, command.EncodeWrite(nil, command.Terms{Since: 2}, written)).Skipped; len(skipped) != 1 || skipped[0] != 0 {
		t.Fatalf("of a repeat and a newer reading, %v were skipped", skipped)
	}
	expectCount(t, r, 3, math.MinInt64, 2)
}

// The tombstone starts at the retention's cutoff, as an earlier release made it.
func TestAnEarlierDeletionUnderARetentionMakesNoNewerReadingLate(t *testing.T) {
	const day = 24 * 3600 * second
	w := newWorld(t, 1)
	defer w.close()
	r := w.nodes[0].ranges[0]
	w.correct(sensorA, command.EncodeReadings(nil, append(steady(deviceA, epoch, 1), steady(deviceA, epoch+10*day, 1)...)))
	deletion := tombstonesOf(r, sensorA, w.stamp+1, epoch+8*day, scan.Window{From: epoch + 10*day, To: epoch + 10*day})
	deletion.Sensors[0].Tombstones[0].From, deletion.Sensors[0].Tombstones[0].Barred = epoch+8*day, 0
	w.correct(sensorA, deletion.Encode(nil))
	w.tend(r)
	now := w.stamp + 2
	if first, again := reclaim(t, r, now-1, now), reclaim(t, r, now, now+1); len(first) != 1 || len(again) > 0 {
		t.Errorf("the leader proposed %d commands, and then %d", len(first), len(again))
	}
	written := append(steady(deviceA, epoch, 1), steady(deviceA, epoch+5*day, 1)...)
	if skipped := apply(r, now+2, command.EncodeWrite(nil, command.Terms{Since: now + 1}, written)).Skipped; len(skipped) != 1 || skipped[0] != 0 {
		t.Fatalf("of a repeat and a newer reading, %v were skipped", skipped)
	}
	expectCount(t, r, now+2, math.MinInt64, 2)
}

// scatteredRange has a sensor with as many deleted runs as it may, and then three readings.
func scatteredRange(t *testing.T) *Range {
	r, named := newWhole(t, vfs.NewMem()), command.SensorTombstones{Device: deviceA, Sensor: "s"}
	appendReadings(r, 1, steady(deviceA, epoch, 3))
	for left := int64(maxSensorTombstones); left > 0; left-- {
		named.Tombstones = append(named.Tombstones, scan.Tombstone{Window: scan.Window{From: epoch - 2*left*second, To: epoch - (2*left-1)*second}})
	}
	r.Apply(2, (&command.Deletion{Table: readingsTable, Sensors: []command.SensorTombstones{named}}).Encode(nil))
	return r
}

func TestASnapshotSendsALargeRowInParts(t *testing.T) {
	r, other := scatteredRange(t), newWhole(t, vfs.NewMem())
	outgoing, staged := r.Export(), other.store.Import(1, keyspace.Everything)
	defer outgoing.Close()
	for chunk, err := outgoing.Next(); !errors.Is(err, io.EOF); chunk, err = outgoing.Next() {
		if check(t, errors.Join(err, staged.Add(chunk))); len(chunk) > 2*chunks.Bytes {
			t.Fatalf("a chunk has %d bytes", len(chunk))
		}
	}
	other = staged.Install(nil, []statemachine.Range{other}, ignore).(*Range)
	row := func(r *Range) string {
		return string(must(r.getHidden(r.groups[0].SensorPrefix(keyspace.LayerTable(readingsTable), r.groups[0].Current().Names[0], "s"))))
	}
	if len(row(r)) < 4*chunks.Bytes || row(other) != row(r) {
		t.Fatalf("a row of %d bytes arrived with %d", len(row(r)), len(row(other)))
	}
}

func TestASensorsDeletedRunsAreBounded(t *testing.T) {
	r := scatteredRange(t)
	locate := func(window scan.Window) error {
		view := openAt(r, 3)
		defer view.Close()
		return view.Batches(func(b scan.Batch) error {
			_, err := b.Tombstones(readingsTable, 0, 0, []scan.Window{window}, math.MinInt64)
			return err
		})
	}
	one := scan.Window{From: epoch + 1, To: epoch + 5*second}
	if err := locate(one); !sqlstate.Is(err, sqlstate.PastLimit) {
		t.Fatalf("one run more gave %v", err)
	}
	check(t, locate(scan.Window{From: corrections.Earliest, To: epoch}))
	check(t, r.store.Expire(t.Context(), readingsTable, epoch-100*second))
	reclaim(t, r, 2, 3)
	check(t, locate(one))
}

func TestAReclaimIsBoundedByItsNamesToo(t *testing.T) {
	const sensors = 600
	r, long := newWhole(t, vfs.NewMem()), strings.Repeat("x", keys.MaxNameBytes)
	id := sensorID{readingsTable, keys.Device(long, long, long), ""}
	var readings []backend.Reading
	for i := range sensors {
		readings = append(readings, backend.Reading{Table: id.table, Device: id.device, Sensor: fmt.Sprintf("%0*d", keys.MaxNameBytes, i), Time: epoch})
	}
	appendReadings(r, 1, readings)
	for i, reading := range readings {
		id.sensor = reading.Sensor
		deleteWindow(r, topology.Stamp(2+i), id, scan.Window{From: corrections.Earliest, To: epoch})
	}
	for _, encoded := range reclaim(t, r, sensors+2, sensors+3) {
		if len(encoded) > 2*reclaimRowBytes {
			t.Errorf("a command has %d bytes", len(encoded))
		}
	}
	if left := r.Size().Sensors; left > 0 {
		t.Errorf("%d sensors are left", left)
	}
}

func TestAViewThatIsOpenAcrossAReclaimFailsRatherThanMissItsReadings(t *testing.T) {
	r, readings := newWhole(t, vfs.NewMem()), steady(deviceA, epoch, 10)
	id := sensorID{readingsTable, deviceA, readings[0].Sensor}
	appendReadings(r, 1, readings)
	appendReadings(r, 1, steady(deviceB, epoch, 2))
	r.Apply(2, tombstonesOf(r, sensorID{readingsTable, deviceB, id.sensor}, 1, math.MinInt64, scan.Window{From: epoch, To: epoch}).Encode(nil))
	view := must(r.Open(Read{Span: keys.Point(deviceA), Stamp: 2}))
	defer view.Close()
	r.store.corrections.SetLimit(0)
	r.Apply(3, tombstonesOf(r, id, 2, math.MinInt64, corrections.EveryTime).Encode(nil))
	check(t, r.EraseSensors(t.Context(), 3, func(encoded []byte) error {
		r.Apply(4, encoded)
		return nil
	}))
	check(t, save(r))
	var shown [1]scan.Summary
	err := view.Batches(func(b scan.Batch) error {
		return b.Summarize(readingsTable, 0, []int32{0}, scan.Window{From: epoch, To: readings[9].Time}, scan.NeedCount, shown[:])
	})
	if shown[0].Count != 10 && !errors.Is(err, ErrTooOld) {
		t.Errorf("the view shows %d of 10 readings, and %v", shown[0].Count, err)
	}
}
