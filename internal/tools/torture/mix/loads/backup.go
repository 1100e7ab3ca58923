package loads

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const backupsKept = 3

// A backup is one more read of faults.Everything, which is answered when it is restored.
type backup struct {
	dir           string
	sent, replied history.Instant
	checks        []func(context.Context, *traffic.Node) error
}

func beginBackup(r *traffic.Run) backup {
	b := backup{sent: r.Now()}
	for _, w := range r.Works {
		if w.BackingUp != nil {
			b.checks = append(b.checks, w.BackingUp())
		}
	}
	return b
}

func newBackup(r *traffic.Run) *traffic.Work { return backups(r, 25*time.Second, false) }

// newIncrements puts all backups in one place. After each it prunes the earlier ones, verifies the place and copies it.
func newIncrements(r *traffic.Run) *traffic.Work { return backups(r, 100*time.Second, true) }

func addBackup(ctx context.Context, r *traffic.Run, n *traffic.Node, copyTo string) error {
	place := filepath.Join(r.Dir, "torture-backups")
	if err := r.Shoal(ctx, "backup", "--url", n.SQLURL, "--url", r.Nodes[n.ID%len(r.Nodes)].SQLURL, place); err != nil {
		return err
	}
	if r.Shoal(ctx, "backup", "prune", place, "--older-than", "1 second") == nil {
		r.Count("backup pruned")
	}
	if err := r.Shoal(ctx, "backup", "verify", place); err != nil {
		r.Violate("backup", "at %v: %v", r.Now(), err)
	}
	return faults.CopyFolder(place, copyTo)
}

func backups(r *traffic.Run, pause time.Duration, onePlace bool) *traffic.Work {
	take := func(ctx context.Context, n *traffic.Node, dir string) error {
		return r.Shoal(ctx, "backup", "--url", n.SQLURL, dir)
	}
	if onePlace {
		take = func(ctx context.Context, n *traffic.Node, dir string) error { return addBackup(ctx, r, n, dir) }
	}
	var kept []backup
	return &traffic.Work{
		Clients: []traffic.Client{{Copies: 1, Pause: pause, Step: func(ctx context.Context, w *traffic.Writer) {
			if len(kept) == backupsKept {
				return
			}
			if w.Rand.IntN(3) > 0 { // The others race the corrections, and must fail or be right.
				r.BackingUp.Lock()
				defer r.BackingUp.Unlock()
			}
			b := beginBackup(r)
			b.dir = filepath.Join(r.Dir, fmt.Sprint("torture-backup", b.sent.Milliseconds()))
			if err := take(ctx, w.AnyNode(), b.dir); err != nil {
				r.Count("backup failed")
				r.Example.LoadOrStore(fmt.Sprint("backup at ", b.sent), err)
				return
			}
			b.replied = r.Now()
			kept = append(kept, b)
		}}},
		Finish: func(ctx context.Context) (err error) {
			for _, b := range kept {
				err = errors.Join(err, restore(ctx, r, b))
			}
			return err
		},
		Needs: []string{"backup restored"},
	}
}

// restore loads a backup into a new node, and reads it.
func restore(ctx context.Context, r *traffic.Run, b backup) error {
	return withRestored(ctx, r, []string{b.dir}, func(n *traffic.Node) error { return b.judge(ctx, r, n) })
}

// withRestored lends a new node, into which a restore with some arguments has been made.
func withRestored(ctx context.Context, r *traffic.Run, args []string, use func(*traffic.Node) error) error {
	dir := args[0] + "-restored"
	defer os.RemoveAll(dir)
	started, err := runner.Start(ctx, runner.Config{Program: r.Program, Dir: dir, Nodes: 1})
	if err != nil {
		return err
	}
	c := traffic.Connect(started)
	defer c.Shut()
	if err := r.Shoal(ctx, append([]string{"restore", "--cluster", dir}, args...)...); err != nil {
		return err
	}
	return use(c.Nodes[0])
}

// judge reads the node that holds the backup.
func (b backup) judge(ctx context.Context, r *traffic.Run, n *traffic.Node) error {
	res, err := r.Scoped(ctx, n.Readers, history.JoinSQL, 0, fleet.Devices)
	if err != nil {
		return err
	}
	rd := &history.Read{Kind: "backup", Hi: fleet.Devices, Due: history.Never, Sent: b.sent, Replied: b.replied}
	r.Fold(r.Fleet, rd, res.Rows, true)
	r.Reads = append(r.Reads, rd)
	for _, w := range r.Works {
		if w.Restored != nil {
			err = errors.Join(err, w.Restored(ctx, n))
		}
	}
	for _, check := range b.checks {
		err = errors.Join(err, check(ctx, n))
	}
	r.Count("backup restored")
	return err
}
