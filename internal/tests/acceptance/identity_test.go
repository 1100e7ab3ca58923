package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/network/pki"
	"shoal/internal/system/loopback"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

// site runs nodes as docs/operate/deploy.md does. Each machine has a folder and a loopback address of its own.
type site struct {
	t            *testing.T
	dir, network string
}

func newSite(t *testing.T) *site {
	s := &site{t: t, dir: t.TempDir()}
	s.renumber()
	mustShoal(t, "init", "--keys", s.keys())
	return s
}

// renumber gives every machine a new address.
func (s *site) renumber() { s.network = loopback.Network(s.t) }

func (s *site) keys() string { return filepath.Join(s.dir, "keys") }

func (s *site) data(machine int) string { return filepath.Join(s.dir, fmt.Sprint(machine), "data") }

func (s *site) address(machine, port int) string { return fmt.Sprint(s.network, machine, ":", port) }

func (s *site) node(machine int, seeds ...int) *exec.Cmd {
	var join []string
	for _, seed := range seeds {
		join = append(join, s.address(seed, 7402))
	}
	return exec.Command(clitest.Program(s.t), "node", "--keys", filepath.Join(s.keys(), "nodes"), "--dir", s.data(machine), "--anchors", filepath.Dir(s.data(machine)),
		"--machine", fmt.Sprint("m", machine), "--cores", "2", "--join", strings.Join(join, ","),
		"--sql", s.address(machine, 7400), "--http", s.address(machine, 7401), "--peer", s.address(machine, 7402))
}

func (s *site) found(machine int) {
	eventually(s.t, func() error {
		_, err := shoal(s.t, "found", "--keys", s.keys(), "--peer", s.address(machine, 7402))
		return err
	})
}

// await repeats a query at a machine until it gives what is wanted.
func (s *site) await(machine int, want, query string) {
	s.t.Helper()
	keys, err := pki.Load(s.keys())
	check(s.t, err)
	eventually(s.t, func() error {
		connection, err := pgx.Connect(s.t.Context(), fmt.Sprintf("postgres://admin:%s@%s/shoal", keys.Admin.Password, s.address(machine, 7400)))
		if err != nil {
			return err
		}
		defer connection.Close(s.t.Context())
		if got, err := (session{connection, s.t}).run(query); err != nil || got != want {
			return fmt.Errorf("%s at machine %d: got %q and %w, want %q", query, machine, got, err, want)
		}
		return nil
	})
}

const countLiveNodes = "SELECT count(*) FROM shoal.nodes WHERE state = 'live'"

// The only seed is no voter of the meta range, and starts last.
func TestAClusterComesBackAtNewAddresses(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const seed = 4
	s := newSite(t)
	var nodes []*exec.Cmd
	for machine := 1; machine <= seed; machine++ {
		nodes = append(nodes, start(t, s.node(machine, 1)))
		if machine == 1 {
			s.found(1)
		}
		s.await(machine, fmt.Sprint(machine), countLiveNodes)
		if machine == 3 {
			s.await(1, "0", "SELECT count(*) FROM shoal.ranges WHERE cardinality(voters) < 3")
			s.await(1, "", "ALTER SYSTEM SET shoal.balancing = off")
		}
	}
	for _, node := range nodes {
		check(t, node.Process.Signal(syscall.SIGKILL))
		_ = node.Wait() // It reports the signal.
	}
	s.renumber()
	for machine := 1; machine <= seed; machine++ {
		if machine == seed {
			time.Sleep(time.Second)
		}
		start(t, s.node(machine, seed))
	}
	for machine := 1; machine <= seed; machine++ {
		s.await(machine, "0", "SELECT count(*) FROM equipment")
	}
	s.await(1, "4", countLiveNodes+" AND peer_address LIKE '"+s.network+"%'")
}

func TestMachinesFromOneImageAreNeverOneNode(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	waiting := start(t, s.node(1, 1, 2, 3))
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(s.data(1), "identity"))
		return err
	})
	check(t, stop(waiting))
	for machine := 2; machine <= 3; machine++ {
		check(t, os.CopyFS(s.data(machine), os.DirFS(s.data(1))))
	}
	var nodes []*exec.Cmd
	for machine := 1; machine <= 3; machine++ {
		nodes = append(nodes, start(t, s.node(machine, 1, 2, 3)))
	}
	s.found(1)
	s.await(3, "3", countLiveNodes)
	s.await(3, "0", "SELECT count(*) FROM shoal.ranges WHERE cardinality(voters) < 3")

	// This image is of a node that has joined.
	check(t, stop(nodes[2]))
	check(t, os.CopyFS(s.data(4), os.DirFS(s.data(3))))
	start(t, s.node(3, 1, 2))
	s.await(3, "0", "SELECT count(*) FROM equipment")
	var output strings.Builder
	twin := s.node(4, 1, 2)
	twin.Stderr = &output
	check(t, twin.Start())
	defer time.AfterFunc(time.Minute, func() { _ = twin.Process.Kill() }).Stop() // It may have ended just then.
	if err := twin.Wait(); err == nil || !strings.Contains(output.String(), "already running as this node") {
		t.Errorf("the copy ended with %v, and printed %s", err, &output)
	}
	s.await(3, "m1 m2 m3", "SELECT machine FROM shoal.nodes WHERE state = 'live' ORDER BY 1")
}
