package sim

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The rules of sealing commands, and the census's judgement, are the product's own. Files are a model, whose copies never
// fail: package segments has a simulation of that. A replica keeps what it has sealed, to compare its files with.

type segmentFile struct {
	segment.File
	span     keys.Span
	readings [deviceCount][sensorCount][]reading
	// retired is by device, and like named it is as of the replica that is furthest on.
	retired        [deviceCount]bool
	named, deleted bool
	// holders is nil for an upload, which every node has.
	holders map[topology.NodeID]bool
}

func (c *simulation) fileOf(id segment.ID) *segmentFile {
	return c.files[binary.BigEndian.Uint32(id[len(id.Origin()):])]
}

// newFile returns one that no census sees until it has a deadline.
func (c *simulation) newFile(origin segment.Origin, span keys.Span) *segmentFile {
	file := &segmentFile{span: span}
	binary.BigEndian.PutUint32(file.ID[copy(file.ID[:], origin[:]):], uint32(len(c.files)))
	c.files = append(c.files, file)
	return file
}

// finishFile may block the calling client for longer than the file can be named for.
func (c *simulation) finishFile(file *segmentFile, now topology.Stamp) {
	file.Deadline = now + pick[topology.Stamp](c.world, 50, 300)
	c.clients.sleep(pick(c.world, 0, 0, 20*time.Millisecond, 400*time.Millisecond))
}

func (r *storedRange) noteNamed(entries []sealed.Entry) {
	c := r.store.server.cluster
	for _, e := range entries {
		file := c.fileOf(e.ID)
		deleted := file.deleted
		r.unlessLeftover(func() {
			if file.named {
				return
			}
			if file.named, c.report.Seals = true, c.report.Seals+1; deleted {
				c.failf("range %d names segment %s, which has been deleted", r.id, e.ID)
			}
		})
	}
}

func (r *storedRange) noteRetired(entries []sealed.Entry) {
	r.unlessLeftover(func() {
		for _, e := range entries {
			for _, device := range devicesIn(e.Span) {
				r.store.server.cluster.fileOf(e.ID).retired[device] = true
			}
		}
	})
}

func (r *storedRange) applySealing(encoded []byte) command.Result {
	c := r.store.server.cluster
	s, err := command.DecodeSealing(encoded)
	if err != nil {
		c.failf("a sealing command is damaged: %v", err)
	}
	next, status := s.Apply(r.sealed, r.last, r.span, []catalog.TableID{readingTable})
	if status != command.Done {
		return command.Result{Status: status}
	}
	r.sealed = next
	r.noteNamed(s.Added)
	r.noteRetired(s.Retired)
	for _, device := range devicesIn(s.Span) {
		for sensor := 0; sensor < sensorCount && s.Kind == command.Seal; sensor++ {
			r.contents[device].sealed[sensor] += len(r.unsealed(device, sensor, s.Stamp))
		}
	}
	r.checkSegments()
	r.checkAdoptions()
	r.checkBarred()
	return command.Result{}
}

func (r *storedRange) unsealed(device, sensor int, through topology.Stamp) []reading {
	rest := r.contents[device].sensors[sensor].recent[r.contents[device].sealed[sensor]:]
	if above := slices.IndexFunc(rest, func(r reading) bool { return r.stamp > through }); above >= 0 {
		return rest[:above]
	}
	return rest
}

// readingsIn returns what some entries have of a sensor, in order.
func (c *simulation) readingsIn(entries []sealed.Entry, device, sensor int) (all []reading) {
	for _, e := range entries {
		if e.Span.Contains(deviceKey(device)) {
			all = append(all, c.fileOf(e.ID).readings[device][sensor]...)
		}
	}
	slices.SortFunc(all, func(a, b reading) int { return int(a.time - b.time) })
	return all
}

// checkSegments demands that the files which the replica names have each reading that it has sealed, once.
func (r *storedRange) checkSegments() {
	if r.sealed == nil {
		return
	}
	c, live := r.store.server.cluster, r.sealed.Live(readingTable, r.span, nil)
	for _, device := range devicesIn(r.span) {
		for sensor, held := range r.contents[device].sensors {
			if got, want := c.readingsIn(live, device, sensor), held.recent[:r.contents[device].sealed[sensor]]; !slices.Equal(got, want) {
				r.failUnlessLeftover("node %d has sealed %d readings of device %d, and its segments have %d", r.store.server.node.id, len(want), device, len(got))
			}
		}
	}
}

func (c *simulation) startSealing() {
	c.keepDoing(20*time.Millisecond, func() {
		c.checkHolders()
		c.fetchFiles()
	})
	for range 2 {
		c.keepDoing(c.setup.length/40, func() { c.asLeader((*sealer).seal) })
		c.keepDoing(c.setup.length/20, func() { c.asLeader((*sealer).merge) })
		c.keepDoing(c.setup.length/20, c.takeCensus)
	}
}

// sealer works for a replica that has taken itself for the leader, however long ago.
type sealer struct {
	*simulation
	server *server
	data   *storedRange
}

