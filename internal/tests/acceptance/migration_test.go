package acceptance

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/loopback"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

// runFor starts a cluster, and kills all its processes after a time. It reports whether the cluster was ready by then.
func runFor(t *testing.T, dir string, firstPort int, life time.Duration) (ready bool) {
	const nodes, portsPerNode = 4, 3
	process := exec.Command(clitest.Program(t), "local", "--dir", dir, "--base-port", fmt.Sprint(firstPort), "--nodes", fmt.Sprint(nodes))
	process.Stderr, process.SysProcAttr = t.Output(), &syscall.SysProcAttr{Setpgid: true}
	output, err := process.StdoutPipe()
	check(t, err)
	check(t, process.Start())
	kill := func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	killer := time.AfterFunc(life, func() { _ = kill() }) // The loop below makes sure of it.
	line, _ := bufio.NewReader(output).ReadString('\n')   // The kill ends the output.
	if ready = strings.HasPrefix(line, "ready"); killer.Stop() && !ready {
		t.Error("the cluster stopped by itself")
	}
	_ = kill()
	_ = process.Wait() // It was killed.
	eventually(t, func() error { return checkUnlocked(dir) })
	// A process that is ending gives up its locks before its listeners.
	for port := range nodes * portsPerNode {
		loopback.AwaitClosed(t, fmt.Sprint("127.0.0.1:", firstPort+port))
	}
	return ready
}

// checkUnlocked fails while some node of a cluster still runs.
func checkUnlocked(dir string) error {
	locks, err := filepath.Glob(filepath.Join(dir, "node*", "lock"))
	for _, path := range locks {
		lock, failure := vfs.Default.Lock(path)
		if failure != nil {
			return failure
		}
		err = errors.Join(err, lock.Close())
	}
	return err
}

func TestAMigrationThatIsKilledAgainAndAgainLosesNothing(t *testing.T) {
	tier.Long(t)
	t.Setenv("SHOAL_TRUST_FILES", "true") // The files are copies.
	for _, r := range releases {
		t.Run(string(r), func(t *testing.T) {
			dir, firstPort, kills := r.unpack(t, "killed"), basePort(t), 0
			for life := 100 * time.Millisecond; !runFor(t, dir, firstPort, life) && !t.Failed(); life += life / 3 {
				if kills++; life > time.Minute {
					t.Fatal("the migration does not end")
				}
			}
			t.Logf("it was killed %d times", kills)
			c, files := startCluster(t, dir, 4), 0
			for i, node := range c.Nodes {
				r.expectData(c.connect(t, i))
				held, err := os.ReadDir(filepath.Join(node.Dir, "segments"))
				check(t, err)
				files += len(held)
			}
			if files == 0 {
				t.Error("no node has a segment")
			}
			c.connect(t, 0).expect(fmt.Sprint(r.clusterVersion()), "SELECT cluster_version FROM shoal.cluster")
			r.expectWritesWork(t, c, dir)
		})
	}
}
