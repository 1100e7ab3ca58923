package ask

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A wrong guess starts the statement again, which would send the first hub's rows twice.
func TestASecondHubCannotUndoAConfirmedGuess(t *testing.T) {
	const now, stamp = 1e15, 7
	for name, second := range map[string]clock.Reading{
		"a newer catalog": {Stamp: stamp, Wall: now, Version: 1},
		"another time":    {Stamp: stamp, Wall: now - 1e6},
	} {
		a, span, consumed := New(Config{Scheduler: sched.New()}), keys.Point(keys.Device("p", "l", "d")), 0
		j := &readJob{snapshot: &backend.Snapshot{Now: now, Catalog: new(catalog.Catalog), Guess: new(backend.Guess)}}
		j.reset(a, []keys.Span{span}, false)
		j.hubs, j.consumer.part = []topology.NodeID{2, 3}, func(protocol.Part) error { consumed++; return nil }
		for i, reading := range []clock.Reading{{Stamp: stamp, Wall: now}, second} {
			reply := protocol.ReadReply{Reading: reading, Parts: []protocol.Part{{Spans: []keys.Span{span}}}}
			if err := j.answer(&call{node: j.hubs[i], note: a.ranges.of(nil)}, reply.Append(nil)); err != nil || consumed != 1 {
				t.Errorf("%s: reply %d gave %v, with %d results consumed", name, i+1, err, consumed)
			}
		}
	}
}

// risingClock carries one more version of the catalog at each read.
type risingClock struct {
	Clock
	version uint64
}

func (c *risingClock) Read(context.Context) (clock.Reading, error) {
	c.version++
	return clock.Reading{Stamp: 1, Version: c.version}, nil
}

func (*risingClock) Raise(topology.Stamp, uint64) {}

func (*risingClock) Version() uint64 { return 0 }

func (*risingClock) Silence() time.Duration { return 0 }

type fixedCatalog struct {
	Catalogs
	current *catalog.Catalog
}

func (c fixedCatalog) Catalog() *catalog.Catalog { return c.current }

func TestACatalogIsNotUsedBeforeTheClockCarriesIt(t *testing.T) {
	keepers, newest := new(risingClock), &catalog.Catalog{Version: 3}
	a := New(Config{Scheduler: sched.New(), Clock: keepers, Catalogs: fixedCatalog{current: newest}})
	if snapshot, err := a.Snapshot(t.Context()); err != nil || snapshot.Catalog != newest || keepers.version != newest.Version {
		t.Errorf("a snapshot ended with %v when the clock carried version %d", err, keepers.version)
	}
	guess := backend.Snapshot{Catalog: newest, Guess: &backend.Guess{At: a.now()}}
	if err := a.confirm(&guess, clock.Reading{Stamp: 1, Version: 2}); !errors.Is(err, backend.ErrWrongGuess) {
		t.Errorf("a guess that was ahead of the clock gave %v", err)
	}
}

func TestPartsOfAnotherStampAreDropped(t *testing.T) {
	a, consumed := New(Config{Scheduler: sched.New()}), 0
	spans := []keys.Span{keys.Point(keys.Device("p", "l", "d1")), keys.Point(keys.Device("p", "l", "d3"))}
	j := &readJob{snapshot: &backend.Snapshot{Catalog: new(catalog.Catalog), Guess: new(backend.Guess)}}
	j.reset(a, spans, false)
	j.hubs, j.consumer.part = []topology.NodeID{2, 3}, func(protocol.Part) error { consumed++; return nil }
	for i, hub := range j.hubs {
		reply := protocol.ReadReply{Reading: clock.Reading{Stamp: topology.Stamp(i + 1)}, Parts: []protocol.Part{{Spans: spans[i : i+1]}}}
		if err := j.answer(&call{node: hub, note: a.ranges.of(nil)}, reply.Append(nil)); err != nil || consumed != 1 {
			t.Errorf("reply %d gave %v, with %d results consumed", i+1, err, consumed)
		}
	}
}
