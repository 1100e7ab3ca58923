package feed

import (
	"context"
	"errors"
	"math"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A backup needs all the changes between two stamps, and in no order. So it reads them as they are stored, device by device.
// Each log is then sought once however long the backlog is, a page can end within a commit, and ranges are read side by side.

// sweepFragment is to a sweep what fragment is to a feed's reader. It needs cluster version 8.
var sweepFragment = []byte{0, 2}

// Each replica gives about so much to a sweep's first read, which asks all of them, and to a later one.
const firstSweepBytes, sweepBytes = 512 << 10, 2 << 20

// Remainder is what a sweep has yet to read of a span. Of the span's first device, that is the changes from a stamp and a key on.
// The zero Remainder is all of a feed.
type Remainder struct {
	Span  keys.Span
	Stamp topology.Stamp
	Key   string
}

func (r Remainder) start() place { return place{r.Stamp, r.Span.Start, r.Key} }

// Swept is a page of a sweep.
type Swept struct {
	Changes []scan.Change
	// Rest is disjoint. Each may be read at any later snapshot.
	Rest []Remainder
}

// Sweep returns some of a remainder's changes after the text of a position, and up to a stamp. It reports false if the position has ended.
func (f Feed) Sweep(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, position string, through topology.Stamp, left Remainder) (page Swept, isGood bool, _ error) {
	after, isGood, err := f.parseIfGood(snapshot.Catalog, position)
	if !isGood {
		return Swept{}, false, err
	} else if snapshot.Stamp < through {
		return Swept{}, false, sqlstate.Errorf(sqlstate.Unavailable, "this node's snapshot is from before the changes that are asked for; try again")
	}
	spans, room := f.spans(), firstSweepBytes
	if left != (Remainder{}) {
		spans, room = []keys.Span{left.Span}, sweepBytes
	}
	args := sweep{f.Table.ID, after, through, left.start(), room}.append(nil)
	var doubted doubts
	_, err = reader.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: spans, Fragment: sweepFragment, Args: args, Heavy: true}, func(results []byte) error {
		in := wire.NewReader(results)
		for in.Len() > 0 && in.Err() == nil {
			end := keys.Key(in.Text())
			e := excerpt{byDevice: true, end: place{device: end}, room: math.MaxInt / 2, doubts: doubted}
			if err := e.merge(in.Bytes()); err != nil {
				return err
			}
			if page.Changes, doubted = append(page.Changes, e.changes...), e.doubts; e.end.device < end {
				page.Rest = append(page.Rest, Remainder{keys.Span{Start: e.end.device, End: end}, e.end.stamp, e.end.key})
			}
		}
		return in.Err()
	})
	return page, !doubted.touch(after), err
}

// sweep is a request to replicas.
type sweep struct {
	table   catalog.TableID
	after   Position
	through topology.Stamp
	from    place
	room    int
}

func (s sweep) append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, s.table), s.after.Stamp), s.after.ReadAt)
	return wire.AppendUint(s.from.append(wire.AppendUint(dst, s.through)), s.room)
}

func readSweep(in *wire.Reader) sweep {
	stamp := func() topology.Stamp { return topology.Stamp(in.Uint()) }
	return sweep{catalog.TableID(in.Uint()), Position{Stamp: stamp(), ReadAt: stamp()}, stamp(), readPlace(in), int(in.Uint())}
}

// executeSweep gives for each view the end of its span, and an excerpt. Those share the room.
func executeSweep(args []byte, views []scan.View, out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	s := readSweep(&in)
	if err := in.End(); err != nil {
		return nil, err
	}
	narrow(views, s.table)
	err := eachView(views, func(view scan.View) error {
		span := view.Span()
		e := excerpt{table: s.table, byDevice: true, from: place{device: span.Start}, end: place{device: span.End}, room: s.room, readAt: s.after.ReadAt}
		if span.Start == s.from.device {
			e.from = s.from
		}
		if s.room <= 0 {
			e.end = e.from
		} else if err := s.fill(&e, view); err != nil {
			return err
		}
		out, s.room = wire.AppendBytes(wire.AppendBytes(out, span.End), e.appendResult(nil)), s.room-e.bytes
		return nil
	})
	return out, err
}

var errFull = errors.New("the excerpt has no more room")

func (s sweep) fill(e *excerpt, view scan.View) error {
	end, first := e.end, scan.Change{Stamp: e.from.stamp, Device: e.from.device, Key: e.from.key}
	add := func(c scan.Change) bool { return c.Stamp <= s.through && e.add(c) }
	err := eachLog(view, func(log scan.ChangeBatch) error {
		if err := e.findDoubts(log); err != nil {
			return err
		}
		if err := log.ChangesFrom(s.table, s.after.Stamp, first, add); err != nil {
			return err
		}
		if e.bytes > e.room {
			e.trim()
		}
		if e.end != end {
			return errFull
		}
		return nil
	})
	if e.trim(); errors.Is(err, errFull) {
		return nil
	}
	return err
}
