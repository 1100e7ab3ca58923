package mix

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

// Faults of large and starved clusters, and those that a node causes in itself.

// usesFile names the faults that need the nodes' hidden flag --faults-file.
func usesFile(kind string) bool {
	return slices.Contains([]string{"slownet", "slowdisk", "fulldisk", "wallclock", "stall", "stallboot", "lone", "ownreplicas"}, kind)
}

// those lists the nodes for which a column of shoal.nodes is true, in a random order.
func (m *nemesis) those(ctx context.Context, column string) (nodes []*node, err error) {
	err = retry(ctx, func() error {
		_, err := m.layout(ctx)
		rows, failure := m.admin(ctx, "SELECT node_id FROM shoal.nodes WHERE "+column+" ORDER BY 1")
		nodes = nil
		for _, row := range rows {
			if n := m.ids[int(number(row[0]))]; n != nil {
				nodes = append(nodes, n)
			}
		}
		return errors.Join(err, failure)
	})
	m.rng.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes, err
}

// hubs strikes one hub after another, for 20 ms to 5 s each. A cluster without hubs has any node struck.
// Naps are all pauses of 1.5 s: long enough for what the hub holds to be sent again, and then undone.
func (m *nemesis) hubs(ctx context.Context, f *fault) (err error) {
	var victims []int
	for end := m.now() + stormTime; m.now() < end && err == nil; runner.Sleep(ctx, 300*time.Millisecond) {
		hubs, _ := m.those(ctx, "hub")
		if len(hubs) == 0 {
			hubs = m.Nodes
		}
		n, how := hubs[m.rng.IntN(len(hubs))], m.rng.IntN(5)
		part, length := &fault{start: m.now()}, 20*time.Millisecond<<m.rng.IntN(9)
		if f.kind == "naps" {
			how, length = 1, 1500*time.Millisecond
		}
		wait := func() error { return waitFor(ctx, length) }
		switch how {
		case 0:
			err = m.down(part, syscall.SIGKILL, wait, n)
		case 1, 2:
			err = m.down(part, syscall.SIGSTOP, wait, n)
		case 3:
			_ = m.net.Cut(bothWays([]*node{n}, m.except(n), faults.Everything), wait) // A short cut may drop nothing.
		case 4:
			_ = m.net.Cut(links([]*node{n}, m.except(n), faults.AllData), wait)
		}
		victims = append(victims, n.ID)
		f.note += fmt.Sprintf("\n    %.2fs to %.2fs %s [%d]", part.start.Seconds(), m.now().Seconds(), []string{"kill", "pause", "pause", "cut off", "unheard"}[how], n.ID)
	}
	f.victims = victims
	return err
}

// stutter stops and continues some or all nodes in short bursts, as a machine with too few cores does.
func (m *nemesis) stutter(ctx context.Context, f *fault) error {
	var actors sync.WaitGroup
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer cancel()
	count, longest := max(1, len(m.Nodes)>>m.rng.IntN(5)), 6+m.rng.IntN(3)
	defer m.shaky.Store(nil)
	for _, i := range m.rng.Perm(len(m.Nodes))[:count] {
		n, rng := m.Nodes[i], rand.New(rand.NewPCG(m.rng.Uint64(), 0))
		f.victims = append(f.victims, n.ID)
		m.shaky.Store(n)
		actors.Go(func() {
			n.Paused.Toggle()
			defer n.Paused.Toggle()
			for runner.Sleep(stop, 2*time.Millisecond<<rng.IntN(8)) && n.Process().Signal(syscall.SIGSTOP) == nil {
				time.Sleep(2 * time.Millisecond << max(rng.IntN(longest+1), rng.IntN(longest+1)))
				_ = n.Process().Signal(syscall.SIGCONT) // A node that has died fails the recovery.
			}
		})
	}
	actors.Wait()
	f.note = fmt.Sprintf("stops of up to %v", 2*time.Millisecond<<longest)
	return nil
}

