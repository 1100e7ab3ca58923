package readreplica

import (
	"log/slog"
	"testing"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The read replica had entries that the survivor lacked, of a term that the survivor never saw.
func lostAndRecovered() (lost, recovered replica.Entry) {
	described := &topology.Range{ID: 3, Span: keys.Span{Start: keys.Min, End: keys.Max}}
	return replica.Entry{Range: described, Index: 20, Term: 7}, replica.Entry{Range: described, Index: 11, Term: 5 + 1024}
}

func TestACopyWithEntriesThatARecoveryLostIsDropped(t *testing.T) {
	lost, recovered := lostAndRecovered()
	h := New(Config{Logger: slog.New(slog.DiscardHandler)})
	f := &feed{id: lost.Range.ID, readReplica: &readReplica{}}
	f.restartAt(lost)
	h.feeds = []*feed{f}
	if h.handleEntry(f, encodeEntry(&recovered, lost.Range)); !f.removed {
		t.Error("the copy stays, and would pass over the recovered range's entries up to its own last")
	}
}

func TestARecoveredRangeIsNewerThanALongerLostHistory(t *testing.T) {
	lost, recovered := lostAndRecovered()
	stale, revived := &feed{head: lost, readReplica: &readReplica{}}, &feed{head: recovered}
	if !revived.improvesOn(&message{index: lost.Index, term: lost.Term}) || stale.improvesOn(&message{index: recovered.Index, term: recovered.Term}) {
		t.Error("the lost history is taken for the better feeder")
	}
}
