package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// steady returns readings that are 5 s apart, from a time on.
func steady(device keys.Key, from int64, count int) []backend.Reading {
	readings := make([]backend.Reading, count)
	for i := range readings {
		readings[i] = backend.Reading{Table: readingsTable, Device: device, Sensor: "s", Time: from + int64(i)*5*second, Value: float64(i * 7919 % 100003)}
	}
	return readings
}

func countFrom(r *Range, stamp topology.Stamp, cutoff int64) (int64, error) {
	view, err := r.Open(Read{Span: r.span, Stamp: stamp})
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return countSince(view, cutoff)
}

func expectCount(t *testing.T, r *Range, stamp topology.Stamp, cutoff, want int64) {
	t.Helper()
	if got, err := countFrom(r, stamp, cutoff); err != nil || got != want {
		t.Fatalf("%d readings with error %v, want %d", got, err, want)
	}
}

func TestNewReplicaServesRecentWindowsFirst(t *testing.T) {
	const count = 500_000
	source, fs := newWhole(t, vfs.NewMem()), vfs.NewCrashableMem()
	appendReadings(source, 1, steady(deviceA, epoch, count))
	old := newWhole(t, fs)
	r := stage(t, source.Export(), old.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{old}, ignore).(*Range)
	check(t, r.OldHistory().Fill(must(source.OldHistory().Serve(r.OldHistory().Want()))))

	r = reopen(t, fs, r)[0]
	expectCount(t, r, 1, epoch+(count-180)*5*second, 180)
	if _, err := countFrom(r, 1, math.MinInt64); !errors.Is(err, scan.ErrHistoryMissing) || r.OldHistory().Complete() {
		t.Fatalf("reading missing history gave %v", err)
	}
	if _, err := r.OldHistory().Serve(r.OldHistory().Want()); err == nil {
		t.Fatal("a replica served history that it lacks")
	}
	if _, err := newWhole(t, vfs.NewMem()).OldHistory().Serve(r.OldHistory().Want()); err == nil {
		t.Fatal("a replica that is behind served history")
	}
	left, right := splitAt(r, deviceB)
	pull(t, left, source)
	pull(t, right, source)
	expectCount(t, left, 1, math.MinInt64, count)

	// A replica that fell behind fetches little more than what it missed.
	r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	appendReadings(source, 2, steady(deviceA, epoch+count*5*second, 1000))
	r = stage(t, source.Export(), r.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{r}, ignore).(*Range)
	if bytes := pull(t, r, source); bytes > 5000 {
		t.Fatalf("catching up on 1,000 readings took %d bytes", bytes)
	}
	expectCount(t, r, 2, math.MinInt64, count+1000)
}

func TestAReplicaThatFellBehindLooksOnlyAtBlocksThatAreNewToIt(t *testing.T) {
	const count, more = 200_000, 1000
	source, r := newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
	catchUp := func() (wantBytes int) {
		check(t, await(func(done func(error)) {
			r = stage(t, source.Export(), r.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{r}, done).(*Range)
		}))
		return len(r.OldHistory().Want())
	}
	for _, both := range []*Range{source, r} {
		appendReadings(both, 1, append(steady(deviceA, epoch, count), steady(deviceB, epoch, 2000)...))
	}
	catchUp()
	if !r.OldHistory().Complete() {
		t.Fatal("a replica that missed nothing lacks history")
	}

	// The second snapshot comes before the first one's history.
	for round := range int64(2) {
		appendReadings(source, 2, steady(deviceA, epoch+(count+round*more)*5*second, more))
		if bytes := catchUp(); bytes > 100 || r.OldHistory().Complete() {
			t.Fatalf("the want has %d bytes", bytes)
		}
	}
	pull(t, r, source)
	expectCount(t, r, 2, math.MinInt64, count+2000+2*more)

	// A silent sensor wakes, and then a new one arrives with old readings.
	for i, readings := range [][]backend.Reading{steady(deviceB, epoch+2000*5*second, more), steady(keys.Device("p", "l", "new"), 0, more)} {
		appendReadings(source, 3, readings)
		catchUp()
		pull(t, r, source)
		expectCount(t, r, 3, math.MinInt64, count+2000+int64(3+i)*more)
	}
}

