package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// Each of three ranges has one plant, with plantReadings and plantRows. Those fill many of Pebble's blocks.
const plantReadings, plantRows = 30_000, 60

func plantDevice(plant int) keys.Key { return keys.Device(fmt.Sprint("plant", plant), "l", "d") }

// threePlants returns the disk of a store that was closed.
func threePlants(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	s := must(openOn(disk, "data"))
	cuts := []keys.Key{keys.Min, plantDevice(1), plantDevice(2), keys.Max}
	for plant := range 3 {
		r := s.Create(statemachine.Part{ID: topology.RangeID(plant + 1), Span: keys.Span{Start: cuts[plant], End: cuts[plant+1]}}, ignore).(*Range)
		appendReadings(r, 1, steady(plantDevice(plant), epoch, plantReadings))
		rows := change(command.Commit, request(1, plantDevice(plant)))
		for i := range plantRows {
			text := fmt.Sprintf("row %d of plant%d%s", i, plant, strings.Repeat(".", 1000))
			rows.Mutations = append(rows.Mutations, backend.Mutation{
				Table: ordersTable, Device: plantDevice(plant), RowKey: string(rune('0' + i)), New: []types.Value{types.NewInt(1), types.NewText(text)},
			})
		}
		expect(t, r, 1, rows, command.Done)
		check(t, save(r))
	}
	check(t, s.Close())
	return disk
}

