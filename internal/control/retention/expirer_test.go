package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

func TestNodesExpireAtDifferentMoments(t *testing.T) {
	var delays []time.Duration
	for node := range topology.NodeID(6) {
		delay := stagger(25*time.Minute, node+1)
		for _, other := range delays {
			if (delay - other).Abs() < 8*time.Second {
				t.Errorf("node %d expires within 8 s of another", node+1)
			}
		}
		delays = append(delays, delay)
	}
}

func expiringCatalog(freed int64) *catalog.Catalog {
	return &catalog.Catalog{
		Tables:     map[string]*catalog.Table{"readings": {ID: 1, Kind: catalog.SeriesTable}},
		Retentions: map[catalog.TableID]catalog.Retention{1: {Period: time.Second, Freed: freed}},
	}
}

func TestExpiryWaitsForEarlierSnapshots(t *testing.T) {
	const kept, held = 30 * time.Second, time.Hour
	e, start := NewExpirer(Config{Node: 1}), time.Now()
	for _, step := range []struct {
		after, kept time.Duration
		freed, want int64
		failure     error
	}{
		{0, kept, 100, 0, nil},
		{kept - time.Second, kept, 200, 0, nil},
		{kept + time.Second, kept, 300, 100, errors.ErrUnsupported},
		{kept + 2*time.Second, kept, 300, 100, nil},
		{2 * kept, kept, 300, 0, nil},
		{4 * kept, held, 300, 0, nil},
		{5 * kept, kept, 400, 300, nil},
	} {
		var got int64
		err := e.expireBlocks(t.Context(), expiringCatalog(step.freed), start.Add(step.after), step.kept, func(_ context.Context, _ catalog.TableID, cutoff int64) error {
			got = cutoff
			return step.failure
		})
		if got != step.want || !errors.Is(err, step.failure) {
			t.Fatalf("after %v the disk is freed up to %d, not %d, with the error %v", step.after, got, step.want, err)
		}
	}
}

func TestForgettingIsDoneOnlyOnceItHasSucceeded(t *testing.T) {
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Unmigrated: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	data := store.Create(statemachine.Part{ID: 5, Span: keys.Prefix()}, func(error) {})
	data.Apply(1, command.EncodeReadings(nil, []backend.Reading{{Table: 1, Device: keys.Device("p", "l", "d"), Sensor: "s"}}))
	e := NewExpirer(Config{Node: 1})
	e.reached[1] = 100
	for i, step := range []struct {
		leader  topology.NodeID
		failure error
		asks    bool
	}{{2, nil, false}, {1, errors.ErrUnsupported, true}, {1, nil, true}, {1, nil, false}} {
		asked := false
		var status replica.RangeStatus
		status.Range, status.Leader, status.Data = &topology.Range{ID: 5}, step.leader, data
		err := e.forgetSensors(t.Context(), expiringCatalog(100), []replica.RangeStatus{status}, func(context.Context, *catalog.Table, keys.Span, int64) error {
			asked = true
			return step.failure
		})
		if asked != step.asks || !errors.Is(err, step.failure) {
			t.Fatalf("in step %d the range is asked: %v, with the error %v", i, asked, err)
		}
	}
}

