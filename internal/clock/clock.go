// Package clock is the cluster clock: a counter that orders all writes and reads
// without trusting any wall clock.
//
// A few keepers each advance a copy from their own timer. A read returns a value
// that a majority of them hold, and that is at least the highest value of some
// majority asked after the read began. So a read never returns less than one that
// finished before it began, whatever the timers do. The catalog's version travels
// with the counter under the same rule.
//
// A Clock is one node's part: always a reader, a keeper while the set names the
// node, and a relay for whoever asks. It starts no goroutine, and takes time,
// network and disk from an Env, so a single-threaded Env makes it repeatable. Any
// goroutine may call it. Callbacks run with no lock held, and must not block.
package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/life"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// Tick is about how long the clock takes to advance by one.
const Tick = time.Millisecond

// never is a deadline that does not come.
const never = time.Duration(1<<63 - 1)

// Ticks returns how far the clock advances in d, rounded up.
func Ticks(d time.Duration) topology.Stamp { return topology.Stamp((d + Tick - 1) / Tick) }

// Reading is the result of reading the clock.
type Reading struct {
	Stamp topology.Stamp
	// Version is at least that of every catalog change acknowledged before the read.
	Version uint64
	// Wall is the median of the keepers' wall clocks, in Unix microseconds.
	Wall int64
	// SafeWall is a time that the wall clocks of a majority of keepers have reached.
	SafeWall int64
}

// Env is the world around a Clock. Its methods must not block or call the Clock.
type Env interface {
	// Now returns monotonic time since some fixed moment.
	Now() time.Duration
	// Wall returns this machine's wall time in Unix microseconds.
	Wall() int64
	// WakeAfter asks for a call to Wake, in place of any asked for before.
	WakeAfter(delay time.Duration)
	// Send passes a copy of message to the peer's Receive, or loses it.
	Send(to topology.NodeID, message []byte)
	// Save replaces the node's record, and once that is durable its note, and then calls Saved. Only one
	// save is under way at a time.
	Save(record, note []byte)
}

// Lives is the node's life.Lives.
type Lives interface {
	Current() life.ID
	StoodStill(length time.Duration)
}

// Config is what a Clock starts from.
type Config struct {
	Self topology.NodeID
	// Keepers is the newest set that the node knows.
	Keepers Set
	// Record is what was last saved. It is nil only if the node has never saved one.
	Record []byte
	// Note is what was saved with it, in a place that no rollback of the disk reaches. It is nil if that was lost.
	Note  []byte
	Lives Lives
	// Seed must differ at every start. It tells this run's answers from older ones.
	Seed uint64
	// Cores is how many cores the node may use.
	Cores int
}

// Clock is one node's part of the cluster clock.
type Clock struct {
	env   Env
	lives Lives
	// reached and version mirror reader.reached. The version is stored first.
	reached atomic.Uint64
	version atomic.Uint64
	tempo   atomic.Int32
	wall    wallClock
	silence silence

	mu sync.Mutex
	// now is the time at which mu was last taken.
	now  time.Duration
	life life.ID
	// firstRound is the first that the reader sent in that life.
	firstRound uint64
	self       topology.NodeID
	seed       uint64
	set        Set
	keeper     keeper
	reader     reader
	waiters    waiters
	surveys    uint64
	recovery   survey
	rejoin     survey
	sealing    survey
	onSealed   func(Handoff, error)
	wakeAt     time.Duration
	// outbox is nil until a message is sent under this hold of mu.
	outbox *outbox
}

// New returns a Clock. As a keeper it answers nothing until Judge is called.
func New(config Config, env Env) (*Clock, error) {
	c := &Clock{env: env, lives: config.Lives, now: env.Now(), self: config.Self, seed: config.Seed, wakeAt: never}
	saved, err := decodeRecord(config.Record)
	if err != nil {
		return nil, err
	}
	c.lock()
	defer c.unlock()
	if saved.life = saved.lifeIn(config.Note); config.Record == nil {
		saved.life = c.life
	}
	c.reader.sentAt, c.reader.estimatedAt = c.now-pace, c.now-pace
	c.reader.quick = config.Cores >= quickCores
	c.keeper.restart(saved, c.now)
	c.set = saved.set
	c.adopt(config.Keepers)
	return c, nil
}

func (c *Clock) lock() {
	c.mu.Lock()
	last, due := c.now, max(c.now, c.wakeAt)
	if c.now = c.env.Now(); c.now-last >= life.Standstill {
		c.lives.StoodStill(c.now - last)
	}
	c.readLife()
	if c.now > due {
		c.silence.excuse(c.now-due, c.now)
		c.waiters.excuse(c.now - due)
	}
}