func TestExpiryFreesTheDiskAcrossASplit(t *testing.T) {
	const count, kept = 100_000, 5_000
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	appendReadings(r, 1, append(steady(deviceA, epoch, count), steady(deviceB, epoch, count)...))
	check(t, save(r))
	check(t, r.store.db.Flush())
	s, before, cutoff := r.store, r.store.db.Metrics().Total().TablesSize, epoch+(count-kept)*5*second

	running := must(r.Open(Read{Span: keyspace.Everything, Stamp: 1}))
	left, right := splitAt(r, deviceB)
	check(t, s.Expire(t.Context(), readingsTable+1, cutoff))
	if got := must(countReadings(running)); got != 2*count {
		t.Fatalf("another table's expiry left %d readings", got)
	}
	check(t, s.Expire(t.Context(), readingsTable, cutoff))
	if got, err := countReadings(running); !errors.Is(err, ErrTooOld) {
		t.Fatalf("a running scan of deleted times gave %d readings and the error %v", got, err)
	}
	running.Close()
	if after := s.db.Metrics().Total().TablesSize; after > before/10 {
		t.Fatalf("the disk went from %d to %d bytes", before, after)
	}
	for _, r := range reopen(t, fs, left, right) {
		expectCount(t, r, 1, cutoff, kept)
		if got, err := countFrom(r, 1, cutoff-1); !errors.Is(err, ErrTooOld) {
			t.Fatalf("after a restart, a scan of deleted times gave %d readings and the error %v", got, err)
		}
	}
}

func TestMemoryDoesNotGrowWithHistory(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 200_000))
	check(t, save(r))
	r.Forget(1)
	if bytes := r.groups[0].Layout.Load().Tables()[0].Columns[0].Bytes(); bytes > 1500 {
		t.Fatalf("one sensor keeps %d bytes", bytes)
	}
	if size := r.Size(); size.Sensors != 1 || size.Bytes-r.pebbleBytes.Load() > 1500 {
		t.Fatalf("the range's size is %+v", size)
	}
	expectCount(t, r, 1, math.MinInt64, 200_000)
}

func TestGroupsFitUnevenFleets(t *testing.T) {
	for name, fleet := range map[string]struct {
		devices, sensors        int
		unique, descending      bool
		mostGroups, mostInGroup int
	}{
		"in order":     {devices: 1280, sensors: 2, mostGroups: 10, mostInGroup: 128},
		"in reverse":   {devices: 1280, sensors: 2, descending: true, mostGroups: 20, mostInGroup: 128},
		"unique names": {devices: 500, sensors: 20, unique: true, mostGroups: 64, mostInGroup: 20},
		"many sensors": {devices: 3, sensors: 10_000, mostGroups: 1, mostInGroup: 3},
	} {
		r := newWhole(t, vfs.NewMem())
		for device := range fleet.devices {
			if fleet.descending {
				device = fleet.devices - device
			}
			readings := make([]backend.Reading, fleet.sensors)
			for i := range readings {
				readings[i] = backend.Reading{Table: readingsTable, Device: keys.Device("p", "l", fmt.Sprintf("%04d", device)), Sensor: fmt.Sprint(i)}
				if fleet.unique {
					readings[i].Sensor += fmt.Sprint("/", device)
				}
			}
			appendReadings(r, 1, readings)
		}
		expectCount(t, r, 1, math.MinInt64, int64(fleet.devices*fleet.sensors))
		runs := r.DeviceRuns()
		for _, run := range runs {
			if len(runs) > fleet.mostGroups || run.Devices > fleet.mostInGroup || run.Sensors != int64(run.Devices*fleet.sensors) {
				t.Fatalf("%s: one of %d groups is %+v", name, len(runs), run)
			}
		}
	}
}

