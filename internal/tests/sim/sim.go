// Package sim runs a whole cluster from a seed, on one goroutine at a time.
//
// The replica host with its log, the clock, the directory and the router are the
// real ones. Time, the network and the disks are simulated. Storage and the meta
// range are small models that keep only their contracts. Clients read and write
// while ranges split, move and merge and while faults overlap. Then the faults end,
// the cluster must serve again, and the clients' record must be strictly
// serializable. docs/internals/simulation.md has the details.
//
// A run depends on nothing but its seed. Runs share nothing, so any number may
// go on at once.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/router/offers"
	"shoal/internal/router/serve"
	"shoal/internal/router/verdicts"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// recoveryLimit is how long the cluster has to serve again once the faults have ended.
const recoveryLimit = 30 * time.Second

// Report counts what succeeded in a run, and what was inflicted.
type Report struct {
	Reads, Writes         int
	Splits, Merges, Moves int
	Faults, DiskLosses    int
	// Rollbacks counts the disk losses that no peer could expose, and Vouches the times that an operator had to end a wait.
	Rollbacks, Vouches int
	// CatchUps counts the snapshots that left a replica that had fallen behind without some history,
	// and RecentOnlyReads the views that were opened on any replica in that state.
	CatchUps, RecentOnlyReads int
	// Copies counts the snapshots that read replicas loaded, and FeederSwitches the times that one went on
	// from another feeder without.
	Copies, FeederSwitches int
	// HubReads counts the reads that took their stamp from a hub, and WrongGuesses those that had to start again.
	HubReads, WrongGuesses int
	// Corrections counts the acknowledged changes of correctedTable.
	Corrections int
	// Locked counts the barriers behind which rows were compared.
	Locked int
	// Seals counts the segments that were named, and Deletions those that a census has deleted.
	Seals, Deletions int
	// Adoptions counts the files of a backup that were acknowledged.
	Adoptions int
	// Barrings counts the deleted stretches of a backup that were acknowledged.
	Barrings int
	// Verdicts counts those that were asked for.
	Verdicts int
	// Postponements counts the times that late writes gave way, KeptStamps the writes that then kept their stamps because
	// restarts had lost that, and LostReads the reads that were refused for it.
	Postponements, KeptStamps, LostReads int
	// Fingerprint differs, in all likelihood, between runs that differ at all.
	Fingerprint uint64
}

// Run simulates one seed, and returns an error if a promise was broken. If trace
// is not nil, the run is narrated to it.
func Run(seed uint64, trace io.Writer) (Report, error) {
	c := newSimulation(seed, trace)
	c.setup = drawSetup(c.world)
	err := c.play(c.torment)
	return c.report, err
}

// setup is what varies from seed to seed. Leaving out whole kinds of event in some
// runs lets the others go deeper.
type setup struct {
	// distance is for readreplica.Config. Nodes whose ids differ by a multiple of three count as one zone.
	distance               func(a, b topology.NodeID) int
	nodes, keepers, fanOut int
	settings               replica.Settings
	tuning                 replica.Tuning
	following              readreplica.Tuning
	serving                serve.Tuning
	length                 time.Duration

	// The pauses are averages, between the steps of one client or between faults.
	readPause, writePause, changePause, faultPause time.Duration
	// The rest of the numbers are probabilities.
	wholeReads, aimedFaults, slowSaves float64

	weather weather
	faults  []fault
	// diskLosses come one after another, each once the cluster has healed.
	diskLosses               []diskLoss
	absences, replaceKeepers bool
	hotSpots                 bool
	// hubs has nodes work through others, while the catalog changes.
	hubs bool
	// corrections adds a client that deletes and backfills, and with storesLate also writes late readings and overwrites. No seed draws them.
	corrections, storesLate bool
	// posts adds one that sends values with and without statuses instead. No seed draws it.
	posts bool
	// rivals has that client send two changes of one device at once.
	rivals bool
	// locks adds a client that locks the table of rows. No seed draws it.
	locks bool
	// bars adds a client that restores deleted stretches.
	bars bool
	// seals puts history in segments, and adds clients that seal, merge and delete those. restores adds one that has files adopted.
	// No seed draws them.
	seals, restores bool
	// patientPosts is the share of requests that may wait for the beat, as in a large cluster. No seed draws it.
	patientPosts float64
	// timetables has the clock's relays keep those. No seed draws it.
	timetables bool
	// tempos has nodes change their tempo, and makes most requests patient. No seed draws it.
	tempos bool
	// catalogPause, unless it is 0, adds a client that changes the catalog that often. No seed draws it.
	catalogPause time.Duration
	// unfinalized starts the replicas at cluster version 6. Most such runs finalize at some time.
	unfinalized bool
	// recentReadings, unless it is 0, bounds the readings of a sensor that are not archived.
	recentReadings int
}

