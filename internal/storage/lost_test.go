package storage

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
)

// pullGap goes through a range's first gap, and reports whether a hole is left.
func pullGap(t *testing.T, r, peer *Range) (holed bool) {
	t.Helper()
	for want := r.OldHistory().Want(); want != nil; want = r.OldHistory().Want() {
		err := r.OldHistory().Fill(must(peer.OldHistory().Serve(want)))
		if errors.Is(err, legacy.ErrHole) {
			return true
		}
		check(t, err)
	}
	return false
}

// rescuedPlant returns the first plant's range after it has lost a block.
func rescuedPlant(t *testing.T, nth int) *Range {
	disk := threePlants(t)
	flipAt(t, disk, "data/pebble", inBlockOf(t, disk, 0, nth))
	check(t, rescue(t, disk))
	r := recoverAll(t, disk)[0].Data.(*Range)
	if r.OldHistory().Complete() || !r.history.Holed() {
		t.Fatal("the range does not know of its loss")
	}
	return r
}

func newReplicaOf(t *testing.T, peer *Range) *Range {
	s := must(openOn(vfs.NewMem(), "data"))
	t.Cleanup(func() { _ = s.Close() })
	return stage(t, peer.Export(), s, peer.id, peer.span).Install(nil, nil, ignore).(*Range)
}

func TestALossIsKnownEvenIfTheAuditFindsNothing(t *testing.T) {
	disk := threePlants(t)
	// The audit excuses a rollup that a deletion touches, and blocks before the first rollup. So with no rollups it is blind.
	s := must(openOn(disk, "data"))
	rollups := keyspace.AppendTablePrefix(nil, keyspace.RollupTable(readingsTable))
	check(t, errors.Join(s.db.DeleteRange(rollups, keyspace.PrefixEnd(rollups), nil), s.Close()))
	flipAt(t, disk, "data/pebble", inBlockOf(t, disk, 0, 40))
	check(t, rescue(t, disk))
	r := recoverAll(t, disk)[0].Data.(*Range)
	if !pullGap(t, r, r) || r.history.Settle() == nil {
		t.Fatal("the range goes on without what it has lost")
	}
	if pullGap(t, r, recoverAll(t, threePlants(t))[0].Data.(*Range)) {
		t.Fatal("one pull from an intact peer has left a hole")
	}
	expectWhole(t, statemachine.Recovered{Data: r})
}

func TestANewReplicaInheritsALossAndNeverGivesItUp(t *testing.T) {
	source := rescuedPlant(t, 40)
	r := newReplicaOf(t, source)
	if !pullGap(t, r, source) || !pullGap(t, r, rescuedPlant(t, 40)) || r.history.Settle() == nil || r.OldHistory().Complete() {
		t.Fatal("the new replica goes on without the lost block")
	}
	if pullGap(t, r, rescuedPlant(t, 170)) {
		t.Fatal("a peer that has lost another block has left a hole")
	}
	expectWhole(t, statemachine.Recovered{Data: r})
}

func TestALossEndsWithItsTable(t *testing.T) {
	r := rescuedPlant(t, 40)
	expect(t, r, 2, command.Change{Kind: command.DropTable, Table: readingsTable, Span: r.span}, command.Done)
	if err := r.history.Settle(); err != nil || !r.OldHistory().Complete() {
		t.Errorf("the hole stays: %v", err)
	}
}

func TestATableOfPebbleThatIsShortOrMissingIsDamageThatARescueMends(t *testing.T) {
	intact := threePlants(t)
	// A later table has only blocks.
	found := must(openOn(intact, "data"))
	block := append(keyspace.AppendTablePrefix(nil, readingsTable), "\xff\xff\xff\xffblock of the far future"...)
	check(t, errors.Join(found.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), found.db.Set(block, nil, nil), found.db.Flush(), found.Close()))
	for _, missing := range []bool{false, true} {
		disk, damaged := vfs.NewMem(), false
		must(vfs.Clone(intact, disk, "data", "data"))
		for _, name := range must(disk.List("data/pebble")) {
			file := must(disk.Open("data/pebble/" + name))
			content := must(io.ReadAll(file))
			check(t, file.Close())
			if !strings.HasSuffix(name, ".sst") || !strings.Contains(string(content), "far future") {
				continue
			}
			check(t, disk.Remove("data/pebble/"+name))
			if damaged = true; !missing {
				file = must(disk.Create("data/pebble/"+name, vfs.WriteCategoryUnspecified))
				must(file.Write(content[:len(content)-100]))
				check(t, file.Close())
			}
		}
		if s, err := openOn(disk, "data"); !damaged || !errors.Is(err, ErrDamaged) {
			t.Fatalf("missing %t: opening gave %v and %v", missing, s, err)
		}
		check(t, rescue(t, disk))
		if ranges := recoverAll(t, disk); len(ranges) != 3 || ranges[0].Damage != nil || ranges[0].Data.(*Range).OldHistory().Complete() {
			t.Errorf("missing %t: the rescue left %v", missing, ranges)
		}
	}
}

func TestALossCoversNoTableOfRowsAndNoLaterTime(t *testing.T) {
	for _, end := range []func(*Range){
		func(r *Range) {
			expect(t, r, 2, command.Change{Kind: command.DropTable, Table: readingsTable, Span: r.span}, command.Done)
		},
		func(r *Range) {
			check(t, r.store.Expire(t.Context(), readingsTable, epoch+10<<keyspace.PartitionShift))
		},
	} {
		r := rescuedPlant(t, 40)
		// So much is lost with a whole table of Pebble's.
		rescue, all := &disk.Rescuer{To: r.store.db, Batch: r.store.db.NewBatch()}, keyspace.RunOf([]byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1})
		check(t, legacy.RecordLost(rescue, statemachine.Part{ID: r.id, Span: r.span}, unmigrated{r}.Contents(), all))
		r.history = legacy.NewHistory(&r.store.old, unmigrated{r}, r.id, r.span)
		check(t, errors.Join(r.store.db.Commit(rescue.Batch, pebble.Sync), r.history.Load()))
		if r.history.Settle() == nil {
			t.Fatal("the loss was given up")
		}
		if end(r); r.history.Settle() != nil || !r.OldHistory().Complete() {
			t.Error("the loss outlives all the readings that were archived")
		}
	}
}

func TestAReplicaThatFellBehindInheritsNoLossOfWhatItHas(t *testing.T) {
	source := rescuedPlant(t, 40)
	behind := recoverAll(t, threePlants(t))[0].Data.(*Range)
	later := keyspace.PartitionStart(epoch) + 10<<keyspace.PartitionShift
	for _, r := range []*Range{source, behind} {
		appendReadings(r, 2, steady(plantDevice(0), later, 3000))
		check(t, save(r))
	}
	appendReadings(source, 3, steady(plantDevice(0), later+1<<keyspace.PartitionShift, 3000))
	check(t, save(source))
	r := stage(t, source.Export(), behind.store, source.id, source.span).Install(nil, []statemachine.Range{behind}, ignore).(*Range)
	if pullGap(t, r, source) {
		t.Fatal("the replica counts its own blocks as lost")
	}
	expectCount(t, r, 3, epoch, plantReadings+6000)
}
