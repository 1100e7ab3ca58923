package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
)

func mustOpen(t *testing.T, address string, env Env) Store {
	t.Helper()
	store, err := Open(address, env)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func behavesAsAMap(t *testing.T, store Store, steps int) {
	ctx, source, model := t.Context(), rand.NewChaCha8([32]byte{}), map[string][]byte{}
	random := rand.New(source)
	for range steps {
		dir := []string{"", "a", "a/b", "ab"}[random.IntN(4)]
		name := path.Join(dir, []string{"x", "2024-01-01T00:00:00Z", "é +%?"}[random.IntN(3)])
		want, exists := model[name]
		var err error
		switch roll := random.IntN(10); {
		case roll < 3:
			model[name] = make([]byte, random.IntN(1<<random.IntN(22)))
			_, _ = source.Read(model[name])
			err = Write(ctx, store, name, model[name])
		case roll < 4:
			delete(model, name)
			err = store.Delete(ctx, name)
		case roll < 5:
			var listed []Info
			listed, err = store.List(ctx, dir)
			names := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(name string) bool { return path.Dir(name) != path.Clean(dir) })
			if !slices.EqualFunc(listed, names, func(i Info, name string) bool {
				return i.Name == name && i.Bytes == int64(len(model[name])) && !i.Modified.IsZero()
			}) {
				t.Fatalf("%q has %v, want %q: %v", dir, listed, names, err)
			}
		case roll < 7 || len(want) == 0:
			if got, err := Read(ctx, store, name); !bytes.Equal(got, want) || exists && err != nil || !exists && !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("%s has %d bytes, want %d: %v", name, len(got), len(want), err)
			}
		default:
			offset, length := random.IntN(len(want)), random.IntN(len(want)+2)-1
			body, err := store.Get(ctx, name, int64(offset), int64(length))
			if want = want[offset:]; length >= 0 {
				want = want[:min(length, len(want))]
			}
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(body); errors.Join(err, body.Close()) != nil || !bytes.Equal(got, want) {
				t.Fatalf("%d bytes from %d on are %d, want %d: %v", length, offset, len(got), len(want), err)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := store.Put(ctx, "short", strings.NewReader("abc"), 4); err == nil {
		t.Error("an object was put with a byte missing")
	} else if _, err := Read(ctx, store, "short"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it is read with %v", err)
	}
	if Write(ctx, store, "../beside", nil) == nil {
		t.Error("a name left the store")
	}
}

func TestAFolderBehavesAsAMap(t *testing.T) {
	behavesAsAMap(t, mustOpen(t, filepath.Join(t.TempDir(), "new", "folder"), nil), 300)
}

func TestABucket(t *testing.T) {
	server := s3test.Start(t)
	t.Run("BehavesAsAMapWhileRequestsFail", func(t *testing.T) {
		tier.Long(t)
		server.SetFaults(s3test.Sometimes(1, 3, s3test.Passing...))
		behavesAsAMap(t, mustOpen(t, s3test.Address, server.Env), 100)
		behavesAsAMap(t, mustOpen(t, s3test.Address+"/some/prefix/", server.Env), 150)
	})
	t.Run("OutlastsStalls", func(t *testing.T) {
		tier.Long(t)
		store, data := mustOpen(t, s3test.Address+"/stalls", server.Env), bytes.Repeat([]byte("0123456789"), 100_000)
		store.(*bucket).stall = time.Second
		script := []s3test.Fault{s3test.Stall, s3test.None, s3test.StallReply}
		server.SetFaults(func(*http.Request) (next s3test.Fault) {
			if len(script) > 0 {
				next, script = script[0], script[1:]
			}
			return next
		})
		err := Write(t.Context(), store, "x", data)
		if got, readErr := Read(t.Context(), store, "x"); !bytes.Equal(got, data) {
			t.Error(err, readErr)
		}
	})
	t.Run("ListsManyPages", func(t *testing.T) {
		const count = 2100
		server.SetFaults(s3test.Always(s3test.None))
		store := mustOpen(t, s3test.Address+"/many", server.Env)
		var putting errgroup.Group
		putting.SetLimit(8)
		for i := range count {
			putting.Go(func() error { return Write(t.Context(), store, fmt.Sprint(i), nil) })
		}
		err := putting.Wait()
		server.SetFaults(s3test.Sometimes(1, 2, s3test.CutReply))
		if listed, listErr := store.List(t.Context(), ""); len(listed) != count {
			t.Errorf("%d are listed: %v, %v", len(listed), err, listErr)
		}
	})
	t.Run("NamesWhatIsWrong", func(t *testing.T) {
		server.SetFaults(s3test.Always(s3test.None))
		if _, err := Read(t.Context(), mustOpen(t, "s3://no-such-bucket", server.Env), "x"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a missing bucket gives %v", err)
		}
		wrong := maps.Clone(server.Variables)
		wrong["AWS_SECRET_ACCESS_KEY"] = "wrong"
		before := server.Requests.Load()
		_, err := mustOpen(t, s3test.Address, func(name string) string { return wrong[name] }).List(t.Context(), "")
		if err == nil || !strings.Contains(err.Error(), "signature") || server.Requests.Load() != before+1 {
			t.Errorf("a wrong key gives %v", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		server.SetFaults(func(*http.Request) s3test.Fault { cancel(); return s3test.Stall })
		if _, err := mustOpen(t, s3test.Address, server.Env).List(ctx, ""); !errors.Is(err, context.Canceled) {
			t.Errorf("a list that is called off gives %v", err)
		}
	})
}

func TestWrongAddressesAndMissingKeysAreRefused(t *testing.T) {
	for address, want := range map[string]string{
		"gs://bucket": "./gs:", "host:path": "./host:path", "s3:/bucket": "s3://bucket", "s3://": "s3://bucket", "s3://host:9000/bucket": "AWS_*",
		"s3://key:secret@bucket": "AWS_*", "s3://bucket/../x": "s3://bucket", "s3://bucket": "AWS_ACCESS_KEY_ID",
	} {
		if _, err := Open(address, func(string) string { return "" }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", address, err)
		}
	}
}
