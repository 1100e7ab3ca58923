package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DetourMark is added to a name whose inode is damaged, since nothing can replace or delete that.
const DetourMark = "+"

// UsablePath returns a path, or else the first of its detours, that has no damaged inode.
func UsablePath(disk vfs.FS, path string) (string, error) {
	for ; ; path += DetourMark {
		_, err := Insist(disk, path, ErrDamaged, func() (vfs.FileInfo, error) { return disk.Stat(path) })
		if errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if !errors.Is(err, ErrDamaged) {
			return path, err
		}
	}
}

// Paths returns Path, and then each detour that the file has taken. Only the last is current, even if the others have been repaired.
func (f File) Paths() ([]string, error) {
	names, err := f.FS.List(f.FS.PathDir(f.Path))
	paths := []string{f.Path}
	if errors.Is(err, fs.ErrNotExist) {
		return paths, nil
	}
	for _, name := range names {
		if marks, found := strings.CutPrefix(name, f.FS.PathBase(f.Path)); found && marks != "" && strings.Trim(marks, DetourMark) == "" {
			paths = append(paths, f.Path+marks)
		}
	}
	slices.Sort(paths)
	return paths, err
}

func (f File) currentPath() (string, error) {
	paths, err := f.Paths()
	return paths[len(paths)-1], err
}

// moveIn makes a staged file the current one.
func (f File) moveIn(staged string) error {
	path, err := f.currentPath()
	if err != nil {
		return err
	}
	if err = f.FS.Rename(staged, path); isMediumError(err) {
		if detour, failure := UsablePath(f.FS, path); failure == nil && detour != path {
			return f.FS.Rename(staged, detour)
		}
	}
	return err
}

// disowned is all that a file holds after Disown. It is shorter than any that Write makes.
const disowned = "absent"

// Disown makes a file read as absent, although one of its names has a damaged inode.
func (f File) Disown() error { return f.replace([]byte(disowned)) }

// HasDamagedInode reports whether a name can be neither moved nor deleted.
func HasDamagedInode(disk vfs.FS, path string) bool {
	usable, err := UsablePath(disk, path)
	return err == nil && usable != path
}

// Discard deletes a file that nothing needs, unless its inode is damaged.
func Discard(disk vfs.FS, path string) error {
	err := disk.Remove(path)
	if errors.Is(err, fs.ErrNotExist) || isMediumError(err) && HasDamagedInode(disk, path) {
		return nil
	}
	return err
}

// DiscardFolder frees the name of a folder that nothing needs. One that holds a damaged inode gets another name.
func DiscardFolder(disk vfs.FS, dir string) error {
	if err := disk.RemoveAll(dir); !isMediumError(err) {
		return err
	}
	return disk.Rename(dir, dir+".undeletable-"+rand.Text())
}
