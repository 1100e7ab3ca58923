package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/model"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// The scripted scenarios cut the devices into a range for each plant.
const (
	firstPlant  device = 0
	secondPlant device = devicesPerPlant
	thirdPlant  device = 2 * devicesPerPlant
)

func scenarios() []scenario {
	return []scenario{
		{name: "kill-all", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).killOneThenAll},
		{name: "reboots", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).reboot},
		{name: "lost-majority", nodes: 6, prepare: (*arena).cutPlants, script: (*lap).loseOneRange},
		{name: "old-disk", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).restoreOldDisk},
		// Told to trust its files, a node with no anchor cannot tell the copy from a machine that was rolled back.
		{name: "old-volume", nodes: 3, args: []string{"--trust-files"}, prepare: (*arena).cutPlants, script: (*lap).rollBackVolume},
		{name: "empty-disk", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).emptyEachDisk},
		{name: "catch-up", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).loseDiskDuringCatchUp},
		{name: "overload", nodes: 3, args: []string{"--cores=1"}, prepare: (*arena).cutPlants, script: (*lap).flood},
		{name: "wall-clock", nodes: 3, prepare: (*arena).cutPlants, script: (*lap).stepEachClock},
		{name: "backup", nodes: 4, prepare: (*arena).cutPlants, script: (*lap).backUpAndRestore},
		{name: "upgrade", nodes: 4, prepare: (*arena).cutPlants, script: (*lap).upgrade},
		{name: "minority", script: (*lap).troubleOneAtATime, endless: true},
		// Only a cluster of more than 16 nodes has hubs.
		{name: "hubs", nodes: 19, script: (*lap).troubleHubs, endless: true},
		{name: "standing", nodes: 19, args: []string{"--standing-shares=2"}, script: (*lap).troubleHubs, endless: true},
		// Here an outage is often long enough for repair to begin, and the node then returns.
		{name: "repair", args: []string{"--dead-after=1s"}, script: (*lap).storm, endless: true},
		{name: "random", script: (*lap).storm, endless: true},
	}
}

// cutPlants also turns balancing off, so that the ranges stay as a script needs them.
func (a *arena) cutPlants(ctx context.Context) error {
	if _, err := a.insist(ctx, "ALTER SYSTEM SET shoal.balancing = off"); err != nil {
		return err
	}
	return a.cutAt(ctx, firstPlant, secondPlant, thirdPlant)
}

