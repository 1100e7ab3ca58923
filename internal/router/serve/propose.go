package serve

import (
	"context"
	"errors"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/reorder"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// maxHints bounds what a reply says about keys that the node does not hold.
const maxHints = 64

// patientReplyWithin is how long a patient write's reply may wait for another packet. Its sender still has to wait for the stamp.
const patientReplyWithin = 2 * time.Millisecond

// startWrite takes a command from the network, and proposes it.
func (srv *Server) startWrite(id servedRequest, body []byte) {
	var request protocol.WriteRequest
	encoded, err := request.Decode(body)
	if err != nil {
		return
	}
	srv.serving.add(id, servedCall{})
	leave := srv.takeRoom(id, &request, len(encoded))
	if request.Relay {
		srv.forwardWrite(id, &request, encoded, leave)
		return
	}
	answer := func(reply *protocol.WriteReply) {
		leave(reply)
		var within time.Duration
		if request.Patient && !request.Urgent && reply.Outcome == protocol.WriteApplied {
			within = patientReplyWithin
		}
		srv.answerWrite(id, reply, within)
	}
	if request.Hold > 0 && len(encoded) <= reorder.MaxCommandBytes {
		if led, leads := srv.ledRange(request.Span); leads && srv.newerHints(request.Piece) != nil {
			// The sender watches the range's members meanwhile, so it must know who they are.
			answer(srv.handBack(&request))
			return
		} else if leads {
			srv.held.Hold(led, request, encoded, answer)
			return
		}
	}
	srv.propose(&request, encoded, answer)
}

// forwardWrite takes a command that is to be passed on.
func (srv *Server) forwardWrite(id servedRequest, request *protocol.WriteRequest, encoded []byte, leave func(*protocol.WriteReply)) {
	sheet := deadline.WithAge(context.Background(), srv.config.Scheduler, request.Age, request.Long)
	if request.Hold > 0 {
		// Its age may be that of earlier windows. The sender ends it if it has waited for too long.
		sheet.Waited.Store(0)
	}
	ctx, cancel := context.WithCancel(sheet)
	srv.serving.add(id, servedCall{cancel: cancel})
	srv.config.Scheduler.Go(func() {
		defer cancel()
		reply := srv.config.Forwarder.Write(ctx, request, encoded)
		if reply.Outcome == protocol.WriteRefused {
			reply.Hints = srv.appendCachedHints(nil, request.Span)
		}
		if leave(&reply); ctx.Err() != nil {
			srv.serving.remove(id)
			return
		}
		srv.answerWrite(id, &reply, 0)
	})
}

// ledRange returns the range that holds some keys, if this node leads one that has its majority.
func (srv *Server) ledRange(span keys.Span) (_ reorder.Range, leads bool) {
	local := srv.config.Host.Lookup(span.Start)
	if local == nil || local.Leader() != srv.config.Node || local.Stranded() || !local.Range.Span.Covers(span) {
		return reorder.Range{}, false
	}
	return reorder.Range{ID: local.Range.ID, Span: local.Range.Span}, true
}

func (srv *Server) newHeld() *reorder.Buffer {
	return &reorder.Buffer{
		Scheduler: srv.config.Scheduler, Propose: srv.propose, HandBack: srv.handBack,
		Leads: func(r reorder.Range) bool {
			now, leads := srv.ledRange(r.Span)
			return leads && now == r
		},
	}
}

func (srv *Server) handBack(request *protocol.WriteRequest) *protocol.WriteReply {
	return &protocol.WriteReply{Outcome: protocol.WriteRefused, Absence: srv.absence(request.Span.Start), Hints: srv.newerHints(protocol.Piece{Span: request.Span})}
}

// propose gets a command logged, and calls answer once.
func (srv *Server) propose(request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
	local := srv.config.Host.Lookup(request.Span.Start)
	if local == nil {
		reply := protocol.WriteReply{Outcome: protocol.WriteRefused, Absence: protocol.NoReplica, Hints: srv.appendCachedHints(nil, request.Span)}
		answer(&reply)
		return
	}
	if entries := srv.adoptedEntries(encoded); len(entries) > 0 {
		srv.config.Scheduler.Go(func() { srv.proposeOnceSpread(local, entries, request, encoded, answer) })
		return
	}
	if srv.awaitsSeal(local, encoded) {
		srv.config.Scheduler.Go(func() { srv.proposeOnceSealed(local.Range.ID, request, encoded, answer) })
		return
	}
	if delay := srv.lateDelay(local, encoded); delay > 0 {
		srv.config.Scheduler.Go(func() {
			srv.config.Scheduler.NewSignal().Wait(context.Background(), delay)
			srv.proposeTo(local, request, encoded, answer)
		})
		return
	}
	if change := srv.replacing(local, encoded); change != nil {
		srv.config.Scheduler.Go(func() {
			if refusal := srv.lendFor(local, change); refusal != nil {
				answer(&protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: refusal})
			} else {
				srv.proposeTo(local, request, encoded, answer)
			}
		})
		return
	}
	srv.proposeTo(local, request, encoded, answer)
}