func drawSetup(w *world) setup {
	const ms = time.Millisecond
	s := setup{
		nodes: pick(w, 3, 4, 5, 5, 6, 8), keepers: 3, fanOut: pick(w, 0, 0, 2), length: 4 * time.Second,
		settings: replica.Settings{Lead: drawLead(w), KeepStamps: pick(w, 300*ms, time.Second, 30*time.Second)},
		tuning: replica.Tuning{
			CheckpointAge: pick(w, 100*ms, time.Second, time.Minute), CheckpointBytes: pick[int64](w, 4<<10, 1<<20),
			SegmentBytes: pick[int64](w, 4<<10, 32<<10), RetainBytes: pick[int64](w, 1, 2<<10, 1<<20), HistoryBytesPerSecond: pick[int64](w, 4<<10, 1<<20),
		},
		readPause: pick(w, 15*ms, 40*ms, 300*ms), writePause: pick(w, 10*ms, 50*ms, 300*ms),
		changePause: pick(w, 20*ms, 100*ms), faultPause: pick(w, 150*ms, 400*ms, time.Second),
		wholeReads: pick(w, 0, 0.3), aimedFaults: pick(w, 0, 0.1, 0.3), slowSaves: pick(w, 0, 0.3),
		weather:  pick(w, weather{}, weather{straggling: 0.01}, weather{loss: 0.005, duplication: 0.01, straggling: 0.02}),
		absences: w.chance(0.4), replaceKeepers: w.chance(0.2), recentReadings: pick(w, 0, 4, 4, 16),
		following: drawFollowing(w), hotSpots: w.chance(0.7),
	}
	for range pick(w, 0, 0, 0, 1, 1, 3) {
		s.diskLosses = append(s.diskLosses, pick(w, emptyDisk, oldFiles, oldVolume, oldStore, oldMachine, oldMachine))
	}
	s.unfinalized = w.chance(0.2) && !slices.Contains(s.diskLosses, oldMachine)
	if len(s.diskLosses) > 1 || slices.Contains(s.diskLosses, oldMachine) {
		// Healing under load needs history to come faster than it is made.
		s.tuning.HistoryBytesPerSecond = max(s.tuning.HistoryBytesPerSecond, 64<<10)
	}
	if s.nodes >= clock.MaxKeepers && w.chance(0.5) {
		s.keepers = clock.MaxKeepers
	}
	s.hubs = w.chance(0.5)
	for len(s.faults) == 0 {
		s.faults = slices.DeleteFunc(allFaults(), func(fault) bool { return w.chance(0.5) })
	}
	// No simulated result would fill a real reply.
	s.serving = serve.Tuning{RelayBytes: pick(w, 0, 1, 40), ReplyBytes: pick(w, 0, 0, 1)}
	// Nor would a command be offered. In these runs most need room, and some must wait for it.
	if size := s.serving.RelayBytes; size > 0 {
		s.serving.OfferBytes, s.serving.Windows = size, offers.Windows{Transit: 200 * size, Range: 200 * size, Node: 400 * size}
	}
	return s
}