// zombie stops a busy node, a hub if there is one, for longer than snapshots, requests' records and deleted
// data are kept. What it had in its hands then arrives minutes late. Half the time it is cut off just before.
func (m *nemesis) zombie(ctx context.Context, f *fault) error {
	hubs, _ := m.those(ctx, "hub")
	n := append(hubs, m.Nodes[m.rng.IntN(len(m.Nodes))])[0]
	length, deaf := []time.Duration{40, 75, 130}[m.rng.IntN(3)]*time.Second, m.rng.IntN(3)
	f.note = fmt.Sprintf("for %v, %s", length, []string{"paused", "deaf and then paused", "unheard and then paused"}[deaf])
	m.shaky.Store(n)
	runner.Sleep(ctx, time.Second)
	defer n.away.Store(false)
	return m.net.Cut([][]faults.Link{nil, links(m.except(n), []*node{n}, faults.AllData), links([]*node{n}, m.except(n), faults.AllData)}[deaf], func() error {
		runner.Sleep(ctx, time.Duration(min(deaf, 1))*300*time.Millisecond)
		m.shaky.Store(nil)
		n.away.Store(true)
		return m.down(f, syscall.SIGSTOP, func() error { return waitFor(ctx, length) }, n)
	})
}

// keepers pauses most of the clock's keepers. Every range must then refuse.
func (m *nemesis) keepers(ctx context.Context, f *fault) error {
	keepers, err := m.those(ctx, "keeper")
	if err != nil || len(keepers) < 3 {
		return errors.Join(errors.New("under three keepers"), err)
	}
	o := &outage{device: m.rng.IntN(devices), clock: true}
	var ready []int
	m.focus.Store(&o.device)
	defer m.focus.Store(nil)
	if err := m.down(f, syscall.SIGSTOP, func() error {
		o.from = m.now()
		runner.Sleep(ctx, outageTime)
		o.to = m.now()
		ready = m.stillReady(ctx, m.Nodes)
		return nil
	}, keepers[:len(keepers)/2+1]...); err != nil {
		return err
	}
	f.outage = o
	m.checkUnready(o, ready)
	return nil
}

// inside has one node cause a fault in itself. Half the time, the node also restarts meanwhile.
func (m *nemesis) inside(ctx context.Context, f *fault, n *node) error {
	restarts := m.rng.IntN(2) == 0 && f.kind != "fulldisk"
	during := func() error {
		if restarts {
			if err := m.down(f, syscall.SIGKILL, func() error { return nil }, n); err != nil {
				return err
			}
		}
		return waitFor(ctx, outageTime)
	}
	plan := map[string]faults.Effect{
		"slownet": {NetDelayMillis: 5 << m.rng.IntN(9)}, "slowdisk": {SyncDelayMillis: 10 << m.rng.IntN(8)},
		"fulldisk": {DiskFull: true}, "wallclock": {WallOffsetMillis: int64(2*m.rng.IntN(2)-1) * (200 << m.rng.IntN(20))}}[f.kind]
	f.victims, f.note = []int{n.ID}, fmt.Sprintf("%s, restarted: %v", plan, restarts)
	return n.While(plan, during)
}

var lastWords = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIGSEGV|unexpected fault address|WARNING: DATA RACE|.*(a statement crashed|http: panic serving)).*(\n.*){0,12}`)

// checkLogs finds crashes that a fault has covered up, such as one in a drain or just before a kill.
func (r *run) checkLogs() {
	for _, n := range r.Nodes {
		path := r.Log(n.Node)
		text, _ := os.ReadFile(path)
		r.checkDigests(filepath.Base(path), text)
		if found := lastWords.Find(text); found != nil {
			r.violate("crash", "%s: %s", filepath.Base(path), bytes.ReplaceAll(found, []byte("\n"), []byte("\n    ")))
		}
	}
}

// keepEvidence saves what each node says of itself when the cluster does not recover.
func (m *nemesis) keepEvidence(ctx context.Context) {
	for _, n := range m.Nodes {
		var text bytes.Buffer
		for _, sql := range []string{"SELECT * FROM shoal.ranges", "SELECT node_id, machine, state, keeper, hub, replicas FROM shoal.nodes"} {
			res, err := n.writers.exec(ctx, sql)
			fmt.Fprintln(&text, sql, err)
			for _, row := range res.rows {
				fmt.Fprintf(&text, "%.80v\n", row)
			}
		}
		for _, path := range []string{"/ready", "/metrics", "/debug/pprof/goroutine?debug=1"} {
			ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
			req, _ := http.NewRequestWithContext(ctx, "GET", n.HTTPURL+path, nil) // openCluster has parsed the address.
			req.Header.Set("Authorization", "Token "+m.Token)
			if resp, err := m.http.RoundTrip(req); err == nil {
				_, _ = io.Copy(&text, resp.Body)
				resp.Body.Close()
			}
			cancel()
		}
		_ = os.WriteFile(filepath.Join(m.Dir, fmt.Sprintf("torture-evidence%d.txt", n.ID)), text.Bytes(), 0o600)
	}
}
