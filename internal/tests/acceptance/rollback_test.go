package acceptance

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/torture/runner"
)

const (
	addDevice   = "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', $1) ON CONFLICT DO NOTHING"
	listDevices = "SELECT device FROM equipment ORDER BY device"
)

func (c *cluster) flag(node int, name string) string {
	argv := c.Nodes[node].Argv
	return argv[slices.Index(argv, name)+1]
}

// end signals nodes, and waits until their folders are free.
func (c *cluster) end(t *testing.T, signal syscall.Signal, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		check(t, syscall.Kill(c.Nodes[node].PID, signal))
	}
	for _, node := range nodes {
		eventually(t, func() error {
			lock, err := os.OpenFile(filepath.Join(c.Nodes[node].Dir, "lock"), os.O_RDWR, 0)
			check(t, err)
			defer lock.Close()
			if err := syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
				return err
			}
			for _, port := range []string{"--peer", "--sql", "--http"} {
				if connection, err := net.Dial("tcp", c.flag(node, port)); err == nil {
					return errors.Join(errors.New("the node still listens"), connection.Close())
				}
			}
			return nil
		})
	}
}

func (c *cluster) startAgain(t *testing.T, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		process := exec.Command(c.Nodes[node].Argv[0], c.Nodes[node].Argv[1:]...)
		process.Stderr = t.Output()
		c.Nodes[node].PID = start(t, process).Process.Pid
	}
}

func readFiles(t *testing.T, dir string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// snapshotVolume returns a function that puts a running node's files back in place, as reverting a volume does. The
// log's seal is empty and keeps its identity, so the files do not look like a copy.
func (c *cluster) snapshotVolume(t *testing.T, node int) (revert func()) {
	t.Helper()
	pid, dir := c.Nodes[node].PID, c.Nodes[node].Dir
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	handle, err := os.FindProcess(pid)
	check(t, err)
	// Until its last thread has stopped, a file may change or go.
	check(t, (&runner.Process{Process: handle}).AwaitObeyed(syscall.SIGSTOP, time.Minute))
	image := readFiles(t, dir)
	check(t, syscall.Kill(pid, syscall.SIGCONT))
	return func() {
		present := readFiles(t, dir)
		for path := range present {
			if _, kept := image[path]; !kept {
				check(t, os.Remove(path))
			}
		}
		for path, data := range image {
			if now, exists := present[path]; !exists || !bytes.Equal(now, data) {
				check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
			}
		}
	}
}

// awaitOnly is await for a query that must never give another answer.
func (s session) awaitOnly(want, query string) {
	s.t.Helper()
	eventually(s.t, func() error {
		got, err := s.run(query)
		if err == nil && got != want {
			s.t.Fatalf("%s gave %q, want %q", query, got, want)
		}
		return err
	})
}

func TestARolledBackVolumeCannotOutvoteAnAcknowledgedWrite(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startCluster(t, t.TempDir(), 3)
	c.connect(t, 0).await("", addDevice, "before")
	c.end(t, syscall.SIGKILL, 2)
	revert := c.snapshotVolume(t, 1)
	c.connect(t, 0).await("", addDevice, "later")
	c.end(t, syscall.SIGKILL, 0, 1)
	revert()
	c.startAgain(t, 1, 2)
	// This outlasts a restarted node's wait for a silent one.
	for end := time.Now().Add(14 * time.Second); time.Now().Before(end); {
		if got, err := c.connect(t, 2).run(listDevices); err == nil {
			t.Fatalf("without the only holder of a write, the cluster listed %q", got)
		}
	}
	c.startAgain(t, 0)
	c.connect(t, 2).awaitOnly("before later", listDevices)
}

// This follows docs/operate/deploy.md. The snapshots are of different moments.
func TestRestoringEveryNodeOnPurpose(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, nodes := range [][]int{{0}, {0, 1, 2}} {
		dir := t.TempDir()
		c := startCluster(t, dir, len(nodes))
		var reverts []func()
		var kept []string
		for _, node := range nodes {
			kept = append(kept, fmt.Sprint("kept", node))
			c.connect(t, node).await("", addDevice, kept[node])
			// The node holds what it can read.
			c.connect(t, node).await(strings.Join(kept, " "), listDevices)
			reverts = append(reverts, c.snapshotVolume(t, node))
		}
		for _, node := range nodes {
			c.connect(t, node).await("", addDevice, "undone")
		}
		c.end(t, syscall.SIGTERM, nodes...)
		for _, revert := range reverts {
			revert()
		}
		c.startAgain(t, nodes...)
		if got, err := c.connect(t, 0).run(listDevices); err == nil {
			t.Fatalf("with no word from the operator, the cluster listed %q", got)
		}
		eventually(t, func() error {
			if output, err := shoal(t, "recover", "--keys", c.flag(0, "--keys"), "--peer", c.flag(0, "--peer"), "--apply"); err != nil {
				return errors.New(output)
			}
			return nil
		})
		s := c.connect(t, len(nodes)-1)
		s.awaitOnly(strings.Join(kept, " "), listDevices)
		s.await("", addDevice, "new")
		s.await("0", "SELECT count(*) FROM shoal.ranges WHERE cardinality(voters) <> $1", len(nodes))
		c.end(t, syscall.SIGTERM, nodes...)
		c.startAgain(t, nodes...)
		c.connect(t, 0).awaitOnly(strings.Join(kept, " ")+" new", listDevices)
	}
}

func TestALostClockFileSetsNothingBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 1)
	var devices []string
	for _, device := range []string{"first", "second"} {
		c.connect(t, 0).await("", addDevice, device)
		devices = append(devices, device)
		c.end(t, syscall.SIGTERM, 0)
		check(t, os.Remove(filepath.Join(c.Nodes[0].Dir, "clock")))
		c.startAgain(t, 0)
		c.connect(t, 0).awaitOnly(strings.Join(devices, " "), listDevices)
	}
	c.connect(t, 0).await("", addDevice, "third")
}
