package storage

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestRangeThatLeftTheNodeLeavesItsMemory(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 100))
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	expectRows(t, r, 1, nil, 1)
	old := weak.Make(r.groups[0].Current().Tables()[0].Columns[0])

	staged := stage(t, r.Export(), r.store, 1, keyspace.Everything)
	check(t, await(func(done func(error)) { r = staged.Install(nil, []statemachine.Range{r}, done).(*Range) }))
	check(t, save(r))
	runtime.GC()
	if old.Value() != nil {
		t.Fatal("the readings of a replaced range are still in memory")
	}
	expectCount(t, r, 1, epoch, 100)
}

func forgetSensors(t *testing.T, r *Range, stamp topology.Stamp, before int64) {
	t.Helper()
	for _, span := range r.SmallSpans() {
		expect(t, r, stamp, command.Change{Kind: command.ForgetSensors, Span: span, Before: before}, command.Done)
	}
}

// settle lets a range drop what only stamps up to one need.
func settle(t *testing.T, r *Range, stamp topology.Stamp) {
	t.Helper()
	r.Forget(stamp)
	check(t, save(r))
	for range 2 * len(r.groups) {
		r.Forget(stamp)
	}
}

func devicesOf(r *Range) (count int) {
	for _, run := range r.DeviceRuns() {
		count += run.Devices
	}
	return count
}

func TestFleetWithChangingNamesStopsGrowing(t *testing.T) {
	const devices, count = 200, 10
	r, from := newWhole(t, vfs.NewMem()), epoch
	for round := range topology.Stamp(12) {
		from += 3600 * second
		for device := range devices {
			name := fmt.Sprint(device, "-", round)
			renamed := steady(keys.Device("p", "steady", fmt.Sprint(device)), from, count)
			for i := range renamed {
				renamed[i].Sensor = fmt.Sprint(round)
			}
			appendReadings(r, round+1, renamed)
			appendReadings(r, round+1, steady(keys.Device("p", "scattered", name), from, count))
			appendReadings(r, round+1, steady(keys.Device("p", fmt.Sprint("line", round), name), from, count))
		}
		forgetSensors(t, r, round+1, from)
		expectCount(t, r, round+1, from, 3*devices*count)
	}
	if size := r.Size(); size.Sensors != 3*devices || devicesOf(r) != 3*devices || len(r.groups) > 12 {
		t.Fatalf("%d groups hold %d devices and %d sensors", len(r.groups), devicesOf(r), size.Sensors)
	}
}

func TestDeviceStaysWhileAnySnapshotSeesItsRows(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	appendReadings(r, 1, append(steady(deviceA, epoch, 1), steady(deviceB, epoch, 1)...))
	expect(t, r, 1, change(command.Insert, command.Request{}, mutation(deviceA, 0, 1), mutation(deviceB, 0, 2)), command.Done)
	forgetSensors(t, r, 1, epoch+1)
	settle(t, r, 1)
	deletion := request(1, deviceB)
	expect(t, r, 3, change(command.Commit, deletion, mutation(deviceA, 1, 0)), command.Done)
	settle(t, r, 2)
	expectRows(t, r, 2, nil, 1, 2)

	settle(t, r, 3)
	r = reopen(t, fs, r)[0]
	if devicesOf(r) != 1 {
		t.Fatalf("%d devices are in memory, want 1", devicesOf(r))
	}
	expect(t, r, 4, change(command.Commit, deletion, mutation(deviceA, 1, 0)), command.Done)
	expect(t, r, 4, change(command.Commit, request(2, deviceA), mutation(deviceA, 0, 3)), command.Done)
	expectRows(t, r, 3, nil, 2)
	expectRows(t, r, 4, nil, 3, 2)
}

func TestSensorThatComesBackIsAlikeOnAllReplicas(t *testing.T) {
	const count = 3000
	cutoff := epoch + count*5*second
	source, behind := newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
	for _, r := range []*Range{source, behind} {
		appendReadings(r, 1, append(steady(deviceA, epoch, count), steady(deviceB, epoch, count+1)...))
		running := openAt(r, 1)
		forgetSensors(t, r, 2, cutoff)
		if got := must(countReadings(running)); got != 2*count+1 {
			t.Fatalf("a running scan saw %d readings", got)
		}
		running.Close()
		// The device that was forgotten takes expired readings again, and the other does not.
		late := appendReadings(r, 3, append(steady(deviceA, cutoff-500*second, count), steady(deviceB, cutoff-5*second, 1)...))
		if len(late.Skipped) != 1 || late.Skipped[0] != count {
			t.Fatalf("skipped %v", late.Skipped)
		}
	}
	appendReadings(source, 4, steady(deviceA, cutoff+(count-100)*5*second, count))
	r := stage(t, source.Export(), behind.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{behind}, ignore).(*Range)
	pull(t, r, source)
	expectCount(t, r, 4, cutoff, 2*count-100+1)
}
