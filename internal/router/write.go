package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/directory"
	"shoal/internal/keys"
	"shoal/internal/replica"
	"shoal/internal/sqlstate"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
)

const (
	// maxCommandsInFlight bounds the commands that one write has sent and counts on.
	maxCommandsInFlight = 32
	// overloadLimit is how long a write keeps trying a range that says it is overloaded.
	overloadLimit = 250 * time.Millisecond
	// patientLimit replaces giveUpAfter and overloadLimit for a large or a patient
	// write, unless the range is known to have no majority or nobody answers for it.
	patientLimit = 30 * time.Second
)

// commands is what one write has to get logged, range by range.
type commands interface {
	// first returns the lowest key at or above from that has work, or keys.Max.
	first(from keys.Key) keys.Key
	// encode appends the command for the leading part of within, which starts at a
	// key that first returned and lies in one range. The command has all the work
	// of covered, which starts where within does, and count readings or rows.
	encode(dst []byte, within keys.Span) (encoded []byte, covered keys.Span, count int)
	// applied takes the result of the command for covered, at most once for each
	// key. An error ends the write.
	applied(covered keys.Span, result *command.Result, stamp topology.Stamp) error
}

// writeJob gets commands logged by their ranges' leaders. It repeats a command, or
// cuts it anew, until it has a result from a range that holds all its keys.
type writeJob struct {
	errand
	commands commands
	floor    topology.Stamp
	// urgent commands do not wait for their range's next tick.
	urgent bool
	// large writes wait for a leader that is only slow, and patient ones also wait
	// out an overload.
	large, patient bool
	// whole means that the commands cannot be cut, so the write ends with
	// errSeveralRanges unless one range holds them.
	whole bool

	// highest is the highest stamp of the commands that were applied.
	highest topology.Stamp
	// doubtful means that some command may be applied, now or later, unseen.
	doubtful bool
	// timedOut is when a leader last took a command and could not say what became of it.
	timedOut time.Duration
	// handedBack is when a leader last returned a command that it had held for long, because
	// it no longer leads those keys.
	handedBack time.Duration
	// reason is the last one that a leader gave for a refusal.
	reason *sqlstate.Error
}

var errSeveralRanges = errors.New("the rows lie in several ranges")

// write runs the job over the keys of span.
func (j *writeJob) write(ctx context.Context, r *Router, span keys.Span) error {
	j.reset(r, []keys.Span{span}, false)
	// A command that is sent to a dead node leaves its outcome unknown.
	j.wary = true
	err := j.run(ctx, j)
	j.doubtful = j.doubtful || len(j.calls) > 0
	return err
}

func (j *writeJob) ask(_ context.Context, unasked spanSet) error {
	now := j.router.now()
	inFlight := len(j.calls)
	for _, c := range j.calls {
		if c.stalled {
			inFlight--
		} else if !j.large && now-c.sent >= electionTime {
			// A leader may hold a command for longer than the request has left.
			j.noteTrouble(c.spans[0], c.sent)
		}
	}
	for _, span := range unasked {
		for inFlight < maxCommandsInFlight {
			idle := span.Intersect(keys.Span{End: j.commands.first(span.Start)})
			j.tiling.missing.remove(idle)
			if span.Start = max(span.Start, idle.End); span.Empty() {
				break
			}
			within, entry := j.router.locate(span)
			if j.whole && within.span != span {
				return errSeveralRanges
			}
			node := j.chooseLeader(span.Start, entry, now)
			if node == 0 {
				j.stuck(within.span, now)
				span.Start = within.span.End
				continue
			}
			span.Start = j.sendCommand(node, within).End
			inFlight++
		}
	}
	return nil
}

// chooseLeader returns the likeliest leader that is left in this round, or 0. A
// member that is not the leader answers with the one that it knows.
func (j *writeJob) chooseLeader(key keys.Key, entry directory.Entry, now time.Duration) topology.NodeID {
	if entry.Range == nil {
		return 0
	}
	if leader := entry.Leader(); leader != 0 && j.mayAsk(leader, key, now) {
		return leader
	}
	for _, member := range entry.Range.Replicas {
		if j.mayAsk(member.Node, key, now) {
			return member.Node
		}
	}
	return 0
}

func (j *writeJob) sendCommand(node topology.NodeID, within piece) keys.Span {
	buffer := j.router.takeBuffer()
	defer j.router.returnBuffer(buffer)
	request := writeRequest{piece: within, floor: j.floor, urgent: j.urgent}
	*buffer, request.span, request.count = j.commands.encode(*buffer, within.span)
	j.send(&call{node: node, spans: []keys.Span{request.span}}, kindWrite, func(dst []byte) []byte {
		return append(request.append(dst), *buffer...)
	})
	return request.span
}

