package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// churner is a device that is in use for churnPhase stamps and then gone for as long. What
// it holds follows from the stamp, so a reader can tell by itself what it must see.
type churner int64

const (
	churners, churnPhase = 60, 50
	// Each stamp has churnReadings, and shows those of the last churnKept stamps.
	churnReadings, churnKept = 30, 20
)

func (d churner) key() keys.Key { return keys.Device("p", "l", fmt.Sprintf("%02d", int64(d))) }

func (d churner) inUse(stamp int64) bool { return stamp > 0 && (stamp+13*int64(d))/churnPhase%2 == 0 }

// Every fourth device has only a row.
func (d churner) reports(stamp int64) bool { return d%4 != 0 && d.inUse(stamp) }

// row changes at every seventh stamp, and is 0 while there is none.
func (d churner) row(stamp int64) int64 {
	if changed := stamp - (stamp+int64(d))%7; d.inUse(changed) {
		return changed
	}
	return 0
}

func churnTime(stamp int64) int64 { return epoch + stamp*churnReadings*5*second }

// readChurn checks some devices at a stamp, and reports whether the stamp could be read.
func readChurn(t *testing.T, r *Range, stamp int64) bool {
	first, end := churner(0), churner(churners)
	if rand.IntN(2) == 0 {
		first = rand.N(end)
		end = first + 1 + rand.N(min(end-first, 12))
	}
	view, err := r.Open(Read{Span: keys.Span{Start: first.key(), End: end.key()}, Stamp: topology.Stamp(stamp)})
	if err != nil {
		return false
	}
	defer view.Close()
	var wantCount int64
	var wantRows []deviceRow
	for d := first; d < end; d++ {
		for age := range int64(churnKept) {
			if d.reports(stamp - age) {
				wantCount += churnReadings
			}
		}
		if row := rowOf(d.row(stamp)); row != nil {
			wantRows = append(wantRows, deviceRow{d.key(), row})
		}
	}
	count, countErr := countSince(view, churnTime(stamp-churnKept+1))
	rows, rowsErr := readTable(view, ordersTable)
	if err := errors.Join(countErr, rowsErr); err != nil || count != wantCount || !sameRows(rows, wantRows) {
		t.Errorf("devices %d to %d at %d show %d readings and %v, with error %v; want %d and %v", first, end, stamp, count, rows, err, wantCount, wantRows)
	}
	return true
}

// allReadings is the scope of a read of that one table.
type allReadings struct{}

func (allReadings) Reads(table catalog.TableID) (int64, bool) { return 0, table == readingsTable }

func TestAReadThatStallsAsItOpensMissesNoFreedSensor(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(churner(1).key(), churnTime(1), churnReadings))
	expect(t, r, 2, command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: keyspace.Everything, Before: churnTime(2)}, command.Done)
	r.Forget(2)
	expect(t, r, 3, command.Change{Kind: command.ForgetSensors, Table: readingsTable + 100, Span: keyspace.Everything, Before: churnTime(2)}, command.Done)
	// The read had passed the floor before all that.
	r.store.pins.raiseFloor(r, 0)
	var count int64
	view, err := r.Open(Read{Span: keyspace.Everything, Stamp: 1})
	if err == nil {
		defer view.Close()
		view.Narrow(allReadings{})
		count, err = countSince(view, churnTime(1))
	}
	if !errors.Is(err, ErrTooOld) {
		t.Errorf("it found %d of %d readings, with error %v", count, churnReadings, err)
	}
}

func TestReadersRaceTheFreeingOfSensorsAndDevices(t *testing.T) {
	const stamps, readable = 400, 4
	var current atomic.Pointer[Range]
	var closed, reads atomic.Int64
	var readers sync.WaitGroup
	r := newWhole(t, vfs.NewMem())
	current.Store(r)
	for range 4 {
		readers.Go(func() {
			for closed.Load() < stamps && !t.Failed() {
				if readChurn(t, current.Load(), max(closed.Load()-rand.Int64N(readable), 0)) {
					reads.Add(1)
				}
			}
		})
	}
	freed := false
	for now := int64(1); now <= stamps; now++ {
		stamp := topology.Stamp(now)
		commit := command.Change{Kind: command.Commit, Request: command.Request{ID: command.RequestID{byte(now), byte(now >> 8)}, Anchor: keys.Device("p", "m", "anchor"), Deadline: stamp}}
		var readings []backend.Reading
		for d := range churner(churners) {
			if d.reports(now) {
				readings = append(readings, steady(d.key(), churnTime(now), churnReadings)...)
			}
			if before, after := d.row(now-1), d.row(now); before != after {
				commit.Mutations = append(commit.Mutations, mutation(d.key(), before, after))
			}
		}
		appendReadings(r, stamp, readings)
		apply(r, stamp, commit.Encode(nil))
		if now%3 == 0 {
			forgetSensors(t, r, stamp, churnTime(now-churnKept-readable))
		}
		closed.Store(now)
		r.Forget(stamp - min(stamp, readable))
		switch {
		case now%23 == 0:
			left, right := splitAt(r, churner(now%churners).key())
			r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
			current.Store(r)
		case now%5 == 0:
			check(t, save(r))
		}
		freed = freed || now > 2*churnPhase && devicesOf(r) < churners
	}
	readers.Wait()
	if !freed || reads.Load() == 0 {
		t.Errorf("there were %d reads, and devices were freed: %v", reads.Load(), freed)
	}
}
