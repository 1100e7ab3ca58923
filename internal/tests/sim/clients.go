package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// readingsPerWrite is how many readings a write gives each sensor of a device.
const readingsPerWrite = 2

// errLost is what a client sees when its node dies.
var errLost = errors.New("the connection was lost")

// arrival is a backend.Arrival by a process's timer.
type arrival struct {
	process      *process
	at           time.Duration
	disturbances int
}

func (a arrival) Age() time.Duration { return a.process.Now() - a.at }

// call runs body as a task of a server, and blocks the calling client until it ends.
func (c *simulation) call(s *server, body func(context.Context, *router.Router) error) error {
	err := errLost
	if s.dead {
		return err
	}
	c.clients.await(func(done func()) {
		s.callers = append(s.callers, done)
		s.scheduler().Go(func() {
			request := arrival{s.process, s.Now(), s.disturbances}
			var ctx context.Context = backend.WithArrival(context.Background(), request)
			if c.setup.tempos && c.chance(0.8) {
				ctx = wait.Patiently(ctx)
			}
			err = body(ctx, s.router)
			if age := request.Age(); s.timerRate == 1 && s.disturbances == request.disturbances && age > 2*time.Second && sqlstate.Is(err, sqlstate.Unavailable) {
				c.failf("node %d took %v to say: %v", s.node.id, age, err)
			}
			done()
		})
	})
	return err
}

// anyServer blocks the calling client until some node runs.
func (c *simulation) anyServer() *server {
	for len(c.servers()) == 0 {
		c.clients.sleep(50 * time.Millisecond)
	}
	return pick(c.world, c.servers()...)
}

// keepDoing starts a client that repeats step until the run winds down.
func (c *simulation) keepDoing(pause time.Duration, step func()) {
	c.busy++
	c.clients.Go(func() {
		for !c.windingDown {
			step()
			c.clients.sleep(c.between(0, 2*pause))
		}
		c.busy--
	})
}

// judge returns what an error says of a write, and fails the run for one that no
// client should see.
func (c *simulation) judge(err error) fate {
	switch {
	case err == nil:
		return acknowledged
	case errors.Is(err, errLost), sqlstate.Is(err, sqlstate.OutcomeUnknown):
		return doubtful
	}
	if backend.IsSnapshotLost(err) {
		c.report.LostReads++
	}
	expected := []sqlstate.Code{sqlstate.Unavailable, sqlstate.Overloaded, sqlstate.Conflict, sqlstate.SnapshotTooOld}
	if !slices.Contains(expected, sqlstate.From(err).Code) {
		c.failf("a client got an error that it cannot act on: %v", err)
	}
	return refused
}

func (c *simulation) conclude(op *operation, outcome fate) {
	op.fate = max(op.fate, outcome)
	if outcome == acknowledged && op.ended == 0 {
		op.ended = c.record.moment()
		c.report.Writes++
	}
}

// notePromises records how far any replica has closed a device.
func (c *simulation) notePromises(device int) {
	for _, s := range c.servers() {
		if s.host == nil {
			continue
		}
		if local := s.host.Lookup(deviceKey(device)); local != nil {
			c.promised[device] = max(c.promised[device], local.Closed())
		}
	}
}

// noteStamp records the stamp with which some replica applied a write. The first to
// apply readings must stamp them above all that readers could have been promised, or
// else the range must refuse those stamps from then on: see checkStamps.
func (r *storedRange) noteStamp(id int, stamp topology.Stamp) (first topology.Stamp) {
	c := r.store.server.cluster
	op := c.record.operations[id]
	if written := op.writes[0]; op.stamp == 0 && !written.isRow {
		c.notePromises(written.device)
		if stamp <= c.promised[written.device] {
			op.closedOver = c.promised[written.device]
			c.report.KeptStamps++
		}
	}
	if op.stamp != 0 && op.stamp != stamp {
		r.failUnlessLeftover("%v is applied with stamp %d too", op, stamp)
		return op.stamp
	}
	op.stamp = stamp
	return stamp
}

// gateway is the only client that writes readings for its devices.
type gateway struct {
	*simulation
	devices []int
	// saved is some request that was acknowledged.
	saved []backend.Reading
}

// newRequest begins one write for each of some devices.
func (c *simulation) newRequest(devices []int) (ops []*operation, readings []backend.Reading) {
	for _, device := range devices {
		op := c.record.begin(c.now, object{device: device})
		ops = append(ops, op)
		for _, sensor := range sensorNames() {
			for i := range readingsPerWrite {
				// Times rise with ids, and are even.
				time := int64(2 * (1 + op.id*readingsPerWrite + i))
				readings = append(readings, backend.Reading{Table: readingTable, Device: deviceKey(device), Sensor: sensor, Time: time, Value: float64(op.id)})
			}
		}
	}
	c.random.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
	return ops, readings
}

