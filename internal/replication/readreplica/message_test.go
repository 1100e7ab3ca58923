package readreplica

import (
	"reflect"
	"testing"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestAnEntryCarriesItsDescriptionOnlyWhenThatChanges(t *testing.T) {
	describe := func(id topology.RangeID, generation uint64, line string) *topology.Range {
		return &topology.Range{ID: id, Generation: generation, Span: keys.Prefix("p", line), Replicas: []topology.Replica{{ID: 1, Node: 2}}}
	}
	before := describe(3, 1, "a")
	writes := replica.Entry{
		Range: before, Index: 7, Term: 2, Closed: 900, Oldest: 100, Leader: 2, Ahead: true,
		Writes: []replica.StampedWrite{{Stamp: 880, Command: []byte("one")}, {Stamp: 881, Command: []byte("two")}},
	}
	split := replica.Entry{Range: describe(3, 2, "a"), Pieces: []*topology.Range{describe(4, 2, "b")}, Index: 8, Term: 2}
	for _, sent := range []replica.Entry{writes, split} {
		encoded := encodeEntry(&sent, before)
		got, err := decodeEntry(encoded, before)
		if err != nil || !reflect.DeepEqual(got, sent) || (got.Range == before) != (sent.Range == before) {
			t.Errorf("sent %+v, and got %+v, %v", sent, got, err)
		}
		for length := range encoded {
			if _, err := decodeEntry(encoded[:length], before); err == nil {
				t.Errorf("%d of an entry's %d bytes were accepted", length, len(encoded))
			}
		}
	}
	if _, err := decodeEntry(encodeEntry(&writes, before), nil); err == nil {
		t.Error("an entry with no description was accepted")
	}
}

func TestAFrameHoldsSeveralMessages(t *testing.T) {
	sent := []message{
		{kind: kindSubscribe, rangeID: 3, from: 9, index: 1, term: 2, number: 3, node: 4, hops: 5, flag: true, demand: replica.Demand{Reads: 6, Waits: 7, Stamp: 8}, payload: []byte("a")},
		{kind: kindChunk, rangeID: 4, from: 9, urgent: true, payload: []byte("chunk")},
	}
	frame := sent[1].append(sent[0].append(nil))
	if got, err := decodeFrame(9, frame); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := decodeFrame(9, frame[:len(frame)-1]); err == nil {
		t.Error("a frame that was cut short was accepted")
	}
}
