package node_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/storage/archive"
	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
)

func TestAnObjectThatIsLostBeforeItsCopiesGoIsUploadedAgain(t *testing.T) {
	tier.Long(t)
	// Once the object is confirmed, the bucket gives nothing more of it until it has lost it.
	confirmed := make(chan string, 1)
	var once sync.Once
	a := startArchiving(t, func(request *http.Request) (fault s3test.Fault) {
		if request.Header.Get("Range") != "" {
			fault = s3test.Fail
			once.Do(func() {
				fault = s3test.None
				confirmed <- request.URL.Path
			})
		}
		return fault
	}, func(config *node.Config) { config.Segments.KeepUnnamed = 2 * time.Second })
	bucket, err := objects.Open(s3test.Address, a.server.Env)
	if err != nil {
		t.Fatal(err)
	}
	_, name, _ := strings.Cut((<-confirmed)[1:], "/")
	a.Await(0, "t", everyInArchive)
	a.Eventually(func(ctx context.Context) error { return bucket.Delete(ctx, name) })
	a.server.SetFaults(s3test.Always(s3test.None))
	a.awaitObjects(a.awaitMoved(), 1)
	a.Await(0, wholeHistory, readHistory)
}

func TestARecoveryGivesUpNoObjectThatIsOnlyUnlisted(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	a.server.SetFaults(s3test.Always(s3test.ListNothing))
	a.Await(0, "t", "SELECT bool_or(problem LIKE '%its list lacks%') FROM shoal.archives")
	if plan := a.recover(); plan.LostHistory != nil {
		t.Errorf("it gave up %v", plan.LostHistory)
	}
	a.Await(0, wholeHistory, readHistory)
}

func TestAFullBucketIsEmptiedOfWhatNothingNeeds(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	store := a.awaitMoved()
	a.Eventually(func(ctx context.Context) error { return hasSign(ctx, store) })
	a.server.SetFaults(func(request *http.Request) s3test.Fault {
		if request.Method == http.MethodPut {
			return s3test.Full
		}
		return s3test.None
	})
	a.deleteAll()
	a.awaitObjects(store, 0)
	a.Await(0, "t", "SELECT bool_or(problem LIKE '%bucket is full%') FROM shoal.archives")
}

func hasSign(ctx context.Context, store objects.Store) error {
	listed, err := store.List(ctx, "")
	if err == nil && !slices.ContainsFunc(listed, func(i objects.Info) bool { return strings.HasPrefix(i.Name, archive.SignPrefix) }) {
		return errors.New("no sweep has put its sign")
	}
	return err
}
