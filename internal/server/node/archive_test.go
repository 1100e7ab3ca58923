package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/archive"
	"shoal/internal/system/fault"
	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// readHistory decodes every reading.
	readHistory    = "SELECT count(*) FROM readings WHERE sin(value) <> 2"
	everyInArchive = "SELECT bool_and(object IS NOT NULL) FROM shoal.segments"
)

var wholeHistory = fmt.Sprint(nodetest.HistoryReadings)

type archiving struct {
	*nodetest.Cluster
	t      *testing.T
	server *s3test.Server
}

func useServer(server *s3test.Server) func(*node.Config) {
	return func(config *node.Config) {
		nodetest.SealSoon(config)
		config.Env, config.Segments.KeepRetired = server.Env, time.Second
	}
}

// startArchiving returns three nodes with history that is due for a bucket, which has some faults.
func startArchiving(t *testing.T, faults func(*http.Request) s3test.Fault, adjust ...func(*node.Config)) archiving {
	t.Parallel()
	server := s3test.Start(t)
	server.SetFaults(faults)
	c := nodetest.Start(t, 3, append(adjust, useServer(server))...)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(0, "", "ALTER SYSTEM SET shoal.archive = '"+s3test.Address+"/old'")
	c.Await(0, "", "ALTER TABLE readings SET (archive_after = '30 days')")
	return archiving{c, t, server}
}

// awaitMoved returns the place of the objects, once no disk has a copy.
func (a archiving) awaitMoved() objects.Store {
	a.t.Helper()
	a.Await(0, "t", everyInArchive)
	var object string
	a.Eventually(func(ctx context.Context) error {
		if copies := a.SegmentCopies(0, 1, 2); len(copies) > 0 {
			return fmt.Errorf("the disks still have %v", copies)
		}
		return a.Connect(0).QueryRow(ctx, "SELECT object FROM shoal.segments").Scan(&object)
	})
	store, err := objects.Open(strings.TrimSuffix(object, path.Base(object)), a.server.Env)
	if err != nil {
		a.t.Fatal(err)
	}
	return store
}

func (a archiving) awaitObjects(store objects.Store, want int) (listed []objects.Info) {
	a.t.Helper()
	a.Eventually(func(ctx context.Context) (err error) {
		listed, err = store.List(ctx, "")
		if listed = slices.DeleteFunc(listed, func(i objects.Info) bool { return strings.HasPrefix(i.Name, archive.SignPrefix) }); err == nil && len(listed) != want {
			err = fmt.Errorf("%s has %v", store, listed)
		}
		return err
	})
	return listed
}

func (a archiving) recover() recovery.Plan { return a.order(0, recovery.Order{Apply: true}) }

func (a archiving) order(slot int, order recovery.Order) (plan recovery.Plan) {
	a.t.Helper()
	network := transport.New(transport.Config{TLS: a.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	a.Eventually(func(ctx context.Context) (err error) {
		plan, err = recovery.Send(ctx, network, a.Node(slot).Addresses().Peer, order)
		return err
	})
	return plan
}

func TestOldHistoryMovesToABucketThatFailsAndComesBack(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Sometimes(1, 4, s3test.Passing...))
	a.Await(0, "", "SELECT shoal.split('p', 'l', 'd')")
	store := a.awaitMoved()
	for slot := range 3 {
		a.Await(slot, wholeHistory, readHistory)
	}
	a.Await(0, "", "ALTER TABLE readings RESET (archive_after)")
	a.awaitObjects(store, 0)
	a.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	a.Await(1, wholeHistory, readHistory)
}

func TestHistoryStaysOnDiskUntilItsUploadIsReadBackSound(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.FlipReply))
	a.Await(0, "t", "SELECT bool_and(object IS NULL AND problem LIKE '%damaged%') FROM shoal.segments")
	a.server.SetFaults(s3test.Always(s3test.None))
	a.awaitMoved()
}

func TestABucketThatStallsFailsOnlyTheReadsThatNeedIt(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	a.server.SetFaults(s3test.Always(s3test.Stall))
	a.EmptyCaches()
	connection := a.Connect(0)
	// A node that lacked the CPU may not have heard that the read waits for the bucket.
	a.Eventually(func(ctx context.Context) error {
		var err error
		stalled := nodetest.Stalled(func() { _, err = connection.Exec(ctx, readHistory) })
		if stalled && client.Code(err) == sqlstate.Overloaded {
			return err
		} else if client.Code(err) != sqlstate.Unavailable || !strings.Contains(err.Error(), "archive") {
			t.Fatalf("a read of old history gives %v", err)
		}
		return nil
	})
	a.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
	a.Await(1, "1", readHistory+" AND ts > now() - interval '1 day'")
	a.Await(0, "t", "SELECT bool_or(problem LIKE '%cannot use the bucket%') FROM shoal.segments")
	a.server.SetFaults(s3test.Always(s3test.None))
	a.Await(0, wholeHistory, readHistory+" AND ts < '2025-01-01'")
	a.Await(0, "0", "SELECT count(problem) FROM shoal.segments")
}

