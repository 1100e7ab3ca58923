package mix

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

	"shoal/internal/tools/torture/runner"
)

const finalized = "upgrade finalized"

// release has one node change between the cluster's program and that of -upgrade-to.
// After two thirds of the run it completes the upgrade instead, and from then on only restarts the node.
func (m *nemesis) release(ctx context.Context, f *fault, n *node) error {
	to := m.upgradeTo
	if !m.final && m.now() > m.faults[0].start+m.duration*2/3 {
		return m.finalize(ctx, f, n)
	} else if !m.final && n.Argv[0] == to {
		to = m.Program
	}
	if err := m.restartAs(ctx, f, n, to); err != nil {
		return err
	}
	older := ids(slices.DeleteFunc(slices.Clone(m.Nodes), func(n *node) bool { return n.Argv[0] == m.upgradeTo }))
	if f.note = fmt.Sprintf("nodes %v run the older release", older); len(older) > 0 {
		for _, through := range m.Nodes {
			if through.Argv[0] == m.upgradeTo {
				_, err := through.writers.exec(ctx, "SELECT shoal.finalize_upgrade()")
				m.checkNotFinalized(m.place(through), older, err)
			}
		}
	}
	return nil
}

func (h *history) checkNotFinalized(where string, older []int, err error) {
	if h.Count("early finalizing " + code(err)); err == nil {
		h.violate("upgrade", "%s finalized the upgrade while nodes %v ran the older release", where, older)
	}
}

func (m *nemesis) restartAs(ctx context.Context, f *fault, n *node, program string) error {
	sig := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[m.rng.IntN(2)]
	if err := m.down(f, sig, func() error { n.Argv[0] = program; return nil }, n); err != nil {
		return err
	}
	return retry(ctx, func() error { return m.ready(ctx, n) })
}

// finalize upgrades the remaining nodes and finalizes. Then it tries to take one back.
func (m *nemesis) finalize(ctx context.Context, f *fault, n *node) error {
	for _, n := range m.Nodes {
		if n.Argv[0] == m.upgradeTo {
			continue
		} else if err := m.restartAs(ctx, f, n, m.upgradeTo); err != nil {
			return err
		}
	}
	if err := retry(ctx, func() error { _, err := m.admin(ctx, "SELECT shoal.finalize_upgrade()"); return err }); err != nil {
		m.violate("upgrade", "it could not be finalized in %v: %v", patience, err)
		return err
	}
	m.final, f.note = true, finalized
	m.Count(finalized)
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
		m.checkTooOld(m.place(n), ended, before, after)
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

func (h *history) checkTooOld(where string, ended bool, before, after folderDigest) {
	if !ended {
		h.violate("upgrade", "the older release went on running as %s, after the upgrade was finalized", where)
	} else if !maps.Equal(before, after) {
		changed := maps.Clone(before)
		maps.Copy(changed, after)
		maps.DeleteFunc(changed, func(path string, _ [sha256.Size]byte) bool { return before[path] == after[path] })
		h.violate("upgrade", "the older release changed %v of %s", slices.Sorted(maps.Keys(changed)), where)
	}
}