// step logs and takes a step, and then waits for the clients to be served.
func (l *lap) step(ctx context.Context, what string, action func()) error {
	l.logf("%s", what)
	action()
	if err := l.awaitService(ctx); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// killOneThenAll expects a majority with intact disks to serve with no operator.
func (l *lap) killOneThenAll(ctx context.Context) error {
	if err := l.awaitService(ctx); err != nil {
		return err
	}
	order := l.random.Perm(len(l.nodes))
	first, second, third := l.nodes[order[0]], l.nodes[order[1]], l.nodes[order[2]]
	if err := l.step(ctx, fmt.Sprint("kill ", first), func() { kill(first) }); err != nil {
		return err
	}
	return l.step(ctx, fmt.Sprintf("kill all, then start %v and %v", first, second), func() {
		kill(second, third)
		first.start()
		second.start()
	})
}

// loseOneRange stops two voters of the second plant's range, first by pausing
// and then by killing them. The clock and the other plants keep their majorities.
func (l *lap) loseOneRange(ctx context.Context) error {
	rows, err := l.insist(ctx, "SELECT node_id FROM shoal.nodes WHERE keeper ORDER BY node_id LIMIT 3")
	if err != nil {
		return err
	}
	spared := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool {
		return !slices.ContainsFunc(rows, func(row []string) bool { return integer(row[0]) == int64(n.Member()) })
	})
	holders := l.others(spared...)
	if err := errors.Join(l.place(ctx, firstPlant, spared), l.place(ctx, secondPlant, holders), l.place(ctx, thirdPlant, spared)); err != nil {
		return err
	}
	lost := holders[:2]
	for _, stop := range []func(){all(lost[0].pause, lost[1].pause), func() { kill(lost...) }} {
		if err := l.awaitService(ctx); err != nil {
			return err
		}
		l.logf("stop %v, two of the voters %v", lost, holders)
		stop()
		// For one lead, the range may still give answers that its majority had certified.
		runner.Sleep(ctx, time.Second)
		for _, n := range []*node{holders[2], spared[0]} {
			l.expectRefusals(ctx, n, secondPlant)
			l.expectService(ctx, n, firstPlant)
			l.expectService(ctx, n, thirdPlant)
		}
		if err := l.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}

// probe is a write of a reading and one of a row, which leave the lists alone.
func probe(d device) (line, update string) {
	return fmt.Sprintf("torture_probes,plant=%s,line=%s,device=%s,sensor=s%d value=1", d.plant(), d.line(), d.name(), time.Now().UnixNano()),
		"UPDATE torture_marks SET slot = slot WHERE " + d.where()
}

// expectRefusals expects explicit errors, in time, for everything that needs a device.
func (l *lap) expectRefusals(ctx context.Context, n *node, d device) {
	line, update := probe(d)
	for _, request := range []struct {
		what    string
		send    func() error
		refusal []string
	}{
		{"a read", func() error { return l.read(ctx, n, lookAt(d)) }, []string{pgerrcode.SystemError}},
		{"a read of all plants", func() error { return l.read(ctx, n, lookAtAll()) }, []string{pgerrcode.SystemError}},
		{"an update", func() error { _, err := n.query(ctx, update); return err }, []string{pgerrcode.SystemError, pgerrcode.StatementCompletionUnknown}},
		{"a post", func() error { return n.post(ctx, line) }, nil},
	} {
		sent := time.Now()
		err := request.send()
		explicit := slices.Contains(request.refusal, client.Code(err)) || status(err) == http.StatusServiceUnavailable
		if took := time.Since(sent); !explicit || took > l.ErrorLimit {
			l.violated("without a majority, %v answered %s after %v with: %v", n, request.what, took.Round(time.Millisecond), err)
		}
	}
}

// expectService expects a device's reads and writes to work.
func (l *lap) expectService(ctx context.Context, n *node, d device) {
	line, _ := probe(d)
	if err := errors.Join(l.read(ctx, n, lookAt(d)), n.post(ctx, line)); err != nil {
		l.violated("%v does not serve %s, whose range has its majority: %v", n, d.key(), err)
	}
}

func (l *lap) restoreOldDisk(ctx context.Context) error { return l.forget(ctx, false) }

func (l *lap) rollBackVolume(ctx context.Context) error { return l.forget(ctx, true) }

// forget has A and B commit writes while C is cut off. Then A goes down,
// and B comes back from an older copy. Only A knows of those writes, so nothing
// may be served until it returns. If witnessed is set, C has seen B work since the copy.
func (l *lap) forget(ctx context.Context, witnessed bool) error {
	order := l.random.Perm(len(l.nodes))
	a, b, c := l.nodes[order[0]], l.nodes[order[1]], l.nodes[order[2]]
	var reconnect func()
	if err := l.awaitService(ctx); err != nil {
		return err
	}
	err := l.step(ctx, fmt.Sprintf("cut off %v and copy the disk of %v", c, b), func() {
		copyDisk := all(b.pause, func() { b.must(b.CopyDisk()) }, b.resume)
		if witnessed {
			copyDisk()
			runner.Sleep(ctx, 3*time.Second)
		}
		reconnect = separate([]*node{c}, []*node{a, b})
		runner.Sleep(ctx, 500*time.Millisecond)
		if !witnessed {
			copyDisk()
		}
	})
	if err != nil {
		return err
	}
	l.logf("kill %v, bring %v back from the copy, and reconnect %v", a, b, c)
	kill(a, b)
	b.must(b.RestoreDisk())
	if witnessed {
		b.must(b.LoseAnchor())
	}
	reconnect()
	b.start()
	// No timeout ends the wait for A.
	for _, pause := range []time.Duration{2 * time.Second, 10 * time.Second} {
		runner.Sleep(ctx, pause)
		l.expectRefusals(ctx, c, firstPlant)
		if err := l.read(ctx, b, lookAt(thirdPlant)); err == nil {
			l.violated("%v answered from its old disk", b)
		}
	}
	return l.step(ctx, fmt.Sprint("start ", a), a.start)
}

// emptyEachDisk replaces every node in turn, so that no first copy of anything is left.
func (l *lap) emptyEachDisk(ctx context.Context) error {
	for _, n := range l.nodes {
		err := l.step(ctx, fmt.Sprint("empty the disk of ", n), func() {
			kill(n)
			n.must(n.EmptyDisk())
			n.start()
		})
		if err != nil {
			return err
		}
		if err := l.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}

// loseDiskDuringCatchUp has A and B save old readings while C is down. Then B stops,
// C returns over a slow network, and A loses its disk as soon as C has helped it to
// commit. C restarts, so that its log is no use to B. That is one lost disk, so B and C
// must have everything between them.
// Each node takes each part, in a cluster that has only just reported itself whole.
func (l *lap) loseDiskDuringCatchUp(ctx context.Context) error {
	for turn := range l.nodes {
		a, b, c := l.nodes[turn], l.nodes[(turn+1)%3], l.nodes[(turn+2)%3]
		l.logf("kill %v, and write old readings", c)
		kill(c)
		if err := l.extendArchive(ctx); err != nil {
			return err
		}
		l.logf("stop %v and %v, which saves their ranges, and start %v and a slow %v", a, b, a, c)
		a.terminate()
		b.terminate()
		a.start()
		c.suffer(faults.Effect{NetDelayMillis: 20 + l.random.Int64N(100)})
		c.start()
		line, _ := probe(device(l.random.IntN(devices)))
		if err := eventually(ctx, fmt.Sprintf("write with %v and %v", a, c), func() error { return a.post(ctx, line) }); err != nil {
			return err
		}
		l.logf("empty the disk of %v, restart %v, and start %v", a, c, b)
		kill(a)
		a.must(a.EmptyDisk())
		c.terminate()
		if err := l.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}

// stepEachClock sets each node's wall clock a day forward and back, for long
// enough that retention would act. The clients check now(), and that no good
// reading is refused or lost.
func (l *lap) stepEachClock(ctx context.Context) error {
	for _, n := range l.nodes {
		for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			var undo func()
			err := l.step(ctx, fmt.Sprintf("step the clock of %v by %v", n, offset), func() {
				undo = n.suffer(faults.Effect{WallOffsetMillis: offset.Milliseconds()})
				runner.Sleep(ctx, time.Second)
			})
			if err != nil {
				return err
			}
			l.expectService(ctx, n, firstPlant)
			undo()
		}
		runner.Sleep(ctx, 2*time.Second)
	}

	n := l.nodes[l.random.IntN(len(l.nodes))]
	l.logf("restart %v with a wrong clock, and with no other to compare it with", n)
	kill(n)
	separate([]*node{n}, l.others(n))
	n.suffer(faults.Effect{WallOffsetMillis: -24 * time.Hour.Milliseconds()})
	n.start()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && runner.Sleep(ctx, 50*time.Millisecond); {
		l.readClockOf(ctx, n)
	}
	return nil
}

// backUpAndRestore takes a backup while ranges change, and restores it into a
// smaller cluster. What that holds is recorded as one read, made during the backup.
func (l *lap) backUpAndRestore(ctx context.Context) error {
	shuffling, stop := context.WithCancel(ctx)
	var shuffler sync.WaitGroup
	defer shuffler.Wait()
	defer stop()
	shuffler.Go(func() { l.shuffle(shuffling) })
	if err := l.awaitService(ctx); err != nil {
		return err
	}
	backup, restoredDir := filepath.Join(l.dir, "backup"), filepath.Join(l.dir, "restored")
	var oldest []*model.Version
	for _, t := range l.tracks {
		oldest = append(oldest, t.history.Oldest())
	}
	operation, err := l.backUp(ctx, backup)
	var candidates []model.Candidates
	for _, version := range oldest {
		candidates = append(candidates, version.Onward())
	}
	if err = errors.Join(err, os.Mkdir(restoredDir, 0o700)); err != nil {
		return err
	}

	config := l.Config
	config.BasePort = 0
	restored, err := startArena(ctx, config, restoredDir, 3, nil)
	if err != nil {
		return err
	}
	defer restored.close()
	restoring, ended := context.WithCancel(ctx)
	killed := make(chan error, 1)
	go func() { killed <- restored.killOnceSegmentsArrive(ctx, restoring.Done()) }()
	err = l.command(ctx, "restore", "--cluster", restoredDir, backup)
	ended()
	if err := errors.Join(err, <-killed); err != nil {
		return err
	}
	err = restored.anyNode().withSession(ctx, func(s session) (err error) {
		operation.Saw, err = l.see(ctx, s, lookAtAll())
		for i, t := range l.tracks {
			err = errors.Join(err, t.wholeSurvey().ask(ctx, s, func() model.Candidates { return candidates[i] }))
		}
		return err
	})
	l.note(operation)
	return errors.Join(err, restored.verdict())
}

// killOnceSegmentsArrive returns once the node is back.
func (a *arena) killOnceSegmentsArrive(ctx context.Context, ended <-chan struct{}) error {
	victim := a.anyNode()
	for files := []os.DirEntry(nil); len(files) == 0; files, _ = os.ReadDir(filepath.Join(victim.Dir, "segments")) {
		select {
		case <-ended:
			return nil
		case <-time.After(time.Millisecond):
		}
	}
	kill(victim)
	victim.start()
	return victim.awaitReady(ctx, time.Minute)
}

// backUp starts again if it is told that a story's table was dropped under it. After three such tries it holds the stories back.
func (l *lap) backUp(ctx context.Context, dir string) (operation record.Operation, err error) {
	drops := 0
	gaveUp := eventually(ctx, "back up between two drops of a table", func() error {
		if drops >= 3 {
			l.telling.Lock()
			defer l.telling.Unlock()
		}
		operation = record.Operation{Sent: l.now(), Outcome: record.Done, Note: "the backup"}
		err = l.command(ctx, "backup", "--cluster", l.dir, dir)
		operation.Replied = l.now()
		if err != nil && strings.Contains(err.Error(), "torture_story") {
			drops++
			return errors.Join(err, os.RemoveAll(dir))
		}
		return nil
	})
	return operation, cmp.Or(gaveUp, err)
}
