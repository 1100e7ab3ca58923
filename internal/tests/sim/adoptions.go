package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// backedUpFile is one that a restore has ranges adopt for restoredTable. Each try may upload it again, under a new id.
type backedUpFile struct {
	origin segment.Origin
	// adoptedAt is by device, and 0 until some replica has adopted the file.
	adoptedAt [deviceCount]topology.Stamp
}

// restoreFile tries until it is acknowledged. What the earlier tries leave in flight must change nothing.
func (c *simulation) restoreFile() {
	source, first := new(backedUpFile), 1+c.random.IntN(deviceCount-1)
	span := keys.Span{Start: deviceKey(first), End: deviceKey(first + c.random.IntN(deviceCount-first)).Next()}
	c.backedUp = append(c.backedUp, source)
	binary.BigEndian.PutUint32(source.origin[:], uint32(len(c.backedUp)))
	for upload := c.newFile(source.origin, span); !c.windingDown; {
		err := c.adopt(upload)
		c.logf("segment %s is adopted for %s: %v", upload.ID, span, err)
		if c.judge(err) == acknowledged {
			for _, device := range devicesIn(span) {
				if source.adoptedAt[device] == 0 {
					c.failf("segment %s was acknowledged, and no range has adopted it for device %d", upload.ID, device)
				}
			}
			c.report.Adoptions++
			return
		}
		if c.clients.sleep(10 * time.Millisecond); c.chance(0.5) {
			upload = c.newFile(source.origin, span)
		}
	}
}

func (c *simulation) adopt(upload *segmentFile) error {
	_, snapshot, err := c.takeSnapshot(c.anyServer())
	if err != nil {
		return err
	}
	if upload.Deadline == 0 {
		c.finishFile(upload, snapshot.Stamp+pick[topology.Stamp](c.world, 0, 3000, 3000))
	}
	step := &command.Adoption{Table: restoredTable, Deadline: snapshot.Stamp + 1000, Entries: []sealed.Entry{{File: upload.File, Span: upload.span}}}
	return c.call(c.anyServer(), func(ctx context.Context, r *router.Router) error { return r.Adopt(ctx, snapshot.Stamp, step) })
}

func (r *storedRange) applyAdoption(encoded []byte) command.Result {
	c := r.store.server.cluster
	a, err := command.DecodeAdoption(encoded)
	if err != nil {
		c.failf("an adoption is damaged: %v", err)
	}
	next, status := a.Apply(r.sealed, r.last, r.span)
	if status != command.Done {
		return command.Result{Status: status}
	}
	r.sealed = next
	r.noteNamed(next.Live(restoredTable, r.span, nil))
	for _, e := range a.Entries {
		source := c.backedUp[binary.BigEndian.Uint32(e.ID[:])-1]
		for _, device := range devicesIn(e.Span) {
			r.noteFirst(&source.adoptedAt[device])
		}
	}
	r.checkAdoptions()
	return command.Result{}
}

// noteFirst sets a stamp to that of the replica's last command, unless another replica has set it.
func (r *storedRange) noteFirst(stamp *topology.Stamp) {
	last := r.last
	r.unlessLeftover(func() { *stamp = cmp.Or(*stamp, last) })
}

// checkAdoptions demands that the replica names one upload of each file that was adopted before its last command, and never two.
func (r *storedRange) checkAdoptions() {
	for _, device := range devicesIn(r.span) {
		named := map[segment.Origin]int{}
		for _, e := range r.sealed.Live(restoredTable, keys.Point(deviceKey(device)), nil) {
			named[e.ID.Origin()]++
		}
		for _, source := range r.store.server.cluster.backedUp {
			if at, count := source.adoptedAt[device], named[source.origin]; count > 1 || count == 0 && at != 0 && at < r.last {
				r.failUnlessLeftover("node %d names %d uploads of file %x for device %d", r.store.server.node.id, count, source.origin, device)
			}
		}
	}
}