// flipAt inverts one byte of the first file in a folder in which find gives a position.
func flipAt(t *testing.T, disk vfs.FS, dir string, find func(name string, content []byte) int) {
	t.Helper()
	for _, name := range slices.Sorted(slices.Values(must(disk.List(dir)))) {
		file := must(disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
		defer file.Close()
		content := must(io.ReadAll(file))
		if at := find(name, content); at >= 0 {
			must(file.WriteAt([]byte{^content[at]}, int64(at)))
			return
		}
	}
	t.Fatalf("%s has no such file", dir)
}

func holding(text string) func(string, []byte) int {
	return func(name string, content []byte) int {
		if strings.HasSuffix(name, ".log") {
			return -1
		}
		return bytes.Index(content, []byte(text))
	}
}

// inBlockOf finds an archived block of a plant.
func inBlockOf(t *testing.T, disk vfs.FS, plant, nth int) func(string, []byte) int {
	s := must(openOn(disk, "data"))
	defer s.Close()
	var blocks []string
	check(t, s.db.Each([]byte{keyspace.KindBlock}, keyspace.AppendTablePrefix(nil, readingsTable+1), func(key, value []byte) error {
		if bytes.Contains(key, []byte(plantDevice(plant))) {
			blocks = append(blocks, string(value))
		}
		return nil
	}))
	return holding(blocks[nth])
}

func recoverAll(t *testing.T, disk vfs.FS) []statemachine.Recovered {
	s := must(openOn(disk, "data"))
	t.Cleanup(func() { _ = s.Close() })
	return must(s.Recover())
}

func rescue(t *testing.T, disk vfs.FS) error {
	return Rescue(t.Context(), Options{FS: disk, Dir: "data", Logger: slog.New(slog.DiscardHandler)}, "aside")
}

func expectWhole(t *testing.T, found statemachine.Recovered) {
	t.Helper()
	check(t, found.Damage)
	r := found.Data.(*Range)
	expectCount(t, r, 1, epoch, plantReadings)
	if rows := must(numbers(r, 1, nil)); len(rows) != plantRows || !r.OldHistory().Complete() {
		t.Fatalf("range %d has %d rows, or lacks history", r.id, len(rows))
	}
}

// expectOnlyMiddleDamaged also rebuilds that range from a peer.
func expectOnlyMiddleDamaged(t *testing.T, disk *vfs.MemFS) {
	t.Helper()
	found := recoverAll(t, disk)
	expectWhole(t, found[0])
	expectWhole(t, found[2])
	damaged := found[1].Data.(*Range)
	if _, err := countFrom(damaged, 1, epoch); err == nil || !errors.Is(found[1].Damage, ErrDamaged) {
		t.Fatalf("the damaged range can be read, or its damage is %v", found[1].Damage)
	}
	peer := recoverAll(t, threePlants(t))[1].Data.(*Range)
	var rebuilt *Range
	check(t, await(func(done func(error)) {
		rebuilt = stage(t, peer.Export(), damaged.store, damaged.id, damaged.span).Install(nil, []statemachine.Range{damaged}, done).(*Range)
	}))
	pull(t, rebuilt, peer)
	for _, each := range recoverAll(t, disk.CrashClone(vfs.CrashCloneCfg{})) {
		expectWhole(t, each)
	}
}

func TestADamagedCheckpointCostsOnlyItsRangeAndDeletesNothing(t *testing.T) {
	disk := threePlants(t)
	flipAt(t, disk, "data/recent", holding("plant1"))
	s := must(openOn(disk, "data"))
	must(s.Recover())
	check(t, s.Close())
	mended := vfs.NewMem()
	must(vfs.Clone(disk, mended, "data", "data"))
	flipAt(t, mended, "data/recent", holding("\x8flant1"))
	expectWhole(t, recoverAll(t, mended)[1])

	expectOnlyMiddleDamaged(t, disk)
}

func TestDamagedRowsCostOnlyTheirRange(t *testing.T) {
	disk := threePlants(t)
	flipAt(t, disk, "data/pebble", holding("row 30 of plant1"))
	check(t, rescue(t, disk))
	flipAt(t, disk, "aside/pebble", holding("row 31 of plant1"))
	expectOnlyMiddleDamaged(t, disk)
}

func TestReplicasWithDifferentDamagedBlocksMendEachOther(t *testing.T) {
	var replicas []*Range
	for _, nth := range []int{40, 170} {
		disk := threePlants(t)
		// The plants have equal blocks, and the first plant's come first.
		flipAt(t, disk, "data/pebble", inBlockOf(t, disk, 0, nth))
		check(t, rescue(t, disk))
		found := recoverAll(t, disk)
		expectWhole(t, found[1])
		r := found[0].Data.(*Range)
		if _, err := countFrom(r, 1, epoch); err == nil || r.history.Settle() == nil || r.OldHistory().Complete() {
			t.Fatal("a replica that has lost a block answers without it")
		}
		replicas = append(replicas, r)
	}
	for i, r := range replicas {
		pull(t, r, replicas[1-i])
		expectWhole(t, statemachine.Recovered{Data: r})
	}
}

// Whichever file is hit, and wherever, each range comes back whole or is known not to be.
func TestNoDamageToAStoresFilesIsServedOrStopsItForGood(t *testing.T) {
	tier.Long(t)
	intact := threePlants(t)
	for _, name := range must(intact.List("data/pebble")) {
		size := int(must(intact.Stat("data/pebble/" + name)).Size())
		for at := size - 1; at >= 0; at -= size/10 + 1 {
			disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			flipAt(t, disk, "data/pebble", func(other string, _ []byte) int { return map[bool]int{true: at, false: -1}[other == name] })
			s, err := openOn(disk, "data")
			if err == nil {
				_, err = s.db.ScrubStep(nil)
				_ = s.Close()
			}
			if errors.Is(err, ErrDamaged) {
				if err = rescue(t, disk); errors.Is(err, ErrDamaged) {
					continue
				}
			}
			if err != nil {
				t.Fatalf("byte %d of %s: %v", at, name, err)
			}
			for _, found := range recoverAll(t, disk) {
				if found.Damage == nil && found.Data.(*Range).OldHistory().Complete() {
					expectWhole(t, found)
				}
			}
		}
	}
}

func TestARescueThatACrashCutsShortIsFinishedOrForgotten(t *testing.T) {
	disk := threePlants(t)
	var crashes []*vfs.MemFS
	check(t, rescue(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpMkdirAll {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))))
	for _, crashed := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		found := recoverAll(t, crashed)
		for plant := range 3 {
			expectWhole(t, found[plant])
		}
	}
}

func TestDamagedOptionsDoNotKeepAStoreFromOpening(t *testing.T) {
	disk := threePlants(t)
	flipAt(t, disk, "data/pebble", func(name string, content []byte) int {
		if !strings.HasPrefix(name, "OPTIONS") {
			return -1
		}
		return bytes.Index(content, []byte("Comparator"))
	})
	expectWhole(t, recoverAll(t, disk)[0])
}

