package gather

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/clock"
	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/storage/command"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// maxCommandsInFlight bounds the commands that one write has sent and counts on.
	maxCommandsInFlight = 32
	// overloadLimit is how long a write keeps trying a range that says it is overloaded.
	overloadLimit = 250 * time.Millisecond
	// repeatedHold is how long a command that is sent again is held at least. The others that its leader had come again within that.
	repeatedHold = deadline.MaxPause + 50*time.Millisecond
)

// Commands is what one write has to get logged, range by range.
type Commands interface {
	// First returns the lowest key at or above from that has work, or keys.Max.
	First(from keys.Key) keys.Key
	// Encode appends the command for the leading part of within, which starts at a
	// key that first returned and lies in one range. The command has all the work
	// of covered, which starts where within does, and count readings or rows.
	Encode(dst []byte, within keys.Span) (encoded []byte, covered keys.Span, count int)
	// Applied takes the result of the command for covered, at most once for each
	// key unless the Write repeats it.
	// An error ends the write.
	Applied(covered keys.Span, result *command.Result, stamp topology.Stamp) error
}

// Write gets commands logged by their ranges' leaders. It repeats a command, or
// cuts it anew, until it has a result from a range that holds all its keys.
type Write struct {
	fetch
	Commands Commands
	Floor    topology.Stamp
	// Urgent commands do not wait for their range's next beat. Nobody waits for Interim ones to be visible.
	Urgent, Interim bool
	// Large writes wait for a leader that is only slow, and bulk ones also wait
	// out an overload.
	Large, Bulk bool
	// Whole means that the commands cannot be cut, so the write ends with
	// ErrSeveralRanges unless one range holds them.
	Whole bool
	// Repeats means that a command which is Unfinished is sent again, whatever other ranges do.
	Repeats bool
	// KeepsPlace means that the commands take places in their rows' queues.
	KeepsPlace bool
	// Hold is how long the leaders keep the commands, from the start of the job, so as to put them in order with others.
	Hold time.Duration
	// Patient is as in protocol.WriteRequest.
	Patient bool
	// Forwarded means that the write is another node's, which took its keys to lie in one range of Generation.
	Forwarded  bool
	Generation uint64

	// Highest is the highest stamp of the commands that were applied.
	Highest topology.Stamp
	// Doubtful means that some command may be applied, now or later, unseen.
	Doubtful bool
	// LastResult is that of the last command that was applied, as it came.
	LastResult []byte

	// heldUntil is when Hold ends.
	heldUntil time.Duration
	// timedOut is when a leader last took a command and could not say what became of it.
	timedOut time.Duration
	// handedBack is when a leader last returned a command that it had held for long, because
	// it no longer leads those keys, or was heard while it had long kept an offer.
	handedBack time.Duration
	// reason is the last one that a leader gave for a refusal.
	reason *sqlstate.Error
	// noRoom is a refusal for want of disk or memory. It ends the write once the commands under way
	// are answered, since the client can be told that nothing was written only if all were refused.
	noRoom *sqlstate.Error
}

// ErrSeveralRanges ends a whole write whose keys no one range holds.
var ErrSeveralRanges = errors.New("the rows lie in several ranges")

// Write gets the commands for the keys of span applied.
func (g *Gatherer) Write(ctx context.Context, chooser choose.Chooser, j *Write, span keys.Span) error {
	j.reset(g, chooser, []keys.Span{span}, false, j.Forwarded)
	j.request.Offers = j.Large && g.config.NeedsRoom(math.MaxInt)
	if j.Hold > 0 {
		j.heldUntil = g.now() + j.Hold
	}
	err := j.run(ctx, j, waits.Commit)
	j.Doubtful = j.Doubtful || slices.ContainsFunc(j.calls, func(c *call) bool { return c.offer == nil })
	return err
}

