package command

import (
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// guarded is the kind byte of a Write, Delete, Commit or Decide that has a Guard. Its own kind byte follows, and then that. It needs version.V8.
const guarded = 80

// DeletedFor is for how many stamps after a sensor's last deletion a request of no known age brings none of its readings back. That is about ten minutes.
const DeletedFor topology.Stamp = 600_000

// Guard keeps a command that was held up on its way from doing harm. The zero value is none.
type Guard struct {
	// Latest, unless it is 0, is the last stamp at which the command takes effect. After it a Write holds back
	// all its devices, a Delete, Reject, Unreject or Commit is Expired, and a Decide aborts a request that has no record.
	Latest topology.Stamp
	// Arrived, unless it is 0, is the cluster time at which a Write's request arrived, which may have been sent at any time before.
	// The Write then skips the readings that may be copies of deleted ones, if their sensor has had a deletion above the stamp After.
	Arrived int64
	After   topology.Stamp
}

// IsPast reports whether a command with some stamp comes too late.
func (g Guard) IsPast(stamp topology.Stamp) bool { return g.Latest != 0 && stamp > g.Latest }

// appendHead appends what comes before a command's body.
func (g Guard) appendHead(dst []byte, kind byte) []byte {
	if g == (Guard{}) {
		return append(dst, formatVersion, kind)
	}
	if dst = wire.AppendInt(wire.AppendUint(append(dst, formatVersion, guarded, kind), g.Latest), g.Arrived); g.Arrived != 0 {
		dst = wire.AppendUint(dst, g.After)
	}
	return dst
}

// readHead undoes appendHead for a command that KindOf has taken.
func readHead(command []byte) (kind byte, g Guard, body wire.Reader) {
	if body = wire.NewReader(command[2:]); command[1] != guarded {
		return command[1], g, body
	}
	if kind, g.Latest, g.Arrived = body.Byte(), topology.Stamp(body.Uint()), body.Int(); g.Arrived != 0 {
		g.After = topology.Stamp(body.Uint())
	}
	return kind, g, body
}

// guardedKind is KindOf for a command with a Guard.
func guardedKind(command []byte) (Kind, error) {
	if len(command) < 3 || command[2] == guarded {
		return 0, wire.ErrMalformed
	}
	kind, err := KindOf([]byte{formatVersion, command[2]})
	if err == nil && kind != Write && kind != Delete && kind != Commit && kind != Decide {
		err = wire.ErrMalformed
	}
	return kind, err
}
