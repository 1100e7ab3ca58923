// Package command defines what the log of a data range carries, and what applying
// it answers.
//
// A command writes or corrects readings, seals them, or is a Change to rows. The encodings are
// stored in Raft logs, and docs/internals/formats/commands.md specifies them. The package
// holds no state, and any goroutine may call it.
package command

import (
	"fmt"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// formatVersion is the first byte of every command.
const formatVersion = 1

// Kind says what a command does. The numbers are part of the stored format.
type Kind uint8

// The first kinds of command. All but Append, Write, Delete, Reject, Stage, Reveal and Reclaim are a Change.
const (
	// Append adds each reading that is newer than its sensor's newest.
	Append Kind = iota + 1
	// Commit applies Mutations, all or none, and records the request as committed.
	Commit
	// Insert is only in the logs of release 0.1.0. It adds the rows of Mutations that do not exist, and skips the others.
	Insert
	// Prepare checks Mutations as Commit does, and leaves them as intents.
	Prepare
	// Decide changes a request's record, as Decision.After says. Unless that is pending,
	// it resolves the range's own intents.
	Decide
	// Resolve applies a Decision to a request's intents in Span, and to its record if that is pending.
	Resolve
	// Release drops the record of a request that committed intents. Its stamp must be
	// at or above those of the Resolves that removed all the request's intents.
	Release
	// DropTable deletes the range's data of Table, and ignores later writes to it.
	DropTable
	// ForgetSensors frees Table's sensors in Span whose readings are all older than Before,
	// which no snapshot's cutoff may be below. Table 0 stands for all.
	ForgetSensors
	// Write is an Append in an Envelope.
	Write
	// Delete adds the tombstones of a Deletion.
	Delete
	// Reject adds the rows of some rejected readings, except those that exist or have been deleted
	// since their request arrived. It may add some and be Blocked.
	Reject
	// ForgetRejected is ForgetSensors for the rejected readings that arrived before Before.
	ForgetRejected
	// Stage keeps a Write of one device for StageLifetime, and does not apply it.
	Stage
	// Reveal applies all of a request's staged Writes in order, or none.
	Reveal
	// Reclaim frees what deletions have left of the sensors of a Reclamation.
	Reclaim
	// Fence is only in the logs of release 0.3.0. It blocks other requests' writes to Table in the ranges of Span,
	// until the request is resolved or past its deadline.
	Fence
)

// Barrier makes the ranges of Span refuse each Commit and Prepare whose Catalog is below its own. It does
// so even if it is Blocked, by an intent on a row of one of its Tables.
const Barrier Kind = 20

// wholeWrite is the kind byte of a Write whose Terms say Whole.
const wholeWrite = 0x80 | byte(Write)

// shortAppend is the kind byte of an Append whose runs say only what is new. Releases up to 0.3.0 wrote none.
const shortAppend = 0x80 | byte(Append)

// fixedAppend is that of an Append whose readings all take the same room. It needs version.V7.
const fixedAppend = 70

// overwrite is that of a whole Write that has Replaced for one table, and correction that of one whose Terms say any more.
// checkedDelete is that of a Delete with a Checked, and notingWrite that of a whole Write with Notes. The last three need version.V6.
const overwrite, correction, checkedDelete, notingWrite = 29, 60, 61, 62

// heedingWrite is that of a Write with Notes and Statuses. It needs version.V8.
const heedingWrite = 114

// heedingBackfill is that of a correction with Statuses and Partners. It needs version.V8.
const heedingBackfill = 81

// Unreject deletes the rows of the rejected readings that it lists as a Reject does, unless they have changed after Since or are locked.
const Unreject Kind = 30

// KindOf returns the kind of an encoded command.
func KindOf(command []byte) (Kind, error) {
	if len(command) < 2 {
		return 0, wire.ErrMalformed
	}
	if command[0] != formatVersion {
		return 0, fmt.Errorf("storage command has format %d, and this program knows only %d", command[0], formatVersion)
	}
	switch command[1] {
	case wholeWrite, shortAppend:
		return Kind(command[1] &^ 0x80), nil
	case fixedAppend:
		return Append, nil
	case overwrite, correction, notingWrite, heedingWrite, heedingBackfill:
		return Write, nil
	case checkedDelete:
		return Delete, nil
	case guarded:
		return guardedKind(command)
	}
	kind := Kind(command[1])
	if (kind < Append || kind > Fence) && kind != Barrier && kind != Archive && kind != GiveUp && kind != Adopt && kind != Bar && kind != Withdraw && kind != Redact && kind != Evict && kind != Unreject && !kind.SwitchesLogging() && (kind < Cut || kind > Flatten) {
		return 0, fmt.Errorf("storage command of unknown kind %d", kind)
	}
	return kind, nil
}

// Status is how a command ended.
type Status uint8

// The statuses. Only Done and Unfinished change anything, except as a Kind says.
const (
	// Done means that the command took effect, now or at an earlier attempt.
	Done Status = iota
	// OutOfSpan means that the command touches a key that the range does not hold.
	OutOfSpan
	// Conflicted means that rows were not as their mutations expected.
	Conflicted
	// Blocked means that another request has an intent on one of the rows.
	Blocked
	// Decided answers a Commit or Prepare whose request has a record in this range
	// already. A repeated Commit that succeeded is Done instead.
	Decided
	// Expired means that the request's deadline has passed and it has no record. Its
	// intents will never commit. Whether an earlier Commit took effect is unknown. It also
	// answers a Reject that has outlived RejectLifetime, and a Reveal that lacks a Write.
	Expired
	// Failed means that this replica's storage is damaged, so it does not know the
	// outcome that other replicas reached; or that a Change names a key that is no device.
	Failed
	// Unfinished means that a Resolve reached its Limit, and that the range has more intents; or that
	// a Reveal has not added all its readings.
	Unfinished
	// Invalid means that the command, or data that it met, could not be decoded. That is a bug, and
	// the same on every replica. What came before that point has taken effect.
	Invalid
	// Held means that a Reveal has added nothing, because one of its Writes would hold the device back.
	Held
	// Overtaken is Held for readings that a deletion after Since may have been of. No later round can add them.
	Overtaken
	// Queued is a leader's answer to a Commit or Prepare that it has not logged, because senior commits wait for one of the rows.
	Queued
	// Outdated answers a Commit or Prepare whose Catalog is below that of a Barrier.
	Outdated
)

// Result is what applying a command answers.
type Result struct {
	Status Status
	// Skipped holds the positions of the readings that an Append did not add, or of
	// the rows that an Insert did not, in rising order.
	Skipped []int
	// Refused holds those of the readings that were taken out before the command was logged.
	Refused []int
	// Held holds those of all the readings of the devices that a whole Write has left alone. They are not in Skipped.
	// For a Delete, it holds those of such devices' sensors.
	Held []int
	// Overtaken says of some of those what the Status of that name does.
	Overtaken bool
	// Conflicts goes with Conflicted.
	Conflicts []backend.Conflict
	// Blocker goes with Blocked.
	Blocker Request
	// Ahead goes with Queued, and is how many seniors there are.
	Ahead int
	// Decision is the request's record, after a Commit or Decide and with Decided.
	Decision Decision
}

// Encode returns the encoding of r.
func (r *Result) Encode() []byte {
	out := []byte{byte(r.Status)}
	switch r.Status {
	case Done, Decided:
		if len(r.Skipped)+len(r.Refused)+len(r.Held) == 0 && r.Decision.Outcome == Undecided {
			break
		}
		out = appendPositions(appendPositions(r.Decision.Append(out), r.Skipped), r.Refused)
		if len(r.Held) > 0 {
			out = wire.AppendBool(appendPositions(out, r.Held), r.Overtaken)
		}
	case Conflicted:
		out = wire.AppendUint(out, len(r.Conflicts))
		for _, conflict := range r.Conflicts {
			out = appendRow(wire.AppendUint(out, conflict.Mutation), conflict.Newest)
			out = wire.AppendBool(wire.AppendUint(out, conflict.Stamp), conflict.Moved)
		}
	case Blocked:
		out = r.Blocker.Append(out)
	case Queued:
		out = wire.AppendUint(out, r.Ahead)
	}
	return out
}

// DecodeResult reads what Result.Encode wrote.
func DecodeResult(data []byte) (Result, error) {
	in := wire.NewReader(data)
	r := Result{Status: Status(in.Byte())}
	switch r.Status {
	case Done, Decided:
		if in.Len() == 0 {
			break
		}
		r.Decision, r.Skipped, r.Refused = ReadDecision(&in), readPositions(&in), readPositions(&in)
		if in.Len() > 0 {
			r.Held, r.Overtaken = readPositions(&in), in.Bool()
		}
	case Conflicted:
		for range in.Count() {
			r.Conflicts = append(r.Conflicts, backend.Conflict{
				Mutation: int(in.Uint()), Newest: readRow(&in), Stamp: topology.Stamp(in.Uint()), Moved: in.Bool(),
			})
		}
	case Blocked:
		r.Blocker = ReadRequest(&in)
	case Queued:
		r.Ahead = int(in.Uint())
	case OutOfSpan, Expired, Failed, Unfinished, Invalid, Held, Overtaken, Outdated:
	default:
		in.Fail()
	}
	return r, in.Err()
}

func appendPositions(dst []byte, positions []int) []byte {
	dst = wire.AppendUint(dst, len(positions))
	for _, position := range positions {
		dst = wire.AppendUint(dst, position)
	}
	return dst
}

func readPositions(in *wire.Reader) (positions []int) {
	for range in.Count() {
		positions = append(positions, int(in.Uint()))
	}
	return positions
}

// IntentError means that a read met intents, stamped at or below its own stamp, of
// requests whose decisions it was not given.
type IntentError struct {
	Requests []Request
}

func (*IntentError) Error() string { return "a row has an unresolved change" }

func appendRow(dst []byte, row []types.Value) []byte {
	if row == nil {
		return wire.AppendBool(dst, false)
	}
	return types.AppendRow(wire.AppendBool(dst, true), row)
}

func readRow(in *wire.Reader) []types.Value {
	if !in.Bool() {
		return nil
	}
	return types.ReadRow(in, []types.Value{})
}