func TestTheScrubHasADamagedCheckpointWrittenAgain(t *testing.T) {
	disk, asked := threePlants(t), make(chan topology.RangeID, 3)
	s := must(Open(Options{FS: disk, Dir: "data", Logger: slog.New(slog.DiscardHandler), NeedsSave: func(id topology.RangeID) { asked <- id }}))
	found := must(s.Recover())
	flipAt(t, disk, "data/recent", holding("plant1"))
	check(t, s.scrubCheckpoints())
	if len(asked) != 1 || <-asked != found[1].ID {
		t.Fatal("the scrub did not ask for just the damaged range to be saved")
	}
	check(t, errors.Join(save(found[1].Data.(*Range)), s.Close()))
	expectWhole(t, recoverAll(t, disk)[1])
}

// failReads makes a disk refuse reads of the start of Pebble's tables, for as long as refusals are left.
func failReads(disk vfs.FS, refusals *atomic.Int64, cause error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasSuffix(op.Path, ".sst") && refusals.Add(-1) >= 0 {
			return &fs.PathError{Op: "read", Path: op.Path, Err: cause}
		}
		return nil
	}))
}

func TestOnlyAReadThatTheDiskKeepsRefusingIsDamage(t *testing.T) {
	for _, test := range []struct {
		cause    error
		refusals int64
		damage   bool
	}{{syscall.EIO, 1000, true}, {syscall.EIO, 1, false}, {syscall.ENOMEM, 1000, false}} {
		var refusals atomic.Int64
		r := newWhole(t, failReads(vfs.NewMem(), &refusals, test.cause))
		appendReadings(r, 1, steady(deviceA, epoch, 50_000))
		check(t, errors.Join(save(r), r.store.db.Flush()))
		refusals.Store(test.refusals)
		next, _ := r.store.db.ScrubStep(nil)
		// Each step that fails goes past one table.
		for range slices.Concat(must(r.store.db.SSTables())...) {
			if next != nil && !test.damage {
				next, _ = r.store.db.ScrubStep(next)
			}
		}
		if refusals.Load() == test.refusals || errors.Is(r.store.Err(), ErrDamaged) != test.damage || next != nil && !test.damage {
			t.Errorf("after %d times %v, the store's error is %v, and the scrub is at %q", test.refusals, test.cause, r.store.Err(), next)
		}
	}
}

func TestTheScrubGoesOnPastWhatItCannotRead(t *testing.T) {
	var refusals atomic.Int64
	r := newWhole(t, failReads(vfs.NewMem(), &refusals, syscall.ENOMEM))
	check(t, r.store.db.Flush())
	refusals.Store(1000)
	if next, err := r.store.db.ScrubStep([]byte{keyspace.KindStore}); err == nil || bytes.Compare(next, []byte{keyspace.KindStore}) <= 0 {
		t.Errorf("after the error %v the scrub goes on at %q", err, next)
	}
}

func TestDamageToTheLastOfPebblesBlocksCostsNoRangeItsRows(t *testing.T) {
	disk := threePlants(t)
	s := must(openOn(disk, "data"))
	last := append(keyspace.AppendTablePrefix(nil, keyspace.RollupTable(readingsTable+1)), "\x00\x00\x00\x00the last rollup"...)
	// Undo records would lie between this key and the next.
	check(t, errors.Join(s.db.Set(last, nil, nil), s.db.Set([]byte{keyspace.KindUndo + 1}, nil, nil), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), s.Close()))
	flipAt(t, disk, "data/pebble", holding("the last rollup"))
	check(t, rescue(t, disk))
	for _, found := range recoverAll(t, disk) {
		check(t, found.Damage)
	}
}

