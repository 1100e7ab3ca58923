package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

func run(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// CopyFolder copies what one folder holds into another, with the files' times.
func CopyFolder(from, to string) error { return run("cp", "-a", "--", from+"/.", to) }

// EmptyDisk empties the folder of a stopped node.
func (m *Machine) EmptyDisk() error {
	entries, err := os.ReadDir(m.Dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.Dir, entry.Name())))
	}
	return err
}

func (m *Machine) copyDir() string { return m.Dir + ".copy" }

// CopyDisk copies the folder of a node that is stopped or paused.
func (m *Machine) CopyDisk() error { return errors.Join(m.DropCopy(), CopyFolder(m.Dir, m.copyDir())) }

// RestoreDisk puts the copy in place of what a stopped node's folder holds.
func (m *Machine) RestoreDisk() error {
	return errors.Join(m.EmptyDisk(), CopyFolder(m.copyDir(), m.Dir), m.DropCopy())
}

// DropCopy deletes the copy, if there is one.
func (m *Machine) DropCopy() error { return os.RemoveAll(m.copyDir()) }

func (m *Machine) anchors() ([]string, error) {
	return filepath.Glob(filepath.Join(m.Flag("--anchors"), fmt.Sprint("*-", m.Member())))
}

// TakeImage copies the folder of a node that is stopped or paused, and the anchor outside it too.
func (m *Machine) TakeImage() error {
	paths, err := m.anchors()
	if len(paths) != 1 {
		return errors.Join(fmt.Errorf("node %d has the anchors %q", m.ID, paths), err)
	}
	m.imagedAnchor, err = os.ReadFile(paths[0])
	return errors.Join(err, m.CopyDisk())
}

// RestoreImage puts a stopped node's folder and anchor back to what TakeImage found.
func (m *Machine) RestoreImage() error {
	paths, err := m.anchors()
	for _, path := range paths {
		err = errors.Join(err, os.WriteFile(path, m.imagedAnchor, 0o600))
	}
	return errors.Join(err, m.RestoreDisk())
}

// LoseAnchor deletes the anchor that a stopped node keeps outside its folder.
func (m *Machine) LoseAnchor() error {
	paths, err := m.anchors()
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// Files lists every file in the node's folder.
func (m *Machine) Files() (paths []string, err error) {
	err = filepath.WalkDir(m.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// ErrNothingToDamage means that no file holds anything.
var ErrNothingToDamage = errors.New("no file to damage")

// Damage inverts the bits of mask in one byte of one of a stopped node's files, and says where.
// It spares trailing zeros, which may be space that was set aside.
func (m *Machine) Damage(paths []string, random *rand.Rand, mask func() byte) (string, error) {
	for _, i := range random.Perm(len(paths)) {
		content, _ := os.ReadFile(paths[i]) // A folder has none.
		if used := len(bytes.TrimRight(content, "\x00")); used > 0 {
			at := random.IntN(used)
			content[at] ^= mask()
			return fmt.Sprintf("byte %d of %d in %s", at, used, strings.TrimPrefix(paths[i], m.Dir)), os.WriteFile(paths[i], content, 0o600)
		}
	}
	return "no file", ErrNothingToDamage
}

// LimitFiles sets the size past which the node's writes to files fail: a number, or "unlimited".
func (m *Machine) LimitFiles(size string) error {
	return run("prlimit", "--pid", strconv.Itoa(m.Process().Pid), "--fsize="+size+":")
}