func (c *simulation) writeReadings(s *server, ops []*operation, readings []backend.Reading) (rejections []backend.Rejection, err error) {
	err = c.call(s, func(ctx context.Context, r *router.Router) (err error) {
		if share := c.setup.patientPosts; share > 0 && c.chance(share) {
			ctx = wait.Patiently(ctx)
		}
		rejections, err = r.WriteReadings(ctx, slices.Clone(readings), backend.WriteOptions{})
		return err
	})
	c.logf("writes %v through node %d: %v", ops, s.node.id, err)
	for _, op := range ops {
		c.conclude(op, c.judge(err))
	}
	return rejections, err
}

func (g *gateway) step() {
	if g.saved != nil && g.chance(0.1) {
		g.sendStale()
		return
	}
	first := g.random.IntN(len(g.devices))
	ops, readings := g.newRequest(g.devices[first : first+1+g.random.IntN(len(g.devices)-first)])
	for {
		rejections, err := g.writeReadings(g.anyServer(), ops, readings)
		if len(rejections) > 0 {
			g.failf("the new readings of %v were rejected: %v", ops, rejections)
		}
		if err == nil && (g.saved == nil || g.chance(0.2)) {
			g.saved = readings
		}
		if err == nil || g.windingDown || g.chance(0.4) {
			return
		}
	}
}

// sendStale sends a repeat, a conflicting reading and a late one.
func (g *gateway) sendStale() {
	repeat := pick(g.world, g.saved...)
	conflicting, late := repeat, repeat
	conflicting.Line, conflicting.Value = 1, -1
	late.Line, late.Time = 2, late.Time-1
	want := []backend.Rejection{{Line: 1, KeptIn: "rejected", Reason: backend.RejectedConflict}, {Line: 2, KeptIn: "rejected", Reason: backend.RejectedLate}}
	rejections, err := g.writeReadings(g.anyServer(), nil, []backend.Reading{repeat, conflicting, late})
	if g.judge(err) == acknowledged && !slices.Equal(rejections, want) {
		g.failf("stale readings of %s got the rejections %v", repeat.Device, rejections)
	}
}

// transact appends a new id to the rows of some devices, on the belief that they
// are as last seen. It returns Commit's error.
func (c *simulation) transact(s *server, devices ...int) error {
	return c.transactBy(s, devices, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
		if c.chance(0.5) {
			return r.Commit(ctx, mutations)
		}
		snapshot, err := r.Snapshot(ctx)
		if err != nil {
			return err
		}
		backend.TimesheetOf(ctx).Snapshot.Store(&snapshot)
		stamp, err := r.Save(ctx, mutations, backend.Author{Sender: stayingSender{}})
		if err != nil {
			return err
		}
		if err := r.AwaitVisible(ctx, stamp); err != nil {
			return sqlstate.Partly("the change is saved", err)
		}
		return nil
	})
}

// stayingSender never leaves. It gives the commands that decide its commits a guard.
type stayingSender struct{}

func (stayingSender) Gone() bool { return false }

func (c *simulation) transactBy(s *server, devices []int, commit func(context.Context, *router.Router, []backend.Mutation) error) error {
	var objects []object
	for _, device := range devices {
		objects = append(objects, object{device, true})
	}
	op := c.record.begin(c.now, objects...)
	var mutations []backend.Mutation
	for _, device := range devices {
		old := c.believed[device]
		mutations = append(mutations, backend.Mutation{Table: listTable, Device: deviceKey(device), Old: listRow(old), New: listRow(append(slices.Clip(old), op.id))})
	}
	err := c.call(s, func(ctx context.Context, r *router.Router) error {
		err := commit(ctx, r, mutations)
		if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
			conflict.GiveUp()
		}
		return err
	})
	c.logf("%v to %v through node %d: %v", op, objects, s.node.id, err)
	if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
		c.learnFromConflict(op, conflict)
		return err
	}
	c.conclude(op, c.judge(err))
	for i, device := range devices {
		if err == nil {
			c.believe(device, listOf(mutations[i].New))
		}
	}
	return err
}

func (c *simulation) believe(device int, row []int) {
	if len(row) > len(c.believed[device]) {
		c.believed[device] = row
	}
}

// learnFromConflict counts the newest row of a conflict as a read, once it is visible.
func (c *simulation) learnFromConflict(write *operation, lost *backend.ConflictError) {
	for _, conflict := range lost.Conflicts {
		c.believe(write.writes[conflict.Mutation].device, listOf(conflict.Newest))
	}
	if c.chance(0.5) || c.call(c.anyServer(), func(ctx context.Context, r *router.Router) error { return r.AwaitVisible(ctx, lost.Stamp) }) != nil {
		return
	}
	read, conflict := c.record.begin(write.at), lost.Conflicts[0]
	read.began, read.ended = write.began, c.record.moment()
	read.found = []observation{{object: write.writes[conflict.Mutation], ids: listOf(conflict.Newest)}}
}

