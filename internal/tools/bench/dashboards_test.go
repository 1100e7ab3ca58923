package bench

import (
	"testing"
	"time"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/team"
)

func TestAPoolPingsANodeOnceHoweverManyQueriesWaitForIt(t *testing.T) {
	r := &run{Config: Config{Settings: Settings{Timeout: time.Minute}}, clock: newClock()}
	r.nodes = newNodes(r.clock, 1, team.Solo())
	r.nodes.avoidFor = fleet.Length(untilItAnswers)
	now := r.clock.now()
	hanging := &query{due: now}
	hanging.attempts.Store(maxAttempts)
	d := &dashboards{run: r, pool: newPool(), queues: make([]nodeQueue, 1)}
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
