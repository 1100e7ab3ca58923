package clock

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// loseRecord is what Open makes of a missing or damaged file.
func (n *testNode) loseRecord() { n.record = record{diskEpoch: unknownDiskEpoch}.encode() }

// mustNotGoBack reads at a node for a while, and expects an answer at the end.
func (w *world) mustNotGoBack(id topology.NodeID, floor topology.Stamp, length time.Duration) topology.Stamp {
	w.t.Helper()
	for end := w.now + length; w.now < end; w.run(10 * time.Millisecond) {
		if reading, _, err := w.read(id); err == nil && reading.Stamp < floor {
			w.t.Fatalf("at %v, read %d after %d", w.now, reading.Stamp, floor)
		}
	}
	return w.mustRead(id).Stamp
}

func TestTheClockDoesNotGoBackWhenMostKeepersHaveLostTheirRecords(t *testing.T) {
	for _, keepers := range [][]topology.NodeID{{1}, {1, 2, 3}, {1, 2, 3, 4, 5}} {
		for _, sealed := range []bool{false, true} {
			t.Run(fmt.Sprint(keepers, sealed), func(t *testing.T) {
				w := newWorld(t, 1, 6, keepers...)
				w.mustRead(6)
				// The keepers that remember have been down for long.
				majority := len(keepers)/2 + 1
				for _, id := range keepers[majority:] {
					w.node(id).crash()
				}
				w.run(time.Minute)
				newest := w.mustRead(6).Stamp
				for _, n := range w.nodes {
					n.crash()
				}
				for _, id := range keepers[:majority] {
					w.node(id).loseRecord()
				}
				for _, n := range w.nodes {
					n.start()
				}
				if sealed {
					w.node(6).clock.SealFunc(w.set, func(handoff Handoff, err error) {
						if err != nil {
							t.Fatal(err)
						}
						w.node(6).clock.Adopt(w.set.Next(handoff, []topology.NodeID{6}))
					})
				}
				w.mustNotGoBack(6, newest, 3*time.Second)
			})
		}
	}
}

func TestAKeeperThatLosesItsRecordAgainLeapsFromItsNodesStamps(t *testing.T) {
	w := newWorld(t, 2, 2, 1)
	keeper := w.node(1)
	for range 3 {
		w.run(time.Minute)
		written := w.mustRead(1).Stamp
		w.run(time.Minute)
		newest := w.mustRead(1).Stamp
		w.node(2).crash()
		keeper.loseRecord()
		var err error
		if keeper.clock, err = New(Config{Self: 1, Keepers: w.set, Record: keeper.record, Lives: keeper, Seed: w.random.Uint64()}, keeper); err != nil {
			t.Fatal(err)
		}
		keeper.clock.Raise(written, 0)
		keeper.clock.Judge(keeper.diskEpoch)
		w.node(2).start()
		w.mustNotGoBack(2, newest, 3*time.Second)
	}
}
