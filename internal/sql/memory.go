package sql

import (
	"unsafe"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// maxWriteBytes bounds the memory that one transaction's unsaved changes take.
	maxWriteBytes = 512 << 20

	// Planning a statement takes up to planningBytes for each byte of its shape, and parsing cannot yield.
	// From largeShapeBytes on, that is worth asking for first.
	planningBytes, largeShapeBytes = 400, 8 << 10
	// parsingBytes is what the parser takes, outside Go's heap and until it returns, for each byte of a text.
	parsingBytes = 8
	// largeTextBytes takes about a turn to scan.
	largeTextBytes = 128 << 10
	// preparedBytes is what a prepared statement keeps for each byte of its text.
	preparedBytes = 4

	// rowBytes is what a changed row costs, besides values.
	rowBytes = 200
	// A commit sorts, indexes and stores copies of its rows and readings, which share their texts. Each takes so much more
	// for a while. That is reserved past the first freeCopyBytes, which the collector's room holds.
	rowCopyBytes, readingCopyBytes, freeCopyBytes = 500, 150, 32 << 20
	// An upsert that finds its key taken holds metRowBytes more, and metValueBytes for each column: as the row is told, known and revised.
	metRowBytes, metValueBytes = 600, 4 * int(unsafe.Sizeof(types.Value{}))
	// stepBytes is what it costs to remember a statement, besides its arguments.
	stepBytes = 1000
)

// charge counts memory that the transaction holds until it ends.
func (s *Session) charge(bytes int) error {
	t := &s.transaction
	if bytes < 0 {
		// The changes that are given up take their share of the copies along.
		t.copyBytes += int(float64(t.copyBytes) * float64(bytes) / float64(t.heldBytes))
	}
	t.heldBytes, t.keepsText = t.heldBytes+bytes, true
	if t.heldBytes > maxWriteBytes {
		err := sqlstate.Errorf(sqlstate.PastLimit, "a transaction's changes can take at most %d MiB of memory", maxWriteBytes>>20)
		err.Hint = "Commit in smaller parts. Outside a transaction block, a load of readings can be of any size."
		return err
	}
	return s.changes.Resize(int64(t.heldBytes + max(t.copyBytes-freeCopyBytes, 0)))
}

// expectCopies has the next charge reserve what the commit will take besides.
func (s *Session) expectCopies(bytes int) { s.transaction.copyBytes += bytes }

// chargeRow is charge for one more row that the commit is to write, with so many bytes of keys and values.
func (s *Session) chargeRow(bytes int) error {
	s.expectCopies(rowCopyBytes)
	return s.charge(rowBytes + bytes)
}

// chargeFound counts a stored row that a change has met. The change's own cost covers a row of the usual size.
func (s *Session) chargeFound(row []types.Value) error {
	if extra := excessOf(row); extra > 0 {
		s.transaction.foundBytes += extra
		return s.charge(extra)
	}
	return nil
}

// refundFound gives back what chargeFound has counted for the last change, which has kept none of those rows.
func (s *Session) refundFound() error {
	t := &s.transaction
	if t.foundBytes == 0 {
		return nil
	}
	t.heldBytes, t.foundBytes = t.heldBytes-t.foundBytes, 0
	return s.charge(0)
}

// excessOf returns by how many bytes a row is larger than usual.
func excessOf(row []types.Value) int {
	const usualBytes = 1 << 10
	return max(types.RowFootprint(row)-usualBytes, 0)
}

// chargeText counts a text that has run, if changes from it are still to be saved: a literal keeps all of it in memory.
func (s *Session) chargeText() {
	t := &s.transaction
	if start := unsafe.StringData(t.text); t.keepsText && !t.keptTexts[start] {
		if t.keptTexts == nil {
			t.keptTexts = map[*byte]bool{}
		}
		t.keptTexts[start] = true
		// If there is no room, the next change is refused.
		_ = s.charge(len(t.text))
	}
	t.text, t.keepsText = "", false
}

// admitPlanning gets the memory and the core to parse or plan a text of any size. The caller
// pauses the session afterwards, and releases held once it has no more use for the plan.
func (s *Session) admitPlanning(source *parse.Statement, held *memory.Reservation) error {
	if held.Bytes() == 0 {
		*held = s.Reserve(memory.Statements)
	}
	if len(source.Shape) < largeShapeBytes || len(source.Shape) > parse.MaxShapeBytes || s.engine.cache.knows(source.Shape) {
		// Even this takes as long as several small queries.
		return s.task.Enter()
	}
	if err := held.Resize(int64(planningBytes * len(source.Shape))); err != nil {
		return err
	}
	return s.task.Claim()
}

// parseWithin parses a statement, and has held count the parser's copies of its text meanwhile.
func parseWithin(held *memory.Reservation, source *parse.Statement) (*pg.Node, error) {
	defer held.Shrink(held.Bytes())
	if err := held.Grow(parsingBytes * int64(len(source.Text))); err != nil {
		return nil, err
	}
	return source.Parse()
}

// endTransaction lets go of all that the transaction holds.
func (s *Session) endTransaction() {
	t := &s.transaction
	s.abandonPending(0)
	if s.advisory != nil {
		s.releaseAdvisory(0, func(lock *advisoryLock) { lock.inTransaction = false })
	}
	s.changes.Release()
	s.engine.growth.Leave(&s.growing)
	t.closeCursors(func(c *cursor) bool { return c.savepoints != outlivedTransaction })
	t.held.drop()
	*t = transaction{cursors: t.cursors, text: t.text}
	s.releaseUnused()
}