func TestARescueKeepsTheUndoOfRowsThatWentAhead(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		disk := threePlants(t)
		s := must(openOn(disk, "data"))
		r := must(s.Recover())[1].Data.(*Range)
		s.maxUnsaved = 0
		expect(t, r, 2, change(command.Commit, request(2, plantDevice(1)), mutation(keys.Device("plant1", "l", "new"), 0, 2)), command.Done)
		var undo string
		check(t, s.db.Each([]byte{keyspace.KindUndo}, []byte{keyspace.KindUndo + 1}, func(_, value []byte) error {
			undo = string(value)
			return nil
		}))
		check(t, errors.Join(s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), s.Close()))
		if damaged {
			flipAt(t, disk, "data/pebble", holding(undo))
		}
		check(t, rescue(t, disk))
		found := recoverAll(t, disk)
		if found[0].Damage != nil || found[2].Damage != nil || (found[1].Damage != nil) != damaged {
			t.Fatalf("with damaged undo %t, the rescue left %v", damaged, found)
		}
		if !damaged && len(must(numbers(found[1].Data.(*Range), 2, nil))) != plantRows {
			t.Error("a row that went ahead of a save was kept")
		}
	}
}

func TestDamageToTheRangesRecordsCostsOnlyTheRowsBesideThem(t *testing.T) {
	disk := threePlants(t)
	// The first block has the records, and the first plant's first rows.
	flipAt(t, disk, "data/pebble", holding("row 0 of plant0"))
	check(t, rescue(t, disk))
	found := recoverAll(t, disk)
	if len(found) != 3 || found[0].Damage == nil {
		t.Fatalf("the rescue left %v", found)
	}
	expectWhole(t, found[1])
	expectWhole(t, found[2])
}

// withNewRows returns the disk of threePlants after a further save, of rows of some plants.
func withNewRows(t *testing.T, plants ...int) *vfs.MemFS {
	disk := threePlants(t)
	s := must(openOn(disk, "data"))
	found := must(s.Recover())
	for _, plant := range plants {
		r := found[plant].Data.(*Range)
		expect(t, r, 2, change(command.Commit, request(2, plantDevice(plant)), mutation(keys.Device(fmt.Sprint("plant", plant), "l", "newest"), 0, 2)), command.Done)
		check(t, save(r))
	}
	check(t, s.Close())
	return disk
}

func TestDamageToASmallNewTableCostsOnlyTheRangesThatItHolds(t *testing.T) {
	disk := withNewRows(t, 1)
	flipAt(t, disk, "data/pebble", holding("newest"))
	check(t, rescue(t, disk))
	expectOnlyMiddleDamaged(t, disk)
}

// tablesOf lists a closed store's tables. It only reads, since a store that is opened may compact them.
func tablesOf(t *testing.T, files vfs.FS, options ...pebble.SSTablesOption) []pebble.SSTableInfo {
	db := must(pebble.Open("data/pebble", &pebble.Options{FS: files, ReadOnly: true}))
	tables := slices.Concat(must(db.SSTables(options...))...)
	check(t, db.Close())
	return tables
}

// A table's footer leads to its index, so without it none of its blocks can be read.
func TestDamageToATablesIndexCostsOnlyItsKindOfKeys(t *testing.T) {
	intact := withNewRows(t, 1)
	for _, table := range tablesOf(t, intact) {
		disk, kind := intact.CrashClone(vfs.CrashCloneCfg{}), table.Smallest.UserKey[0]
		flipAt(t, disk, "data/pebble", func(name string, content []byte) int {
			if name != table.FileNum.String()+".sst" {
				return -1
			}
			return len(content) - 1
		})
		check(t, rescue(t, disk))
		found := recoverAll(t, disk)
		damaged := slices.ContainsFunc(found, func(r statemachine.Recovered) bool { return r.Damage != nil })
		if len(found) != 3 || damaged != (kind == keyspace.KindRow) {
			t.Errorf("damage to a table of kind %c left %v", kind, found)
		}
	}
}

func TestDamageToRowsSparesARangeWhoseRowsLieBetweenThem(t *testing.T) {
	disk := withNewRows(t, 0, 2)
	// The table's own index is enough.
	check(t, disk.RemoveAll("data/pebble/outlines"))
	flipAt(t, disk, "data/pebble", holding("newest"))
	check(t, rescue(t, disk))
	found := recoverAll(t, disk)
	expectWhole(t, found[1])
	if found[0].Damage == nil || found[2].Damage == nil {
		t.Error("a range has lost its newest row unnoticed")
	}
}