func TestAQueryOutwaitsASlowBucketOnAnotherNodeAndIsThenCached(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	a.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	gateway, until := a.Add(), time.Time{}
	a.AwaitReplication()
	a.server.SetFaults(func(request *http.Request) s3test.Fault {
		if request.Header.Get("Range") != "" && until.IsZero() {
			until = time.Now().Add(2 * time.Second)
		}
		if time.Now().Before(until) {
			return s3test.Stall
		}
		return s3test.None
	})
	// On a busy machine the bucket may count as down by then.
	if _, err := a.Connect(gateway).Exec(t.Context(), readHistory); err != nil && client.Code(err) != sqlstate.Unavailable {
		t.Fatal(err)
	}
	for slot := range 3 {
		a.SetFaults(slot, fault.Plan{OwnReplicas: true})
		a.Await(slot, wholeHistory, readHistory)
	}
	a.server.SetFaults(s3test.Always(s3test.Fail))
	a.Stop(0)
	a.Restart(0)
	a.Await(0, wholeHistory, readHistory)
}

func TestReadingsInTheBucketAreDeletedFromThere(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	before := a.awaitObjects(store, 1)[0]
	a.Await(0, "", "DELETE FROM readings WHERE ts <= timestamptz '2024-01-01' + interval '15000 s'")
	a.Await(0, "t", fmt.Sprint("SELECT bool_and(object IS NOT NULL) AND sum(bytes) < ", before.Bytes/2, " FROM shoal.segments"))
	a.awaitObjects(store, 1)
	a.Await(1, "5000", readHistory)
}

func TestAClusterFromCopiedFoldersLeavesItsSourcesObjectsAlone(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	source := a.awaitMoved()
	a.Crash(0, 1, 2)
	for slot := range 3 {
		a.RestoreFiles(slot, a.CopyDisk(slot))
		a.Restart(slot)
	}
	if plan := a.recover(); !slices.Contains(plan.LeftArchives, source.String()) || plan.LostHistory != nil {
		t.Fatalf("the plan is %+v", plan)
	}
	a.Await(0, "f", "SELECT bool_or(object LIKE '"+source.String()+"%') FROM shoal.segments")
	own := a.awaitMoved()
	a.Await(0, "", "ALTER TABLE readings RESET (archive_after)")
	a.awaitObjects(own, 0)
	a.awaitObjects(source, 1)
	a.Await(0, wholeHistory, readHistory)
}

// swap cuts the power and goes on from other disks, if any, which leaves no trace on them. It returns the present ones.
func (a archiving) swap(next []*vfs.MemFS) (present []*vfs.MemFS) {
	a.Crash(0, 1, 2)
	for slot := range 3 {
		if present = append(present, a.CopyDisk(slot)); next != nil {
			a.RollBackVolume(slot, next[slot])
		}
	}
	for slot := range 3 {
		a.Restart(slot)
	}
	return present
}

func (a archiving) deleteAll() {
	a.t.Helper()
	a.Await(0, "", "DELETE FROM readings")
	a.Await(0, "0", "SELECT count(*) FROM shoal.segments")
}

// sweepAll deletes all history, and returns once the cluster has deleted what it dares to. An object of its own shows that.
func (a archiving) sweepAll() {
	a.t.Helper()
	a.deleteAll()
	a.SealHistory(0, "readings", "e", "2025-06-01")
	own := a.awaitMoved()
	a.Await(0, "", "DELETE FROM readings")
	a.awaitObjects(own, 0)
}

const someUnclaimed = "SELECT sum(unclaimed_bytes) > 0 FROM shoal.archives"

func TestACloneDeletesNothingOfAnOriginalThatHasNotRunSince(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	original := a.swap(nil)
	a.sweepAll()
	a.swap(original)
	a.Await(0, wholeHistory, readHistory)
}

// skipTime puts all the wall clocks ahead of the real one.
func (a archiving) skipTime(by time.Duration) {
	for slot := range 3 {
		a.SetFaults(slot, fault.Plan{WallOffsetMillis: by.Milliseconds()})
	}
}

// The running nodes stand for the clone, which has all of the original's memory and finds only that time has passed.
func TestACloneOfASuspendedClusterWithItsMemoryDeletesNothingOfTheOriginal(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	original := []*vfs.MemFS{a.CopyDisk(0), a.CopyDisk(1), a.CopyDisk(2)}
	a.skipTime(2 * time.Minute)
	a.sweepAll()
	a.Await(0, "t", "SELECT count(*) > 0 FROM shoal.events WHERE reason LIKE '%may be a clone%'")
	a.swap(original)
	a.Await(0, wholeHistory, readHistory)
}

