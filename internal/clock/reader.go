package clock

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// pace is the shortest time between two of a node's rounds. All the reads that
	// arrive meanwhile share the next one. It stretches up to maxPace where rounds take
	// longer, because there each message is costly or the keepers are busy.
	pace = 2 * time.Millisecond
	// quickPace is for a tree of relays, where a statement waits at every level. It costs
	// about a tenth of a core, which only a node with quickCores can spare.
	quickPace, quickCores = time.Millisecond, 4
	maxPace               = 8 * time.Millisecond
	// promptGrace is how much longer other reads wait after a prompt round, since the next
	// prompt one is then about due, and they can share it.
	promptGrace = 500 * time.Microsecond
	// hurryFor is how long a call of Hurry lasts.
	hurryFor = 20 * time.Millisecond
	// hedgeAfter is how long a round may take before the next one asks every keeper.
	hedgeAfter = 2 * time.Millisecond
	// maxHedgeAfter bounds that time on a slow network.
	maxHedgeAfter = 250 * time.Millisecond
	// roundsInFlight is how many may be unanswered before a node backs off.
	roundsInFlight = 12
	// maxRetryPause bounds the pause between rounds while there is no majority.
	maxRetryPause = 50 * time.Millisecond
	// wideInterval is how often a round asks every keeper anyway, to sample their wall clocks.
	wideInterval = 100 * time.Millisecond
	// chosenFor is how long the quickest keepers stay so unless one is late. One quick answer does not show a keeper to be steady.
	chosenFor = 2 * time.Second
	// busyInterval and quietInterval are the longest that a node goes without a
	// round, while its estimate is in use and while it is not.
	busyInterval  = 200 * time.Millisecond
	quietInterval = 4 * time.Second
	// A node pushes only multiples of coarseStep if rounds take coarseFrom at each level.
	coarseStep, coarseFrom = grain / 2, pace
	// maxGuess bounds how far an estimate runs ahead of what has been read.
	maxGuess = time.Second
)

// answer is the newest that this reader knows of one keeper.
type answer struct {
	// The keeper answered round with said.
	round uint64
	said  value
	tenure
}

// reader batches this node's reads into numbered rounds. An answer to a round
// serves every earlier round too, so the reader keeps no state for each round.
//
// served <= needed <= sent+1.
type reader struct {
	sent, needed, served uint64
	// neededAt is when round needed was first asked for.
	sentAt, neededAt, wideAt time.Duration
	// quick says that the node has quickCores.
	quick bool
	// waitingSince is when the reader last made progress toward needed.
	waitingSince time.Duration
	// typical is a moving mean of the time that an answer takes, hedges apart.
	typical time.Duration
	// distance follows the shortest of those times, which is the part that no queue causes.
	distance time.Duration
	// prompt says that round needed was asked for by a caller that paces itself, and
	// lastWasPrompt says so of round sent.
	prompt, lastWasPrompt bool
	// Until hurryUntil, a round goes out as soon as the last has been answered.
	hurryUntil time.Duration
	// Callers that are not patient wait for no round after eagerRound, and no stamp above eagerFor.
	eagerRound uint64
	eagerFor   topology.Stamp
	// patientAt is when the next round for the others may be sent.
	patientAt time.Duration
	// expedited is the last stamp for which a round may disregard the pace.
	expedited topology.Stamp
	// lastWasWide says whether round sent went to every source.
	lastWasWide bool

	answers [MaxKeepers]answer
	// quickest are the keepers that most rounds ask. They were the first majority at chosenAt. From round choosing, unless it is 0, all are asked again.
	quickest [MaxKeepers]bool
	choosing uint64
	chosenAt time.Duration
	// Round pushing can be served once a majority holds target.
	pushing, pushes uint64
	target          value
	// pushed is the value that round sent carried.
	pushed value
	// pushNow sends a round without regard to pace. lastWasPush says that round sent was such.
	pushNow, lastWasPush bool

	// relays, if any, are asked instead of the keepers: the first usual of them, and without timetables relays[relay] by preference.
	relays       []route
	usual, relay int
	// lateAt is when the answer to round sent is overdue, if a timetable says so.
	lateAt time.Duration
	timetable
	// relaysSilentSince is when the first round went out since a relay last showed life.
	relaysSilentSince time.Duration
	// relayingUntil is how long this node counts as a relay.
	relayingUntil time.Duration

	// highest is the most that any keeper has shown, and reached the most that a
	// majority is known to hold.
	highest, reached value
	estimator
	estimatedAt time.Duration
}

