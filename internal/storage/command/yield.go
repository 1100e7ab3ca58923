package command

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// Yields reports whether readers may pass a command that is late. After restarts such a command may keep a stamp
// below reads that missed it. So that stamp must not leave its range, as that of a ready or committed record does, and a command
// that compares it with a snapshot must be known to ReliesOn. A new kind is safe without being listed here.
func Yields(command []byte) bool {
	kind, err := KindOf(command)
	if err != nil {
		return false
	}
	switch kind {
	case Append, Write, Reject, Stage, Commit, Insert, Prepare, Resolve, Release:
		return true
	case Decide:
		_, _, in := readHead(command)
		ReadRequest(&in)
		outcome := ReadDecision(&in).Outcome
		return outcome != Ready && outcome != Committed
	}
	return false
}

// ReliesOn reports whether a command takes what is stamped up to some snapshot for what was read there, and lost holds for that snapshot.
func ReliesOn(command []byte, lost func(topology.Stamp) bool) bool {
	switch kind, _ := KindOf(command); kind {
	case Commit, Prepare:
		// A mutation that has its old values is checked by those. Its Seen is the stamp of a stored row, which no retry would change.
		change, err := DecodeChange(command)
		return err == nil && slices.ContainsFunc(change.Mutations, func(m backend.Mutation) bool { return len(m.Old) == 0 && lost(m.Seen) })
	case Write:
		var envelope Envelope
		return envelope.Reset(command) == nil && envelope.Checked > Unchecked && lost(envelope.Checked)
	case Delete:
		deletion, err := DecodeDeletion(command)
		return err == nil && deletion.Checked != 0 && lost(deletion.Checked)
	case Stage:
		staging, err := DecodeStaging(command)
		return err == nil && ReliesOn(staging.Write, lost)
	}
	return false
}