func (j *Write) ask(_ context.Context, unasked tiling.SpanSet, now time.Duration) error {
	if j.noRoom != nil {
		if slices.ContainsFunc(j.calls, func(c *call) bool { return !c.stalled }) {
			return nil
		}
		return j.noRoom
	}
	inFlight := len(j.calls)
	for _, c := range j.calls {
		if c.offer != nil {
			j.watchOffer(c, now)
		} else if j.Large {
			j.watchSlow(c, now)
		}
		if c.stalled {
			inFlight--
		} else if !j.Large && now-j.releaseOf(c.sent) >= deadline.ElectionTime {
			// A leader may hold a command for longer than the request has left.
			j.noteTrouble(c.spans[0], j.releaseOf(c.sent))
		}
	}
	for _, span := range unasked {
		for inFlight < maxCommandsInFlight {
			idle := span.Intersect(keys.Span{End: j.Commands.First(span.Start)})
			j.tiling.Missing.Remove(idle)
			span.Start = max(span.Start, idle.End)
			if span.Empty() {
				break
			}
			j.at(now)
			within, entry := j.locate(span)
			if j.Whole && within.Span != span {
				return ErrSeveralRanges
			}
			choice := j.chooser.PickLeader(&j.request, span.Start, entry)
			j.runErrands()
			if choice.Node == 0 || !j.movesOn(now) && !j.afford(span.Start, entry.Range, now) {
				j.stuck(within.Span, now)
				span.Start = within.Span.End
				continue
			}
			span.Start = j.sendCommand(choice, within, entry.Range).End
			inFlight++
		}
	}
	if j.Hold > 0 {
		j.excuseHold(now)
	}
	return nil
}

// movesOn reports whether the write follows a leader that has lately held it, which needs no budget. All that
// one held must reach the next together, or those that waited for the budget would be late.
func (j *Write) movesOn(now time.Duration) bool {
	if j.refusedBusy || j.terms.Final {
		return false
	}
	heldAt := max(j.handedBack, j.timedOut)
	return j.Hold > 0 && now < j.heldUntil+repeatedHold || j.request.Offers && heldAt != 0 && now < heldAt+2*deadline.MaxPause
}

// locate returns the leading part of span that seems to lie in one range. A cut that is older than the
// sender's range may be gone, so another node's command goes whole to a leader, whose answer settles that.
func (j *Write) locate(span keys.Span) (protocol.Piece, directory.Entry) {
	within, entry := j.view.Locate(&j.request, span)
	if j.runErrands(); within.Span != span && within.Generation < j.Generation {
		within.Span = span
	}
	return within, entry
}

// watchSlow gathers the evidence that ends a large write's wait for a leader.
func (j *Write) watchSlow(c *call, now time.Duration) {
	key, since := c.spans[0].Start, c.sent
	if j.inTrouble() && j.trouble.Contains(key) {
		since = min(since, j.troubleSince)
	}
	if now-since >= deadline.ElectionTime {
		j.chooser.Watch(j.at(now), key, now-since, deadline.ElectionTime)
		j.runErrands()
	}
}

// watchOffer gathers the same evidence with few messages. A member that hears no majority says so unasked, by refusing the offer.
func (j *Write) watchOffer(c *call, now time.Duration) {
	if c.heard-c.sent >= deadline.ElectionTime {
		j.handedBack = max(j.handedBack, c.heard)
	}
	if now-c.sent >= deadline.ElectionTime {
		j.chooser.Watch(j.at(now), c.spans[0].Start, 0, calmProbeGap)
		j.runErrands()
	}
}

// excuseHold keeps the wait in a reorder window from counting as the cluster's, for as long as all is well with its ranges.
func (j *Write) excuseHold(now time.Duration) {
	silent := false
	for _, c := range j.calls {
		silent = j.chooser.Watch(j.at(now), c.spans[0].Start, 0, deadline.ElectionTime) || silent
	}
	j.runErrands()
	switch {
	case silent || j.reason != nil || j.request.CutOff:
		// It has been waiting in vain.
		j.deadline.NoteWait(j.excused)
		j.excusedUntil, j.excused = 0, 0
	case j.nextRound != 0:
		j.excusedUntil = 0
	default:
		j.excusedUntil = j.heldUntil
	}
}

