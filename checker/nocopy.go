package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// noCopy spoils every copy of one segment of the load sealed, while all nodes are down, and later puts the files back.
// That load goes on judging its answers, and queries of other tables must work meanwhile.
func (m *nemesis) noCopy(ctx context.Context, f *fault) error {
	rows, err := m.admin(ctx, m.named("SELECT segment_id FROM shoal.segments WHERE table_name = '@sealed'"))
	if len(rows) == 0 {
		return errors.Join(errors.New("the load sealed has no segment yet"), err)
	}
	name, how := rows[m.rng.IntN(len(rows))][0], []string{"deleted", "cut short", "overwritten in part"}[m.rng.IntN(3)]
	sound := map[string][]byte{}
	err = m.down(f, syscall.SIGKILL, func() (err error) {
		for _, n := range m.Nodes {
			paths, _ := filepath.Glob(filepath.Join(n.Dir, "segments", "*"+name))
			for _, path := range paths {
				if data, unread := os.ReadFile(path); unread == nil {
					sound[path] = data
					err = errors.Join(err, spoil(path, data, how))
				}
			}
		}
		return err
	}, m.Nodes...)
	f.note = fmt.Sprintf("%d copies of %s were %s", len(sound), name, how)
	if err == nil && len(sound) == 0 {
		err = errors.New("no node had the file")
	}
	for i := 0; err == nil && i < len(m.Nodes); i++ {
		n := m.Nodes[i]
		if err = retry(ctx, func() error { _, err := m.scoped(ctx, n.writers, totalSQL, 0, devices); return err }); err != nil && ctx.Err() == nil {
			m.violate("no-copy", "%s cannot read another table: %v", m.place(n), err)
		}
		sleep(ctx, 2*time.Second)
		_, _ = m.sql(ctx, "read with no copy", n, "SELECT sum(value * value) FROM @sealed") // Its reply is judged and counted.
	}
	return errors.Join(err, m.down(f, syscall.SIGKILL, func() (err error) {
		for path, data := range sound {
			err = errors.Join(err, os.WriteFile(path, data, 0o600))
		}
		return err
	}, m.Nodes...))
}

func spoil(path string, data []byte, how string) error {
	switch how {
	case "deleted":
		return os.Remove(path)
	case "cut short":
		return os.Truncate(path, int64(len(data)/2))
	}
	damaged := append([]byte{}, data...)
	clear(damaged[len(data)/4 : len(data)/2])
	return os.WriteFile(path, damaged, 0o600)
}
