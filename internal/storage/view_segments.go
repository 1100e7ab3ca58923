package storage

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// segmentCursor is a view's series.History. It reads the devices whose history is sealed, and leaves the others to the blockCursor.
type segmentCursor struct {
	*blockCursor
	// other is of the table that was read before. Roll-ups and further layers go to and fro between two.
	tableReader
	other tableReader
	parts []segment.Part
	sums  groupSums
	// summaries counts the last pieces that were such.
	summaries int

	// active says that the last Seek was of a sealed device. rest is what remains of the last piece.
	active, backward bool
	rest             segment.Piece
	encoder          block.Encoder
	encoded          block.Header
	payload          []byte
}

// tableReader is a reader that is at a column and a state.
type tableReader struct {
	reader segment.Reader
	column target
	sealed *sealed.State
	wide   bool
	// The reader has the parts that overlap covered.
	covered scan.Window
}

func (t *tableReader) release() {
	if t.sealed != nil {
		t.reader.Release()
		t.column, t.sealed = target{}, nil
	}
}

func (c *segmentCursor) release() {
	c.blockCursor = nil
	c.tableReader.release()
	c.other.release()
	c.sums.sheets.Release()
}

// start points the reader at a query of a slot, and reports whether that is sealed.
func (c *segmentCursor) start(slot series.Slot, q segment.Query) (isSealed bool, _ error) {
	v, names := c.view, c.layout.Names
	if v.source.successors.Load() == nil && v.source.Sealed() == nil {
		return false, nil
	}
	q.Device = c.line.Device(c.layout.NameOf(slot))
	state := v.sealedAt(q.Device)
	if !state.Holds(q.Device) {
		return false, nil
	}
	// What a newer state has given up was announced before it.
	if err := v.checkUnexpired(c.table); err != nil {
		return true, err
	}
	if c.column.table != c.table && c.sealed != nil {
		c.tableReader, c.other = c.other, c.tableReader
	}
	sameGroup := state == c.sealed && c.column.layout == c.layout && c.column.table == c.table
	switch wide, sameParts := v.reader.Wide(), sameGroup && c.covered.From <= q.Window.From && q.Window.To <= c.covered.To; {
	case sameParts && c.column == c.target && wide == c.wide:
	case sameParts && !wide && !c.wide:
		c.column = c.target
		c.reader.Turn(c.sensor)
	default:
		span := keys.Span{Start: c.line.Device(names[0]), End: c.line.Device(names[len(names)-1]).Next()}
		// Rounding to about three days lets the windows of the next queries fit too.
		const grain = 1<<38 - 1
		covered := scan.Window{From: q.Window.From &^ grain, To: q.Window.To | grain}
		if sameGroup {
			covered = scan.Window{From: min(covered.From, c.covered.From), To: max(covered.To, c.covered.To)}
		}
		c.parts, c.covered = state.Parts(c.table, span, covered, slices.Delete(c.parts, 0, len(c.parts))), covered
		c.sealed, c.column, c.wide = state, c.target, wide
		c.reader.Reset(v.store.segments(v.task), c.sensor, c.parts, wide)
	}
	c.reader.Seek(q)
	return true, nil
}

func (c *segmentCursor) nextPiece() (segment.Piece, error) {
	// A summary takes less time than a look at the clock.
	const summariesAtOnce = 32
	if c.summaries%summariesAtOnce == 0 {
		if err := c.view.task.Yield(); err != nil {
			return segment.Piece{}, err
		}
	}
	piece, err := c.reader.Next()
	if c.summaries++; piece.Summary == nil {
		c.summaries = 0
	}
	return piece, c.view.historyError(err)
}

// historyError is for what a read of segments has returned, which may be nil.
func (v *View) historyError(err error) error {
	if err == nil || isMalformed(err) {
		return err
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "some history of range %d cannot be read: %v", v.source.id, err)
}

