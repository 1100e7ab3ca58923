package storage

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

const archivedCount = 10_000

// archivedRange returns a saved range with many blocks and rollups of two devices.
func archivedRange(t *testing.T) (*Range, *vfs.MemFS) {
	disk := vfs.NewCrashableMem()
	r := newWhole(t, disk)
	appendReadings(r, 1, append(steady(deviceA, epoch, archivedCount/2), steady(deviceB, epoch, archivedCount/2)...))
	check(t, save(r))
	return r, disk
}

func archiveKeys(t *testing.T, r *Range, table catalog.TableID) (found [][]byte) {
	prefix := keyspace.AppendTablePrefix(nil, table)
	check(t, r.store.db.Each(prefix, keyspace.PrefixEnd(prefix), func(key, _ []byte) error {
		found = append(found, bytes.Clone(key))
		return nil
	}))
	return found
}

// holedRange returns a range that has started from an older folder that lacks one of its blocks.
func holedRange(t *testing.T, block int) (*Range, *vfs.MemFS) {
	r, disk := archivedRange(t)
	check(t, r.store.db.Delete(archiveKeys(t, r, readingsTable)[block], pebble.Sync))
	check(t, r.store.db.Delete([]byte{keyspace.KindChecked}, pebble.Sync))
	r = reopen(t, disk, r)[0]
	return r, r.store.options.FS.(*vfs.MemFS)
}

// pullOnce returns the error that ends one pass over a range's first gap.
func pullOnce(r, peer *Range) (err error) {
	for want := r.OldHistory().Want(); want != nil && err == nil; want = r.OldHistory().Want() {
		err = r.OldHistory().Fill(must(peer.OldHistory().Serve(want)))
	}
	return err
}

func TestEveryMissingBlockAndRollupIsFound(t *testing.T) {
	r, _ := archivedRange(t)
	db := r.store.db
	expectFound := func(lost ...[]byte) {
		t.Helper()
		restore := db.NewBatch()
		for _, key := range lost {
			disk.Set(restore, key, must(r.store.db.Lookup(key)))
			check(t, db.Delete(key, pebble.NoSync))
		}
		hole := findHole(r)
		if hole == nil || hole.since > keyspace.BlockTime(lost[len(lost)-1]) {
			t.Errorf("the loss of %q gave the hole %+v", lost, hole)
		}
		check(t, restore.Commit(pebble.NoSync))
	}
	for _, key := range archiveKeys(t, r, readingsTable) {
		expectFound(key)
	}
	seen := map[bool]bool{}
	for _, key := range archiveKeys(t, r, keyspace.RollupTable(readingsTable)) {
		expectFound(key, append(keyspace.AppendTablePrefix(nil, readingsTable), key[keyspace.TablePrefixLength:]...))
		// Readers need no rollup before a sensor's first.
		ofA := bytes.Contains(key, []byte(deviceA))
		if seen[ofA] {
			expectFound(key)
		}
		seen[ofA] = true
	}
	if hole := findHole(r); hole != nil {
		t.Fatalf("a whole range has the hole %+v", hole)
	}
}

func TestAHoleInAnOlderFolderIsFoundAndMended(t *testing.T) {
	r, disk := holedRange(t, 1)
	left, right := splitAt(reopen(t, disk, r)[0], deviceB)
	check(t, save(left))
	if _, err := countFrom(left, 1, math.MinInt64); !errors.Is(err, scan.ErrHistoryMissing) || left.OldHistory().Complete() || !left.history.Holed() {
		t.Fatalf("reading over a hole gave %v", err)
	}
	expectCount(t, right, 1, math.MinInt64, archivedCount/2)

	alike, _ := holedRange(t, 1)
	if err := pullOnce(left, alike); !errors.Is(err, legacy.ErrHole) {
		t.Fatalf("a pull from a peer with the same hole gave %v", err)
	}
	other, _ := holedRange(t, 2)
	check(t, pullOnce(left, other))
	expectCount(t, left, 1, math.MinInt64, archivedCount/2)
}

func TestAPullThatLeavesAHoleIsNotComplete(t *testing.T) {
	source, _ := archivedRange(t)
	check(t, source.store.db.Delete(archiveKeys(t, source, readingsTable)[7], pebble.Sync))
	disk := vfs.NewCrashableMem()
	empty := newWhole(t, disk)
	r := stage(t, source.Export(), empty.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{empty}, ignore).(*Range)
	if err := pullOnce(r, source); !errors.Is(err, legacy.ErrHole) || r.OldHistory().Complete() {
		t.Fatalf("the pull gave %v", err)
	}
	mended := reopen(t, disk, r)[0]
	intact, _ := archivedRange(t)
	check(t, pullOnce(mended, intact))
	expectCount(t, mended, 1, math.MinInt64, archivedCount)

}

func TestAHoleThatNoVoterCanFillLastsUntilItsReadingsExpire(t *testing.T) {
	r, disk := holedRange(t, 1)
	later := keyspace.PartitionStart(epoch) + 3<<keyspace.PartitionShift
	appendReadings(r, 2, steady(deviceA, later, 3000))
	check(t, save(r))
	expectRefusal := func(from int64) {
		t.Helper()
		if r.history.Settle() == nil || r.OldHistory().Complete() || !r.history.Bereft() {
			t.Fatal("the hole was given up")
		}
		if _, err := countFrom(r, 2, from); !errors.Is(err, scan.ErrHistoryMissing) {
			t.Fatalf("reading over the hole gave %v", err)
		}
	}
	expectRefusal(math.MinInt64)
	// The audit excuses a rollup that has lost a block to a retention, though the missing block is not due yet.
	cutoff := keyspace.BlockTime(archiveKeys(t, r, readingsTable)[0]) + 1
	check(t, r.store.Expire(t.Context(), readingsTable, cutoff))
	r = reopen(t, disk, r)[0]
	if hole := findHole(r); hole != nil || !pullGap(t, r, r) {
		t.Fatalf("the audit still finds %v, or the hole has closed", hole)
	}
	expectRefusal(cutoff)
	check(t, r.store.Expire(t.Context(), readingsTable, later))
	if err := r.history.Settle(); err != nil || !r.OldHistory().Complete() {
		t.Errorf("the hole outlives its readings: %v", err)
	}
	expectCount(t, r, 2, later, 3000)
}

