package clock

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/system/life"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// ceilingAhead is how far ahead of its counter a keeper saves its ceiling.
	ceilingAhead = 1500 * time.Millisecond
	// renewWithin is the margin at which it saves the next, and so the longest sync
	// that readers do not notice.
	renewWithin = time.Second
	// Ceilings are multiples of ceilingStep, so that keepers whose disks stall together stop at the same one.
	ceilingStep = ceilingAhead - renewWithin
	// grain is the step in which keepers show that their counters advance. Whoever waits for a stamp in between pushes
	// it to them. So the value seldom changes, and most reads find the keepers agreed.
	grain topology.Stamp = 16
	// handoverTime is how long a keeper that is sealed, or new, counts as busy and not as missing.
	handoverTime = 5 * time.Second
)

// record is what a keeper keeps on disk.
type record struct {
	set Set
	// ceiling is at or above everything that the keeper has answered in this set.
	ceiling value
	sealed  bool
	// diskEpoch is from the last call to Judge, or 0 on a new node.
	diskEpoch uint64
	// forgetful says that the ceiling and the seal may be out of date.
	forgetful bool
	// life is the last in which the node knew the record to be current. It is kept only in the note.
	life life.ID
}

func (r record) encode() []byte {
	dst := wire.AppendUint(wire.AppendUint(r.set.append(nil), r.ceiling.stamp), r.ceiling.version)
	return wire.AppendBool(wire.AppendUint(wire.AppendBool(dst, r.sealed), r.diskEpoch), r.forgetful)
}

func decodeRecord(encoded []byte) (record, error) {
	if encoded == nil {
		return record{}, nil
	}
	in := wire.NewReader(encoded)
	r := record{set: readSet(&in), ceiling: value{topology.Stamp(in.Uint()), in.Uint()}, sealed: in.Bool(), diskEpoch: in.Uint(), forgetful: in.Bool()}
	if err := in.Err(); err != nil {
		return r, fmt.Errorf("the clock keeper's record: %w", err)
	}
	return r, nil
}

// keeper is this node's copy of the clock.
type keeper struct {
	// shown is the highest stamp that a reader has been given or has pushed. It is at most the counter.
	shown topology.Stamp
	// answered is the last answer, or zero before the first of this run.
	answered tenure
	// wanted becomes saving, and then durable.
	wanted, saving, durable record
	isSaving                bool
	judged, stopped         bool
	// Until handoverUntil, the keepers are being replaced.
	handoverUntil time.Duration
	// held has the last question of each reader that has been told so.
	held []heldQuestion
	// The counter is base at baseAt. Before then the keeper is waiting for the rest
	// of the cluster to get there, since a jump would use up every range's lead.
	base   topology.Stamp
	baseAt time.Duration
}

type heldQuestion struct {
	from topology.NodeID
	ask  message
}

func (k *keeper) restart(saved record, now time.Duration) {
	k.wanted, k.durable = saved, saved
	k.base, k.baseAt = saved.ceiling.stamp, now
	if saved.set.size() > 1 {
		k.baseAt += ceilingAhead
	}
}

func (k *keeper) begin(set Set, now time.Duration) {
	k.wanted.set, k.wanted.sealed = set, false
	k.wanted.ceiling = value{set.Start.Stamp, set.Start.Version}
	k.base, k.baseAt, k.handoverUntil = set.Start.Stamp, now, now+handoverTime
}

func (k *keeper) counter(now time.Duration) topology.Stamp {
	return k.base + topology.Stamp(max(now-k.baseAt, 0)/Tick)
}

// bound is at or above everything that the keeper has answered.
func (k *keeper) bound(now time.Duration) value {
	return value{min(k.counter(now), k.wanted.ceiling.stamp), k.wanted.ceiling.version}
}

// running reports whether the node is a keeper that may go on counting.
func (c *Clock) running() bool {
	k := &c.keeper
	return k.judged && !k.stopped && !k.wanted.sealed && !k.wanted.forgetful && c.set.Contains(c.self)
}

// push raises the keeper, and returns what it may answer. That is at least all that it has answered or been
// pushed to. Beyond that, the counter is rounded down to a multiple of grain.
func (c *Clock) push(to value) (tenure, bool) {
	k := &c.keeper
	if !c.running() {
		return tenure{}, false
	}
	// Restarting the tick keeps each keeper's ticks from advancing all the others.
	if counter := k.counter(c.now); to.stamp > counter || to.stamp == counter && c.now < k.baseAt {
		k.base, k.baseAt = to.stamp, c.now
	}
	k.wanted.ceiling.version = max(k.wanted.ceiling.version, to.version)
	counter := k.counter(c.now)
	k.shown = min(max(k.shown, k.base, to.stamp, counter-counter%grain), counter)
	if !c.answering() {
		return tenure{}, false
	}
	answer := value{min(k.shown, k.durable.ceiling.stamp), k.durable.ceiling.version}
	if k.answered == (tenure{}) || k.answered.version != answer.version {
		k.answered.since = answer.stamp
	}
	k.answered.value = answer
	return k.answered, true
}