// proposeTo is propose for a command that waits for nothing more. The replica refuses it if it no longer leads those keys.
func (srv *Server) proposeTo(local *replica.Local, request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
	allowed, refusal := srv.screen(local, encoded)
	if allowed.command == nil || refusal != nil {
		reply := protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: refusal}
		if refusal == nil {
			reply = protocol.WriteReply{Result: allowed.answer(new(command.Result).Encode())}
		}
		answer(&reply)
		return
	}
	queued, applied := srv.queue(local, request, encoded)
	if queued != nil {
		answer(&protocol.WriteReply{Result: queued.Encode()})
		return
	}
	kind, _ := command.KindOf(encoded)
	request.Urgent = request.Urgent || kind == command.Commit && srv.commits.succeeds(request.Span.Start, request.Floor)
	request.Patient = request.Patient && !local.IsWaitedFor()
	proposal := replica.Proposal{
		Range: local.Range.ID, Floor: request.Floor, Command: allowed.command, Span: request.Span, Urgent: request.Urgent, Interim: request.Interim,
		Patient: request.Patient, Yields: command.Yields(allowed.command), ReliesOn: command.ReliesOn,
	}
	if len(srv.adoptedEntries(encoded)) > 0 {
		proposal.PlacedFor = local.Range
	}
	srv.config.Host.Propose(proposal, func(stamp topology.Stamp, result []byte, err error) {
		reply := protocol.WriteReply{Stamp: stamp, Result: allowed.answer(result), Hints: srv.newerHints(request.Piece)}
		if refused, certain := errors.AsType[*replica.Refusal](err); certain {
			refuseWrite(&reply, refused)
			reply.Absence = srv.absence(request.Span.Start)
		} else if err != nil {
			reply.Outcome = protocol.WriteUnknown
		} else {
			srv.config.Meter.RecordWrite(proposal.Range, request.Span, request.Count)
			if applied(result); kind == command.Commit {
				srv.commits.note(request.Span.Start, stamp)
			}
		}
		answer(&reply)
	})
}

func refuseWrite(m *protocol.WriteReply, refused *replica.Refusal) {
	m.Outcome = protocol.WriteRefused
	if refused.Range != nil {
		m.Hints = append(m.Hints, protocol.Hint{Described: refused.Range, Leader: refused.Leader})
	}
	if reason := refused.Reason; reason == replica.NoMajority || reason == replica.Overloaded || reason == replica.TooLarge || reason == replica.SnapshotLost {
		m.Reason = sqlstate.From(refused)
	}
}

// newerHints describes the local replicas of a piece that are newer than the asker thinks.
func (srv *Server) newerHints(asked protocol.Piece) (hints []protocol.Hint) {
	for _, local := range srv.config.Host.Overlapping(asked.Span, make([]*replica.Local, 0, 2)) {
		if local.Range.Generation > asked.Generation {
			hints = append(hints, protocol.Hint{Described: local.Range, Leader: local.Leader()})
		}
	}
	return hints
}

// appendCachedHints appends what this node's directory knows of span.
func (srv *Server) appendCachedHints(hints []protocol.Hint, span keys.Span) []protocol.Hint {
	for entry := range srv.config.Directory.Overlapping(span) {
		if len(hints) >= maxHints {
			break
		}
		hints = append(hints, protocol.Hint{Described: entry.Range, Leader: entry.Leader()})
	}
	return hints
}
