package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/deadline"
	"shoal/internal/values/sqlstate"
)

// outages take the majority of device 5's range away, until their result is called.
func outages() map[string]func(doubt) (heal func()) {
	withMeta := func(d doubt) func() {
		ranges, meta := d.lose(5), d.stopMeta(nil)
		return func() { ranges(); meta() }
	}
	return map[string]func(doubt) func(){
		"a range":                    func(d doubt) func() { return d.lose(5) },
		"a range and the meta range": withMeta,
		"a leader's followers and the meta range": func(d doubt) func() {
			first, second, meta := d.isolate(d.node(d.voters[5][1])), d.isolate(d.node(d.voters[5][2])), d.stopMeta(nil)
			return func() { first(); second(); meta() }
		},
		"a range and the clock": func(d doubt) func() {
			ranges, clock := d.lose(5), d.isolate(d.bystander)
			return func() { ranges(); clock() }
		},
		"everything": func(d doubt) func() {
			ranges, clock := withMeta(d), d.isolate(d.bystander)
			return func() { ranges(); clock() }
		},
	}
}

func stayNear(d doubt) { d.coordinator.networkDelay = 5 * time.Millisecond }

// strikeEachStep starts each outage ever later in a commit, until that ends before it. The commit has
// until due, which like the outage's start counts from its arrival.
func strikeEachStep(t *testing.T, stride time.Duration, prepare func(doubt), commit func(doubt) error, due func(struck time.Duration) time.Duration) {
	for name, strike := range outages() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refusals := 0
			for after, missed := time.Duration(0), false; !missed; after += stride {
				stageDoubt(t, func(d doubt) {
					prepare(d)
					var err error
					began, ended := d.now, time.Duration(0)
					d.clients.Go(func() { err, ended = commit(d), d.now })
					d.clients.sleep(after)
					missed = ended != 0
					defer strike(d)()
					for ended == 0 {
						d.clients.sleep(10 * time.Millisecond)
					}
					if err != nil {
						refusals++
					}
					if err != nil && (missed || ended-began > due(after)) || ended-began > after+2*time.Second {
						t.Errorf("with an outage from %v, it ended at %v with %v", after, ended-began, err)
					}
				})
			}
			if refusals < 5 {
				t.Errorf("only %d commits were refused", refusals)
			}
		})
	}
}

func TestALongCommitAcrossRangesIsRefusedInTimeAtEachStep(t *testing.T) {
	for name, excess := range map[string]int{"after a long scan": 0, "of large rows": 100 << 20} {
		commit := func(d doubt) error {
			mutations := []backend.Mutation{
				{Table: listTable + 100, Device: deviceKey(1), New: listRow([]int{0}), StoredExcess: excess},
				{Table: listTable + 100, Device: deviceKey(5), New: listRow([]int{0})},
			}
			return d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
				if excess == 0 {
					deadline.Of(ctx).NoteWork(deadline.LongWork)
				}
				return r.Commit(ctx, mutations)
			})
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strikeEachStep(t, 5*time.Millisecond, stayNear, commit, func(struck time.Duration) time.Duration { return struck + 2*time.Second })
		})
	}
}

// The clock stops just after the commit has read it, mostly short of the commit's stamp.
func TestALongCommitThatTheJudgeSavesDoesNotWaitAfreshForTheClock(t *testing.T) {
	const clockLost = 15 * time.Millisecond
	mutations := []backend.Mutation{
		{Table: listTable + 100, Device: deviceKey(1), New: listRow([]int{0})},
		{Table: listTable + 100, Device: deviceKey(5), New: listRow([]int{0})},
	}
	inDoubt := 0
	for run := range uint64(40) {
		after := time.Duration(run%10) * 5 * time.Millisecond
		stageDoubtFrom(t, *firstSeed+run/10, func(d doubt) {
			stayNear(d)
			var err error
			began, ended := d.now, time.Duration(0)
			d.clients.Go(func() {
				err = d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
					deadline.Of(ctx).NoteWork(deadline.LongWork)
					return r.Commit(ctx, mutations)
				})
				ended = d.now
			})
			d.clients.sleep(clockLost)
			defer d.isolate(d.bystander)()
			d.clients.sleep(after)
			defer d.lose(5)()
			for ended == 0 {
				d.clients.sleep(10 * time.Millisecond)
			}
			if ended-began > 2*time.Second {
				t.Errorf("with the range lost %v after the clock, it ended at %v with %v", after, ended-began, err)
			}
			if sqlstate.Is(err, sqlstate.OutcomeUnknown) {
				inDoubt++
			}
		})
	}
	if inDoubt == 0 {
		t.Error("no commit was left in doubt")
	}
}
