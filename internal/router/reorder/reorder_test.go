package reorder

import (
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestATableThatStoresLateReadingsLendsItsTermsToNoOther(t *testing.T) {
	const storing, rejecting = 1, 2
	answered := 0
	to := func(checked topology.Stamp, tables ...catalog.TableID) *write {
		var readings []backend.Reading
		for _, table := range tables {
			readings = append(readings, backend.Reading{Device: keys.Device("p", "l", "d"), Table: table, Sensor: "s"})
		}
		w := held(t, 0, readings...)
		w.terms.Checked, w.answer = checked, func(*protocol.WriteReply) { answered++ }
		return w
	}
	type sent struct {
		checked  topology.Stamp
		readings int
	}
	for name, test := range map[string]struct {
		writes []*write
		want   []sent
	}{
		"one kind":        {[]*write{to(0, rejecting), to(0, rejecting)}, []sent{{0, 2}}},
		"two kinds":       {[]*write{to(0, rejecting), to(command.Unchecked, storing), to(0, rejecting)}, []sent{{0, 2}, {command.Unchecked, 1}}},
		"a common sensor": {[]*write{to(0, rejecting), to(command.Unchecked, storing, rejecting)}, []sent{{command.Unchecked, 3}}},
	} {
		var got []sent
		b := Buffer{Scheduler: sched.New(), Propose: func(request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
			var envelope command.Envelope
			if err := envelope.Reset(encoded); err != nil {
				t.Fatal(err)
			}
			got = append(got, sent{envelope.Checked, request.Count})
			answer(&protocol.WriteReply{Outcome: protocol.WriteApplied})
		}}
		answered = 0
		if b.release(test.writes); !slices.Equal(got, test.want) || answered != len(test.writes) {
			t.Errorf("%s: sent %v, and answered %d", name, got, answered)
		}
	}
}
