package backup

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
)

func TestABackupStoresNoObjectThatAPruningMayYetDelete(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	ctx, server, sum := t.Context(), s3test.Start(t), strings.Repeat("a", 64)
	options, name := Options{Env: server.Env}, partsDir+"/"+sum
	backUp := func(ctx context.Context, name string) error {
		d, err := options.openDestination(ctx, s3test.Address, true)
		if err != nil {
			t.Fatal(err)
		}
		defer d.lock.release()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		server.SetFaults(func(r *http.Request) s3test.Fault {
			if r.URL.Query().Get("prefix") == locksDir+"/" {
				cancel() // It has begun to wait.
			}
			return s3test.None
		})
		return errors.Join(d.put(ctx, name, strings.NewReader("x"), 1), d.finish(ctx, new(Manifest)))
	}
	if err := backUp(ctx, name); err != nil {
		t.Fatal(err)
	}
	next := s3test.Drop
	server.SetFaults(func(r *http.Request) (fault s3test.Fault) {
		if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, name) {
			fault, next = next, s3test.None
		}
		return fault
	})
	if pruned, err := Prune(ctx, s3test.Address, time.Now(), options); err != nil || pruned.Bytes != 1 {
		t.Fatalf("pruned %+v: %v", pruned, err)
	}
	if err := backUp(ctx, name); !errors.Is(err, context.Canceled) {
		t.Errorf("a backup that needs the same name gave %v", err)
	}
	if err := backUp(ctx, partsDir+"/"+strings.Repeat("b", 64)); err != nil {
		t.Errorf("a backup that needs another gave %v", err)
	}
}

type unsyncable struct{ objects.Store }

func (unsyncable) Sync(...string) error { return syscall.EIO }

func TestABackupDoesNotCountUnlessTheObjectsThatItFoundAreDurable(t *testing.T) {
	d, err := Options{}.openDestination(t.Context(), t.TempDir(), true)
	if err != nil {
		t.Fatal(err)
	}
	defer d.lock.release()
	d.store = unsyncable{d.store}
	err = d.finish(t.Context(), new(Manifest))
	if names, _, _ := listManifests(t.Context(), d.store); !errors.Is(err, syscall.EIO) || len(names) > 0 {
		t.Errorf("it gave %v, and left %q", err, names)
	}
}