func (r *reader) forgetKeepers() {
	r.answers, r.quickest, r.pushing = [MaxKeepers]answer{}, [MaxKeepers]bool{}, 0
	r.pushNow = r.served < r.needed
}

func (r *reader) estimate(now time.Duration) topology.Stamp {
	r.estimatedAt = now
	return r.guess(now, r.reached.stamp, Ticks(maxGuess))
}

// pace is slowest where a round costs most. That of a relay which asks the keepers never
// rests, and takes six messages or more. That of a node below takes two, and its usual
// time already includes the relay's pause. A quick node spends CPU to shorten both waits, unless queues make them long. So does
// any other while its rounds are short, which shows that packets are cheap and the keepers have time.
func (r *reader) pace() time.Duration {
	stretched, least := 3*r.typical/2, pace
	belowRelay, isRelay := len(r.relays) > 0, r.sentAt < r.relayingUntil
	switch {
	case belowRelay && r.quick:
		stretched, least = r.typical/2-r.distance/3, quickPace
	case belowRelay:
		return min(max(r.typical/2, 3*(r.typical-2*pace), pace), 3*maxPace/2)
	case isRelay && r.quick:
		stretched, least = stretched-r.distance, quickPace
	case r.quick:
		stretched -= r.distance
	case isRelay:
		stretched, least = max(r.typical, 6*(r.typical-quickPace)), quickPace
	}
	return min(max(stretched, least), maxPace)
}

func (r *reader) known() (known [MaxKeepers]tenure) {
	for i, a := range r.answers {
		known[i] = a.tenure
	}
	return known
}

// overhear takes what others know of the keepers. That shows who holds a value, and so spares pushes. It answers no round.
func (r *reader) overhear(m *message) {
	for i, t := range m.known {
		r.answers[i].advance(t)
	}
}

// untilNextRound is Clock.Pace, after a round at the given time.
func (r *reader) untilNextRound(last time.Duration, tempo Tempo) time.Duration {
	least := tempo.Round()
	if at, timed := r.departure(last + pace); timed {
		return at - last - promptGrace
	}
	if stretched := r.pace(); stretched > least || len(r.relays) > 0 || stretched < pace {
		return stretched
	}
	_, in := r.next(last, Ticks(least), least/2)
	return in
}

// pacedAt returns when a round may be sent that is wanted from earliest on.
func (r *reader) pacedAt(earliest time.Duration, tempo Tempo) time.Duration {
	at, timed := r.departure(earliest)
	switch {
	case !timed:
		return max(earliest, r.pauseEnd(tempo))
	case r.period == 0 && (r.prompt || r.needed > r.sent && earliest-r.sentAt > 2*r.typical):
		// No other read is likely to come before the call, and a question that waits at the relay misses none.
		return earliest
	}
	return at
}

// pauseEnd is pacedAt with no timetable.
func (r *reader) pauseEnd(tempo Tempo) time.Duration {
	onlyPatient := r.eagerRound <= r.served && r.eagerFor <= r.reached.stamp
	pause := r.pace()
	if onlyPatient && tempo >= Brisk {
		pause = r.untilNextRound(r.sentAt, tempo)
	}
	switch {
	case (r.prompt || r.sentAt < r.hurryUntil) && r.served >= r.sent:
		return r.sentAt
	case r.lastWasPrompt && !r.prompt:
		return r.sentAt + pause + promptGrace
	case len(r.relays) > 0 && onlyPatient:
		// All of a relay's patient askers come at the same moments.
		return r.patientAt
	}
	return r.sentAt + pause
}

