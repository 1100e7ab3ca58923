package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/recovery"
	"shoal/internal/server/node"
	"shoal/internal/storage/archive"
	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// outliveCopies copies the folders, and then has the running cluster delete its one object. putBack undoes that, as a bucket with versions can.
func (a archiving) outliveCopies(store objects.Store) (copies []*vfs.MemFS, putBack func()) {
	name := a.awaitObjects(store, 1)[0].Name
	var object []byte
	a.Eventually(func(ctx context.Context) error {
		body, err := store.Get(ctx, name, 0, -1)
		if err != nil {
			return err
		}
		defer body.Close()
		object, err = io.ReadAll(body)
		return err
	})
	copies = []*vfs.MemFS{a.CopyDisk(0), a.CopyDisk(1), a.CopyDisk(2)}
	a.deleteAll()
	a.awaitObjects(store, 0)
	return copies, func() {
		a.Eventually(func(ctx context.Context) error {
			return store.Put(ctx, name, bytes.NewReader(object), int64(len(object)))
		})
	}
}

func TestARestoreOfEveryNodeNamesTheObjectsThatAreGoneBeforeItGivesThemUp(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	copies, putBack := a.outliveCopies(a.awaitMoved())
	a.Crash(0, 1, 2)
	for slot := range 3 {
		a.RestoreFiles(slot, copies[slot])
		a.Restart(slot)
	}
	a.server.SetFaults(s3test.Always(s3test.Fail))
	if plan := a.order(0, recovery.Order{}); !strings.Contains(plan.Failure, "the bucket did not answer") {
		t.Errorf("with no answer from the bucket, the plan is %+v", plan)
	}
	a.server.SetFaults(s3test.Always(s3test.None))
	if plan := a.order(0, recovery.Order{}); plan.Failure != "" || len(plan.LostHistory) != 1 || plan.LostHistory[0].TableName != "readings" {
		t.Fatalf("the plan is %+v", plan)
	}
	putBack()
	if plan := a.recover(); plan.LostHistory != nil {
		t.Fatalf("with the object back, the recovery was %+v", plan)
	}
	a.Await(0, wholeHistory, readHistory)
}

func TestARecoveryGivesUpNoObjectThatVanishedAfterItsPlanWasShown(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	name := a.awaitObjects(store, 1)[0].Name
	a.order(0, recovery.Order{})
	a.Eventually(func(ctx context.Context) error { return store.Delete(ctx, name) })
	for range 2 {
		if plan := a.recover(); plan.LostHistory != nil || !strings.Contains(plan.Failure, name) {
			t.Fatalf("the recovery was %+v", plan)
		}
	}
	a.order(0, recovery.Order{})
	if plan := a.recover(); len(plan.LostHistory) != 1 || plan.Failure != "" {
		t.Fatalf("after a new plan, the recovery was %+v", plan)
	}
}

func TestNoObjectIsDeletedWhileANodeThatMayHoldALostHistoryIsDown(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None), func(config *node.Config) { config.DeadAfter = 2 * time.Second })
	store := a.awaitMoved()
	a.Crash(0, 1, 2)
	a.Restart(0)
	a.Restart(1)
	a.Vouch(0, 1)
	a.deleteAll()
	a.Await(0, "t", someUnclaimed)
	a.Await(0, "", "SELECT shoal.claim_archive()")
	a.Await(0, "f", someUnclaimed)
	// A sweeper takes fewer signs than this in an object's grace.
	const sweeps = 6
	signs := map[string]bool{}
	for range sweeps {
		a.Eventually(func(ctx context.Context) error {
			listed, err := store.List(ctx, "")
			if err == nil && !slices.ContainsFunc(listed, func(i objects.Info) bool { return !strings.HasPrefix(i.Name, archive.SignPrefix) }) {
				t.Fatal("the object has been deleted")
			}
			for _, object := range listed {
				if strings.HasPrefix(object.Name, archive.SignPrefix) && !signs[object.Name] {
					signs[object.Name] = true
					return nil
				}
			}
			return errors.Join(errors.New("the bucket has no new sign"), err)
		})
	}
	a.Restart(2)
	a.awaitObjects(store, 0)
}

// The running nodes stand for a clone that resumed at once, or for the original of one that has not run.
// Either sees just what a cluster with no copy would.
func TestACopyRefusesToReadHistoryThatItsOriginalHasDeletedFromTheBucket(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitObjects(a.awaitMoved(), 1)
	copies := []*vfs.MemFS{a.CopyDisk(0), a.CopyDisk(1), a.CopyDisk(2)}
	a.sweepAll()
	a.swap(copies)
	a.Await(0, "t", "SELECT bool_or(problem LIKE '%missing from the bucket%') FROM shoal.segments")
	if _, err := a.Connect(0).Exec(t.Context(), readHistory); client.Code(err) != sqlstate.Unavailable {
		t.Errorf("a read of the deleted history gave %v", err)
	}
}

func TestACloneSignsItsBucketWhileItWaitsForANode(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None), func(config *node.Config) { config.DeadAfter = time.Hour })
	store := a.awaitMoved()
	a.Crash(0, 1, 2)
	before, err := store.List(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	a.Restart(0)
	a.Restart(1)
	a.Vouch(0, 1)
	a.Eventually(func(ctx context.Context) error {
		listed, err := store.List(ctx, "")
		for _, object := range listed {
			if strings.HasPrefix(object.Name, archive.SignPrefix) && !slices.ContainsFunc(before, func(old objects.Info) bool { return old.Name == object.Name }) {
				return nil
			}
		}
		return errors.Join(errors.New("the bucket has no new sign"), err)
	})
}
