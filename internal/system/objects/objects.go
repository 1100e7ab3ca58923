// Package objects keeps named, immutable objects in a folder or an S3 bucket.
//
// A name has parts between slashes. An object appears whole or not at all, and is durable once Put has returned nil.
// A missing one gives fs.ErrNotExist. Calls try again by themselves after a failure that may pass, until their context ends or
// they have got nowhere for a while. Any goroutine may use a Store.
package objects

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Store is a folder, or a prefix of a bucket.
type Store interface {
	// Put takes the place of any object of that name. One that fails may still take effect later.
	Put(ctx context.Context, name string, data io.ReaderAt, size int64) error
	// Get reads an object from an offset on. It ends after length bytes, unless that is negative, or with the object.
	// The offset must be 0 or lie within it.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// List returns the objects directly under dir, which may be "", in order of name.
	List(ctx context.Context, dir string) ([]Info, error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// String returns the address.
	String() string
}

// Info describes an object. Its name is the whole one, and its time is by the store's clock.
type Info struct {
	Name     string
	Bytes    int64
	Modified time.Time
}

// Env looks up AWS_* variables. The nil Env is the process's environment.
type Env func(name string) string

func (e Env) get(name string) string {
	if e == nil {
		return os.Getenv(name)
	}
	return e(name)
}

// Open returns the store at a path or at s3://bucket/prefix, without touching it.
func Open(address string, env Env) (Store, error) {
	switch first, _, _ := strings.Cut(address, "/"); {
	case strings.EqualFold(first, "s3:"):
		return openBucket(address, env)
	case address == "" || strings.Contains(first, ":"):
		return nil, fmt.Errorf("%q is neither a local folder nor s3://bucket/prefix; for a folder of that name, write ./%[1]s", address)
	}
	return folder(address), nil
}

// Write puts a small object.
func Write(ctx context.Context, s Store, name string, data []byte) error {
	return s.Put(ctx, name, bytes.NewReader(data), int64(len(data)))
}

// Read gets all of a small object.
func Read(ctx context.Context, s Store, name string) ([]byte, error) {
	body, err := s.Get(ctx, name, 0, -1)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// ListTwice returns what either of two lists has. It is for those who act on an object's absence, which one reply cannot prove.
func ListTwice(ctx context.Context, s Store, dir string) ([]Info, error) {
	first, err := s.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	second, err := s.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	return inOrder(append(second, first...)), nil
}

// inOrder sorts some objects by name, and leaves the first of each name.
func inOrder(all []Info) []Info {
	slices.SortStableFunc(all, func(a, b Info) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(all, func(a, b Info) bool { return a.Name == b.Name })
}

// Doubted returns the objects for which a Delete has sent a request that got no clear answer. That may yet delete a new object of the same name.
func Doubted(s Store) (names []string) {
	if b, isBucket := s.(*bucket); isBucket {
		for name := range b.doubted.Range {
			names = append(names, name.(string))
		}
	}
	return names
}

// RemoveDir leaves no trace of a dir, if that has no objects.
func RemoveDir(s Store, dir string) {
	if f, isFolder := s.(folder); isFolder && checkName(dir) == nil {
		_ = os.Remove(filepath.Join(string(f), dir)) // It may have some, or be gone.
	}
}

// Sync makes the objects under some dirs durable, also those that a Put has left which failed or was killed.
func Sync(s Store, dirs ...string) error {
	if lazy, ok := s.(interface{ Sync(dirs ...string) error }); ok {
		return lazy.Sync(dirs...)
	}
	return nil
}
