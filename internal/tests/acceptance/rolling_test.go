package acceptance

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/torture"
	"shoal/internal/values/version"
)

// buildNextRelease builds this source with the next cluster version, and a function that needs it:
// shoal.set_motto stores a field of the catalog that this release does not know.
func buildNextRelease(t *testing.T) (program string) {
	own, dir := version.Own(), t.TempDir()
	replace := map[string]string{}
	for path, edit := range map[string][2]string{
		"values/version/releases.go": {"\n}\n\n// Own", fmt.Sprintf("\n{Program: Program{%q, %d, %d}},\n}\n\n// Own", "next", own.Newest, own.Newest+1)},
		"values/catalog/catalog.go":  {"type Catalog struct {", "type Catalog struct {\nMotto string `json:\",omitzero\"`"},
		"sql/system/functions.go":    {`case "drain":`, "case \"set_motto\":\nrun = setMotto\noverload(types.Bool, text)\ncase \"drain\":"},
		"sql/system/upgrade.go": {"func cluster()", `func setMotto(s Session, args []types.Value) (types.Value, error) {
			if s.Catalog().ClusterVersion < version.Own().Newest {
				return types.NewBool(false), nil
			}
			return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
				c.Motto = args[0].Text()
				return nil
			})
		}
		func cluster()`},
	} {
		source, err := filepath.Abs(filepath.Join("..", "..", path))
		check(t, err)
		before, after, found := strings.Cut(readText(t, source), edit[0])
		if !found {
			t.Fatalf("%s no longer has %q", path, edit[0])
		}
		replace[source] = filepath.Join(dir, filepath.Base(path))
		check(t, os.WriteFile(replace[source], []byte(before+edit[1]+after), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "overlay"), overlay, 0o600))
	program = filepath.Join(dir, "shoal-next")
	if output, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay"), "-o", program, "shoal/cmd/shoal").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

// stopNode asks a node to end, and waits until it has.
func (c *cluster) stopNode(t *testing.T, node int) {
	check(t, syscall.Kill(c.Nodes[node].PID, syscall.SIGTERM))
	eventually(t, func() error {
		if syscall.Kill(c.Nodes[node].PID, 0) == nil {
			return fmt.Errorf("node %d is still running", c.Nodes[node].ID)
		}
		return nil
	})
}

// switchProgram restarts a node with another program, and waits until it is ready.
func (c *cluster) switchProgram(t *testing.T, node int, program string) {
	c.stopNode(t, node)
	process := exec.Command(program, c.Nodes[node].Argv[1:]...)
	process.Stderr = t.Output()
	check(t, process.Start())
	var reaper sync.WaitGroup
	reaper.Go(func() { _ = process.Wait() }) // The test ends it.
	t.Cleanup(func() {
		_ = process.Process.Kill() // Fails if it has ended.
		reaper.Wait()
	})
	c.Nodes[node].PID = process.Process.Pid
	eventually(t, func() error {
		reply, err := http.Get(c.Nodes[node].HTTPURL + "/ready")
		if err != nil {
			return err
		}
		if reply.Body.Close(); reply.StatusCode != http.StatusOK {
			return fmt.Errorf("/ready gave %s", reply.Status)
		}
		return nil
	})
}

// upgradeUnderLoad takes a cluster to the next program a node at a time, back, and forward again, and finalizes that.
func upgradeUnderLoad(t *testing.T, program, next string) {
	// A test machine may be busy, so only `shoal torture` holds errors to their 2 s.
	check(t, torture.Run(t.Context(), torture.Config{
		Program: program, NextProgram: next, Dir: os.TempDir(), Scenarios: []string{"upgrade"}, Seed: rand.Uint64N(1_000_000_000),
		Nodes: 4, ErrorLimit: 4 * torture.PromisedErrorLimit, Output: t.Output(),
	}))
}

var lastRelease = flag.String("last-release", "", "the `program` of the last release, which .ci/test-upgrade builds")

func TestUpgradeFromTheLastRelease(t *testing.T) {
	if *lastRelease == "" {
		t.Skip("needs -last-release")
	}
	upgradeUnderLoad(t, *lastRelease, clitest.Program(t))
}

func TestUpgradeFromTheLastReleaseCanLoseANodeHalfway(t *testing.T) {
	if *lastRelease == "" {
		t.Skip("needs -last-release")
	}
	dir := t.TempDir()
	c := runLocalOf(t, *lastRelease, dir, "--nodes", "3")
	c.switchProgram(t, 0, clitest.Program(t))
	c.stopNode(t, 2)
	through := []string{"--keys", filepath.Join(dir, "keys"), "--peer", c.flag(0, "--peer")}
	mustShoal(t, append([]string{"vouch", "1", "2"}, through...)...)
	mustShoal(t, append([]string{"recover", "--lost", "3", "--apply"}, through...)...)
	c.connect(t, 1).await("1 2", "SELECT node_id FROM shoal.nodes WHERE state = 'live' ORDER BY 1")
}

func TestUpgradeToTheNextRelease(t *testing.T) {
	tier.Long(t)
	own, next := clitest.Program(t), buildNextRelease(t)

	t.Run("keeps every promise", func(t *testing.T) { upgradeUnderLoad(t, own, next) })

	t.Run("can be undone until it is finalized", func(t *testing.T) {
		dir, release := t.TempDir(), version.Own().Release
		c := startCluster(t, dir, 3)
		expectStatus := func(releases, advice string) {
			t.Helper()
			c.connect(t, 0).await(releases, "SELECT version FROM shoal.nodes ORDER BY node_id")
			if got := mustShoal(t, "upgrade", "status", "--cluster", dir); !strings.Contains(got, advice) {
				t.Errorf("the status lacks %q:\n%s", advice, got)
			}
		}
		expectStatus(release+" "+release+" "+release, "No upgrade is under way")
		c.switchProgram(t, 0, next)
		c.switchProgram(t, 1, next)
		expectStatus("next next "+release, "Restart the nodes of the older release")
		c.connect(t, 0).refuse("55000", "SELECT shoal.finalize_upgrade()")
		c.connect(t, 2).refuse("55000", "SELECT shoal.finalize_upgrade()")
		c.switchProgram(t, 2, next)
		expectStatus("next next next", "Run `shoal upgrade finalize`")
		c.connect(t, 0).expect("f", "SELECT shoal.set_motto('too soon')")
		c.connect(t, 0).must("CREATE TABLE kept (n int)")

		c.switchProgram(t, 0, own)
		c.connect(t, 0).must("INSERT INTO kept VALUES (1)")
		c.switchProgram(t, 0, next)
		expectStatus("next next next", "Run `shoal upgrade finalize`")
		mustShoal(t, "upgrade", "finalize", "--cluster", dir)
		c.connect(t, 1).expect("t", "SELECT shoal.set_motto('onward')")
		c.connect(t, 2).expect("1", "TABLE kept")
		expectStatus("next next next", "No upgrade is under way")

		c.stopNode(t, 2)
		want := fmt.Sprintf("version %d, and shoal %s supports up to %d", version.Own().Newest+1, release, version.Own().Newest)
		if output, err := exec.Command(own, c.Nodes[2].Argv[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
			t.Errorf("the older program ended with %v, and does not say %q:\n%s", err, want, output)
		}
	})
}
