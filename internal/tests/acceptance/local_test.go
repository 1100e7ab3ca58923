package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

func TestNodesAreRestartedAndReplacedByTheirArgv(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir := t.TempDir()
	c := startCluster(t, dir, 3)
	if info, err := os.Stat(filepath.Join(dir, "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	runArgv := func(node int) *exec.Cmd {
		return start(t, exec.Command(c.Nodes[node].Argv[0], c.Nodes[node].Argv[1:]...))
	}
	s := c.connect(t, 2)
	s.expect(fmt.Sprint(c.Nodes[0].ID, c.Nodes[1].ID, c.Nodes[2].ID), "SELECT node_id FROM shoal.nodes WHERE state = 'live' ORDER BY machine")
	s.must("ALTER SYSTEM SET shoal.lead = '10ms'")
	s.must("SELECT shoal.split('p', 'l', 'd')")
	s.must("INSERT INTO readings VALUES ('p', 'l', 'a', 's', now(), 1), ('p', 'l', 'z', 's', now(), 2)")

	check(t, syscall.Kill(c.Nodes[0].PID, syscall.SIGKILL))
	check(t, syscall.Kill(c.Nodes[1].PID, syscall.SIGKILL))
	eventually(t, func() error {
		if _, err := s.run("TABLE readings"); err == nil {
			return fmt.Errorf("one node of three still answers")
		}
		return nil
	})
	s.refuse("58000", "TABLE readings")
	s.refuse("58000", "INSERT INTO equipment VALUES ('p', 'l', 'never')")
	if status, body := c.post(t, 2, "readings,plant=q,line=l,device=d s=0\nmalformed"); status != http.StatusServiceUnavailable {
		t.Errorf("without a majority, a write got %d %s", status, body)
	}

	restarted := runArgv(1)
	c.connect(t, 1).await("3", "SELECT sum(value) FROM readings")
	if !strings.HasPrefix(c.Nodes[0].Dir, dir+"/") {
		t.Fatalf("%s is not inside %s", c.Nodes[0].Dir, dir)
	}
	check(t, os.RemoveAll(c.Nodes[0].Dir))
	replaced := runArgv(0)
	c.connect(t, 0).await("3", "SELECT sum(value) FROM readings")
	s.await("t", "SELECT bool_and(voters = '{2,3,4}') FROM shoal.ranges")

	for _, process := range []*exec.Cmd{c.process, restarted, replaced} {
		check(t, stop(process))
	}
	if syscall.Kill(c.Nodes[2].PID, 0) == nil {
		t.Error("a node outlived shoal local")
	}
	reopened := startCluster(t, dir, 3)
	if reopened.Token != c.Token || reopened.Nodes[0].ID != 4 || reopened.Nodes[0].SQLURL != c.Nodes[0].SQLURL {
		t.Errorf("the cluster %+v was reopened as %+v", c, reopened)
	}
	reopened.connect(t, 0).expect("3|0|10ms", "SELECT sum(value), (SELECT count(*) FROM equipment), current_setting('shoal.lead') FROM readings")
}

func TestReopenedClusterKeepsItsSizeAndZones(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, stop(runLocal(t, dir, "--nodes", "1", "--zones", "3").process))
	if reopened := runLocal(t, dir); len(reopened.Nodes) != 1 || !slices.Contains(reopened.Nodes[0].Argv, "zone1") {
		t.Errorf("it has the nodes %+v", reopened.Nodes)
	}
}

func TestReopenedClusterListsADrainedNodeByItsID(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir := t.TempDir()
	c := startCluster(t, dir, 4)
	mustShoal(t, "drain", "--cluster", dir, "4")
	eventually(t, func() error {
		if syscall.Kill(c.Nodes[3].PID, 0) == nil {
			return fmt.Errorf("the drained node still runs")
		}
		return nil
	})
	check(t, stop(c.process))
	if id := runLocal(t, dir).Nodes[3].ID; id != 4 {
		t.Errorf("it has the id %d", id)
	}
}

func TestAddressInPlaceOfAURLIsExplained(t *testing.T) {
	output, err := exec.Command(clitest.Program(t), "status", "--url", "db1:7400").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "postgres://USER") {
		t.Errorf("got %q, %v", output, err)
	}
}

func TestALocalClusterWithTLSStartsAndItsToolsReachIt(t *testing.T) {
	t.Setenv("SHOAL_TLS", "on")
	dir := t.TempDir()
	c := startCluster(t, dir, 1)
	if node := c.Nodes[0]; !strings.HasPrefix(node.HTTPURL, "https://") || !strings.Contains(node.SQLURL, "sslmode=verify-full") {
		t.Errorf("its addresses are %s and %s", node.HTTPURL, node.SQLURL)
	}
	c.connect(t, 0).expect("0", "SELECT count(*) FROM readings")
	mustShoal(t, "status", "--cluster", dir)
	mustShoal(t, "bench", "--cluster", dir, "--scale", "0.001", "--warm-up", "0s", "--duration", "1s")
	c.connect(t, 0).expect("t", "SELECT count(*) > 0 FROM readings")
}