// simulation is one run.
type simulation struct {
	*world
	setup setup
	nodes []*node
	// clients is the process of everything outside the cluster. It never fails.
	clients tasks
	// busy counts the clients that have not ended, and faults the faults.
	busy, faults int
	// No fault starts while calm or windingDown is set, and no change to a range while healing is.
	calm, windingDown, healing bool

	// No disk finishes anything before stalledUntil.
	stalledUntil time.Duration

	weather weather
	// replicaFrames counts those that replicas and read replicas have sent.
	replicaFrames int
	// messagesByLink counts all that are sent, unless it is nil.
	messagesByLink map[link]int
	// cuts counts the faults that block each link, and replicaCuts those that block only the replicas' frames.
	cuts, replicaCuts map[link]int
	// refuseMessage and loseMessage, if set, choose messages of the router that are not sent, or never arrive.
	refuseMessage func(message []byte) error
	loseMessage   func(message []byte) bool
	// onExposure is set while a disk loss waits for its moment.
	onExposure func(holders []topology.NodeID)
	// wounded is set from the start, and from each disk loss, until the cluster has healed.
	wounded bool
	// unexposed is a node that was rolled back, and that a peer may yet expose. It then gives up all its replicas, so no other may lose its disk.
	unexposed *node
	// finalized is set once a run that began unfinalized has reached version 7.
	finalized bool
	// sealing is set while the keepers are being replaced.
	sealing bool
	// parcels holds the snapshots that have been exported.
	parcels  []*storedRange
	files    []*segmentFile
	backedUp []*backedUpFile
	// barredAt has, for each restored stretch and device, the stamp at which some replica first listed it, or 0.
	barredAt []*[deviceCount]topology.Stamp

	// These stand for the meta range.
	catalog *catalog.Catalog
	// pastCatalogs holds every earlier version.
	pastCatalogs   []*catalog.Catalog
	published      *directory.Directory
	publishedTerms map[topology.RangeID]uint64
	keepers        clock.Set
	lastRange      topology.RangeID
	metaOutages    int
	ledger         verdicts.Ledger

	record record
	// believed is the longest that any client has seen each device's row.
	believed [deviceCount][]int
	// promised is the furthest that any replica has been seen to close each device.
	promised [deviceCount]topology.Stamp
	report   Report
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace}
	return &simulation{
		world: w, clients: tasks{newProcess(w)}, cuts: map[link]int{}, replicaCuts: map[link]int{}, wounded: true,
		catalog: newCatalog(), published: directory.New(nil), publishedTerms: map[topology.RangeID]uint64{},
		lastRange: topology.FirstDeviceRange, record: record{changeBegan: map[uint64]int{}},
	}
}

func (c *simulation) node(id topology.NodeID) *node { return c.nodes[id-1] }

func (c *simulation) addNode() *node {
	c.nodes = append(c.nodes, &node{id: topology.NodeID(len(c.nodes) + 1), disk: newDisk()})
	return c.nodes[len(c.nodes)-1]
}

// servers returns the nodes that are running, paused or not.
func (c *simulation) servers() (running []*server) {
	for _, n := range c.nodes {
		if n.server != nil {
			running = append(running, n.server)
		}
	}
	return running
}

// play founds a cluster, lets script loose on it, and then checks it.
func (c *simulation) play(script func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.failf("panic: %v\n%s", cause, debug.Stack())
		}
		c.report.Fingerprint, err = c.fingerprint, c.failure
		c.clients.kill()
		for _, s := range c.servers() {
			c.countFollowing(s)
			s.kill()
		}
	}()
	c.logf("%+v", c.setup)
	c.asClient("the cluster was not founded", c.found)
	c.asClient("the script did not end", script)
	c.asClient("the cluster does not serve again", c.audit)
	c.asClient("the cluster does not heal", c.heal)
	return nil
}

// asClient runs body as a client, and fails the run unless it ends in time.
func (c *simulation) asClient(complaint string, body func()) {
	ended := false
	c.clients.Go(func() {
		body()
		ended = true
	})
	if !c.runUntil(c.setup.length+recoveryLimit, func() bool { return ended }) {
		c.failf("%s%s", complaint, c.describeReplicas())
	}
}

func (c *simulation) describeReplicas() (text string) {
	for _, s := range c.servers() {
		s.host.Inspect(func(status replica.Status) {
			for _, held := range status.Ranges {
				text += fmt.Sprintf("\nnode %d: %s: leader %d, term %d, applied %d of %d, closed %d, complete %v, lost %v, busy %v, suspect %v, wait %v", s.node.id,
					describe(held.Range), held.Leader, held.Term, held.Applied, held.LastIndex, held.Closed, held.Complete, held.Lost, held.Busy, held.Suspect, held.Wait)
			}
		})
	}
	c.runFor(time.Millisecond)
	return text
}

// found starts the nodes, and gives the first ranges their voters.
func (c *simulation) found() {
	for range c.setup.nodes {
		c.addNode()
	}
	c.keepers = clock.FirstSet(c.chooseKeepers()...)
	for _, n := range c.nodes {
		c.start(n)
	}
	for ready := 0; ready < 2; c.clients.sleep(time.Millisecond) {
		ready = 0
		for _, entry := range c.ranges() {
			if len(nodesOf(entry.Range, true)) == voterCount {
				ready++
			} else {
				c.change(entry, replica.AddVoter{Node: pick(c.world, c.outsiders(entry.Range)...)}, recoveryLimit)
			}
		}
	}
}

