package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage"
	"shoal/internal/system/durable"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// flipText inverts the first byte of a text in each file of a folder that has it, and whose name has a suffix.
func flipText(t *testing.T, disk vfs.FS, dir, suffix, text string) {
	t.Helper()
	names, _ := disk.List(dir)
	flipped := false
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		content, _ := io.ReadAll(file)
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			_, err = file.WriteAt([]byte{^content[at]}, int64(at))
			flipped = err == nil && file.Sync() == nil
		}
		_ = file.Close()
	}
	if !flipped {
		t.Fatalf("no file in %s has %q", dir, text)
	}
}

// loadPlants gives each of four plants a range, with a reading and 60 rows.
func loadPlants(s *sessions) {
	for plant := range 4 {
		s.must(s.admin, fmt.Sprintf("SELECT shoal.split('plant%d')", plant))
		s.must(s.admin, fmt.Sprintf("INSERT INTO readings VALUES ('plant%d', 'l', 'd', 's', now(), 1)", plant))
		s.must(s.admin, fmt.Sprintf(`INSERT INTO equipment (plant, line, device, model)
			SELECT 'plant%d', 'l', 'd' || n + 100, 'model ' || n || ' of plant%[1]d' || repeat('.', 1000) FROM generate_series(1, 60) n`, plant))
	}
	s.AwaitReplication()
}

func TestDamageToAnotherRangeOnEachNodeLosesNothing(t *testing.T) {
	tier.Long(t)
	for name, damage := range map[string]func(t *testing.T, disk vfs.FS, slot int){
		"checkpoints": func(t *testing.T, disk vfs.FS, slot int) {
			flipText(t, disk, "node/data/recent", "", fmt.Sprint("plant", slot))
		},
		"identities": func(t *testing.T, disk vfs.FS, _ int) { flipText(t, disk, "node", "identity", "Cluster") },
		"missing identities": func(t *testing.T, disk vfs.FS, _ int) {
			if err := errors.Join(disk.Remove("node/identity"), durable.SyncDir(disk, "node")); err != nil {
				t.Fatal(err)
			}
		},
		"rows": func(t *testing.T, disk vfs.FS, slot int) {
			flipText(t, disk, "node/data/pebble", ".sst", fmt.Sprint("model 30 of plant", slot))
			if err := node.MendStore(t.Context(), node.Config{Dir: "node", KeysDir: "keys", FS: disk, Logger: slog.New(slog.DiscardHandler)}); err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSessions(t, 3)
			loadPlants(s)
			for slot := range 3 {
				// Each replica must have applied all before it is saved.
				s.Eventually(func(ctx context.Context) error { return holdsPlants(ctx, s.Cluster, slot) })
			}
			for slot := range 3 {
				s.Stop(slot)
			}
			for slot := range 3 {
				disk := s.CopyDisk(slot)
				damage(t, disk, slot)
				s.RollBackVolume(slot, disk)
				s.Restart(slot)
			}
			s.AwaitReplication()
			admin := s.Connect(0)
			s.await(admin, "4", "SELECT count(*) FROM readings")
			s.await(admin, "240", "SELECT count(*) FROM equipment WHERE model LIKE 'model%'")
			for slot := range 3 {
				s.Eventually(func(ctx context.Context) error { return holdsPlants(ctx, s.Cluster, slot) })
			}
		})
	}
}

// holdsPlants fails unless a node's own replicas have all the plants' devices.
func holdsPlants(ctx context.Context, c *nodetest.Cluster, slot int) error {
	status, err := c.Node(slot).Host().Status(ctx)
	var devices int64
	for _, r := range status.Ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Complete && !r.Lost && r.Range.ID != topology.GlobalRange {
			devices += data.Size().Devices
		}
	}
	if devices != 4*61 {
		return fmt.Errorf("slot %d holds %d devices: %w", slot, devices, err)
	}
	return nil
}

func TestWhatWasSetAsideIsNeverDeleted(t *testing.T) {
	disk := vfs.NewMem()
	for _, content := range []string{"first", "second"} {
		if err := disk.MkdirAll("node/data/pebble/"+content, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := node.MendStore(t.Context(), node.Config{Dir: "node", KeysDir: "keys", FS: disk, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range []string{"node/damaged/data/pebble/first", "node/damaged/data.2/pebble/second"} {
		if _, err := disk.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

// Each node loses a block with the newest rows of two plants. None has a row of the plant between them.
func TestDamageOnEveryNodeSparesTheRangeWhoseRowsLieBetween(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 3)
	loadPlants(s)
	restart := func(change func(disk vfs.FS, slot int)) {
		for slot := range 3 {
			s.Stop(slot)
		}
		for slot := range 3 {
			disk := s.CopyDisk(slot)
			change(disk, slot)
			s.RollBackVolume(slot, disk)
			s.Restart(slot)
		}
	}
	for slot := range 3 {
		s.Eventually(func(ctx context.Context) error { return holdsPlants(ctx, s.Cluster, slot) })
	}
	restart(func(vfs.FS, int) {})
	admin := s.Connect(0)
	for _, plant := range []int{0, 2} {
		s.Eventually(func(ctx context.Context) error {
			_, err := admin.Exec(ctx, fmt.Sprintf("UPDATE equipment SET model = 'the newest model' WHERE plant = 'plant%d' AND line = 'l' AND device = 'd101'", plant))
			return err
		})
	}
	for slot := range 3 {
		s.SetFaults(slot, fault.Plan{OwnReplicas: true})
		s.await(s.Connect(slot), "2", "SELECT count(*) FROM equipment WHERE model = 'the newest model'")
	}
	restart(func(disk vfs.FS, _ int) {
		flipText(t, disk, "node/data/pebble", ".sst", "the newest model")
		if err := node.MendStore(t.Context(), node.Config{Dir: "node", KeysDir: "keys", FS: disk, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
	})
	s.await(s.Connect(0), "60", "SELECT count(*) FROM equipment WHERE plant = 'plant1' AND model LIKE 'model%'")
}
