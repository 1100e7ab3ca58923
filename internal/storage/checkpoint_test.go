package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/writer"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// savedFiles is all of a store's, and the newest of one range.
type savedFiles struct {
	files checkpoint.Sizes
	file  uint64
}

func savedOf(r *Range) savedFiles {
	return savedFiles{r.store.checkpoints.Files(), r.store.checkpoints.Newest(r.id)}
}

func TestASaveWritesOnlyTheGroupsThatChanged(t *testing.T) {
	const lines, each = 100, 100
	disk := vfs.NewMem()
	s := must(openOn(disk, "data"))
	r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	write := func(line int, round int64) {
		appendReadings(r, 1, steady(keys.Device("p", fmt.Sprint(line), "d"), epoch+round*each*5*second, each))
	}
	for line := range lines {
		write(line, 0)
	}
	check(t, save(r))
	whole := s.checkpoints.Bytes()
	for line := range lines {
		write(line, 1)
		check(t, save(r))
		c := savedOf(r)
		if written := c.files[c.file]; line < 5 && written > whole/5 {
			t.Fatalf("a change to one group of %d wrote %d bytes, and all of them %d", lines, written, whole)
		}
		if files := must(disk.List(s.checkpoints.Dir)); len(files) != len(c.files) || len(files) > 33 || c.files.Total() > 4*whole {
			t.Fatalf("after %d saves, %d files take %d bytes, and the first took %d", line, len(files), c.files.Total(), whole)
		}
	}
	check(t, s.Close())

	s = must(openOn(disk, "data"))
	r = must(s.Recover())[0].Data.(*Range)
	if count := must(countFrom(r, 1, 0)); count != 2*lines*each {
		t.Fatalf("%d readings came back", count)
	}
	check(t, s.Close())
	check(t, disk.Remove(disk.PathJoin(s.checkpoints.Dir, slices.Min(must(disk.List(s.checkpoints.Dir))))))
	s = must(openOn(disk, "data"))
	defer s.Close()
	if err := must(s.Recover())[0].Damage; !errors.Is(err, ErrDamaged) {
		t.Fatalf("the loss of an older file gave %v", err)
	}
}

func TestAMergeGoesOnFromBothCheckpoints(t *testing.T) {
	const each = 150
	disk := vfs.NewCrashableMem()
	left, right := splitAt(newWhole(t, disk), keys.Prefix("q").Start)
	write := func(r *Range, plant string, from int64, count int) {
		for device := range 100 {
			appendReadings(r, 1, steady(keys.Device(plant, "l", fmt.Sprint(device)), epoch+from*5*second, count))
		}
	}
	write(left, "p", 0, each)
	write(right, "q", 0, each)
	check(t, errors.Join(save(left), save(right)))
	write(right, "q", each, 1)
	check(t, await(func(done func(error)) {
		left.Merge(right, statemachine.Part{ID: left.id, Span: keyspace.Everything}, done)
	}))
	c := savedOf(left)
	if files := must(disk.List(left.store.checkpoints.Dir)); len(files) != len(c.files) || c.files[c.file] > c.files.Total()/10 {
		t.Errorf("the merge wrote file %d of %v, and left %v", c.file, c.files, files)
	}
	if count := must(countFrom(reopen(t, disk.CrashClone(vfs.CrashCloneCfg{}))[0], 1, 0)); count != 100*(2*each+1) {
		t.Errorf("%d readings came back", count)
	}
}

func TestSavesWriteEachReadingAboutTwice(t *testing.T) {
	const devices, saves, each = 128, 120, 10
	r := newWhole(t, vfs.NewMem())
	random, written, mostHeld := rand.New(rand.NewPCG(1, 2)), int64(0), int64(0)
	for round := range int64(saves * each) {
		var readings []backend.Reading
		for device := range devices {
			readings = append(readings, backend.Reading{
				Table: readingsTable, Device: keys.Device("p", "l", fmt.Sprintf("%03d", device)), Sensor: "s",
				Time: epoch + round*4800_000 + random.Int64N(41)*1000, Value: float64(50_000+random.IntN(500)) / 1000,
			})
		}
		appendReadings(r, topology.Stamp(round+1), readings)
		r.Forget(topology.Stamp(max(round-6, 0)))
		if round%each == each-1 {
			check(t, save(r))
			c := savedOf(r)
			written, mostHeld = written+c.files[c.file], max(mostHeld, c.files.Total())
		}
	}
	// Whole saves would write 70 bytes for each.
	if perReading := float64(written) / (devices * saves * each); perReading > 6 || mostHeld > 2*r.RecentBytes() {
		t.Errorf("saves wrote %.1f bytes a reading, and took up to %d bytes for %d in memory", perReading, mostHeld, r.RecentBytes())
	}
}

