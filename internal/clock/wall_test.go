package clock

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// The node's own keeper is the best known, and here its clock is the one wrong one.
func TestASlowKeeperDoesNotSecondAWrongWallClock(t *testing.T) {
	const ms, asked = time.Millisecond, time.Minute
	for name, test := range map[string]struct {
		wrongBy, mostError time.Duration
		// trips holds the time to each keeper, and as long back.
		trips []time.Duration
	}{
		"ahead, and a quick keeper knows better":  {400 * ms, ms, []time.Duration{0, 500 * ms, ms}},
		"behind, and a quick keeper knows better": {-400 * ms, ms, []time.Duration{0, 500 * ms, ms}},
		"further behind than an answer allows":    {-1400 * ms, 500 * ms, []time.Duration{0, 500 * ms}},
	} {
		var w wallClock
		set := Set{Keepers: [MaxKeepers]topology.NodeID{1, 2, 3}}
		for keeper, trip := range test.trips {
			now := epochMicros + (asked + trip).Microseconds()
			answer := message{question: question{sentAt: asked}, wall: now, otherWall: now}
			if keeper == 0 {
				// It has just started, and knows no cluster time.
				answer.wall, answer.otherWall = now+test.wrongBy.Microseconds(), 0
			}
			w.sampleKeeper(set, keeper, answer, asked+2*trip)
		}
		if off := time.Duration(w.median(0)-epochMicros) * time.Microsecond; off.Abs() > test.mostError {
			t.Errorf("%s: cluster time is off by %v", name, off)
		}
	}
}

func TestASilentKeeperDoesNotSecondAWrongWallClock(t *testing.T) {
	const step = 20 * 24 * time.Hour
	w := newWorld(t, 8, 4, 1, 2, 3)
	w.readSteadily(200 * time.Millisecond)
	w.node(1).wallError = step
	w.readSteadily(300 * time.Millisecond)
	w.node(1).cutOff, w.node(1).wallError = true, 0
	w.run(sampleLifetime)
	w.node(2).wallError = step
	w.readSteadily(300 * time.Millisecond)
	for _, n := range w.nodes[1:] {
		if reading, truth := w.mustRead(n.id), epochMicros+w.now.Microseconds(); max(reading.Wall, reading.SafeWall) > truth+1000 {
			t.Errorf("node %d has %+v at %d", n.id, reading, truth)
		}
	}
}

// stallingEnv stands still once, just before it reads the wall clock.
type stallingEnv struct {
	*testNode
	stall time.Duration
}

func (e *stallingEnv) Wall() int64 {
	e.now, e.stall = e.now+e.stall, 0
	return e.testNode.Wall()
}

func TestAKeeperThatStallsAsItAnswersItselfDoesNotPutTheTimeForward(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.mustRead(1)
	w.run(10 * time.Millisecond)
	n := w.node(1)
	n.clock.env = &stallingEnv{n, 50 * time.Millisecond}
	n.clock.ReadFunc(func(Reading, error) {})
	if ahead := n.clock.Wall() - n.Wall(); ahead != 0 {
		t.Errorf("cluster time is %d µs ahead", ahead)
	}
}

func TestAGuessOfTheTimeIsNotEarlyHoweverSlowTheKeepers(t *testing.T) {
	w := newWorld(t, 15, 4, 1, 2, 3)
	for _, keeper := range w.nodes[:3] {
		keeper.sendDelay = 2 * time.Millisecond
	}
	w.node(4).crash()
	w.node(4).start()
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, keeper := range w.nodes[:3] {
			keeper.wallError = step
		}
		w.run(3 * quietInterval)
		_, took, _ := w.read(4)
		guess, _ := w.node(4).clock.Walls()
		if now := w.node(1).Wall(); guess < now || guess > now+took.Microseconds()+1000 {
			t.Errorf("after a step of %v, the guess is off by %d µs, and a read takes %v", step, guess-now, took)
		}
	}
}