// unlock first does whatever has become due, and then sends messages and runs finished callbacks.
func (c *Clock) unlock() {
	c.answerHeld()
	deadline := min(c.tendSurveys(), c.tendReader(), c.tendKeeper())
	// A wake-up that has become needless is put off only when it is near, so that a round sets the timer once.
	if deadline < c.wakeAt || deadline > c.wakeAt && c.wakeAt-c.now < 2*promptGrace {
		c.wakeAt = deadline
		c.env.WakeAfter(deadline - c.now)
	}
	finished, outbox := c.waiters.takeFinished(), c.outbox
	c.outbox = nil
	c.mu.Unlock()
	outbox.send(c.env)
	finished.run()
}

// Wake is called by the Env.
func (c *Clock) Wake() {
	c.lock()
	defer c.unlock()
	c.wakeAt = never
}

// Receive takes a message from a peer's Clock, and does not keep it.
func (c *Clock) Receive(from topology.NodeID, encoded []byte) {
	m, err := decodeMessage(encoded)
	if err != nil {
		return
	}
	c.lock()
	defer c.unlock()
	c.adopt(m.set)
	c.handle(from, m)
}

func (c *Clock) handle(from topology.NodeID, m message) {
	switch m.kind {
	case askKeeper:
		c.answerReader(from, m)
	case askRelay:
		c.relay(from, m)
	case askRelayAgain:
		c.send(from, message{kind: relayAlive, question: question{sentAt: c.silence.length(c.now)}})
		c.relay(from, m)
	case relayAlive:
		c.reader.relaysSilentSince = never
		c.silence.hearRelay(m.sentAt, c.now)
	case askReport, askSeal:
		c.report(from, m)
	case keeperAnswer:
		c.onKeeperAnswer(from, m)
	case keeperBusy:
		if i := c.set.index(from); i >= 0 && m.seed == c.seed && m.set.Epoch == c.set.Epoch {
			c.silence.hearKeeper(i, c.set.majority())
		}
	case relayAnswer:
		c.onRelayAnswer(from, m)
	case keeperReport:
		c.onReport(from, m)
	case newerSet:
	}
}

func (c *Clock) send(to topology.NodeID, m message) {
	m.set = c.set
	if to == c.self {
		c.handle(to, m)
		return
	}
	c.outbox = c.outbox.with(to, &m)
}

// Adopt tells the Clock of a set that the meta range has committed.
func (c *Clock) Adopt(set Set) {
	c.lock()
	defer c.unlock()
	c.adopt(set)
}

// Spread tells the present keepers, and those of an old set, of the present set.
// Readers then learn of it from their next round.
func (c *Clock) Spread(old Set) {
	c.lock()
	defer c.unlock()
	for _, node := range append(c.set.Nodes(), old.Nodes()...) {
		c.send(node, message{kind: newerSet})
	}
}

func (c *Clock) adopt(set Set) {
	if set.Epoch <= c.set.Epoch {
		return
	}
	c.wall.keep(c.set, set)
	c.set = set
	c.keeper.begin(set, c.now)
	c.reader.forgetKeepers()
	c.recovery, c.rejoin = survey{}, survey{}
	c.endSealing(Handoff{}, errSuperseded)
}

// ReadFunc reads the clock. done runs once, possibly before ReadFunc returns. Its
// error comes within 1.5 s: 58000 if most keepers are missing, and otherwise 53000.
func (c *Clock) ReadFunc(done func(Reading, error)) {
	c.lock()
	defer c.unlock()
	c.read(done)
}

// Prefetch begins a read for a caller that batches its own, about one a Pace. The round goes
// out as soon as the last one has been answered. ready runs once the result is set.
func (c *Clock) Prefetch(ready func()) *wait.Future[Reading] {
	reading := wait.NewFuture[Reading]()
	c.lock()
	defer c.unlock()
	c.read(func(result Reading, err error) {
		reading.Set(result, err)
		ready()
	})
	c.reader.prompt = true
	return reading
}

// Hurry says that all the node's clients are waiting for answers. A pause between rounds
// would then gather no more reads, so for a short while there is none.
func (c *Clock) Hurry() {
	c.lock()
	defer c.unlock()
	c.reader.hurryUntil = c.now + hurryFor
}

// Expedite says that a client will do nothing else until the clock has reached a stamp. The round for that
// goes out when it is due, without regard to pace, unless such rounds would be over a third of all.
func (c *Clock) Expedite(stamp topology.Stamp) {
	c.lock()
	defer c.unlock()
	if r := &c.reader; stamp >= r.expedited+Ticks(2*r.pace()) {
		r.expedited = stamp
	}
}

