package storage

import (
	"math"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
)

// eraseDeviceOnOneReplica has sensorA expire, and only one replica drop its device.
func (w *world) eraseDeviceOnOneReplica() {
	r := w.nodes[0].ranges[0]
	w.cutoff = epoch + 100*second
	w.correct(sensorA, (&command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: r.span, Before: w.cutoff}).Encode(nil))
	w.stamp++
	for range 3 {
		check(w.t, save(r))
		r.Forget(w.stamp)
	}
	if r.groups.Holding(deviceA) != nil || w.nodes[1].ranges[0].groups.Holding(deviceA) == nil {
		w.t.Fatal("the replicas have the same devices")
	}
}

// worldWithFlattenedSensor has old readings of sensorA, and newer ones of deviceB.
func worldWithFlattenedSensor(t *testing.T) (scheduledWorld, *Range) {
	w := sealedWorld(t, 3)
	r := w.nodes[0].ranges[0]
	w.correct(sensorA, command.EncodeBackfill(nil, command.Terms{Since: w.stamp, Checked: w.stamp}, steady(deviceA, epoch-second, 1), steady(deviceB, epoch+200*second, 2)))
	w.tend(r)
	w.stamp++
	w.proposeSealing(must(r.WriteFlattened(t.Context(), r.NextFlattens(math.MaxInt64 - 1)[0], w.stamp, w.output())))
	w.stamp++
	return scheduledWorld{world: w}, r
}

// expiredDeletion returns a Delete of sensorA and of deviceB's sensor, after only the first replica has dropped deviceA.
func expiredDeletion(t *testing.T) (scheduledWorld, *command.Deletion) {
	w, r := worldWithFlattenedSensor(t)
	doomed := scan.Window{From: epoch, To: epoch + 300*second}
	d := tombstonesOf(r, sensorA, w.stamp, w.cutoff, doomed)
	d.Sensors = append(d.Sensors, tombstonesOf(r, sensorID{readingsTable, deviceB, "s"}, w.stamp, w.cutoff, doomed).Sensors...)
	w.eraseDeviceOnOneReplica()
	return w, d
}

func TestADeletionIsTheSameWhetherOrNotAReplicaHasDroppedAnExpiredDevice(t *testing.T) {
	w, d := expiredDeletion(t)
	d.Checked = w.stamp
	w.correct(sensorA, d.Encode(nil))
	w.compareReplicas()
}

func TestADeletionInAnOldLogPassesOverADroppedDevice(t *testing.T) {
	w, d := expiredDeletion(t)
	r := w.nodes[0].ranges[0]
	r.Apply(w.stamp+1, d.Encode(nil))
	if left := tombstonesOf(r, sensorID{readingsTable, deviceB, "s"}, w.stamp+1, w.cutoff, allTime); len(left.Sensors[0].Tombstones) > 0 {
		t.Error("the other device's readings are left")
	}
}

func TestARelianceIsTheSameWhetherOrNotAReplicaHasDroppedAnExpiredDevice(t *testing.T) {
	// The range holds only the first.
	for _, table := range []catalog.TableID{readingsTable, textsTable} {
		w, r := worldWithFlattenedSensor(t)
		kept := tombstonesOf(r, sensorA, w.stamp, w.cutoff, scan.Window{From: epoch, To: epoch})
		kept.Table = table
		terms := command.Terms{Since: w.stamp, Checked: w.stamp, Whole: true, Kept: [][]byte{kept.Encode(nil)}}
		w.eraseDeviceOnOneReplica()
		w.correct(sensorA, command.EncodeForStoring(nil, terms, steady(deviceB, epoch+400*second, 1)))
		w.compareReplicas()
	}
}