// Seek implements series.History.
func (c *segmentCursor) Seek(slot series.Slot, window scan.Window, newest int64, backward bool) (err error) {
	q := segment.Query{Window: window, Backward: backward}
	c.backward, c.rest = backward, segment.Piece{}
	if c.active, err = c.start(slot, q); c.active {
		return err
	}
	if err := c.blockCursor.Seek(slot, window, newest, backward); err != nil {
		return err
	}
	// Pebble gives up blocks only after their seal. So its iterator has them, unless that has come meanwhile.
	c.active, err = c.start(slot, q)
	return err
}

// Next implements series.History. It makes blocks of about the size that memory has.
func (c *segmentCursor) Next() (_ block.Block, err error) {
	const blockReadings = 128
	if !c.active {
		return c.blockCursor.Next()
	}
	if c.rest.Done() {
		if c.rest, err = c.nextPiece(); c.rest.Done() {
			return block.Block{}, err
		}
	}
	times, values := c.rest.Times, c.rest.Values
	n := min(len(times), blockReadings)
	if left := len(times) - n; c.backward {
		c.rest.Times, c.rest.Values, times, values = times[:left], values[:left], times[left:], values[left:]
	} else {
		c.rest.Times, c.rest.Values, times, values = times[n:], values[n:], times[:n], values[:n]
	}
	c.encoded, c.payload = c.encoder.Encode(c.payload[:0], times, values)
	return c.encoded.In(c.payload), nil
}

// Rollups implements series.History.
func (c *segmentCursor) Rollups(slot series.Slot, window scan.Window, dst []scan.Summary) ([]scan.Summary, error) {
	if isSealed, err := c.start(slot, segment.Query{Window: window}); isSealed {
		return dst, err
	}
	more, err := c.blockCursor.Rollups(slot, window, dst)
	if isSealed, err := c.start(slot, segment.Query{Window: window}); isSealed {
		return dst, err
	}
	return more, err
}

// Pieces implements series.History.
func (c *segmentCursor) Pieces(slot series.Slot, window scan.Window, buckets scan.Buckets, need scan.Need, summary func(*scan.Summary), readings func([]int64, []float64)) (isSealed bool, err error) {
	if isSealed, err = c.start(slot, summaryQuery(window, buckets, need)); !isSealed || err != nil {
		return isSealed, err
	}
	return true, c.eachPiece(summary, readings)
}

func (c *segmentCursor) eachPiece(summary func(*scan.Summary), readings func([]int64, []float64)) error {
	for {
		switch piece, err := c.nextPiece(); {
		case piece.Done():
			return err
		case piece.Summary != nil:
			summary(piece.Summary)
		case len(piece.Cells) > 0:
			for i := range piece.Cells {
				summary(&piece.Cells[i])
			}
		default:
			readings(piece.Times, piece.Values)
		}
	}
}

// HasAllSealed implements series.History.
func (c *segmentCursor) HasAllSealed() bool {
	unfinalized := c.view.store.options.Unfinalized
	return unfinalized == nil || !unfinalized()
}

// Pass implements series.History.
func (c *segmentCursor) Pass(slot series.Slot, window scan.Window, pass scan.Pass) (isSealed, more bool, err error) {
	if isSealed, err = c.start(slot, segment.Query{Window: window, Backward: pass.Backward, Settles: pass.Settles}); !isSealed || err != nil {
		return isSealed, false, err
	}
	for {
		if piece, err := c.nextPiece(); piece.Done() || !pass.Visit(piece.Times, piece.Values) {
			return true, piece.Done(), err
		}
	}
}

func (s *Store) segments(task *cpu.Task) segment.Files {
	return segment.Files{Source: s.options.Segments, Cache: &s.segmentCache, Task: task}
}

// sealedFrom returns the state that goes with the view's columns from a key up to end, however they have changed since it was opened.
func (v *View) sealedFrom(key keys.Key) (_ *sealed.State, end keys.Key) {
	r := v.source
	for successors := r.successors.Load(); successors != nil; successors = r.successors.Load() {
		i := slices.IndexFunc(*successors, func(next *Range) bool { return next.span.Contains(key) })
		if i < 0 {
			break
		}
		r = (*successors)[i]
	}
	return v.sealedAsOpened(r.Sealed(), key, r.span.End)
}

func (v *View) sealedAt(device keys.Key) *sealed.State {
	state, _ := v.sealedFrom(device)
	return state
}