func TestRejectedReadingsExpireAsFastAsTheDiskHasRoom(t *testing.T) {
	options := storage.Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Unmigrated: true}
	store, err := storage.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	const devices, textBytes = 40, 50_000
	data := store.Create(statemachine.Part{ID: 5, Span: keys.Prefix()}, func(error) {})
	for i := range devices {
		text := &backend.Detail{Text: strings.Repeat("x", textBytes), IsText: true}
		data.Apply(1, command.Rejection{}.Encode(nil, []backend.Reading{{Table: 1, Device: keys.Device("p", "l", fmt.Sprint(i)), Sensor: "s", Detail: text}}))
	}
	// Closing moves the rows to a table, where they are measured.
	data.Save(nil, func(error) {})
	if err = store.Close(); err == nil {
		store, err = storage.Open(options)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	recovered, err := store.Recover()
	if err != nil {
		t.Fatal(err)
	}
	var status replica.RangeStatus
	status.Range, status.Leader, status.Data = &topology.Range{ID: 5}, 1, recovered[0].Data
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{"rejected": {ID: 1, Kind: catalog.RowTable}}}
	e, next, sweeps := NewExpirer(Config{Node: 1}), keys.Prefix().Start, 0
	for e.reached[1] = 100; next != keys.Prefix().End && sweeps <= devices; sweeps++ {
		e.room = 20 * textBytes
		err := e.forgetSensors(t.Context(), tables, []replica.RangeStatus{status}, func(_ context.Context, _ *catalog.Table, span keys.Span, _ int64) error {
			if span.Start != next {
				t.Errorf("%v follows %v", span, next)
			}
			next = span.End
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if sweeps < 4 || sweeps > devices {
		t.Errorf("it took %d sweeps", sweeps)
	}
}

func TestAJumpOfAllClocksFreesNothingForADay(t *testing.T) {
	const day, table = int64(24 * time.Hour / time.Microsecond), 1
	start, c := 20_000*day, &catalog.Catalog{}
	c.SetRetention(table, catalog.Retention{Period: 30 * 24 * time.Hour, Freed: catalog.NoCutoff})
	// sweep returns for how many whole days before its end readings are kept.
	sweep := func(from, to int64) int64 {
		for now := from; now <= to; now += time.Minute.Microseconds() {
			for id, next := range dueRetentions(c, now, now) {
				c.SetRetention(id, next)
			}
		}
		return (to - c.Retention(table).Freed) / day
	}
	for _, step := range []struct {
		name           string
		from, to, kept int64
	}{
		{"in steady time", 0, 2 * day, 30},
		{"a year ahead", 367 * day, 367*day + day/2, 395},
		{"once the clocks are right again", 3 * day, 5 * day, 30},
		{"a day after a true outage", 100 * day, 101*day + day/24, 30},
	} {
		if kept := sweep(start+step.from, start+step.to); kept != step.kept {
			t.Errorf("%s, %d days are kept, want %d", step.name, kept, step.kept)
		}
	}
}

func TestAJumpFreesNothingWhileAShorterRetentionCanBeUndone(t *testing.T) {
	const hour, table = int64(time.Hour / time.Microsecond), 1
	start, c := 500_000*hour, &catalog.Catalog{}
	c.SetRetention(table, catalog.NewRetention(6*time.Hour, start).WithPeriod(4*time.Hour, start))
	for _, step := range []struct {
		name           string
		from, to, kept int64
	}{{"in steady time", 0, 1, 6}, {"eight hours ahead", 9, 10, 13}, {"later that day", 10, 23, 13}, {"a day later", 23, 25, 4}} {
		for now := start + step.from*hour; now <= start+step.to*hour; now += time.Minute.Microseconds() {
			for id, next := range dueRetentions(c, now, now) {
				c.SetRetention(id, next)
			}
		}
		if kept := (start + step.to*hour - c.Retention(table).Freed) / hour; kept != step.kept {
			t.Errorf("%s, %d hours are kept, want %d", step.name, kept, step.kept)
		}
	}
}

func TestAClusterThatIsOffEachNightStillFrees(t *testing.T) {
	const hour, day, table = int64(time.Hour / time.Microsecond), int64(24 * time.Hour / time.Microsecond), 1
	for _, days := range []int64{2, 30, 365} {
		// The clocks are a year ahead in the last days, which must not free much more.
		const start, weeks = 20_000 * day, 20
		c := &catalog.Catalog{ClusterVersion: version.V6}
		c.SetRetention(table, catalog.NewRetention(time.Duration(days)*24*time.Hour, start))
		shift := func(from int64) {
			for now := from; now <= from+8*hour; now += time.Minute.Microseconds() {
				for id, next := range dueRetentions(c, now, now) {
					c.SetRetention(id, next)
				}
			}
		}
		for today := range int64(7 * weeks) {
			if today%7 < 5 {
				shift(start + today*day)
			}
		}
		const end = start + 7*weeks*day
		if kept := (end - c.Retention(table).Freed) / day; kept < days || kept > days+days/16+8 {
			t.Errorf("a retention of %d days keeps %d", days, kept)
		}
		shift(end + 365*day)
		shift(end + 369*day)
		if kept := (end + 4*day - c.Retention(table).Freed) / day; kept < days {
			t.Errorf("under wrong clocks, a retention of %d days keeps %d", days, kept)
		}
	}
}

func TestANodeWhoseDiskIsNearlyFullFreesWithoutWaitingForItsTurn(t *testing.T) {
	const kept = 30 * time.Second
	c, start := &catalog.Catalog{}, time.Now()
	c.SetRetention(1, catalog.Retention{Period: 30 * 24 * time.Hour, Freed: 100})
	for _, pressed := range []bool{false, true} {
		e, freed := NewExpirer(Config{Node: 1}), false
		e.pressed = pressed
		for _, after := range []time.Duration{0, kept, kept + time.Second} {
			err := e.expireBlocks(t.Context(), c, start.Add(after), kept, func(context.Context, catalog.TableID, int64) error {
				freed = true
				return nil
			})
			if err != nil || freed != (pressed && after > kept) {
				t.Errorf("with pressed %t, after %v, freed is %t: %v", pressed, after, freed, err)
			}
		}
	}
}

func TestANodeThatKeepsALostHistoryFreesNothing(t *testing.T) {
	for holder, frees := range map[topology.NodeID]bool{1: false, 2: true} {
		e, start, freed := NewExpirer(Config{Node: 1}), time.Now(), false
		e.noteDiverged([]replica.RangeStatus{{}, {Diverged: []topology.NodeID{holder}}})
		for _, after := range []time.Duration{0, time.Hour} {
			err := e.expireBlocks(t.Context(), expiringCatalog(100), start.Add(after), time.Minute, func(context.Context, catalog.TableID, int64) error {
				freed = true
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if freed != frees {
			t.Errorf("with a stopped replica on node %d, freed is %t", holder, freed)
		}
	}
}
