package bench

import (
	"testing"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
	"shoal/internal/tools/bench/team"
	"shoal/internal/tools/bench/workload"
)

func TestAPoolPingsANodeOnceHoweverManyQueriesWaitForIt(t *testing.T) {
	r := &run{Config: Config{Settings: Settings{Timeout: time.Minute}}, clock: newClock()}
	r.nodes = newNodes(r.clock, make([]client.Place, 1), team.Solo())
	r.nodes.avoidFor = fleet.Length(untilItAnswers)
	now := r.clock.now()
	hanging := &query{due: now}
	hanging.attempts.Store(maxAttempts)
	d := &dashboards{run: r, pool: newPool(r), queues: make([]nodeQueue, 1)}
	hanging.takenBy.Store(1)
	d.queues[0].owedSince.Store(int64(now))

	pings := 0
	for range 20 {
		d.unanswered = append(d.unanswered, attempt{query: hanging, queued: now})
		now += longestResendAfter
		if d.resendSilent(now); r.nodes.isAvoided(0) {
			pings++
			d.noteReply(0, now)
		}
	}
	if pings != 1 {
		t.Errorf("the node was pinged %d times", pings)
	}
}

// idleDashboards has one node, a pool under faults with a timeout of a minute, and no connections.
func idleDashboards() *dashboards {
	r := &run{Config: Config{Settings: Settings{Timeout: time.Minute, Pool: true, Faults: true}}, clock: newClock(), recorder: newRecorder(1, 1)}
	r.nodes = newNodes(r.clock, make([]client.Place, 1), team.Solo())
	r.recorder.start = r.clock.now()
	return &dashboards{run: r, pool: newPool(r), queues: make([]nodeQueue, 1)}
}

func TestAQueryThatQueuesForHalfItsTimeoutIsDroppedAndCountsAsFailed(t *testing.T) {
	d := idleDashboards()
	due := d.recorder.start
	waiting, tried := &query{kind: &kind{}, due: due, queued: due}, &query{kind: &kind{}, due: due, queued: due}
	tried.stage.Store(stageTried)
	d.send(waiting, noNode, due)
	d.send(tried, noNode, due)

	if d.resendSilent(due + 29*fleet.Second); waiting.settled.Load() {
		t.Fatal("a query was dropped early")
	}
	if d.resendSilent(due + 30*fleet.Second); !waiting.settled.Load() || tried.settled.Load() {
		t.Fatalf("settled: the waiting query %t, the tried one %t", waiting.settled.Load(), tried.settled.Load())
	}
	d.resendSilent(due + 61*fleet.Second)
	result := report.New(report.Run{Seconds: 1}, []string{"line"}, d.recorder.recording, make([]report.Usage, 1), report.Store{})
	if result.Queries.Failed != 2 || result.Generator.Dropped != 1 || result.Errors["query, timeout"].Count != 1 ||
		result.Timeline[0].Dropped != 1 || result.Timeline[0].WaitP99 < 30_000 {
		t.Error(result)
	}
}

func TestAPoolUnderFaultsOutlastsTheLossOfAZone(t *testing.T) {
	r := idleDashboards().run
	r.Team, r.QueryRates, r.Workload = &team.Team{Size: 24}, []float64{200_000}, &workload.Workload{}
	r.nodes = newNodes(r.clock, make([]client.Place, 108), r.Team)
	left := r.connectionsPerNode() * len(r.nodes.mine) * 2 / 3
	if allowed := time.Duration(left) * time.Second / (200_000 / 24); allowed < 60*time.Millisecond {
		t.Errorf("the connections that are left let a query take %v", allowed)
	}
}