// keepFor gives the history a retention that ends so long from now, and cannot be undone.
func (a archiving) keepFor(further time.Duration) {
	a.t.Helper()
	age := time.Since(time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC))
	a.Await(0, "", fmt.Sprintf("ALTER TABLE readings SET (retention = '%.0f seconds')", (age+further).Seconds()))
	a.Await(0, "", "SELECT shoal.free_expired('readings')")
}

func TestHistoryExpiresFromTheBucketAfterAPowerCutOfAllNodes(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.keepFor(time.Hour)
	store := a.awaitMoved()
	a.swap(nil)
	a.Await(0, "", "DELETE FROM readings") // Expiry would take minutes to give the segment up.
	a.Await(0, "t", someUnclaimed)
	a.skipTime(60 * 24 * time.Hour)
	a.awaitObjects(store, 0)
	a.Await(0, "f", someUnclaimed)
}

func TestACloneLetsExpireOnlyWhatItsOriginalCannotNeed(t *testing.T) {
	tier.Long(t)
	t.Run("with a shorter retention", func(t *testing.T) {
		a := startArchiving(t, s3test.Always(s3test.None))
		a.keepFor(time.Hour)
		a.awaitMoved()
		original := a.swap(nil)
		a.deleteAll()
		a.keepFor(-48 * time.Hour)
		a.sweepAll()
		a.swap(original)
		a.Await(0, wholeHistory, readHistory)
	})
	t.Run("with a roll-up that the original has yet to freeze", func(t *testing.T) {
		a := startArchiving(t, s3test.Always(s3test.None))
		a.Await(0, "", `CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
			SELECT plant, line, device, sensor, time_bucket('1 day', ts) AS day, count(*) AS n FROM readings GROUP BY 1, 2, 3, 4, 5`)
		a.keepFor(time.Hour)
		a.awaitMoved()
		original := a.swap(nil)
		a.Await(0, "", "DROP MATERIALIZED VIEW IF EXISTS daily")
		a.deleteAll()
		a.skipTime(60 * 24 * time.Hour)
		a.sweepAll()
		a.swap(original)
		a.Await(0, wholeHistory, "SELECT sum(n) FROM daily")
	})
}

// Two clusters that run on from the same memory would otherwise take each other's sign for their own.
func TestAClusterKeepsReplacingItsSign(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store, seen := a.awaitMoved(), map[string]bool{}
	a.Eventually(func(ctx context.Context) error {
		listed, err := store.List(ctx, "")
		if len(listed) == 2 {
			seen[listed[1].Name] = true
		}
		if err == nil && len(seen) < 3 {
			err = fmt.Errorf("the signs that stood alone were %v", seen)
		}
		return err
	})
}

func TestACloneAndItsOriginalKeepWhatEachHasAdded(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	other := a.swap(nil)
	for range 2 {
		a.SealHistory(0, "readings", "d", "2025-01-01")
		a.awaitMoved()
		other = a.swap(other)
	}
	a.sweepAll()
	a.swap(other)
	a.Await(0, "", "ALTER SYSTEM SET shoal.archive = '"+s3test.Address+"/staging'")
	a.Await(0, "t", "SELECT bool_and(object LIKE '%/staging/%' AND problem IS NULL) FROM shoal.segments")
	a.Await(0, fmt.Sprint(2*nodetest.HistoryReadings), readHistory)
}

func TestAnHeirDeletesWhatItHasClaimedAndTheOtherCopyThenSaysSo(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	other := a.swap(nil)
	a.Await(0, "", "DELETE FROM readings")
	a.Await(0, "t", someUnclaimed)
	a.Await(0, "", "SELECT shoal.claim_archive()")
	a.awaitObjects(store, 0)
	a.Await(0, "f", someUnclaimed)

	a.swap(other)
	a.Await(1, "missing from the bucket", "SELECT problem FROM shoal.segments")
	if _, err := a.Connect(0).Exec(t.Context(), readHistory); client.Code(err) != sqlstate.Unavailable {
		t.Fatalf("a read of it gives %v", err)
	}
}

func TestAClusterDeletesNothingBesideTheSignOfACopyUntilItIsToldTo(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	if err := objects.Write(t.Context(), store, archive.SignPrefix+"copy", nil); err != nil {
		t.Fatal(err)
	}
	a.Await(0, "", "DELETE FROM readings")
	a.Await(0, "t", someUnclaimed)
	a.awaitObjects(store, 1)
	a.Await(0, "f", "SELECT shoal.claim_archive() AND ("+someUnclaimed+")")
	a.awaitObjects(store, 0)
}