// need asks for a round that has not been sent yet, and returns its number.
func (r *reader) need(now time.Duration) uint64 {
	if r.served >= r.needed {
		r.waitingSince = now
	}
	if r.needed <= r.sent {
		r.needed, r.neededAt = r.sent+1, now
	}
	return r.needed
}

func (c *Clock) read(done func(Reading, error)) {
	c.addRead(done)
	c.reader.eagerRound = c.reader.needed
}

func (c *Clock) addRead(done func(Reading, error)) {
	c.waiters.reads = append(c.waiters.reads, readWaiter{c.reader.need(c.now), c.now, done})
}

// tendReader sends the rounds that are due. It returns when to call it next.
func (c *Clock) tendReader() time.Duration {
	r := &c.reader
	c.waiters.serveStamps(r.reached.stamp)
	if r.served < r.needed && c.now-r.waitingSince >= majorityTimeout {
		c.waiters.expire(c.now-majorityTimeout, c.timeoutError())
		if c.waiters.none() {
			r.needed = r.served
		}
	}
	if c.nextRoundAt() <= c.now {
		if r.served >= r.needed {
			r.need(c.now)
		}
		c.sendRound()
	}
	return max(c.nextRoundAt(), c.now)
}

func (c *Clock) nextRoundAt() time.Duration {
	next, r := c.nextUsualRoundAt(), &c.reader
	if due := r.pushedAt(r.expedited); r.expedited > r.highest.stamp && due > r.sentAt {
		next = min(next, due)
	}
	if r.pushNow {
		return next
	}
	return max(next, r.sentAt+max(r.backOff(), r.relief()))
}

// backOff doubles with each round in flight beyond a few, however many new reads wait. Keepers that
// are silent or behind would otherwise be asked by every node at its full pace, and never catch up.
func (r *reader) backOff() time.Duration {
	limit := maxRetryPause
	if len(r.relays) > 0 {
		limit = maxHedgeAfter
	}
	if inFlight := r.sent - r.served; inFlight > roundsInFlight {
		return min(maxPace<<min(inFlight-roundsInFlight, 8)/2, limit)
	}
	return 0
}

func (c *Clock) nextUsualRoundAt() time.Duration {
	r := &c.reader
	switch {
	case r.pushNow:
		return c.now
	case r.needed > r.sent:
		return r.pacedAt(r.neededAt, c.Tempo())
	case r.served < r.needed && c.waiters.none():
		return r.sentAt + maxHedgeAfter
	case r.served < r.needed && !r.lastWasWide && r.lateAt != 0:
		return r.lateAt
	case r.served < r.needed && !r.lastWasWide && r.lastWasPrompt:
		return r.sentAt + c.hedgeDelay() + promptGrace
	case r.served < r.needed && !r.lastWasWide:
		return r.sentAt + c.hedgeDelay()
	case r.served < r.needed && len(r.relays) > 0:
		return r.sentAt + max(min((r.sentAt-r.waitingSince)/2, maxHedgeAfter), c.hedgeDelay())
	case r.served < r.needed:
		return r.sentAt + max(min((r.sentAt-r.waitingSince)/2, maxRetryPause), c.hedgeDelay())
	}
	next := r.sentAt + quietInterval
	if r.estimatedAt > r.sentAt || !c.wall.known() {
		next = r.sentAt + busyInterval
	}
	if len(c.waiters.stamps) > 0 {
		next = min(r.pacedAt(r.pushedAt(c.waiters.stamps[0].stamp)-r.headStart(), c.Tempo()), r.sentAt+busyInterval)
	}
	return next
}

// hedgeDelay stretches with the time that rounds take, so that an overloaded cluster is
// not asked all the more.
func (c *Clock) hedgeDelay() time.Duration {
	r := &c.reader
	least, pause := hedgeAfter, r.period
	if len(r.relays) > 0 {
		least, pause = relayHedgeAfter, r.relays[r.relay].period
	}
	return min(max(least, 2*r.typical)+pause, maxHedgeAfter)
}