// releaseOf returns when a leader stops holding a command that is sent at some time.
func (j *Write) releaseOf(sent time.Duration) time.Duration {
	return max(j.heldUntil, sent+min(j.Hold, repeatedHold))
}

func (j *Write) sendCommand(choice choose.Choice, within protocol.Piece, described *topology.Range) keys.Span {
	buffer := j.config.Sender.TakeBuffer()
	encoded, covered, count := j.Commands.Encode(*buffer, within.Span)
	*buffer = encoded
	piece := protocol.Piece{Span: covered, Generation: within.Generation}
	c := &call{node: choice.Node, described: described, spans: []keys.Span{covered}, resumes: j.Large}
	request := j.requestFor(choice, piece, count)
	if choice.Node != j.view.Node && j.config.NeedsRoom(len(encoded)) {
		c.room = len(encoded)
	}
	if !j.mustOffer(c) {
		j.send(c, protocol.KindWrite, func(dst []byte) []byte { return j.appendCommand(dst, request, buffer) })
		return covered
	}
	// Its age and hold are as of its invitation.
	appendBody := func(dst []byte) []byte { return j.appendCommand(dst, j.requestFor(choice, piece, count), buffer) }
	c.offer, c.resumes = &offer{appendBody: appendBody, checkAt: j.now() + lossCheckInterval}, true
	j.send(c, protocol.KindOffer, (&protocol.Offer{WriteRequest: request, Bytes: len(encoded)}).Append)
	return covered
}

// mustOffer reports whether a call's node may have no room for its command, or may be dead.
func (j *Write) mustOffer(c *call) bool {
	if j.request.Offers && c.node != j.view.Node && j.view.Peers.Of(c.node).Down(j.now(), true) {
		return true
	}
	return c.room > 0 && !j.view.Peers.TakeCredit(c.node, c.room, j.now(), j.view.Large.Load())
}

// requestFor describes a command that is about to be sent or offered.
func (j *Write) requestFor(choice choose.Choice, piece protocol.Piece, count int) protocol.WriteRequest {
	request := protocol.WriteRequest{
		Piece: piece, Count: count, Floor: j.Floor, Urgent: j.Urgent, Patient: j.Patient, Interim: j.Interim, KeepsPlace: j.KeepsPlace, Large: j.Large, Bulk: j.Bulk,
	}
	if j.Hold > 0 {
		now := j.now()
		request.Hold = j.releaseOf(now) - now
	}
	if choice.Forward {
		request.Relay, request.Age, request.Long = true, j.deadline.AgeForRelay(), j.deadline.Long()
	}
	return request
}

// appendCommand ends the use of the command's buffer.
func (j *Write) appendCommand(dst []byte, request protocol.WriteRequest, command *[]byte) []byte {
	defer j.config.Sender.ReturnBuffer(command)
	return append(request.Append(dst), *command...)
}