func TestOldAndRetiredRangesRefuseViews(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 5, steady(deviceA, epoch, 1000))
	r.Forget(5)
	if _, err := countFrom(r, 4, 0); !errors.Is(err, ErrTooOld) {
		t.Fatalf("reading a forgotten stamp gave %v", err)
	}
	view := openAt(r, 5)
	defer view.Close()
	left, _ := splitAt(r, deviceB)
	if _, err := countFrom(r, 5, 0); !errors.Is(err, ErrRetired) {
		t.Fatalf("reading a range that was split gave %v", err)
	}
	check(t, await(left.Drop))
	if _, err := countReadings(view); !errors.Is(err, ErrRetired) || keysOnDisk(r.store, keyspace.KindBlock) != 0 {
		t.Fatalf("reading a dropped range gave %v", err)
	}
}

// TestReadersRaceTheApplier has each stamp add a known number of readings and set every
// row to the stamp, so that a reader can tell by itself what it must see.
func TestReadersRaceTheApplier(t *testing.T) {
	const devices, perStamp, stamps = 40, 30, 400
	var current atomic.Pointer[Range]
	var closed atomic.Uint64
	var readers sync.WaitGroup
	r := newWhole(t, vfs.NewMem())
	current.Store(r)
	for range 3 {
		readers.Go(func() {
			for stamp := uint64(0); stamp < stamps && !t.Failed(); {
				stamp = closed.Load()
				view, err := current.Load().Open(Read{Span: keyspace.Everything, Stamp: topology.Stamp(stamp)})
				if err != nil {
					continue
				}
				count, countErr := countReadings(view)
				rows, rowsErr := readTable(view, ordersTable)
				view.Close()
				if err := errors.Join(countErr, rowsErr); err != nil || count != int64(stamp*devices*perStamp) || len(rows) != int(min(stamp, 1))*devices {
					t.Errorf("stamp %d shows %d readings and %d rows, with error %v", stamp, count, len(rows), err)
				}
				for _, row := range rows {
					if row.row[0].Int() != int64(stamp) {
						t.Errorf("stamp %d shows row %v", stamp, row)
					}
				}
			}
		})
	}
	for stamp := topology.Stamp(1); stamp <= stamps; stamp++ {
		commit := command.Change{Kind: command.Commit, Request: command.Request{ID: command.RequestID{byte(stamp), byte(stamp >> 8)}, Anchor: deviceA, Deadline: stamp}}
		for i := range devices {
			device := keys.Device("p", "l", fmt.Sprint(i))
			appendReadings(r, stamp, steady(device, epoch+int64(stamp)*perStamp*5*second, perStamp))
			commit.Mutations = append(commit.Mutations, mutation(device, int64(stamp-1), int64(stamp)))
		}
		// A device of its own at every stamp keeps changing the groups.
		apply(r, stamp, (&command.Change{Kind: command.Insert, Mutations: []backend.Mutation{{Table: 9, Device: keys.Device("p", "l", fmt.Sprint(stamp%40, "-", stamp))}}}).Encode(nil))
		apply(r, stamp, commit.Encode(nil))
		closed.Store(uint64(stamp))
		r.Forget(stamp - 1)
		switch {
		case stamp%23 == 0:
			left, right := splitAt(r, keys.Device("p", "l", fmt.Sprint(stamp%devices)))
			r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
			current.Store(r)
		case stamp%5 == 0:
			r.Save(nil, ignore)
		}
	}
	readers.Wait()
}