func TestAClusterKeepsItsBucketThroughRestartsThatNoCopyCouldHave(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	a.Crash(0)
	a.Stop(1)
	a.Stop(2)
	for slot := range 3 {
		a.Restart(slot)
	}
	a.Await(0, "", "DELETE FROM readings")
	a.awaitObjects(store, 0)
	a.Await(0, "own", "SELECT state FROM shoal.archives")
}

func TestAnObjectThatIsGoneIsShownAndCanBeGivenUp(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	if err := store.Delete(t.Context(), a.awaitObjects(store, 1)[0].Name); err != nil {
		t.Fatal(err)
	}
	a.EmptyCaches()
	a.Await(1, "missing from the bucket", "SELECT problem FROM shoal.segments")
	if _, err := a.Connect(0).Exec(t.Context(), readHistory); client.Code(err) != sqlstate.Unavailable {
		t.Fatalf("a read of it gives %v", err)
	}
	if plan := a.recover(); len(plan.LostHistory) != 1 || plan.Failure != "" {
		t.Fatalf("the plan is %+v", plan)
	}
	a.Await(0, "", readHistory)
}

func TestABackupHasTheHistoryInTheBucketAndARestoreUsesAPlaceOfItsOwn(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	source, dir := a.awaitMoved(), t.TempDir()
	if _, err := backup.Write(t.Context(), client.Target{a.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	a.Cluster = nodetest.Start(t, 3, useServer(a.server))
	if _, err := backup.Restore(t.Context(), client.Target{a.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	if own := a.awaitMoved(); own.String() == source.String() {
		t.Errorf("both clusters use %s", own)
	}
	a.Await(1, wholeHistory, readHistory)
}

func TestADamagedObjectIsReportedAndCanBeGivenUp(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	object := a.awaitObjects(store, 1)[0]
	if err := objects.Write(t.Context(), store, object.Name, make([]byte, object.Bytes)); err != nil {
		t.Fatal(err)
	}
	a.EmptyCaches()
	if _, err := a.Connect(1).Exec(t.Context(), readHistory); err == nil {
		t.Fatal("a read of a damaged object was answered")
	}
	a.Await(0, "damaged in the bucket", "SELECT problem FROM shoal.weak_segments")
	if plan := a.recover(); len(plan.LostHistory) != 1 || plan.Failure != "" {
		t.Fatalf("the plan is %+v", plan)
	}
	a.Await(0, "0", readHistory)
}

func TestARevivedReplicaThatMissedAMoveToTheBucketFindsItsHistoryThere(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.Fail))
	a.Await(2, "t", "SELECT count(*) > 0 FROM shoal.weak_segments WHERE problem LIKE '%cannot use the bucket%'")
	a.Eventually(func(context.Context) error {
		if len(a.Node(2).Meta().Catalog().ArchiveKeeps) == 0 {
			return errors.New("the node has yet to hear that the table is archived")
		}
		return nil
	})
	a.Stop(2)
	a.LoseSegments(2)
	a.server.SetFaults(s3test.Always(s3test.None))
	a.Await(0, "t", everyInArchive)
	a.Crash(0, 1)
	a.Restart(2)
	if plan := a.order(2, recovery.Order{Lost: []topology.NodeID{1, 2}, Apply: true}); plan.LostHistory != nil || plan.Failure != "" {
		t.Fatalf("the plan is %+v", plan)
	}
	a.Await(2, wholeHistory, readHistory)
}

func TestACopyLeavesTheSignOfTheClusterThatItWasMadeFrom(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	a.swap(nil)
	a.sweepAll()
	inherited, _ := a.Node(0).Meta().Catalog().Signs()
	listed, err := store.List(t.Context(), "")
	if !slices.ContainsFunc(listed, func(i objects.Info) bool {
		return slices.Contains(inherited, strings.TrimPrefix(i.Name, archive.SignPrefix))
	}) {
		t.Errorf("the place has %v, and none of %v: %v", listed, inherited, err)
	}
}

func TestDeletedReadingsLeaveTheCacheOfTheBucket(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	id := a.awaitObjects(a.awaitMoved(), 1)[0].Name
	cached := func() (blocks []string) {
		for slot := range 3 {
			names, _ := a.ListFiles(slot, "node/cache")
			blocks = append(blocks, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, id) })...)
		}
		return blocks
	}
	if a.Await(0, wholeHistory, readHistory); len(cached()) == 0 {
		t.Fatal("nothing was cached")
	}
	a.Await(0, "", "DELETE FROM readings WHERE ts <= timestamptz '2024-01-01' + interval '15000 s'")
	a.Eventually(func(context.Context) error {
		if blocks := cached(); len(blocks) > 0 {
			return fmt.Errorf("the disks still have %v", blocks)
		}
		return nil
	})
}
