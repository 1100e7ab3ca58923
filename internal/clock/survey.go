package clock

import (
	"context"
	"errors"
	"time"

	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

var errSuperseded = errors.New("the clock keepers have changed")

// The pause before a survey asks again grows between these bounds.
const (
	minSurveyPause = 2 * time.Millisecond
	maxSurveyPause = 100 * time.Millisecond
)

const (
	// rejoinWait is how long a restarted keeper waits for one that is silent.
	rejoinWait = 10 * time.Second
	// forgottenLeap is over eight years of ticks. Keepers that cannot know what was read skip that far.
	forgottenLeap = 1 << 38
)

// survey finds a bound on everything ever read from a set. It seals the set, or
// brings a forgetful node up to date.
type survey struct {
	// round is 0 unless the survey is under way.
	round            uint64
	startedAt, askAt time.Duration
	heard, reliable  [MaxKeepers]bool
	highest          value
	sawSeal          bool
}

// add counts a report, and says whether there are enough. Every value read is held
// by a majority, so a majority of keepers that forgot nothing will do. If fewer are
// left, it takes all the keepers, and bound adds what they may all have forgotten.
func (s *survey) add(set Set, from topology.NodeID, report message) bool {
	i := set.index(from)
	if i < 0 {
		return false
	}
	s.heard[i], s.reliable[i] = true, s.reliable[i] || !report.forgetful
	s.highest.raise(report.value)
	s.sawSeal = s.sawSeal || report.sealed
	return count(s.reliable) >= set.majority() || count(s.heard) == set.size()
}

// bound is at or above everything that was read from the set, once there are enough reports.
func (s *survey) bound(set Set) value {
	if count(s.reliable) >= set.majority() {
		return s.highest
	}
	return value{s.highest.stamp + forgottenLeap, s.highest.version}
}

func count(flags [MaxKeepers]bool) int {
	n := 0
	for _, flag := range flags {
		if flag {
			n++
		}
	}
	return n
}

func (c *Clock) newSurvey() survey {
	c.surveys++
	return survey{round: c.surveys, startedAt: c.now, askAt: c.now}
}

// tendSurveys returns when to call it next.
func (c *Clock) tendSurveys() time.Duration {
	k := &c.keeper
	if k.vouched && k.wanted.forgetful && c.recovery.round == 0 {
		c.recovery = c.newSurvey()
	}
	if c.sealing.round != 0 && c.now >= c.sealing.startedAt+majorityTimeout {
		c.endSealing(Handoff{}, errNoMajority)
	}
	c.tendRejoining()
	return min(c.pursue(&c.recovery, askReport), c.pursue(&c.rejoin, askReport), c.pursue(&c.sealing, askSeal))
}

// tendRejoining keeps a restarted keeper from answering while it and the silent keepers are a majority. If
// its whole machine was rolled back, only they may know how far the clock got.
func (c *Clock) tendRejoining() {
	k, s := &c.keeper, &c.rejoin
	if !k.rejoining || !k.vouched {
		return
	}
	if s.round == 0 {
		*s = c.newSurvey()
	}
	silent := c.set.size() - count(s.heard)
	if self := c.set.index(c.self); self < 0 || s.heard[self] && silent+1 < c.set.majority() || c.set.size() == 1 || c.now >= s.startedAt+rejoinWait {
		k.rejoining, *s = false, survey{}
	}
}

// hearRejoining raises the keeper to another's first report. That may be a ceiling, so the keeper
// waits for the rest of the cluster to get there, as after its own restart.
func (c *Clock) hearRejoining(from topology.NodeID, report message) {
	k, i := &c.keeper, c.set.index(from)
	if i < 0 || c.rejoin.heard[i] {
		return
	}
	c.rejoin.heard[i] = true
	if !c.running() {
		return
	}
	k.wanted.ceiling.version = max(k.wanted.ceiling.version, report.version)
	if report.stamp > k.counter(c.now) {
		k.base, k.baseAt = report.stamp, c.now+ceilingAhead
		k.wanted.ceiling.stamp = max(k.wanted.ceiling.stamp, k.base)
	}
}

func (c *Clock) pursue(s *survey, kind messageKind) time.Duration {
	if s.round == 0 {
		return never
	}
	if c.now < s.askAt {
		return s.askAt
	}
	askAt := c.now + min(max((c.now-s.startedAt)/4, minSurveyPause), maxSurveyPause)
	s.askAt = askAt
	ask := message{kind: kind, question: question{seed: c.seed, round: s.round}}
	for _, node := range c.set.Nodes() {
		c.send(node, ask)
	}
	return askAt
}

// report answers a survey. A seal is reported only once it is durable.
func (c *Clock) report(from topology.NodeID, ask message) {
	k := &c.keeper
	if ask.set.Epoch < c.set.Epoch {
		c.send(from, message{kind: newerSet})
		return
	}
	if !k.vouched || !c.set.Contains(c.self) {
		return
	}
	if ask.kind == askSeal {
		if !k.wanted.sealed {
			k.handoverUntil = c.now + handoverTime
		}
		k.wanted.ceiling, k.wanted.sealed = k.bound(c.now), true
		if k.durable.set.Epoch != c.set.Epoch || !k.durable.sealed {
			return
		}
	}
	known := k.bound(c.now)
	if k.wanted.forgetful {
		// The node's ranges may show a leap that its record does not.
		known.raise(c.reader.highest)
	}
	c.send(from, message{kind: keeperReport, question: ask.question, value: known, sealed: k.wanted.sealed, forgetful: k.wanted.forgetful})
}

func (c *Clock) onReport(from topology.NodeID, report message) {
	if report.seed != c.seed || report.set.Epoch != c.set.Epoch {
		return
	}
	switch report.round {
	case c.sealing.round:
		if c.sealing.add(c.set, from, report) {
			bound := c.sealing.bound(c.set)
			c.endSealing(Handoff{bound.stamp, bound.version}, nil)
		}
	case c.rejoin.round:
		c.hearRejoining(from, report)
	case c.recovery.round:
		// A node outside the set needs to know that there is no later one, in which it may have served.
		if c.recovery.add(c.set, from, report) && (c.set.Contains(c.self) || !c.recovery.sawSeal) {
			c.keeper.recover(c.recovery.bound(c.set), c.recovery.sawSeal, c.now)
			c.recovery = survey{}
		}
	}
}

// recover starts well above what the others hold. A forgotten answer may have
// counted toward a read whose push had not reached them yet.
func (k *keeper) recover(bound value, sealed bool, now time.Duration) {
	k.base, k.baseAt = bound.stamp+Ticks(ceilingAhead), now+ceilingAhead
	k.wanted.ceiling.raise(value{k.base, bound.version})
	k.wanted.sealed = k.wanted.sealed || sealed
	k.wanted.forgetful = false
}

// SealFunc stops a set for good. The clock has no majority from then until the next
// set is adopted, so the intent to replace it must be recorded first.
func (c *Clock) SealFunc(set Set, done func(Handoff, error)) {
	c.lock()
	defer c.unlock()
	c.adopt(set)
	c.endSealing(Handoff{}, errSuperseded)
	c.sealing, c.onSealed = c.newSurvey(), done
	if set.Epoch != c.set.Epoch {
		c.endSealing(Handoff{}, errSuperseded)
	}
}

func (c *Clock) endSealing(handoff Handoff, err error) {
	if done := c.onSealed; done != nil {
		c.waiters.finish(func() { done(handoff, err) })
	}
	c.sealing, c.onSealed = survey{}, nil
}

// Seal is SealFunc for callers that block.
func (c *Clock) Seal(ctx context.Context, set Set) (Handoff, error) {
	return wait.For(ctx, func(done func(Handoff, error)) { c.SealFunc(set, done) })
}