// flip changes a byte in the middle of each file of a folder whose name has a suffix.
func flip(t *testing.T, fs vfs.FS, dir, suffix string) {
	for _, name := range must(fs.List(dir)) {
		if strings.HasSuffix(name, suffix) {
			file := must(fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
			data := must(io.ReadAll(file))
			must(file.WriteAt([]byte{^data[len(data)/2]}, int64(len(data)/2)))
			check(t, file.Close())
		}
	}
}

func TestDamageIsReportedAndNeverServed(t *testing.T) {
	for _, files := range [][2]string{{"data/recent", ""}, {"data/pebble", ".sst"}} {
		fs := vfs.NewMem()
		s := must(openOn(fs, "data"))
		r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
		appendReadings(r, 1, steady(deviceA, epoch, 100_000))
		check(t, save(r))
		check(t, errors.Join(s.db.Flush(), s.Close()))
		flip(t, fs, files[0], files[1])

		s, err := openOn(fs, "data")
		if err == nil {
			var recovered []statemachine.Recovered
			if recovered, err = s.Recover(); err == nil {
				err = recovered[0].Damage
			}
			if err == nil {
				view := openAt(recovered[0].Data.(*Range), 1)
				err = view.Batches(func(b scan.Batch) error {
					return b.Readings(readingsTable, 0, 0, allTime, false, func([]int64, []float64) bool { return true })
				})
				view.Close()
			}
			_ = s.Close()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("damage in %s gave %v", files[0], err)
		}
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 100))
	outgoing := r.Export()
	defer outgoing.Close()
	chunk := must(outgoing.Next())
	chunk[len(chunk)/2]++
	if err := r.store.Import(2, keyspace.Everything).Add(chunk); !errors.Is(err, ErrDamaged) || r.store.Err() != nil {
		t.Fatalf("a damaged chunk gave %v, and the store has error %v", err, r.store.Err())
	}
}

func TestFailingDiskSavesNothing(t *testing.T) {
	for _, path := range []string{"recent", ".log"} {
		var failing atomic.Bool
		var reports atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, path) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		s := must(Open(Options{FS: fs, Dir: "data", Logger: slog.New(slog.DiscardHandler), Failed: func(error) { reports.Add(1) }}))
		r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
		check(t, save(r))
		failing.Store(true)
		appendReadings(r, 1, steady(deviceA, epoch, 10))
		if first, second := save(r), save(r); first == nil || second == nil || reports.Load() != 1 {
			t.Fatalf("failing writes to %s were reported %d times", path, reports.Load())
		}
		if _, err := countFrom(r, 1, 0); err == nil || appendReadings(r, 2, steady(deviceB, epoch, 1)).Status != command.Failed {
			t.Fatal("a failed store went on working")
		}
		_ = s.Close()
	}
}

// Pebble panics if it cannot write its log or manifest, on whichever goroutine that was.
func TestDiskThatFillsAtAnyWriteLosesNoSave(t *testing.T) {
	tier.Long(t)
	const count = 20_000
	for allowed := int64(0); ; allowed++ {
		disk := vfs.NewMem()
		var writes atomic.Int64
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// Pebble tries a table again until there is room, so tables are let through.
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "pebble/") && !strings.HasSuffix(op.Path, ".sst") && writes.Add(1) > allowed {
				return errorfs.ErrInjected
			}
			return nil
		}))
		saved := int64(0)
		if s, err := openOn(full, "data"); err == nil {
			r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
			for round := range 3 {
				appendReadings(r, 1, steady(deviceA, epoch+int64(round)*count*5*second, count))
				if save(r) != nil {
					break
				}
				saved += count
				check(t, s.db.Flush())
			}
			_ = s.Close()
		}
		s := must(openOn(disk, "data"))
		found := int64(0)
		for _, part := range must(s.Recover()) {
			found += must(countFrom(part.Data.(*Range), 1, math.MinInt64))
		}
		check(t, s.Close())
		if found < saved || found%count != 0 {
			t.Fatalf("with room for %d writes, %d readings were saved and %d found", allowed, saved, found)
		}
		if writes.Load() <= allowed {
			return
		}
	}
}

func TestOtherFormatsAreRefused(t *testing.T) {
	for version, name := range map[byte]string{1: "format 1", 6: "format 6"} {
		fs := vfs.NewMem()
		s := must(openOn(fs, "data"))
		check(t, errors.Join(s.db.Set([]byte{keyspace.KindStore}, []byte{version}, pebble.Sync), s.Close()))
		if _, err := openOn(fs, "data"); err == nil || !strings.Contains(err.Error(), name) || errors.Is(err, ErrDamaged) {
			t.Fatalf("opening a folder of %s gave %v", name, err)
		}
	}
	r := newWhole(t, vfs.NewMem())
	if got := apply(r, 1, []byte{2, byte(command.Append)}); got.Status != command.Failed || !strings.Contains(r.store.Err().Error(), "format 2") {
		t.Fatalf("a newer command answered %+v", got)
	}
}

