package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// MakeDisk mounts a new ext4 image on the folder of a node that has yet to start, so that its power can be cut.
func MakeDisk(dir string) error {
	return run("sh", "-ec", `mkdir -p "$0"; truncate -s 2G "$0.img"; mkfs.ext4 -q "$0.img"; mount -o loop,noinit_itable "$0.img" "$0"; rmdir "$0/lost+found"`, dir)
}

func (m *Machine) canary() string { return filepath.Join(m.Dir, "torture-unsynced") }

// leaveUnsynced writes a file by which RestorePower tells that a power cut has lost something.
func (m *Machine) leaveUnsynced() error {
	if err := m.checkImage(); err != nil {
		return err
	}
	return os.WriteFile(m.canary(), []byte("not synced"), 0o600)
}

// checkImage keeps any file system but the node's own image from being shut down.
func (m *Machine) checkImage() error {
	device, _ := exec.Command("findmnt", "-n", "-o", "SOURCE", "--mountpoint", m.Dir).Output()
	image, _ := os.ReadFile(filepath.Join("/sys/block", filepath.Base(strings.TrimSpace(string(device))), "loop/backing_file"))
	if strings.TrimSpace(string(image)) != m.Dir+".img" {
		return fmt.Errorf("node %d has no disk image of its own: use --disks", m.ID)
	}
	return nil
}

// CutPower stops the disks of machines at once, and writes neither their data nor their journals. It calls reboot, which
// must kill their processes. They count as paused until that returns.
func CutPower(reboot func() error, machines ...*Machine) (err error) {
	for _, m := range machines {
		if err := m.leaveUnsynced(); err != nil {
			return err
		}
	}
	for _, m := range machines { // A node must not live to see its disk fail, and a sync under way must not be waited for.
		m.Paused.Toggle()
		defer m.Paused.Toggle()
		err = errors.Join(err, m.Process().Signal(unix.SIGSTOP))
	}
	for _, m := range machines {
		err = errors.Join(err, shutDown(m.Dir))
	}
	return errors.Join(err, reboot())
}

func shutDown(dir string) error {
	const request, noFlush = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return unix.IoctlSetPointerInt(int(folder.Fd()), request, noFlush)
}

// RestorePower mounts the disk of a killed node again, and reports whether it has lost what was not synced.
func (m *Machine) RestorePower() (lost bool, err error) {
	err = run("sh", "-c", `umount "$0" && mount -o loop,noinit_itable "$0.img" "$0"`, m.Dir)
	text, _ := os.ReadFile(m.canary()) // It may be gone, or empty.
	return len(text) == 0, errors.Join(err, os.RemoveAll(m.canary()))
}
