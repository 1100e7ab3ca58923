package mix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

const backupsKept = 3

// A backup is one more read of faults.Everything, which is answered when it is restored.
type backup struct {
	dir           string
	sent, replied instant
	checks        []func(context.Context, *node) error
}

func newBackup(r *run) *work { return backups(r, 25*time.Second, false) }

// newIncrements puts all backups in one place. After each it prunes the earlier ones, verifies the place and copies it.
func newIncrements(r *run) *work { return backups(r, 100*time.Second, true) }

func (r *run) addBackup(ctx context.Context, n *node, copyTo string) error {
	place := filepath.Join(r.Dir, "torture-backups")
	if err := r.shoal(ctx, "backup", "--url", n.SQLURL, "--url", r.Nodes[n.ID%len(r.Nodes)].SQLURL, place); err != nil {
		return err
	}
	if r.shoal(ctx, "backup", "prune", place, "--older-than", "1 second") == nil {
		r.Count("backup pruned")
	}
	if err := r.shoal(ctx, "backup", "verify", place); err != nil {
		r.violate("backup", "at %v: %v", r.now(), err)
	}
	return faults.CopyFolder(place, copyTo)
}

func backups(r *run, pause time.Duration, onePlace bool) *work {
	take := func(ctx context.Context, n *node, dir string) error {
		return r.shoal(ctx, "backup", "--url", n.SQLURL, dir)
	}
	if onePlace {
		take = r.addBackup
	}
	var kept []backup
	return &work{
		clients: []client{{1, pause, func(ctx context.Context, w *writer) {
			if len(kept) == backupsKept {
				return
			}
			if w.rng.IntN(3) > 0 { // The others race the corrections, and must fail or be right.
				r.backingUp.Lock()
				defer r.backingUp.Unlock()
			}
			b := backup{sent: r.now()}
			for _, w := range r.works {
				if w.backingUp != nil {
					b.checks = append(b.checks, w.backingUp())
				}
			}
			b.dir = filepath.Join(r.Dir, fmt.Sprint("torture-backup", b.sent.Milliseconds()))
			if err := take(ctx, w.any(), b.dir); err != nil {
				r.Count("backup failed")
				r.example.LoadOrStore(fmt.Sprint("backup at ", b.sent), err)
				return
			}
			b.replied = r.now()
			kept = append(kept, b)
		}}},
		finish: func(ctx context.Context) (err error) {
			for _, b := range kept {
				err = errors.Join(err, r.restore(ctx, b))
			}
			return err
		},
		needs: []string{"backup restored"},
	}
}

// restore loads a backup into a new node, and reads it.
func (r *run) restore(ctx context.Context, b backup) error {
	dir := b.dir + "-restored"
	defer os.RemoveAll(dir)
	started, err := runner.Start(ctx, runner.Config{Program: r.Program, Dir: dir, Nodes: 1})
	if err != nil {
		return err
	}
	c := connect(started)
	defer c.close()
	if err := r.shoal(ctx, "restore", "--cluster", dir, b.dir); err != nil {
		return err
	}
	res, err := r.scoped(ctx, c.Nodes[0].readers, joinSQL, 0, devices)
	if err != nil {
		return err
	}
	rd := &read{kind: "backup", hi: devices, due: never, sent: b.sent, replied: b.replied}
	r.fold(r.fleet, rd, res.rows, true)
	r.reads = append(r.reads, rd)
	for _, w := range r.works {
		if w.restored != nil {
			err = errors.Join(err, w.restored(ctx, c.Nodes[0]))
		}
	}
	for _, check := range b.checks {
		err = errors.Join(err, check(ctx, c.Nodes[0]))
	}
	r.Count("backup restored")
	return err
}