func (c *Clock) sendRound() {
	r := &c.reader
	waited := time.Duration(0)
	if r.served < r.sent {
		waited = c.now - r.waitingSince
	}
	r.sent, r.lateAt = r.sent+1, 0
	r.planRounds(c.now)
	c.silence.ask(c.now)
	r.prompt, r.lastWasPrompt = false, r.prompt || r.pushNow && r.lastWasPrompt
	r.lastWasPush = r.pushNow
	r.sentAt, r.pushNow, r.lastWasWide = c.now, false, waited >= c.hedgeDelay()
	_, pause := r.next(c.now, coarseStep, r.pace())
	r.patientAt = c.now + pause
	ask := message{question: question{c.seed, r.sent, c.now}}
	r.highest.raise(value{stamp: c.dueStamp()})
	if len(r.relays) > 0 && !c.askRelays(ask, waited) {
		return
	}
	if r.lastWasWide || count(r.quickest) != c.set.majority() || c.now-r.chosenAt >= chosenFor {
		r.choosing = cmp.Or(r.choosing, r.sent)
	}
	// A timetable's rounds are few, and many wait for each, so no one keeper may hold it up.
	if r.choosing != 0 || c.now-r.wideAt >= wideInterval || r.period > 0 {
		r.wideAt, r.lastWasWide = c.now, true
	}
	// This node's own keeper goes first, so that the others are pushed to its value.
	ask.kind = askKeeper
	if c.set.Contains(c.self) {
		ask.value = r.highest
		c.send(c.self, ask)
	}
	ask.value, ask.known, r.pushed, r.pushNow = r.highest, r.known(), r.highest, false
	for i, node := range c.set.Keepers[:c.set.size()] {
		if node != c.self && (r.lastWasWide || r.quickest[i]) {
			c.send(node, ask)
		}
	}
}

// dueStamp returns what a round pushes the keepers to, for the writes that wait.
func (c *Clock) dueStamp() topology.Stamp {
	r := &c.reader
	now := r.guess(c.now, r.reached.stamp, Ticks(maxGuess))
	if r.isCoarse() {
		return now - now%coarseStep
	}
	return c.waiters.highestUpTo(now)
}

// isCoarse reports whether rounds are so slow that nearly each would meet another node's push of some stamp, and need a
// second. All nodes then push the same few stamps, whether or not they have a write.
func (r *reader) isCoarse() bool {
	return r.period > 0 || r.typical > coarseFrom*time.Duration(1+min(len(r.relays), 1)) && r.sentAt >= r.hurryUntil
}

// pushedAt returns from when a round will push a stamp that is awaited.
func (r *reader) pushedAt(stamp topology.Stamp) time.Duration {
	if r.isCoarse() {
		stamp += -stamp % coarseStep
	}
	return r.dueAt(stamp)
}

func (c *Clock) onKeeperAnswer(from topology.NodeID, m message) {
	r := &c.reader
	i := c.set.index(from)
	if i < 0 || m.seed != c.seed || m.set.Epoch != c.set.Epoch {
		return
	}
	r.answers[i].round = max(r.answers[i].round, m.round)
	r.answers[i].said.raise(m.value)
	r.overhear(&m)
	if m.counter >= r.reached.stamp {
		r.follow(&m, c.now)
	}
	r.highest.raise(m.value)
	received := c.now
	if from == c.self {
		// It read the wall clock under this hold of the lock, during which the node may have stood still.
		received = c.env.Now()
	}
	c.wall.sampleKeeper(c.set, i, m, received)
	// Pushing our own keeper is free, and often saves a second round.
	c.pushOwn(r.highest)
	if !c.wall.known() {
		return
	}
	c.silence.hearKeeper(i, c.set.majority())
	served := r.served
	c.settle()
	if r.served > served {
		r.time(c.now - m.sentAt)
	}
}