func TestScrubFindsDamageThatNoQueryReads(t *testing.T) {
	fs := vfs.NewMem()
	s := must(openOn(fs, "data"))
	r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	appendReadings(r, 1, steady(deviceA, epoch, 100_000))
	check(t, errors.Join(save(r), s.db.Flush()))
	if next, err := s.db.ScrubStep(nil); next != nil || err != nil {
		t.Fatalf("a sound store's scrub goes on at %q, with error %v", next, err)
	}
	blocks := archiveKeys(t, r, readingsTable)
	middle := must(s.db.Lookup(blocks[len(blocks)/2]))
	check(t, s.Close())
	flipAt(t, fs, "data/pebble", holding(string(middle)))
	s = must(openOn(fs, "data"))
	defer s.Close()
	if _, err := s.db.ScrubStep(nil); !errors.Is(err, ErrDamaged) || !errors.Is(s.Err(), ErrDamaged) {
		t.Fatalf("the scrub gave %v", err)
	}
}

func TestPeerServesBlocksThatItHasNotArchivedYet(t *testing.T) {
	// The last reading makes all the ended blocks old. The peer still has it in its log.
	readings := append(steady(deviceA, epoch, 400), steady(deviceA, epoch+1e5*second, 1)...)
	source, peer, old := newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
	for r, cut := range map[*Range]int{source: 1, peer: 400} {
		appendReadings(r, 1, readings[:cut])
		appendReadings(r, 1, readings[cut:])
	}
	r := stage(t, source.Export(), old.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{old}, ignore).(*Range)
	pull(t, r, peer)
	expectCount(t, r, 1, math.MinInt64, 401)
}

func TestLongRetentionDropsWholePartitionsAndRewritesNone(t *testing.T) {
	const day, count = 24 * 3600 * second, 4 * 24 * 720
	r := newWhole(t, vfs.NewMem())
	for from := int64(0); from < count; from += count / 16 {
		appendReadings(r, 1, steady(deviceA, epoch+from*5*second, count/16))
	}
	check(t, save(r))
	s := r.store
	before := keysOnDisk(s, keyspace.KindBlock)
	expired := ExpiryPoint(epoch+2*day, 30*24*time.Hour)
	check(t, s.Expire(t.Context(), readingsTable, expired))
	if keyspace.PartitionOf(expired-1) == keyspace.PartitionOf(expired) || expired < epoch+day || keysOnDisk(s, keyspace.KindBlock) > before*3/4 {
		t.Fatalf("%d of %d blocks are left, from %d on", keysOnDisk(s, keyspace.KindBlock), before, expired)
	}
	expectCount(t, r, 1, epoch+2*day, count/2)
}

func TestSensorsThatJoinManyOthersAreFoundInOrder(t *testing.T) {
	g, random := group.New(&group.Line{}, 1), rand.New(rand.NewPCG(1, 2))
	want := map[catalog.TableID][]string{}
	for i := range 5000 {
		table, name := catalog.TableID(1+i%3), fmt.Sprint(random.IntN(4000))
		column, _ := g.FindColumn(table, []byte(name))
		if known := slices.Contains(want[table], name); known != (column != nil) {
			t.Fatalf("sensor %q of table %d: known is %v, and its column is %v", name, table, known, column)
		}
		if column != nil {
			continue
		}
		before := g.Layout.Load()
		column, want[table] = series.NewColumn(0), append(want[table], name)
		g.AddColumn(table, name, column)
		g.Publish()
		if i%97 != 96 {
			continue
		}
		after := g.Layout.Load().Table(table)
		position, _ := slices.BinarySearch(after.Sensors, name)
		if !slices.Equal(after.Sensors, slices.Sorted(slices.Values(want[table]))) || after.Columns[position] != column {
			t.Fatalf("after %d sensors, table %d lists the wrong ones", i, table)
		}
		if slices.Contains(before.Table(table).Sensors, name) {
			t.Fatalf("sensor %q shows in a layout from before it came", name)
		}
	}
}