// pushOwn is push, and tells the node's reader of the answer.
func (c *Clock) pushOwn(to value) bool {
	answer, ok := c.push(to)
	if ok {
		c.reader.answers[c.set.index(c.self)].tenure = answer
	}
	return ok
}

func (c *Clock) answering() bool {
	k := &c.keeper
	return c.running() && k.durable.life == c.life && k.durable.set.Epoch == c.set.Epoch && !k.durable.forgetful && c.now >= k.baseAt
}

func (c *Clock) answerReader(from topology.NodeID, ask message) {
	if ask.set.Epoch < c.set.Epoch {
		c.send(from, message{kind: newerSet})
		return
	}
	c.reader.overhear(&ask)
	if c.pushOwn(ask.value) {
		c.send(from, message{
			kind: keeperAnswer, question: ask.question, value: c.keeper.answered.value, known: c.reader.known(),
			counter: min(c.keeper.counter(c.now), c.keeper.durable.ceiling.stamp), sinceTick: (c.now - c.keeper.baseAt) % Tick,
			wall: c.env.Wall(), otherWall: c.wall.median(c.now),
		})
	} else if k := &c.keeper; c.now < k.handoverUntil && k.judged && !k.stopped && !k.wanted.forgetful && !c.suspect() {
		c.send(from, message{kind: keeperBusy, question: ask.question})
		k.held = append(slices.DeleteFunc(k.held, func(q heldQuestion) bool { return q.from == from }), heldQuestion{from, ask})
	}
}

// answerHeld takes up those questions again once it has news for them, as if they had been slow to arrive. Their readers have backed off by then.
func (c *Clock) answerHeld() {
	k := &c.keeper
	if len(k.held) == 0 || k.held[0].ask.set.Epoch == c.set.Epoch && !c.answering() {
		return
	}
	held := k.held
	k.held = nil
	for _, q := range held {
		c.answerReader(q.from, q.ask)
	}
}

// tendKeeper renews the ceiling and saves changes. It returns when to call it next.
func (c *Clock) tendKeeper() time.Duration {
	k := &c.keeper
	deadline := never
	if c.running() {
		// A keeper that is waiting has answered nothing, so repeated crashes do not
		// raise its ceiling again and again.
		deadline = k.baseAt
		if c.now >= k.baseAt {
			if counter := k.counter(c.now); k.wanted.ceiling.stamp <= counter+Ticks(renewWithin) {
				k.wanted.ceiling.stamp = (counter + Ticks(ceilingAhead)) / Ticks(ceilingStep) * Ticks(ceilingStep)
			}
			deadline += time.Duration(k.wanted.ceiling.stamp-k.base)*Tick - renewWithin
		}
	}
	if k.judged && !k.isSaving && k.wanted != k.durable {
		k.saving, k.isSaving = k.wanted, true
		c.env.Save(k.saving.encode(), k.saving.note())
	}
	return deadline
}

// Saved is called by the Env.
func (c *Clock) Saved() {
	c.lock()
	defer c.unlock()
	c.keeper.durable, c.keeper.isSaving = c.keeper.saving, false
}

// Judge gives the verdict on the node's disk: a number, other than 0, that changes
// whenever the disk is found to have forgotten something. A keeper whose record was
// saved under another number first catches up from the other keepers.
func (c *Clock) Judge(diskEpoch uint64) {
	c.lock()
	defer c.unlock()
	k := &c.keeper
	k.judged = true
	if k.wanted.diskEpoch != 0 && k.wanted.diskEpoch != diskEpoch {
		k.wanted.forgetful, c.recovery = true, survey{}
	}
	k.wanted.diskEpoch = diskEpoch
}

// Ready reports whether the node is doing its share: it is not a keeper, or it is
// one that answers.
func (c *Clock) Ready() bool {
	c.lock()
	defer c.unlock()
	return !c.set.Contains(c.self) || c.answering()
}

// Stop ends the keeper's answers, and saves its exact counter so that it need not
// wait after a restart. Reads go on through the other keepers.
func (c *Clock) Stop() {
	c.lock()
	defer c.unlock()
	if k := &c.keeper; c.running() {
		k.wanted.ceiling = k.bound(c.now)
	}
	c.keeper.stopped = true
}