func TestALostTableOfRowsSparesARangeWhoseRowsLieBetweenThem(t *testing.T) {
	intact := withNewRows(t, 0, 2)
	tables := tablesOf(t, intact, pebble.WithKeyRangeFilter([]byte{keyspace.KindRow}, []byte{keyspace.KindRow + 1}))
	newest := slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.FileNum, b.FileNum) })
	name := newest.FileNum.String() + ".sst"
	// A place before the start stands for the whole file.
	for at := int(newest.Size) - 1; at >= -23; at -= 23 {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		if at < 0 {
			check(t, disk.Remove("data/pebble/"+name))
		} else {
			flipAt(t, disk, "data/pebble", func(other string, _ []byte) int { return map[bool]int{true: at, false: -1}[other == name] })
		}
		check(t, rescue(t, disk))
		found := recoverAll(t, disk)
		expectWhole(t, found[1])
		for _, each := range []statemachine.Recovered{found[0], found[2]} {
			if each.Damage == nil && len(must(numbers(each.Data.(*Range), 2, nil))) != plantRows+1 {
				t.Errorf("damage at %d has cost range %d a row unnoticed", at, each.ID)
			}
		}
	}
}

func flipLastByteOfTableWith(t *testing.T, disk vfs.FS, text string) {
	flipAt(t, disk, "data/pebble", func(name string, content []byte) int {
		if holding(text)(name, content) < 0 {
			return -1
		}
		return len(content) - 1
	})
}

func TestALostTableThatDeletesARunOfRowsCostsOnlyTheirRange(t *testing.T) {
	files := threePlants(t)
	s := must(openOn(files, "data"))
	batch := s.db.NewBatch()
	from, end := keyspace.Bounds(keyspace.RowPrefix(0, ordersTable), keys.Point(plantDevice(2)))
	check(t, batch.DeleteRange(from, end, nil))
	// All the ranges' shelves lie between the two.
	disk.Set(batch, keyspace.RowID{Table: ordersTable, Device: plantDevice(0), Key: "newest"}.DiskKey(1000), nil)
	check(t, errors.Join(s.db.Commit(batch, pebble.Sync), s.Close()))
	flipLastByteOfTableWith(t, files, "newest")
	check(t, rescue(t, files))
	found := recoverAll(t, files)
	if expectWhole(t, found[1]); found[2].Damage == nil {
		t.Error("a deletion that the table held does not count")
	}
}

// This is a known issue, so the test is expected to fail. The spare of a table's device index follows it by a second.
func TestALostTableWithNoSpareOutlineSparesARangeWhoseRowsLieBetweenThem(t *testing.T) {
	disk := withNewRows(t, 0, 2)
	check(t, disk.RemoveAll("data/pebble/outlines"))
	flipLastByteOfTableWith(t, disk, "newest")
	check(t, rescue(t, disk))
	if recoverAll(t, disk)[1].Damage != nil {
		t.Skip("expected to fail: nothing says whose rows the table held")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAMissingFormatMarkerIsMadeAgain(t *testing.T) {
	disk := threePlants(t)
	names := must(disk.List("data/pebble"))
	check(t, disk.Remove("data/pebble/"+names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.format-version") })]))
	found := recoverAll(t, disk)
	for plant := range 3 {
		expectWhole(t, found[plant])
	}
}

func TestADiskThatStopsReadingAtAnyMomentOfARescueCostsNothing(t *testing.T) {
	tier.Long(t)
	intact := threePlants(t)
	for allowed := int64(0); ; allowed += 1 + allowed/2 {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		var reads atomic.Int64
		away := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && reads.Add(1) > allowed {
				return syscall.EIO
			}
			return nil
		}))
		err := rescue(t, away)
		if errors.Is(err, ErrDamaged) || err != nil && !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d reads the rescue gave %v", allowed, err)
		}
		found := recoverAll(t, disk)
		for plant := range 3 {
			expectWhole(t, found[plant])
		}
		if reads.Load() <= allowed {
			return
		}
	}
}