func (j *Write) answer(answered *call, body []byte) error {
	var reply protocol.WriteReply
	var result command.Result
	err := reply.Decode(body)
	if err == nil && reply.Outcome == protocol.WriteApplied {
		result, err = command.DecodeResult(reply.Result)
	}
	if err != nil {
		j.Doubtful = true
		return err
	}
	if j.learn(reply.Hints); answered.room > 0 {
		j.view.Peers.NoteRoom(answered.node, reply.HasRoom, answered.room, answered.heard, j.view.Large.Load())
	}
	span := answered.spans[0]
	j.Doubtful = j.Doubtful || reply.Doubtful
	if j.terms.Final && reply.Reason != nil {
		j.view.Peers.Avoid(answered.node, answered.heard)
		j.asked.Add(span)
	}
	switch {
	case reply.Outcome == protocol.WriteUnknown || result.Status == command.Failed:
		j.Doubtful, j.timedOut = true, answered.heard
	case reply.Outcome == protocol.WriteRefused:
		j.reason = cmp.Or(j.noteRefusal(answered.node, span.Start, reply.Reason, reply.Absence), j.reason)
		if reply.Reason == nil {
			break
		}
		// These will outlast the request, wherever it is tried.
		switch reply.Reason.Code {
		case sqlstate.PastLimit, sqlstate.Conflict:
			return reply.Reason
		case pgerrcode.DiskFull, pgerrcode.OutOfMemory:
			j.noRoom = reply.Reason
			return nil
		default:
		}
	case result.Status == command.Invalid:
		j.Doubtful = true
		return sqlstate.Errorf(sqlstate.Internal, "a range could not make sense of a write; the log of node %d has the details", answered.node)
	case result.Status == command.OutOfSpan:
	default:
		j.Highest, j.reason = max(j.Highest, reply.Stamp), nil
		j.request.Tried.Remove(answered.node, span)
		if !j.accept(answered.spans) {
			j.Doubtful = true
			return nil
		}
		if j.Urgent && !j.Interim && !j.Forwarded {
			j.config.Expedite(reply.Stamp)
		}
		j.noteServed(answered)
		j.view.Range(answered.described).ProvenAt.Store(int64(answered.heard))
		if reply.Visible {
			j.config.Reached(clock.Reading{Stamp: reply.Stamp, Version: reply.Version})
		}
		if j.Repeats && result.Status == command.Unfinished {
			j.reopen(span)
		}
		j.LastResult = reply.Result
		return j.Commands.Applied(span, &result, reply.Stamp)
	}
	lookElsewhere := reply.Reason == nil || reply.Reason.Code == protocol.ErrCutOff.Code
	if reply.Outcome != protocol.WriteUnknown && lookElsewhere && answered.heard-answered.sent >= deadline.ElectionTime {
		j.handedBack = answered.heard
	}
	j.noteTrouble(span, min(j.releaseOf(answered.sent), answered.heard))
	if j.reachesPast(reply.Hints, span) || j.chooser.Detours(j.at(answered.heard), answered.node, reply.Hints) {
		j.request.Tried.Remove(answered.node, span)
	}
	return nil
}

// reachesPast reports whether hints show that span was cut by a split. Its leader
// then most likely leads the pieces, and is worth asking again at once.
func (j *Write) reachesPast(hints []protocol.Hint, span keys.Span) bool {
	within, _ := j.locate(span)
	return within.Span != span && slices.ContainsFunc(hints, func(h protocol.Hint) bool { return h.Described.Span.Contains(span.Start) })
}

func (j *Write) overdue(now time.Duration) bool {
	overloaded, working := j.overloaded(), j.callFor(j.trouble.Start) != nil
	limit := j.giveUpAt(now)
	// A leader that has lost its majority refuses at once, so one that takes commands is only slow.
	slow := working || (j.reason == nil && j.timedOut != 0 && now-j.timedOut < deadline.ElectionTime)
	// The time that it took is no evidence against its successor.
	slow = slow || (j.handedBack != 0 && now-j.handedBack < deadline.GiveUpAfter)
	// The pause before the next round, and an election on the same slow disks, may each outlast those signs.
	slow = slow || (max(j.timedOut, j.handedBack) != 0 && j.reason == nil && !j.outage)
	if _, lacks := j.chooser.LacksMajority(j.at(now), j.trouble.Start); j.outage && lacks {
		slow = false
	} else if j.Large && working {
		// It may wait for much longer than an old finding holds.
		j.outage = false
	}
	switch {
	case (j.Large && slow) || (j.Bulk && overloaded):
		limit = j.troubleSince + deadline.BulkLimit
	case j.Hold > 0 && !j.outage && !overloaded && !j.deadline.Long():
		// It has met its trouble late, and needs all that its deadline leaves to learn the cause.
		return false
	case working:
		limit += deadline.Grace
	case overloaded:
		limit = j.troubleSince + overloadLimit
	}
	return now >= limit
}

func (j *Write) overloaded() bool { return j.reason != nil && j.reason.Code == sqlstate.Overloaded }

func (j *Write) blame() error {
	if j.overloaded() || j.terms.Final && j.reason != nil {
		return j.reason
	}
	return j.unserved()
}