func TestARevivalSavesThatRollupsWereForgotten(t *testing.T) {
	files := vfs.NewCrashableMem()
	r := newWhole(t, files)
	appendReadings(r, 1, steady(deviceA, epoch, 3000))
	check(t, save(r))
	r.history.Begin(writer.NewJob(nil), nil, false)
	check(t, await(func(done func(error)) { r.Revive([]statemachine.Part{{ID: r.id, Span: r.span}}, done) }))
	column := reopen(t, files.CrashClone(vfs.CrashCloneCfg{}))[0].groups[0].Current().Tables()[0].Columns[0]
	if rollup := column.Snapshot().Unfinished(0); rollup.Count > 0 {
		t.Errorf("a rollup of %d readings came back", rollup.Count)
	}
}

func TestNeitherASealNorASplitNorAStartWritesReadingsAgain(t *testing.T) {
	const devices, each = 200, 150
	r := newSealedRange(t)
	for i := range devices {
		r.do(command.EncodeReadings(nil, steady(keys.Device([]string{"p", "q"}[i%2], "l", fmt.Sprint(i)), epoch, each)))
	}
	check(t, save(r.Range))
	whole := r.store.checkpoints.Files().Total()
	if counted := r.store.checkpoints.Bytes(); counted != whole {
		t.Fatalf("the files take %d bytes, and %d are counted", whole, counted)
	}
	expectSmall := func(after string, ranges ...*Range) {
		count := int64(0)
		for _, saved := range ranges {
			check(t, save(saved))
			if c := savedOf(saved); c.files[c.file] > whole/10 {
				t.Errorf("the save after a %s wrote %d bytes of %d", after, c.files[c.file], whole)
			}
			if count += must(countFrom(saved, r.stamp, 0)); saved.Unsealed(saved.span).Bytes > whole/10 {
				t.Errorf("after a %s, range %d has unsealed readings", after, saved.id)
			}
		}
		if count != devices*each {
			t.Errorf("after a %s there are %d readings", after, count)
		}
	}
	r.sealAll()
	expectSmall("seal", r.Range)
	left, right := splitAt(r.Range, keys.Prefix("q").Start)
	expectSmall("split", left, right)
	started := r.restart()
	appendReadings(started[0], r.stamp+1, steady(keys.Device("p", "l", "0"), epoch+each*5*second, 1))
	expectSmall("start", started...)
	check(t, await(started[0].Drop))
	expectCount(t, r.restart()[0], r.stamp, 0, devices/2*each)
}

func TestASaveWritesOnlyTheEntriesThatChanged(t *testing.T) {
	const days, day = 400, 24 * 3600 * second
	var entries []sealed.Entry
	for i := range int64(days) {
		entries = append(entries, sealed.Entry{Table: readingsTable, Span: keyspace.Everything, Window: scan.Window{From: (i - 30) * day, To: (i-29)*day - 1}})
	}
	db, saved, whole := newWhole(t, vfs.NewMem()).store.db, []sealed.Entry(nil), 0
	for _, next := range [][]sealed.Entry{entries[:days-1], entries, entries[40:], nil} {
		batch, state := db.NewBatch(), new(sealed.State)
		if writer.SaveEntries(batch, 7, saved, next); whole > 0 && batch.Len() > whole/10 {
			t.Errorf("going from %d entries to %d wrote %d bytes of %d", len(saved), len(next), batch.Len(), whole)
		}
		whole, saved = max(whole, batch.Len()), next
		if check(t, errors.Join(db.Commit(batch, pebble.Sync), writer.LoadEntries(db, 7, state))); !slices.Equal(state.Entries, next) {
			t.Errorf("%d entries came back, of %d", len(state.Entries), len(next))
		}
	}
}

func TestEntriesInARangesRecordMoveToPages(t *testing.T) {
	r := newSealedRange(t)
	r.do(command.EncodeReadings(nil, steady(deviceA, epoch, 3000)))
	r.sealAll()
	check(t, save(r.Range))
	batch := r.store.db.NewBatch()
	writer.SaveEntries(batch, r.id, r.sealed.Entries, nil)
	record := r.appendHeader(wire.AppendUint(wire.AppendBytes(keys.AppendSpan(nil, r.span), ""), savedOf(r.Range).file))
	check(t, errors.Join(batch.Set(keyspace.RangeKey(keyspace.KindRange, r.id), record, nil), r.store.db.Commit(batch, pebble.Sync)))
	for range 2 {
		check(t, save(r.restart()[0]))
		expectCount(t, r.Range, r.stamp, 0, 3000)
	}
}

func TestIncrementsAfterAStartFindTheirColumnsWhicheverTableCameFirst(t *testing.T) {
	r := newSealedRange(t)
	later := steady(deviceA, epoch, 10)
	for i := range later {
		later[i].Table = readingsTable + 7
	}
	r.do(command.EncodeReadings(nil, later))
	for round := range int64(3) {
		r.do(command.EncodeReadings(nil, steady(deviceA, epoch+round*500*second, 100>>(3*round))))
		check(t, save(r.Range))
		r.restart()
	}
	expectCount(t, r.Range, r.stamp, 0, 100+12+1)
}
