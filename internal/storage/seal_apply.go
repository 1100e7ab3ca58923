package storage

import (
	"math"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A seal changes no answer. Readers take memory for the times after a sensor's last block that has left it, and the
// newest list of segments for the rest. A reader below the cut hides newer readings by a time limit, wherever they lie.
//
// A sensor's first seal takes all its history, from Pebble too, which then gives that up. So sealing is also the migration.

// applySealing carries out a command.Sealing.
func (a *appender) applySealing(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	c, err := command.DecodeSealing(encoded)
	if err != nil {
		return command.Result{}, err
	}
	r := a.r
	next, outcome := c.Apply(r.sealed, stamp, r.span, r.tables)
	if outcome != command.Done {
		return status(outcome), nil
	}
	r.unswept = r.unswept || c.Kind == command.Seal && !r.sealed.Covers(c.Span)
	if len(c.Sensors) > 0 {
		return a.applyFlatten(stamp, c, next)
	}
	for _, o := range c.Omitted {
		r.noteOmitted(o, stamp)
	}
	if c.Kind == command.GiveUp {
		a.dropSealed(c.Retired)
	}
	// Readers must find the segments before any block goes.
	r.sealed = next
	r.publish()
	if c.Kind == command.Seal {
		a.sealColumns(c.Span, c.Stamp)
	}
	if r.unswept && r.store.options.NeedsSave != nil {
		r.store.options.NeedsSave(r.id)
	}
	return status(command.Done), nil
}

// noteOmitted makes the views fail that would miss what is given up.
func (r *Range) noteOmitted(o command.Omission, stamp topology.Stamp) {
	if o.Before != math.MinInt64 {
		r.noteFreed(freeing{o.Table, o.Before, stamp})
		r.store.noteExpired(o.Table, o.Before)
	}
	if o.Deleted != 0 {
		r.noteFreed(freeing{o.Table, allTimes, o.Deleted})
		r.store.noteExpired(keyspace.LayerTable(o.Table), int64(o.Deleted))
	}
}

func (a *appender) sealColumns(span keys.Span, stamp topology.Stamp) {
	r := a.r
	defer a.archiver.Flush()
	r.memoryChange = r.store.nextChange()
	for _, e := range r.groups.Overlapping(span) {
		l := e.Current()
		among := l.Slots[l.Below(e.Line, span.Start):l.Below(e.Line, span.End)]
		for _, t := range l.Tables() {
			for i, column := range t.Columns {
				a.pacer.Step()
				before := column.Bytes()
				a.archiver.Point(r.sealed, e.Line, l, t.ID, t.Sensors[i])
				a.writer.Seal(column, among, stamp, r.horizon, &a.archiver)
				e.Bytes.Add(int64(column.Bytes() - before))
			}
		}
	}
}

// Sealed returns what the range knows of its segments. Any goroutine may call it.
func (r *Range) Sealed() *sealed.State { return r.published.Load().sealed }
