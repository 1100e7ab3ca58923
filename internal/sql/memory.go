package sql

import (
	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

const (
	// maxWriteBytes bounds the memory that one transaction's unsaved changes take, and
	// maxNodeWriteBytes that of all a node's transactions.
	maxWriteBytes     = 512 << 20
	maxNodeWriteBytes = 2 * maxWriteBytes
	// writeBytesStep is the unit in which a transaction takes from the node's allowance.
	// Less than one is free, so small writes go on while large ones are refused.
	writeBytesStep = 256 << 10

	// readingBytes and rowBytes are what a reading and a changed row cost, besides values.
	readingBytes = 100
	rowBytes     = 200
	// stepBytes is what it costs to remember a statement, besides its arguments.
	stepBytes = 1000
)

// charge counts memory that the transaction holds until it ends.
func (s *Session) charge(bytes int) error {
	t := &s.transaction
	steps := (t.heldBytes+bytes)/writeBytesStep - t.heldBytes/writeBytesStep
	if t.heldBytes += bytes; steps == 0 {
		return nil
	}
	total := s.engine.writeSteps.Add(int64(steps))
	switch {
	case t.heldBytes > maxWriteBytes:
		err := sqlstate.Errorf(sqlstate.PastLimit, "a transaction's changes can take at most %d MiB of memory", maxWriteBytes>>20)
		err.Hint = "Commit in smaller parts. Outside a transaction block, a load of readings can be of any size."
		return err
	case total > maxNodeWriteBytes/writeBytesStep:
		return sqlstate.Errorf(sqlstate.Overloaded, "the node holds too many unsaved changes; try again")
	}
	return nil
}

// endTransaction lets go of all that the transaction holds.
func (s *Session) endTransaction() {
	t := &s.transaction
	if t.heldBytes >= writeBytesStep {
		s.engine.writeSteps.Add(-int64(t.heldBytes / writeBytesStep))
	}
	t.closeCursors(everyCursor)
	*t = transaction{}
}

func footprint(row []types.Value) (size int) {
	for _, value := range row {
		size += value.Footprint()
	}
	return size
}
