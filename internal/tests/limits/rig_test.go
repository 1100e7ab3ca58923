package limits

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/client"
	"shoal/internal/tools/local"
)

func TestMain(m *testing.M) { clitest.Main(m) }

const (
	// Each node has the least budget. Past mostMiB it counts as killed: the collector's limit is soft, and lags on crowded cores.
	budgetMiB, mostMiB = 256, 384
	// patience allows for a loaded machine.
	patience = 3 * time.Minute
)

// rig is a cluster of one node at first.
type rig struct {
	t       *testing.T
	config  local.Config
	cluster *local.Cluster
	// table replaces each @ in a statement.
	table string
	// isFull says that the disk is.
	isFull bool
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, dir, table string) *rig {
	port, release, err := local.ClaimPorts(6)
	check(t, err)
	t.Cleanup(release)
	r := &rig{t: t, table: table, config: local.Config{
		Program: clitest.Program(t), Dir: dir, Nodes: 1, BasePort: port, MemoryPerNode: budgetMiB << 20,
	}}
	r.cluster, err = local.Start(t.Context(), r.config)
	check(t, err)
	t.Cleanup(func() { r.cluster.Stop() })
	return r
}

// smallDisk returns a folder that holds so many MiB.
func smallDisk(t *testing.T, mebibytes int) string {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", mebibytes)); err != nil {
		t.Skipf("a small disk cannot be mounted: %v", err)
	}
	t.Cleanup(func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// session runs some work on a connection of its own.
func (r *rig) session(work func(context.Context, *pgconn.PgConn) error) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	connection, err := pgconn.Connect(ctx, r.cluster.Manifest().Nodes[0].SQLURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return work(ctx, connection)
}

func (r *rig) expand(text string) string { return strings.ReplaceAll(text, "@", r.table) }

// exec drops the statements' results.
func (r *rig) exec(text string) error {
	return r.session(func(ctx context.Context, c *pgconn.PgConn) error {
		_, err := c.CopyTo(ctx, io.Discard, r.expand(text))
		return err
	})
}

// pipe gives what one COPY writes to another.
func (r *rig) pipe(from, to string) error {
	in, out := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		out.CloseWithError(r.session(func(ctx context.Context, c *pgconn.PgConn) error {
			_, err := c.CopyTo(ctx, out, r.expand(from))
			return err
		}))
	}()
	err := r.session(func(ctx context.Context, c *pgconn.PgConn) error {
		_, err := c.CopyFrom(ctx, in, r.expand(to))
		return err
	})
	in.Close()
	<-written
	return err
}

// insist repeats some work through refusals.
func (r *rig) insist(what string, work func() error) {
	r.t.Helper()
	for began, err := time.Now(), work(); err != nil; err = work() {
		if r.checkNodes(what); time.Since(began) > patience || !isRefusal(err) {
			r.t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
	r.checkNodes(what)
}

func (r *rig) must(text string) {
	r.t.Helper()
	r.insist(text, func() error { return r.exec(text) })
}

// isRefusal reports whether an error could be that of sound work on a node that is short of something.
// The last three are a count that is still 0, readings that are rejected, and a COPY whose source was refused.
func isRefusal(err error) bool {
	return regexp.MustCompile(`^(40|53|54|55|58|72|22012|23000|57014)`).MatchString(client.Code(err))
}

// checkNodes fails unless each node lives, and has always kept to its memory. It returns the highest peak.
func (r *rig) checkNodes(after string) (peakMiB int) {
	r.t.Helper()
	for _, node := range r.cluster.Manifest().Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)) // A dead node has none.
		found := regexp.MustCompile(`(?s)VmHWM:\s*(\d+).*RssFile:\s*(\d+)`).FindStringSubmatch(string(status))
		if found == nil {
			log, _ := os.ReadFile(node.Log)
			r.t.Fatalf("node %d has died by the end of %s:\n%s", node.ID, after, log[max(0, len(log)-4000):])
		}
		peak, _ := strconv.Atoi(found[1])
		program, _ := strconv.Atoi(found[2])
		if peakMiB = max(peakMiB, (peak-program)>>10); peakMiB > mostMiB {
			r.t.Fatalf("node %d has taken %d MiB of its %d by the end of %s", node.ID, peakMiB, budgetMiB, after)
		}
	}
	return peakMiB
}

func (r *rig) runAll(kinds []kind) {
	for i, k := range kinds {
		what, began := fmt.Sprintf("kind %d %s", i, r.expand(k.sql)), time.Now()
		work := func() error { return r.exec(k.sql) }
		if k.run != nil {
			work = func() error { return k.run(r) }
		}
		var err error
		if k.passes && !r.isFull {
			r.insist(what, work)
		} else if err = work(); err != nil && !isRefusal(err) {
			r.t.Fatalf("%s: %v", what, err)
		}
		r.t.Logf("%4.1f s, %d MiB, %.70s: %.90v", time.Since(began).Seconds(), r.checkNodes(what), what, err)
	}
}

// backUpAndRestore restores one table under the name restored. Only a full disk excuses a failure of that.
func (r *rig) backUpAndRestore(table string) error {
	place := r.t.TempDir()
	defer os.RemoveAll(place)
	run := func(args ...string) error {
		said, err := exec.CommandContext(r.t.Context(), r.config.Program, append(args, "--cluster", r.config.Dir, place)...).CombinedOutput()
		if code := regexp.MustCompile(`SQLSTATE (\w+)`).FindSubmatch(said); err != nil && code != nil {
			return &pgconn.PgError{Code: string(code[1]), Message: string(said)}
		} else if err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		return nil
	}
	r.insist("a backup", func() error { return run("backup") })
	return run("restore", "--table", table, "--as", "restored")
}

func (r *rig) splitAndMerge() error {
	return errors.Join(r.exec("SELECT shoal.split('p', 'l', 'd3')"), r.exec("SELECT shoal.merge(range_id) FROM shoal.ranges WHERE end_key = '/p/l/d3'"))
}

// addNode restarts the cluster. Unless the disk is full, it has all the data copied to a new node.
func (r *rig) addNode() error {
	if r.checkNodes("the work before a restart"); !r.isFull {
		r.config.Nodes++
	}
	r.cluster.Stop()
	restarted, err := local.Start(r.t.Context(), r.config)
	check(r.t, err)
	r.cluster = restarted
	return nil
}

// fill leaves the disk too little for new data. A restart first saves what the node has taken already.
func (r *rig) fill() {
	r.isFull = true
	check(r.t, r.addNode())
	var disk syscall.Statfs_t
	check(r.t, syscall.Statfs(r.config.Dir, &disk))
	ballast, err := os.Create(filepath.Join(r.config.Dir, "ballast"))
	check(r.t, err)
	defer ballast.Close()
	check(r.t, syscall.Fallocate(int(ballast.Fd()), 0, 0, (int64(disk.Bavail)-int64(disk.Blocks)/40)*disk.Bsize))
	r.insist("the wait for a full disk", func() error { return r.exec("SELECT 1 / count(*) FROM shoal.nodes WHERE problem LIKE '%disk full%'") })
}