func (j *writeJob) answer(answered *call, body []byte) error {
	var reply writeReply
	var result command.Result
	err := reply.decode(body)
	if err == nil && reply.outcome == writeApplied {
		result, err = command.DecodeResult(reply.result)
	}
	if err != nil {
		j.doubtful = true
		return err
	}
	j.router.learn(reply.hints)
	span := answered.spans[0]
	switch {
	case reply.outcome == writeUnknown || result.Status == command.Failed:
		j.doubtful, j.timedOut = true, answered.heard
	case reply.outcome == writeRefused:
		if j.reason = cmp.Or(reply.reason, j.reason); reply.reason != nil && reply.reason.Code == sqlstate.PastLimit {
			return reply.reason
		}
	case result.Status == command.OutOfSpan:
	default:
		j.highest, j.reason = max(j.highest, reply.stamp), nil
		j.unpass(answered.node, span)
		if !j.accept(answered.spans) {
			j.doubtful = true
			return nil
		}
		return j.commands.applied(span, &result, reply.stamp)
	}
	if reply.outcome != writeUnknown && reply.reason == nil && answered.heard-answered.sent >= electionTime {
		j.handedBack = answered.heard
	}
	j.noteTrouble(span, answered.sent)
	if j.reachesPast(reply.hints, span) {
		j.unpass(answered.node, span)
	}
	return nil
}

// reachesPast reports whether hints show that span was cut by a split. Its leader
// then most likely leads the pieces, and is worth asking again at once.
func (j *writeJob) reachesPast(hints []hint, span keys.Span) bool {
	within, _ := j.router.locate(span)
	return within.span != span && slices.ContainsFunc(hints, func(h hint) bool { return h.described.Span.Contains(span.Start) })
}

func (j *writeJob) overdue(now time.Duration) bool {
	overloaded, working := j.overloaded(), j.callFor(j.trouble.Start) != nil
	limit := j.giveUpAt(now)
	// A leader that has lost its majority refuses at once, so one that takes commands is only slow.
	slow := working || (j.reason == nil && j.timedOut != 0 && now-j.timedOut < electionTime)
	// The time that it took is no evidence against its successor.
	slow = slow || (j.handedBack != 0 && now-j.handedBack < giveUpAfter)
	switch {
	case (j.large && slow) || (j.patient && overloaded):
		limit = j.troubleSince + patientLimit
	case working:
		limit += lastWord
	case overloaded:
		limit = j.troubleSince + overloadLimit
	}
	return now >= limit
}

func (j *writeJob) overloaded() bool { return j.reason != nil && j.reason.Code == sqlstate.Overloaded }

func (j *writeJob) blame() error {
	if j.overloaded() {
		return j.reason
	}
	return j.unserved()
}

// unknown turns the error that ended a write into one that does not deny its effect.
func unknown(what string, cause error) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s: %v", what, cause)
}

// startWrite takes a command from the network, and proposes it.
func (r *Router) startWrite(id servedRequest, body []byte) {
	var request writeRequest
	encoded, err := request.decode(body)
	if err != nil {
		return
	}
	local := r.config.Host.Lookup(request.span.Start)
	if local == nil {
		reply := writeReply{outcome: writeRefused, hints: r.appendCachedHints(nil, request.span)}
		r.reply(id, reply.append)
		return
	}
	r.serving.add(id, servedCall{})
	proposal := replica.Proposal{Range: local.Range.ID, Floor: request.floor, Command: encoded, Span: request.span, Urgent: request.urgent}
	r.config.Host.Propose(proposal, func(stamp topology.Stamp, result []byte, err error) {
		reply := writeReply{stamp: stamp, result: result, hints: r.newerHints(request.piece)}
		if refused, certain := errors.AsType[*replica.Refusal](err); certain {
			reply.refuse(refused)
		} else if err != nil {
			reply.outcome = writeUnknown
		} else {
			r.config.Meter.RecordWrite(proposal.Range, request.span, request.count)
		}
		r.reply(id, reply.append)
	})
}

func (m *writeReply) refuse(refused *replica.Refusal) {
	m.outcome = writeRefused
	if refused.Range != nil {
		m.hints = append(m.hints, hint{refused.Range, refused.Leader})
	}
	if reason := refused.Reason; reason == replica.NoMajority || reason == replica.Overloaded || reason == replica.TooLarge {
		m.reason = sqlstate.From(refused)
	}
}

// newerHints describes the local replicas of a piece that are newer than the asker thinks.
func (r *Router) newerHints(asked piece) (hints []hint) {
	for _, local := range r.config.Host.Overlapping(asked.span, make([]*replica.Local, 0, 2)) {
		if local.Range.Generation > asked.generation {
			hints = append(hints, hint{local.Range, local.Leader()})
		}
	}
	return hints
}