// torment is the script of Run.
func (c *simulation) torment() {
	s := &c.setup
	// Some runs meet their faults while the cluster is still being founded.
	if c.chance(0.8) {
		c.heal()
	}
	c.weather = s.weather
	devicesPerGateway := 3
	if s.patientPosts > 0 {
		devicesPerGateway = 1
	}
	for devices := range slices.Chunk(devicesIn(everything())[1:], devicesPerGateway) {
		c.keepDoing(s.writePause, (&gateway{simulation: c, devices: devices}).step)
	}
	for range 2 {
		c.keepDoing(s.writePause, c.transactAtRandom)
		c.keepDoing(s.changePause, c.reshape)
	}
	for range 4 {
		c.keepDoing(s.readPause, c.readAtRandom)
	}
	c.keepDoing(s.faultPause, func() { c.strike(pick(c.world, c.nodes...)) })
	c.keepDoing(s.length/4, c.repair)
	c.keepDoing(s.length/4, func() { c.forgetVerdicts(c.anyServer()) })
	if s.corrections {
		c.startCorrecting()
	} else if s.posts {
		c.startPosting()
	}
	if s.seals {
		c.startSealing()
	}
	if s.restores {
		c.keepDoing(s.length/100, c.restoreFile)
	}
	if s.bars {
		c.keepDoing(s.length/100, c.restoreStretch)
	}
	if s.locks {
		c.keepDoing(s.length/40, c.lockAtRandom)
	}
	if s.tempos {
		c.keepDoing(s.length/40, func() {
			c.anyServer().clock.SetTempo(pick(c.world, clock.Idle, clock.Usual, clock.Brisk, clock.Busy, clock.Full, clock.Full))
		})
	}
	if s.hotSpots {
		c.keepDoing(s.length/20, c.heat)
	}
	if s.hubs {
		c.keepDoing(s.length/8, c.chooseHubs)
		c.keepDoing(s.length/8, c.changeCatalog)
	}
	if s.catalogPause != 0 {
		c.keepDoing(s.catalogPause, c.changeCatalog)
	}
	if s.replaceKeepers {
		c.keepDoing(s.length/2, c.replaceKeepers)
	}
	if s.absences {
		c.keepDoing(s.length/20, c.keepAway)
	}
	if s.unfinalized && c.chance(0.7) {
		c.after(c.between(0, s.length), c.finalize)
	}
	began := c.now
	c.loseDisks()
	c.clients.sleep(began + s.length - c.now)
	c.windDown()
	c.dropHubs()
}

// windDown blocks the calling client until the faults and the other clients have ended.
func (c *simulation) windDown() {
	c.logf("winding down")
	c.windingDown, c.setup.weather, c.weather = true, weather{}, weather{}
	for c.busy > 0 || c.faults > 0 {
		c.clients.sleep(10 * time.Millisecond)
	}
}

// audit writes to every object, reads them all, and checks the record. After those
// writes, no earlier one can still take effect.
func (c *simulation) audit() {
	retry := func(step func() error) {
		for step() != nil {
			c.clients.sleep(10 * time.Millisecond)
		}
	}
	all := devicesIn(everything())
	ops, readings := c.newRequest(all[1:])
	retry(func() error {
		_, err := c.writeReadings(c.anyServer(), ops, readings)
		return err
	})
	retry(func() error { return c.transact(c.anyServer(), all...) })
	var final *operation
	retry(func() (err error) {
		final, err = c.readEverything(c.anyServer())
		return err
	})
	if err := c.record.check(final); err != nil {
		c.failf("%v", err)
	} else if err := c.record.checkStamps(final, c.isLost); err != nil {
		c.failf("%v", err)
	} else if err := c.record.checkCatalogs(); err != nil {
		c.failf("%v", err)
	}
}

// isLost reports whether the replicas that have a device's last write refuse a stamp as uncertain.
func (c *simulation) isLost(device int, at topology.Stamp) bool {
	var newest *replica.Local
	for _, s := range c.servers() {
		if local := s.host.Lookup(deviceKey(device)); local != nil && (newest == nil || local.Closed() > newest.Closed()) {
			newest = local
		}
	}
	return newest != nil && newest.IsUncertain(at)
}

func (c *simulation) readEverything(s *server) (*operation, error) {
	op, snapshot, err := c.takeSnapshot(s)
	if err == nil {
		read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{everything()}}
		_, err = c.read(s, op, read, question{history: true, rows: true, page: deviceCount})
	}
	return op, err
}