// time records how long the answer that ended a round took. The mean gives one slow
// answer little weight, so that a pause does not leave the reader slow to hedge.
func (r *reader) time(took time.Duration) {
	r.typical += (min(took, 4*r.typical+hedgeAfter) - r.typical) / 8
	r.distance = min(r.distance+(r.typical-r.distance)/32, took, r.typical)
}

// settle serves the rounds that the keepers' answers allow.
func (c *Clock) settle() {
	r := &c.reader
	answers, majority := r.answers[:c.set.size()], c.set.majority()
	held, agreed := highestAgreed(answers, majority)
	if r.pushing != 0 && agreed && held.covers(r.target) {
		c.serve(r.pushing, held)
		r.pushing = 0
	}
	round := nthHighest(answers, majority, func(a answer) uint64 { return a.round })
	if round <= r.served {
		return
	}
	if round >= r.choosing && r.choosing != 0 {
		for i, a := range answers {
			r.quickest[i] = a.round >= round
		}
		r.choosing, r.chosenAt = 0, c.now
	}
	target := coverOfEarlierReads(answers, round, majority)
	// Only a read needs the highest answer. Any other round can take what a majority holds.
	if agreed && (held.covers(target) || held.version == target.version && !c.waiters.readsAwait(round)) {
		c.serve(round, held)
		r.pushing = 0
		return
	}
	if r.pushing == 0 {
		r.pushing, r.target = round, target
		r.pushes++
	}
	if r.pushed.covers(r.target) {
		return
	}
	// Where keepers seldom agree, pushes would follow each other with no pause.
	r.pushNow = !r.lastWasPush || r.sentAt < r.hurryUntil
	if !r.pushNow {
		r.need(c.now)
	}
}

// coverOfEarlierReads returns a value that covers every read which ended before a round was sent. Each is held by a majority,
// so by one of a majority's answers, by two if one more has answered, and so on. A keeper that is ahead of others whose
// disks have stalled thus holds up no read.
func coverOfEarlierReads(answers []answer, round uint64, majority int) value {
	fresh := make([]answer, 0, MaxKeepers)
	for _, a := range answers {
		if a.round >= round {
			fresh = append(fresh, a)
		}
	}
	holders := len(fresh) + majority - len(answers)
	return value{
		topology.Stamp(nthHighest(fresh, holders, func(a answer) uint64 { return uint64(a.said.stamp) })),
		nthHighest(fresh, holders, func(a answer) uint64 { return a.said.version }),
	}
}

// highestAgreed returns the highest value that lies in the tenures of a majority. Any two such values
// lie in tenures of one keeper, so the one with the newer version never has the lower stamp.
func highestAgreed(answers []answer, majority int) (highest value, found bool) {
	for _, candidate := range answers {
		vouching := 0
		for _, a := range answers {
			if a.tenure != (tenure{}) && a.includes(candidate.value) {
				vouching++
			}
		}
		if vouching >= majority && candidate.covers(highest) {
			highest, found = candidate.value, true
		}
	}
	return highest, found
}

// nthHighest returns the n-th highest key, counting from 1.
func nthHighest(answers []answer, n int, key func(answer) uint64) uint64 {
	var keys [MaxKeepers]uint64
	for i, a := range answers {
		keys[i] = key(a)
	}
	slices.Sort(keys[:])
	return keys[MaxKeepers-n]
}

// serve ends every round up to the given one with a value that a majority holds.
func (c *Clock) serve(round uint64, held value) {
	r := &c.reader
	if round <= r.served {
		return
	}
	r.served, r.waitingSince, r.pushNow = round, c.now, false
	r.reached.raise(held)
	c.version.Store(r.reached.version)
	c.reached.Store(uint64(r.reached.stamp))
	c.waiters.serveReads(round, Reading{r.reached.stamp, r.reached.version, c.wall.median(c.now), c.wall.safe(c.now)}, c.now)
	c.waiters.serveStamps(r.reached.stamp)
}
