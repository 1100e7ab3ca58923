package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// folder is a Store at a path. A Put that is killed leaves an object whose name ends in .part.
type folder string

func (f folder) String() string { return string(f) }

func checkName(name string) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("%q is no name of an object", name)
	}
	return nil
}

func (f folder) path(ctx context.Context, name string) (string, error) {
	return filepath.Join(string(f), name), errors.Join(checkName(name), context.Cause(ctx))
}

func (f folder) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	path, err := f.path(ctx, name)
	if err == nil {
		err = durable.MakeDirs(vfs.Default, filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "*.part")
	if err != nil {
		return err
	}
	_, err = io.CopyN(draft, io.NewSectionReader(data, 0, size), size)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

// Sync also covers the names of those dirs, and its own.
func (f folder) Sync(dirs ...string) error {
	for _, dir := range append(slices.Clip(dirs), ".", "..") {
		err := durable.SyncDir(vfs.Default, filepath.Join(string(f), dir))
		// No Put can have made the folder in a parent that is closed to it.
		if closed := dir == ".." && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)); err != nil && !closed && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (f folder) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	path, err := f.path(ctx, name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if length < 0 {
		length = math.MaxInt64 - offset
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

func (f folder) List(ctx context.Context, dir string) (all []Info, _ error) {
	local, err := f.path(ctx, path.Clean(dir))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(local)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		switch info, err := entry.Info(); {
		case errors.Is(err, fs.ErrNotExist) || entry.IsDir():
		case err != nil:
			return nil, err
		default:
			all = append(all, Info{path.Join(dir, entry.Name()), info.Size(), info.ModTime()})
		}
	}
	return all, nil
}

func (f folder) Delete(ctx context.Context, name string) error {
	path, err := f.path(ctx, name)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}