// Pace returns the time until a busy node's next round. Where rounds are quick, that is when the
// clock comes to a multiple of its Tempo's round, which is when writes are due.
// A pause that holds back a client, which waits for each answer, is that of the next quicker Tempo.
func (c *Clock) Pace(holdsBack bool) time.Duration {
	tempo := c.Tempo()
	if holdsBack {
		tempo--
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reader.untilNextRound(c.env.Now(), tempo)
}

// Next guesses the first multiple of period that is at least after away, and
// how long the clock will take to get there. That is less than after and a period, whatever the clock does.
func (c *Clock) Next(period topology.Stamp, after time.Duration) (stamp topology.Stamp, in time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reader.next(c.env.Now(), period, after)
}

// StartAwait is the commit wait: done runs once some read has returned at least
// stamp, or with the error of ReadFunc once no read has finished for 1.5 s.
func (c *Clock) StartAwait(stamp topology.Stamp, patient bool, done func(error)) {
	if c.Reached() >= stamp {
		done(nil)
		return
	}
	c.lock()
	defer c.unlock()
	if c.waiters.await(stamp, c.now, done); !patient {
		c.reader.eagerFor = max(c.reader.eagerFor, stamp)
	}
}

// Read is StartRead for callers that block.
func (c *Clock) Read(ctx context.Context) (Reading, error) {
	return wait.For(ctx, func(done func(Reading, error)) { c.StartRead(wait.IsPatient(ctx), done) })
}

// StartRead is ReadFunc for a caller that may be patient. Below a relay, such callers share fewer rounds.
func (c *Clock) StartRead(patient bool, done func(Reading, error)) {
	if !patient {
		c.ReadFunc(done)
		return
	}
	c.lock()
	defer c.unlock()
	c.addRead(done)
}

// Await is StartAwait for callers that block.
func (c *Clock) Await(ctx context.Context, stamp topology.Stamp) error {
	return wait.ForError(ctx, func(done func(error)) { c.StartAwait(stamp, wait.IsPatient(ctx), done) })
}

// Announce returns once every later read carries at least the given version.
func (c *Clock) Announce(ctx context.Context, version uint64) error {
	c.Raise(0, version)
	for {
		reading, err := c.Read(ctx)
		if err != nil || reading.Version >= version {
			return err
		}
	}
}

// Raise makes this node's later reads push the keepers to at least these values.
func (c *Clock) Raise(stamp topology.Stamp, version uint64) {
	c.lock()
	defer c.unlock()
	c.reader.highest.raise(value{stamp, version})
}

// Reached returns the highest stamp that this node has read.
func (c *Clock) Reached() topology.Stamp { return topology.Stamp(c.reached.Load()) }

// Version returns a version of the catalog that is at least that of any stamp which Reached has returned.
func (c *Clock) Version() uint64 { return c.version.Load() }

// Estimate guesses the clock without waiting. It is 0 before the first read, and
// never more than a second past Reached. Calling it keeps the guess fresh.
func (c *Clock) Estimate() topology.Stamp {
	c.lock()
	defer c.unlock()
	return c.reader.estimate(c.now)
}

// Foresee guesses a stamp that is a little above that of a read which begins now.
func (c *Clock) Foresee() topology.Stamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reader.guess(c.env.Now()+3*c.reader.typical/2, c.reader.reached.stamp, Ticks(maxHedgeAfter))
}

// Stats counts a node's reading since it started.
type Stats struct {
	// Pushes of the Rounds did not find a majority in agreement.
	Rounds, Pushes uint64
	// Reads were served after they had Waited so long in all.
	Reads  uint64
	Waited time.Duration
}

// Stats returns the node's counters.
func (c *Clock) Stats() Stats {
	c.lock()
	defer c.unlock()
	return Stats{c.reader.sent, c.reader.pushes, c.waiters.served, c.waiters.waited}
}

// Walls guesses the Reading.Wall and Reading.SafeWall of a read that begins now. wall
// errs on the late side, so that it is no earlier than the call however slow the answers are.
func (c *Clock) Walls() (wall, safe int64) {
	now := c.env.Now()
	return c.wall.upper(now), c.wall.safe(now)
}

// Wall returns cluster wall time in Unix microseconds, without waiting. It is 0 until the
// node's first read has succeeded, since the machine's own clock may be wrong.
func (c *Clock) Wall() int64 { return c.wall.median(c.env.Now()) }
