package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// CheckFounding returns nil if the folder may found a cluster, which it may once. Two
// clusters with one set of keys would look alike to clients.
func (k *Keys) CheckFounding() error {
	switch {
	case exists(filepath.Join(k.dir, foundedFile)):
		return k.foundedError()
	case k.Admin.Password == "":
		return fmt.Errorf("%s has no %s, which founding a cluster needs", k.dir, adminFile)
	}
	return nil
}

// CheckOriginal returns nil for the folder that Init made. A copy cannot know whether
// another has founded the cluster.
func (k *Keys) CheckOriginal() error {
	saved, _ := os.ReadFile(filepath.Join(k.dir, originalFile)) // A folder without the file is no original.
	if actual, err := inodeOf(filepath.Join(k.dir, originalFile)); err != nil || string(saved) != actual {
		return fmt.Errorf("%s is not the folder that `shoal init` made", k.dir)
	}
	return nil
}

// IsReadOnly reports whether the folder cannot record a claim.
func (k *Keys) IsReadOnly() bool {
	err := unix.Access(k.dir, unix.W_OK)
	return errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission)
}

// ClaimFounding uses up the folder's right to found a cluster, on the node at address.
// Of several claims at once, one succeeds.
func (k *Keys) ClaimFounding(address string) error {
	if err := k.CheckFounding(); err != nil {
		return err
	}
	err := write(filepath.Join(k.dir, foundedFile), os.O_EXCL, []byte(address+"\n"))
	if errors.Is(err, fs.ErrExist) {
		return k.foundedError()
	}
	return err
}

func (k *Keys) foundedError() error {
	return fmt.Errorf("a cluster has already been founded with the keys in %s; if it is gone for good, delete %s to found another",
		k.dir, filepath.Join(k.dir, foundedFile))
}

// markOriginal writes a file that holds its own inode number, which no copy of it does.
func markOriginal(dir string) error {
	path := filepath.Join(dir, originalFile)
	if err := writeSecret(path, nil); err != nil {
		return err
	}
	inode, err := inodeOf(path)
	if err != nil {
		return err
	}
	return writeSecret(path, []byte(inode))
}

func inodeOf(path string) (string, error) {
	var status syscall.Stat_t
	err := syscall.Stat(path, &status)
	return fmt.Sprintln(status.Ino), err
}
