package nemesis

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// release has one node change between the cluster's program and that of --upgrade-to.
// After two thirds of the run it completes the upgrade instead, and from then on only restarts the node.
func (m *nemesis) release(ctx context.Context, f *history.Fault, n *traffic.Node) error {
	to := m.UpgradeTo
	if !m.final && m.Now() > m.Faults[0].Start+m.Duration*2/3 {
		return m.finalize(ctx, f, n)
	} else if !m.final && n.Argv[0] == to {
		to = m.Program
	}
	if err := m.restartAs(ctx, f, n, to); err != nil {
		return err
	}
	older := ids(slices.DeleteFunc(slices.Clone(m.Nodes), func(n *traffic.Node) bool { return n.Argv[0] == m.UpgradeTo }))
	if f.Note = fmt.Sprintf("nodes %v run the older release", older); len(older) > 0 {
		for _, through := range m.Nodes {
			if through.Argv[0] == m.UpgradeTo {
				_, err := through.Writers.Exec(ctx, "SELECT shoal.finalize_upgrade()")
				checkNotFinalized(&m.History, m.Place(through), older, err)
			}
		}
	}
	return nil
}

func checkNotFinalized(h *history.History, where string, older []int, err error) {
	if h.Count("early finalizing " + history.Code(err)); err == nil {
		h.Violate("upgrade", "%s finalized the upgrade while nodes %v ran the older release", where, older)
	}
}

func (m *nemesis) restartAs(ctx context.Context, f *history.Fault, n *traffic.Node, program string) error {
	sig := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[m.rng.IntN(2)]
	if err := m.down(f, sig, func() error { n.Argv[0] = program; return nil }, n); err != nil {
		return err
	}
	return traffic.Retry(ctx, func() error { return m.Serves(ctx, n) })
}

// finalize upgrades the remaining nodes and finalizes. Then it tries to take one back.
func (m *nemesis) finalize(ctx context.Context, f *history.Fault, n *traffic.Node) error {
	for _, n := range m.Nodes {
		if n.Argv[0] == m.UpgradeTo {
			continue
		} else if err := m.restartAs(ctx, f, n, m.UpgradeTo); err != nil {
			return err
		}
	}
	if err := traffic.Retry(ctx, func() error { _, err := m.admin(ctx, "SELECT shoal.finalize_upgrade()"); return err }); err != nil {
		m.Violate("upgrade", "it could not be finalized in %v: %v", traffic.Patience, err)
		return err
	}
	m.final, f.Note = true, history.Finalized
	m.Count(history.Finalized)
	runner.Sleep(ctx, rest)
	return m.down(f, syscall.SIGTERM, func() error {
		before, err := digests(n.Dir)
		if err != nil {
			return err
		}
		old, err := m.Spawn("too-old", exec.Command(m.Program, n.Argv[1:]...))
		if err != nil {
			return err
		}
		ended := old.EndsWithin(obeyWithin)
		if !ended {
			err = old.Kill()
			<-old.Ended
		}
		after, unread := digests(n.Dir)
		checkTooOld(&m.History, m.Place(n), ended, before, after)
		return errors.Join(err, unread)
	}, n)
}

// A folderDigest has the hash of each file, by its path.
type folderDigest map[string][sha256.Size]byte

func digests(dir string) (folderDigest, error) {
	all, folder := folderDigest{}, os.DirFS(dir)
	return all, fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(folder, path)
		all[path] = sha256.Sum256(data)
		return err
	})
}

func checkTooOld(h *history.History, where string, ended bool, before, after folderDigest) {
	if !ended {
		h.Violate("upgrade", "the older release went on running as %s, after the upgrade was finalized", where)
	} else if !maps.Equal(before, after) {
		changed := maps.Clone(before)
		maps.Copy(changed, after)
		maps.DeleteFunc(changed, func(path string, _ [sha256.Size]byte) bool { return before[path] == after[path] })
		h.Violate("upgrade", "the older release changed %v of %s", slices.Sorted(maps.Keys(changed)), where)
	}
}