func (c *simulation) sealers() (all []*sealer) {
	for _, s := range c.servers() {
		for _, local := range s.host.Overlapping(everything(), nil) {
			if data, _ := local.Data.(*storedRange); data != nil && local.Leader() == s.node.id {
				all = append(all, &sealer{c, s, data})
			}
		}
	}
	return all
}

func (c *simulation) asLeader(step func(*sealer)) {
	if all := c.sealers(); len(all) > 0 {
		step(pick(c.world, all...))
	}
}

// call runs work on the sealer's node, and reports whether that succeeded in time.
func (s *sealer) call(work func(done func(ok bool))) (succeeded bool) {
	ended := false
	s.server.Post(func() { work(func(ok bool) { ended, succeeded = true, ok }) })
	for limit := s.now + time.Second/2; !ended && s.now < limit; {
		s.clients.sleep(2 * time.Millisecond)
	}
	return succeeded
}

func (s *sealer) stamp() (stamp topology.Stamp, ok bool) {
	ok = s.call(func(done func(bool)) {
		s.server.scheduler().Go(func() {
			read, err := taskClock{s.server}.Read(context.Background())
			stamp = read.Stamp
			done(err == nil)
		})
	})
	return stamp, ok
}

func (s *sealer) propose(floor topology.Stamp, c command.Sealing) bool {
	return s.proposeFor(nil, floor, c)
}

func (s *sealer) proposeFor(voters *topology.Range, floor topology.Stamp, c command.Sealing) bool {
	return s.call(func(done func(bool)) {
		proposal := replica.Proposal{Range: s.data.id, Floor: floor, Command: c.Encode(nil), Span: c.Span, PlacedFor: voters}
		s.server.host.Propose(proposal, func(_ topology.Stamp, encoded []byte, err error) {
			result, _ := command.DecodeResult(encoded) // Only a failure leaves none.
			done(err == nil && result.Status == command.Done)
		})
	})
}

func (s *sealer) write(readingsOf func(device, sensor int) []reading) (_ []sealed.Entry, ok bool) {
	file := s.newFile(segment.Origin{}, s.data.span)
	for _, device := range devicesIn(file.span) {
		for sensor := range sensorCount {
			file.readings[device][sensor] = readingsOf(device, sensor)
		}
	}
	stamp, ok := s.stamp()
	s.finishFile(file, stamp)
	return []sealed.Entry{{File: file.File, Table: readingTable, Span: file.span}}, ok
}

func (s *sealer) seal() {
	if stamp, ok := s.stamp(); !ok || !s.propose(stamp, command.Sealing{Kind: command.Cut, Span: s.data.span}) {
		return
	}
	cut := s.data.sealed.Copy().Cut
	if added, ok := s.write(func(device, sensor int) []reading { return s.data.unsealed(device, sensor, cut.Stamp) }); ok && cut.Span == s.data.span {
		s.name(cut.Stamp, command.Sealing{Kind: command.Seal, Span: cut.Span, Stamp: cut.Stamp, Added: added})
	}
}

func (s *sealer) merge() {
	inputs := slices.DeleteFunc(s.data.sealed.Live(readingTable, s.data.span, nil), func(sealed.Entry) bool { return s.chance(0.3) })
	if len(inputs) == 0 {
		return
	}
	// With a file in the place of the lost one, giving it up must lose nothing.
	kind := command.Replace
	if len(inputs) == 1 {
		kind = command.GiveUp
	}
	if added, ok := s.write(func(device, sensor int) []reading { return s.readingsIn(inputs, device, sensor) }); ok {
		s.name(0, command.Sealing{Kind: kind, Span: s.data.span, Retired: inputs, Added: added})
	}
}

func (c *simulation) takeCensus() {
	leaders, report := c.sealers(), segments.Report{Node: 1}
	if len(leaders) == 0 {
		return
	}
	stamp, ok := pick(c.world, leaders...).stamp()
	if !ok {
		return
	}
	for _, s := range leaders {
		if s.propose(stamp, command.Sealing{Kind: command.Replace, Span: s.data.span, Stamp: math.MaxUint64}) && !s.data.retired {
			report.Spans = append(report.Spans, s.data.span)
			for _, e := range s.data.sealed.Copy().Entries {
				report.Named = append(report.Named, e.File)
			}
		}
	}
	for _, file := range c.files {
		if !file.deleted && file.Deadline != 0 {
			report.Copies = append(report.Copies, segments.Copy{Copy: segment.Copy{File: file.File}, Span: file.span})
		}
	}
	for _, id := range segments.Judge(stamp, nil, nil, []segments.Report{report}, segments.Backups{}).Orders[report.Node].Unnamed {
		c.deleteFile(c.fileOf(id), stamp)
	}
}

// deleteFile is judged once all that replicas have done before it has been noted.
func (c *simulation) deleteFile(file *segmentFile, census topology.Stamp) {
	file.deleted, c.report.Deletions = true, c.report.Deletions+1
	c.after(0, func() {
		if file.named && slices.ContainsFunc(devicesIn(file.span), func(device int) bool { return !file.retired[device] }) {
			c.failf("a census at %d deletes segment %s, which a range names", census, file.ID)
		}
	})
}