func (c *simulation) transactAtRandom() {
	_ = c.transact(c.anyServer(), c.random.Perm(deviceCount)[:pick(c.world, 1, 1, 2, 2, 3, 5)]...)
}

// takeSnapshot begins a read. Whatever it finds later is fixed by the time that it
// has its snapshot, so that is where the operation ends.
func (c *simulation) takeSnapshot(s *server) (op *operation, snapshot backend.Snapshot, err error) {
	op = c.record.begin(c.now)
	err = c.call(s, func(ctx context.Context, r *router.Router) (err error) {
		snapshot, err = r.Snapshot(ctx)
		return err
	})
	op.stamp, op.catalog, op.ended = snapshot.Stamp, snapshot.Catalog, c.record.moment()
	return op, snapshot, err
}

// read adds what a query finds to an operation.
func (c *simulation) read(s *server, op *operation, read *backend.Read, asked question) (stats backend.ReadStats, err error) {
	read.Fragment = asked.encode()
	var answers []answer
	err = c.call(s, func(ctx context.Context, r *router.Router) (err error) {
		stats, err = r.Read(ctx, read, func(result []byte) (err error) {
			answers, err = readAnswers(result, answers)
			return err
		})
		return err
	})
	c.logf("%v of %v through node %d: %v", op, read.Spans, s.node.id, err)
	if errors.Is(err, backend.ErrWrongGuess) && answers == nil {
		return stats, err
	}
	if c.judge(err) != acknowledged {
		return stats, err
	}
	c.report.Reads++
	var want, got []int
	for _, span := range read.Spans {
		want = append(want, devicesIn(span)...)
	}
	for _, found := range answers {
		got = append(got, found.device)
		c.observe(op, found, asked)
	}
	if !read.Ordered {
		slices.Sort(got)
	}
	if !slices.Equal(got, want) {
		c.failf("%v of devices %v was answered for devices %v", op, want, got)
	}
	return stats, nil
}

func (c *simulation) observe(op *operation, found answer, asked question) {
	ids := slices.Compact(slices.Clone(found.sensors[0]))
	if !slices.Equal(found.sensors[0], found.sensors[1]) || (asked.history && len(found.sensors[0]) != readingsPerWrite*len(ids)) {
		c.failf("%v found part of a write to device %d: %v", op, found.device, found.sensors)
	}
	op.found = append(op.found, observation{object{device: found.device}, ids, !asked.history})
	if asked.rows {
		op.found = append(op.found, observation{object: object{found.device, true}, ids: found.row})
		c.believe(found.device, found.row)
	}
}

// readAtRandom runs one or two queries on one snapshot, sometimes long after taking it.
func (c *simulation) readAtRandom() {
	s := c.anyServer()
	if c.setup.hubs && c.chance(0.7) {
		reads := []*backend.Read{c.randomRead(), c.randomRead()}
		if guessed, _ := c.readOnAGuess(s, reads[:pick(c.world, 1, 2)]...); guessed {
			return
		}
	}
	op, snapshot, err := c.takeSnapshot(s)
	if c.judge(err) != acknowledged {
		return
	}
	for range pick(c.world, 1, 1, 1, 2) {
		if c.chance(0.1) {
			c.clients.sleep(c.between(0, 400*time.Millisecond))
			s = c.anyServer()
		}
		read := c.randomRead()
		read.Snapshot = snapshot
		_, _ = c.read(s, op, read, question{history: c.chance(0.5), rows: c.chance(0.7), page: pick[byte](c.world, 1, 3, deviceCount, deviceCount)})
	}
}

func (c *simulation) randomRead() *backend.Read {
	return &backend.Read{Spans: c.randomSpans(), Ordered: c.chance(0.2), Heavy: c.chance(0.2)}
}

// randomSpans returns spans whose bounds fall on, before and after the possible cuts.
func (c *simulation) randomSpans() (spans []keys.Span) {
	if c.chance(c.setup.wholeReads) {
		return []keys.Span{everything()}
	}
	for len(spans) == 0 {
		var bounds []keys.Key
		for range pick(c.world, 2, 2, 4) {
			bounds = append(bounds, c.randomBound())
		}
		slices.Sort(bounds)
		for pair := range slices.Chunk(bounds, 2) {
			if span := (keys.Span{Start: pair[0], End: pair[1]}); !span.Empty() {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

func (c *simulation) randomBound() keys.Key {
	key := deviceKey(c.random.IntN(deviceCount))
	if plant, line, _ := key.Names(); plant != "" && c.chance(0.2) {
		return keys.Prefix(plant, line).Start
	}
	return pick(c.world, key, key.Next())
}

func everything() keys.Span { return keys.Span{Start: keys.Min, End: keys.Max} }
