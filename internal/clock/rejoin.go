package clock

import (
	"shoal/internal/system/life"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A node whose whole machine was rolled back may have answered what only one other keeper still knows, or have been sealed, or have
// kept a later set. So in each new life it is suspect: it answers no reader and no seal until it has heard enough of the keepers.
// No timeout ends that.

// note is what a node keeps apart from its record, where a rollback of its disk does not reach.
func (r record) note() []byte {
	dst := wire.AppendUint(wire.AppendFixed(nil, uint64(r.life)), r.set.Epoch)
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(dst, r.ceiling.stamp), r.ceiling.version), r.sealed)
}

// lifeIn returns the life of a note, or 0 unless the record has all that was noted.
func (r record) lifeIn(note []byte) life.ID {
	in := wire.NewReader(note)
	noted, epoch, ceiling, sealed := life.ID(in.Fixed()), in.Uint(), value{topology.Stamp(in.Uint()), in.Uint()}, in.Bool()
	if in.Err() != nil || r.set.Epoch < epoch || r.set.Epoch == epoch && (!r.ceiling.covers(ceiling) || sealed && !r.sealed) {
		return 0
	}
	return noted
}

func (c *Clock) suspect() bool { return c.keeper.wanted.life != c.life }

// readLife takes up a life that has begun. What was heard in the last counts for nothing.
func (c *Clock) readLife() {
	if current := c.lives.Current(); current != c.life {
		c.life, c.firstRound, c.rejoin, c.recovery = current, c.reader.sent+1, survey{}, survey{}
	}
}

// tendRejoining ends the suspicion once enough keepers have been heard.
func (c *Clock) tendRejoining() {
	switch s := &c.rejoin; {
	case !c.suspect() || !c.keeper.judged:
	case !c.set.Contains(c.self):
		// A read shows that most of a set were not sealed. So this node has served in no later one.
		if c.reader.served >= c.firstRound {
			c.endRejoining()
		}
	case s.round == 0:
		*s = c.newSurvey()
	case count(s.heard) == c.set.size() || s.heard[c.set.index(c.self)] && c.set.size()-count(s.heard)+1 < c.set.majority():
		// This keeper and the silent ones are no majority.
		c.endRejoining()
	}
}

// endRejoining takes over what the others have reported. That may be a ceiling, so the keeper
// waits for the rest of the cluster to get there, as after its own restart.
func (c *Clock) endRejoining() {
	k, s := &c.keeper, &c.rejoin
	if s.highest.stamp > k.counter(c.now) {
		k.base, k.baseAt = s.highest.stamp, c.now+ceilingAhead
	}
	k.wanted.ceiling.raise(s.highest)
	k.wanted.sealed = k.wanted.sealed || s.sawSeal
	k.wanted.life, *s = c.life, survey{}
}

// hearRejoining takes only each keeper's first stamp. The clock may go on meanwhile, but without this keeper.
func (c *Clock) hearRejoining(from topology.NodeID, report message) {
	i := c.set.index(from)
	if i < 0 {
		return
	}
	if c.rejoin.heard[i] {
		report.stamp = 0
	}
	c.rejoin.add(c.set, from, report)
}

// Vouch takes an operator's word that the node's disk was not rolled back before the given life. It does nothing if that has ended.
func (c *Clock) Vouch(vouched life.ID) {
	c.lock()
	defer c.unlock()
	if vouched == c.life && c.suspect() {
		c.endRejoining()
	}
}

// Suspect reports whether the node is a keeper that cannot prove its record current yet.
func (c *Clock) Suspect() bool {
	c.lock()
	defer c.unlock()
	return c.suspect() && c.set.Contains(c.self)
}

// Awaited returns the keepers that this one has yet to hear before it may answer. It is empty unless the node is a suspect keeper,
// and has heard a majority: no word could start the clock without one. alike are the others that report, but answer no read either.
func (c *Clock) Awaited() (silent, alike []topology.NodeID) {
	c.lock()
	defer c.unlock()
	if c.rejoin.round == 0 || c.now < c.rejoin.startedAt+MissingAfter/2 || count(c.rejoin.heard) < c.set.majority() {
		return nil, nil
	}
	for i, node := range c.set.Nodes() {
		switch {
		case node == c.self:
		case !c.rejoin.heard[i]:
			silent = append(silent, node)
		case c.reader.answers[i].round < c.firstRound:
			alike = append(alike, node)
		}
	}
	return silent, alike
}
