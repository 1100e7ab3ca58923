package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// recoveryScene has three voters with real stores.
type recoveryScene struct {
	*liveCluster
	t *testing.T
}

func newRecoveryScene(t *testing.T) recoveryScene {
	c := newLiveCluster(t, 3, withRealStorage(t))
	c.change(devices, AddVoter{2})
	c.change(devices, AddVoter{3})
	return recoveryScene{c, t}
}

// withhold loses the frames to node 3 that have a message of one of the kinds.
func (c recoveryScene) withhold(kinds ...messageKind) {
	c.filter.Store(new(frameFilter(func(_, to topology.NodeID, messages []message) bool {
		return to != 3 || !slices.ContainsFunc(messages, func(m message) bool { return slices.Contains(kinds, m.kind) })
	})))
}

func (c recoveryScene) cutOff(nodes ...topology.NodeID) {
	c.filter.Store(new(frameFilter(func(from, to topology.NodeID, _ []message) bool {
		return !slices.Contains(nodes, from) && !slices.Contains(nodes, to)
	})))
}

func (c recoveryScene) await(what string, condition func() bool) {
	c.t.Helper()
	c.atLeader(func(*Host) error {
		if !condition() {
			return fmt.Errorf("waited for %s", what)
		}
		return nil
	})
}

func (c recoveryScene) write(batch int) {
	c.atLeader(func(h *Host) error {
		_, _, err := h.Write(c.t.Context(), readingsBatch(batch))
		return err
	})
}

// loadWithoutHistory gives node 3 a snapshot with the first batch, and none of its archived blocks.
func (c recoveryScene) loadWithoutHistory() {
	c.cutOff(3)
	c.write(0)
	c.await("the entry to leave the logs", func() bool {
		return !slices.ContainsFunc([]topology.NodeID{1, 2}, func(node topology.NodeID) bool {
			applied, _ := countReadings(c.host(node).LookupID(devices))
			status, _ := c.host(node).Status(c.t.Context())
			return applied == 0 || status.LogBytes >= batchReadings
		})
	})
	c.withhold(kindHistory)
	c.await("a snapshot", func() bool { s := c.status(3); return s.Range != nil && !s.Complete })
}

// recoverAndWrite makes node 3 the only voter, and gives it two more batches.
func (c recoveryScene) recoverAndWrite() {
	c.cutOff(1, 2)
	survivor := c.host(3)
	c.await("the recovery", func() bool { return survivor.Change(c.t.Context(), devices, Recover{}) == nil })
	for _, batch := range []int{2, 3} {
		c.await("a write", func() bool { _, _, err := survivor.Write(c.t.Context(), readingsBatch(batch)); return err == nil })
		// The next write lets these blocks leave memory, once they are on disk.
		time.Sleep(100 * time.Millisecond)
	}
}

// consistentCount fails unless a node's readings are in order, each once, and as many as their summary says.
func (c recoveryScene) consistentCount(node topology.NodeID) int {
	c.t.Helper()
	local := c.host(node).LookupID(devices)
	view, err := local.Data.(*storage.Range).Open(storage.Read{Span: local.Range.Span, Stamp: never})
	if err != nil {
		c.t.Fatal(err)
	}
	defer view.Close()
	var times []int64
	var summary [1]scan.Summary
	always := scan.Window{From: math.MinInt64, To: math.MaxInt64}
	err = view.Batches(func(b scan.Batch) error {
		if err := b.Summarize(readingsTable, 0, []int32{0}, always, scan.NeedCount, summary[:]); err != nil {
			return err
		}
		return b.Readings(readingsTable, 0, 0, always, false, func(more []int64, _ []float64) bool {
			times = append(times, more...)
			return true
		})
	})
	distinct := len(slices.Compact(slices.Sorted(slices.Values(times))))
	if err != nil || distinct != len(times) || !slices.IsSorted(times) || summary[0].Count != int64(distinct) {
		c.t.Fatalf("on node %d a scan gives %d readings (in order: %t) with %d distinct times, and a count gives %d; error %v",
			node, len(times), slices.IsSorted(times), distinct, summary[0].Count, err)
	}
	return distinct
}

func TestARecoveryDeletesHistoryThatCameAheadOfTheLog(t *testing.T) {
	tier.Long(t)
	c := newRecoveryScene(t)
	c.loadWithoutHistory()
	c.withhold(kindHistory, kindRaft, kindOffer)
	c.write(1)
	time.Sleep(100 * time.Millisecond)
	c.withhold(kindRaft, kindOffer)
	c.await("the history", func() bool { return c.status(3).Complete })
	c.recoverAndWrite()
	if count := c.consistentCount(3); count != 3*batchReadings {
		t.Fatalf("counted %d readings, want %d", count, 3*batchReadings)
	}
}

func TestARecoveryGivesUpHistoryThatNeverCameAndServesTheRest(t *testing.T) {
	c := newRecoveryScene(t)
	c.loadWithoutHistory()
	c.recoverAndWrite()
	if count := c.consistentCount(3); count <= 2*batchReadings || !c.status(3).Complete {
		t.Fatalf("counted %d readings, and complete is %t", count, c.status(3).Complete)
	}
}

func TestSalvagedHistoryOutlastsARecovery(t *testing.T) {
	c := newRecoveryScene(t)
	c.loadWithoutHistory()
	donor, survivor := c.status(1).Data.(statemachine.Revivable), c.status(3).Data.(statemachine.Revivable)
	piece, next, err := donor.Salvage(survivor.LacksSince(), nil)
	if err != nil || len(next) > 0 || survivor.AddSalvaged(piece) != nil {
		t.Fatalf("salvage gave the error %v, and more at %q", err, next)
	}
	c.recoverAndWrite()
	if count := c.consistentCount(3); count != 3*batchReadings {
		t.Fatalf("counted %d readings, want %d", count, 3*batchReadings)
	}
}

func TestAReplicaFromBeforeARecoveryLeavesNoHistoryToItsSuccessor(t *testing.T) {
	c := newRecoveryScene(t)
	c.write(0)
	c.await("the first batch", func() bool { count, _ := countReadings(c.host(3).LookupID(devices)); return count == batchReadings })
	c.cutOff(3)
	c.write(1)
	c.await("the second batch", func() bool { count, _ := countReadings(c.host(2).LookupID(devices)); return count == 2*batchReadings })
	c.recoverAndWrite()
	// Node 2 hears of the recovery only once it is a member again.
	c.filter.Store(new(frameFilter(func(from, to topology.NodeID, messages []message) bool {
		return from != 1 && to != 1 && !slices.ContainsFunc(messages, func(m message) bool { return m.kind == kindNews })
	})))
	c.await("a second voter", func() bool { return c.host(3).Change(t.Context(), devices, AddVoter{2}) == nil })
	c.await("its replica", func() bool { return c.host(2).LookupID(devices) != nil })
	if count := c.consistentCount(2); count != 3*batchReadings {
		t.Fatalf("counted %d readings, want %d", count, 3*batchReadings)
	}
}