func TestAHoleInAnOlderFolderIsFoundBesideExpiredReadings(t *testing.T) {
	r, _ := archivedRange(t)
	check(t, r.store.db.Delete(archiveKeys(t, r, readingsTable)[1], pebble.Sync))
	check(t, r.store.Expire(t.Context(), readingsTable, epoch+1))
	if findHole(r) == nil {
		t.Error("a missing block that has not expired goes unseen")
	}
}

func TestAHoleThatNoCountCanShowIsMendedFromAPeer(t *testing.T) {
	for name, free := range map[string]func(r *Range, through int64){
		"expired": func(r *Range, through int64) { check(t, r.store.Expire(t.Context(), readingsTable, through+1)) },
		"deleted": func(r *Range, through int64) {
			r.Apply(2, deletionOf(t, r, 1, 0, (through-epoch)/second))
			check(t, purgeAsBefore(r, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var from int64
			// upgraded returns a range that has freed its first block, and has lost some others before its upgrade.
			upgraded := func(lost ...int) *Range {
				r, disk := archivedRange(t)
				blocks := archiveKeys(t, r, readingsTable)
				from = keyspace.BlockTime(blocks[0]) + 1
				free(r, from-1)
				check(t, save(r))
				for _, block := range lost {
					check(t, r.store.db.Delete(blocks[block], pebble.Sync))
				}
				if hole := findHole(r); hole != nil {
					t.Fatalf("the audit alone finds %v", hole)
				}
				check(t, r.store.db.Delete([]byte{keyspace.KindChecked}, pebble.Sync))
				r = reopen(t, disk, r)[0]
				return reopen(t, r.store.options.FS.(*vfs.MemFS), r)[0]
			}
			r, alike, intact := upgraded(1), upgraded(1), upgraded()
			if _, err := countFrom(r, 2, from); !errors.Is(err, scan.ErrHistoryMissing) {
				t.Fatalf("reading over the hole gave %v", err)
			}
			fresh := newReplicaOf(t, r)
			if !pullGap(t, r, alike) || !pullGap(t, fresh, r) {
				t.Fatal("a peer with the same hole has ended the doubt")
			}
			// Every voter has been asked after this.
			pullGap(t, r, intact)
			check(t, errors.Join(r.history.Settle(), intact.history.Settle()))
			if pullGap(t, fresh, r) {
				t.Fatal("a peer that is sure has left a doubt")
			}
			for _, mended := range []*Range{r, fresh} {
				expectCount(t, mended, 2, from, must(countFrom(intact, 2, from)))
			}
		})
	}
}

func TestADoubtThatAnEarlierReleaseExcusedIsADoubtAgain(t *testing.T) {
	r, disk := archivedRange(t)
	extent := wire.AppendInt(wire.AppendUint(keys.AppendSpan(nil, r.span), 1), math.MinInt64)
	doubtedAndExcused := wire.AppendBool(wire.AppendBool(keyspace.Runs{}.Append(extent), true), true)
	check(t, r.store.db.Set(keyspace.RangeKey(keyspace.KindHole, r.id), doubtedAndExcused, pebble.Sync))
	r = reopen(t, disk, r)[0]
	if _, err := countFrom(r, 1, math.MinInt64); !errors.Is(err, scan.ErrHistoryMissing) || !IsHoled(r) {
		t.Fatalf("reading gave %v", err)
	}
	intact, _ := archivedRange(t)
	check(t, r.history.Mend(intact.history.Serve))
	expectCount(t, r, 1, math.MinInt64, archivedCount)
}

func TestWhatTheFirstReleasesRetentionFreedIsNoHole(t *testing.T) {
	r, disk := archivedRange(t)
	first := archiveKeys(t, r, readingsTable)[0]
	check(t, r.store.db.Delete(first, pebble.Sync))
	check(t, r.store.db.Set([]byte{keyspace.KindStore}, wire.AppendInt([]byte{2}, keyspace.BlockTime(first)+1), pebble.Sync))
	check(t, r.store.db.Delete([]byte{keyspace.KindChecked}, pebble.Sync))
	for start := range 2 {
		r = reopen(t, disk, r)[0]
		disk = r.store.options.FS.(*vfs.MemFS)
		if start == 0 {
			// The only voter has nobody to compare its keys with.
			check(t, r.history.Settle())
		}
		if hole := findHole(r); hole != nil || !r.OldHistory().Complete() {
			t.Fatalf("the audit finds %v", hole)
		}
		if _, err := countFrom(r, 1, math.MinInt64); err != nil {
			t.Fatal(err)
		}
	}
}

type foundHole struct {
	span  keys.Span
	since int64
}

func findHole(r *Range) *foundHole {
	span, since, err := r.history.Audit()
	if must(span, err).Empty() {
		return nil
	}
	return &foundHole{span, since}
}
