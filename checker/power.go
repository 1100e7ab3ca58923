package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// powerCut reboots some voters of a range, or all nodes, and their disks lose what was not synced.
func (m *nemesis) powerCut(ctx context.Context, f *fault, length time.Duration) error {
	_, _, victims, err := m.aim(ctx)
	if err != nil {
		return err
	}
	if victims = victims[m.rng.IntN(3):]; m.rng.IntN(2) == 0 {
		victims = m.Nodes
	}
	for _, n := range victims {
		if err := errors.Join(n.checkImage(), os.WriteFile(n.canary(), []byte("not synced"), 0o600)); err != nil {
			return err
		}
	}
	for _, n := range victims { // A node must not live to see its disk fail, and a sync under way must not be waited for.
		n.pauses.Add(1)
		defer n.pauses.Add(1)
		err = errors.Join(err, n.process.Signal(syscall.SIGSTOP))
	}
	for _, n := range victims {
		err = errors.Join(err, shutDown(n.Dir))
	}
	lost := 0
	err = errors.Join(err, m.rebootWith(f, func() (err error) {
		for _, n := range victims {
			err = errors.Join(err, n.remount())
			if text, _ := os.ReadFile(n.canary()); len(text) == 0 {
				lost++
			}
			err = errors.Join(err, os.RemoveAll(n.canary()))
		}
		return errors.Join(err, waitFor(ctx, length))
	}, victims...))
	if f.note = fmt.Sprintf("%d disks lost an unsynced file", lost); err == nil && lost == 0 {
		return errors.New("nothing unsynced was lost")
	}
	return err
}

func (n *node) canary() string { return filepath.Join(n.Dir, "promises-unsynced") }

// checkImage keeps any file system but the node's own image from being shut down.
func (n *node) checkImage() error {
	device, _ := exec.Command("findmnt", "-n", "-o", "SOURCE", "--mountpoint", n.Dir).Output()
	image, _ := os.ReadFile(filepath.Join("/sys/block", filepath.Base(strings.TrimSpace(string(device))), "loop/backing_file"))
	if strings.TrimSpace(string(image)) != n.Dir+".img" {
		return fmt.Errorf("node %d has no disk image of its own: use ./run with DISKS=1", n.ID)
	}
	return nil
}

// shutDown stops an ext4 file system at once, and writes neither its data nor its journal.
func shutDown(dir string) error {
	const request = 0x8004587D // EXT4_IOC_SHUTDOWN
	noFlush := uint32(2)
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, folder.Fd(), request, uintptr(unsafe.Pointer(&noFlush))); errno != 0 {
		return errno
	}
	return nil
}

func (n *node) remount() error {
	if out, err := exec.Command("sh", "-c", `umount "$0" && mount -o loop,noinit_itable "$0.img" "$0"`, n.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("remounting the disk of node %d: %w: %s", n.ID, err, out)
	}
	return nil
}
