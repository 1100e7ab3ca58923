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

// forgottenLeap is over eight years of ticks. Keepers that cannot know what was read skip that far.
const forgottenLeap = 1 << 38

// survey finds a bound on everything ever read from a set. It seals the set, or
// brings a forgetful or suspect node up to date.
type survey struct {
	// round is 0 unless the survey is under way.
	round            uint64
	startedAt, askAt time.Duration
	heard, reliable  [MaxKeepers]bool
	highest          value
	sawSeal          bool
	// sealedBefore are the keepers that had reported a seal before this round began.
	sealedBefore [MaxKeepers]bool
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
	if k.judged && k.wanted.forgetful && c.recovery.round == 0 {
		c.recovery = c.newSurvey()
	}
	if c.sealing.round != 0 && c.now >= c.sealing.startedAt+majorityTimeout {
		c.endSealing(Handoff{}, errNoMajority)
	}
	c.tendRejoining()
	return min(c.pursue(&c.recovery, askReport), c.pursue(&c.rejoin, askReport), c.pursue(&c.sealing, askSeal))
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
	if !k.judged || !c.set.Contains(c.self) {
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
	if c.suspect() && (ask.kind == askSeal || !c.set.Contains(from)) {
		// Only another keeper, which hears more than a majority of them, can use what may be out of date.
		return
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
		c.hearSeal(from, report)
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

// hearSeal ends the sealing once enough keepers have said twice that they are sealed. After only one round, the first
// to answer could have been rolled back, and have rejoined from others that the seal had yet to reach.
func (c *Clock) hearSeal(from topology.NodeID, report message) {
	s := &c.sealing
	if !s.add(c.set, from, report) {
		return
	}
	next := c.newSurvey()
	next.startedAt, next.sealedBefore = s.startedAt, s.sealedBefore
	confirmed := true
	for i, heard := range s.heard {
		confirmed = confirmed && (!heard || s.sealedBefore[i])
		next.sealedBefore[i] = s.sealedBefore[i] || heard
	}
	if !confirmed {
		*s = next
		return
	}
	bound := s.bound(c.set)
	c.endSealing(Handoff{bound.stamp, bound.version}, nil)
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
