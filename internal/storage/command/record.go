package command

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// RequestLifetime is how long a request has to commit, which is about 30 s.
const RequestLifetime topology.Stamp = 30_000

// CommitID names one attempt to change rows. It is never reused.
type CommitID [12]byte

// RequestID names the part of a commit that one range records.
type RequestID [16]byte

// Part returns the id of the commit's nth request.
func (id CommitID) Part(n int) RequestID {
	return RequestID(binary.BigEndian.AppendUint32(id[:], uint32(n)))
}

// Commit returns the commit that a request is part of.
func (id RequestID) Commit() CommitID { return CommitID(id[:]) }

// Contender is what the attempts of one client's request have in common. Two requests may share it by chance, so only the order of commits may depend on it.
type Contender [4]byte

// Contender returns the start of the id.
func (id RequestID) Contender() Contender { return Contender(id[:]) }

// Request says who changes rows, and where the outcome is recorded.
type Request struct {
	ID RequestID
	// Anchor is the device whose range keeps the request's record.
	Anchor keys.Key
	// Deadline is the last stamp at which the request can commit. Its record is kept
	// at least that long, while it is pending, and until Release if it committed intents.
	Deadline topology.Stamp
}

// Rank is negative if r is senior to other, and 0 for attempts of the same rank.
func (r Request) Rank(other Request) int {
	own, others := r.ID.Contender(), other.ID.Contender()
	return cmp.Or(cmp.Compare(r.Deadline, other.Deadline), bytes.Compare(own[:], others[:]))
}

// Append appends the encoding of r to dst.
func (r Request) Append(dst []byte) []byte {
	return wire.AppendUint(wire.AppendBytes(append(dst, r.ID[:]...), r.Anchor), r.Deadline)
}

// ReadRequest reads what Request.Append wrote.
func ReadRequest(in *wire.Reader) Request {
	var r Request
	copy(r.ID[:], in.Take(len(r.ID)))
	r.Anchor, r.Deadline = keys.Key(in.Text()), topology.Stamp(in.Uint())
	return r
}

// Outcome is the fate of a request. The numbers are part of the stored format.
type Outcome uint8

// The outcomes. Only a commit of several requests, or with a prelude, has the pending ones, from Ready on.
const (
	Undecided Outcome = iota
	Committed
	Aborted
	// Ready means that the commit may take effect, at the record's stamp or above.
	Ready
	// Confirmed means that all the commit's requests were Ready, and that it takes effect at the record's
	// stamp once all are Confirmed. A verdict may put it off, or abort it, only if another is Disputed.
	Confirmed
	// Disputed is Ready that can no longer be Confirmed, so the commit needs a verdict.
	Disputed
)

// Pending reports whether the request's own range can no longer decide it alone.
func (o Outcome) Pending() bool { return o >= Ready }

// Final reports whether the outcome is known.
func (o Outcome) Final() bool { return o == Committed || o == Aborted }

// Decision is the record of a request.
type Decision struct {
	Outcome Outcome
	// Stamp is when a committed request's changes become visible, or as a pending Outcome says.
	Stamp topology.Stamp
}

// After returns what a record is after a Decide with the given proposal, whose entry has the given stamp.
func (d Decision) After(proposal Decision, stamp topology.Stamp) Decision {
	switch {
	case d.Outcome == Undecided && (proposal.Outcome == Committed || proposal.Outcome == Ready):
		return Decision{proposal.Outcome, stamp}
	case d.Outcome == Undecided:
		return Decision{Outcome: Aborted}
	case d.Outcome == Ready && proposal.Outcome == Confirmed:
		return proposal
	case d.Outcome == Ready && proposal.Outcome == Disputed:
		return Decision{Disputed, d.Stamp}
	}
	return d
}

// Expiry returns when the record of a request with intents expires, or 0 if that takes another command.
func (d Decision) Expiry(request Request) topology.Stamp {
	if d.Outcome == Aborted {
		return request.Deadline
	}
	return 0
}

// Append appends the encoding of d to dst.
func (d Decision) Append(dst []byte) []byte {
	return wire.AppendUint(append(dst, byte(d.Outcome)), d.Stamp)
}

// ReadDecision reads what Decision.Append wrote.
func ReadDecision(in *wire.Reader) Decision {
	return Decision{Outcome: Outcome(in.Byte()), Stamp: topology.Stamp(in.Uint())}
}
