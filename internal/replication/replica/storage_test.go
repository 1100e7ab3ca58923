package replica

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	clusterapi "shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage"
	storagecommand "shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

const (
	readingsTable = 1
	// batchReadings is enough for most of a batch to be archived at once.
	batchReadings = 2000
)

// withRealStorage also keeps no entries for members that lag.
func withRealStorage(t *testing.T) func(*Config) {
	return func(config *Config) {
		store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Unmigrated: true})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = store.Close() })
		config.Store, config.Tuning = store, DefaultTuning()
		config.Tuning.RetainBytes = 1
	}
}

func readingsBatch(number int) Proposal {
	readings := make([]clusterapi.Reading, batchReadings)
	for i := range readings {
		at := time.Duration(number*batchReadings+i) * 5 * time.Second
		readings[i] = clusterapi.Reading{Table: readingsTable, Device: testKey(1), Sensor: "s", Time: at.Microseconds()}
	}
	return Proposal{Range: devices, Command: storagecommand.EncodeReadings(nil, readings)}
}

func countReadings(local *Local) (count int, err error) {
	if local == nil {
		return 0, storage.ErrRetired
	}
	view, err := local.Data.(*storage.Range).Open(storage.Read{Span: local.Range.Span, Stamp: never})
	if err != nil {
		return 0, err
	}
	defer view.Close()
	err = view.Batches(func(b scan.Batch) error {
		return b.Readings(readingsTable, 0, 0, scan.Window{From: math.MinInt64, To: math.MaxInt64}, false, func(times []int64, _ []float64) bool {
			count += len(times)
			return true
		})
	})
	return count, err
}

// status returns a node's view of the range of devices, which is empty while a snapshot is installed.
func (c *liveCluster) status(node topology.NodeID) RangeStatus {
	status, err := c.host(node).Status(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	for _, held := range status.Ranges {
		if held.Range.ID == devices {
			return held
		}
	}
	return RangeStatus{}
}

// Each follower in turn falls behind by more than the log, while no history gets
// through. Then the leader is gone for good.
func TestRealStorageKeepsAllHistoryWhenADiskIsLostDuringCatchUp(t *testing.T) {
	tier.Long(t)
	c := newLiveCluster(t, 3, withRealStorage(t))
	c.change(devices, AddVoter{2})
	c.change(devices, AddVoter{3})
	cutOff := func(node topology.NodeID, withHistory bool) {
		c.filter.Store(new(frameFilter(func(from, to topology.NodeID, messages []message) bool {
			return from != node && to != node && (withHistory || !slices.ContainsFunc(messages, func(m message) bool { return m.kind == kindHistory }))
		})))
	}
	write := func(batch int) func(*Host) error {
		return func(h *Host) error {
			_, _, err := h.Write(t.Context(), readingsBatch(batch))
			return err
		}
	}
	catchUp := func(node topology.NodeID) {
		applied := c.status(1).Applied
		c.atLeader(func(*Host) error {
			if c.status(node).Applied < applied {
				return fmt.Errorf("node %d does not catch up", node)
			}
			return nil
		})
	}
	cutOff(3, false)
	c.atLeader(write(0))
	for _, holder := range []topology.NodeID{1, 2} {
		c.atLeader(func(*Host) error {
			applied, _ := countReadings(c.host(holder).LookupID(devices))
			status, err := c.host(holder).Status(t.Context())
			if err == nil && (applied == 0 || status.LogBytes >= batchReadings) {
				return fmt.Errorf("node %d has not applied and dropped the entry", holder)
			}
			return err
		})
	}
	cutOff(0, false)
	catchUp(3)
	if c.status(3).Complete {
		t.Fatal("node 3 needed no history")
	}
	cutOff(2, false)
	acknowledged := batchReadings
	if write(1)(c.host(1)) == nil {
		acknowledged += batchReadings
	}
	time.Sleep(2 * reviewInterval)
	cutOff(3, false)
	catchUp(2)

	cutOff(1, true)
	for _, survivor := range []topology.NodeID{2, 3} {
		c.atLeader(func(*Host) error {
			count, err := countReadings(c.host(survivor).LookupID(devices))
			if err == nil && count < acknowledged {
				return fmt.Errorf("node %d has %d of %d readings", survivor, count, acknowledged)
			}
			return err
		})
	}
}
