package storage

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/machine"
	"shoal/internal/storage/command"
)

func TestRangeThatLeftTheNodeLeavesItsMemory(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 100))
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	expectRows(t, r, 1, nil, 1)
	old := weak.Make(r.groups[0].current().tables[0].columns[0])

	staged := stage(t, r.Export(), r.store, 1, everything)
	check(t, await(func(done func(error)) { r = staged.Install(nil, []machine.Range{r}, done).(*Range) }))
	check(t, save(r))
	runtime.GC()
	if old.Value() != nil {
		t.Fatal("the readings of a replaced range are still in memory")
	}
	expectCount(t, r, 1, epoch, 100)
}
