package serve

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/scan"
	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

const (
	// A replica that is behind by up to lateAtMost is taken to be late, and not idle. A read
	// waits for maxLateAwaited of those at a time.
	lateAtMost     = time.Second
	maxLateAwaited = 4
)

// held is a span, and the local replica that holds it.
type held struct {
	span  keys.Span
	local *replica.Local
}

// startRead takes a request from the network.
func (srv *Server) startRead(id servedRequest, body []byte) {
	var request protocol.ReadRequest
	if request.Decode(body) != nil {
		return
	}
	s := srv.takeServing(&request.Query, request.Pieces)
	if !request.Relay && !s.enter() {
		s.turnAway(request.Pieces)
		srv.answerRead(id, request.Pieces, &s.reply)
		srv.returnServing(s)
		return
	}
	asker := deadline.WithAge(waits.With(context.Background(), &s.trace), srv.config.Scheduler, request.Age, request.Long)
	ctx, cancel := context.WithCancel(asker)
	srv.serving.add(id, servedCall{cancel, asker, asker.Worked.Load()})
	srv.config.Scheduler.Go(func() {
		defer cancel()
		defer srv.returnServing(s)
		s.trace.Take()
		s.trace.Add(waits.Queue, asker.Age()-request.Age)
		switch {
		case ctx.Err() != nil || asker.Age()-request.Age > deadline.EndAfter:
			// Nobody waits for it any more.
			cancel()
			s.ticket.StepAside()
		case request.Relay:
			srv.config.Forwarder.Read(ctx, &request, &s.reply)
		case s.park(ctx, &request):
			s.serve(ctx, request.Pieces)
		case ctx.Err() == nil:
			s.turnAway(request.Pieces)
		}
		if ctx.Err() != nil {
			srv.serving.remove(id)
			return
		}
		s.reply.Waits = s.trace.Take().Times.Within(asker.Age() - request.Age)
		srv.answerRead(id, request.Pieces, &s.reply)
	})
}

// ServeInline serves pieces on the caller's goroutine. The reply is valid only during use.
func (srv *Server) ServeInline(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, use func(*protocol.ReadReply) error) error {
	s := srv.takeServing(asked, pieces)
	defer srv.returnServing(s)
	if s.enter() {
		s.serve(ctx, pieces)
	} else {
		s.reply.RefuseAll(pieces, sqlstate.From(s.refusal))
	}
	return use(&s.reply)
}

// serving is the serving side of one read. Its memory is reused.
type serving struct {
	server *Server
	query  *protocol.Query
	// runner, if set, takes the place of the Executor.
	runner scan.Runner
	// charging guards ticket while scanners run.
	ticket   admission.Ticket
	charging sync.Mutex
	// cost is zero unless the read is a query.
	cost              cpu.CostKey
	expected, arrived time.Duration
	// refusal is why the read could not enter.
	refusal error
	reply   protocol.ReadReply
	// trace is for a read that came by message.
	trace  waits.Trace
	found  []held
	locals []*replica.Local
	// scans has one scan for each task that works on the read.
	scans []*scanner
}

func (srv *Server) takeServing(asked *protocol.Query, pieces []protocol.Piece) *serving {
	s, _ := srv.servings.Get().(*serving)
	s.server, s.query, s.cost, s.expected = srv, asked, 0, 0
	if s.arrived = srv.now(); asked.Cost != 0 && len(pieces) > 0 {
		s.cost = asked.Cost.With(string(pieces[0].Span.Start)) + cpu.CostKey(len(pieces))
		s.expected = srv.config.CPU.Expected(s.cost)
	}
	if asked.Costly && asked.Task == protocol.TaskQuery {
		s.expected = max(s.expected, cpu.CappedWork)
	}
	return s
}

func (srv *Server) returnServing(s *serving) {
	// Stale pointers would keep the data of dropped replicas alive.
	clear(s.found)
	clear(s.locals)
	s.query, s.reply = nil, protocol.ReadReply{Parts: s.reply.Parts[:0]}
	s.scans = s.scans[:min(len(s.scans), 1)]
	if len(s.scans) == 0 || cap(s.scans[0].result) <= protocol.MaxPooledBuffer {
		srv.servings.Put(s)
	}
}

// park waits for the local replicas that have not closed the stamp. Meanwhile
// the read leaves its read queue, so that one stuck range does not fill that. It reports whether
// the read is inside again, and may leave the request fewer pieces.
func (s *serving) park(ctx context.Context, request *protocol.ReadRequest) bool {
	srv := s.server
	var behind []*replica.Local
	for _, asked := range request.Pieces {
		s.locals = srv.config.Copies.Overlapping(asked.Span, s.locals[:0])
		for _, local := range s.locals {
			if local.Closed() < s.query.Stamp && (len(behind) == 0 || behind[len(behind)-1] != local) {
				behind = append(behind, local)
			}
		}
	}
	if len(behind) == 0 {
		return true
	}
	var parked admission.Ticket
	if srv.admission.Admit(&parked, admission.Work{Kind: admission.Parked}) != nil {
		return true
	}
	defer parked.Leave(0)
	s.ticket.StepAside()
	waitedFor := slices.Clone(behind[:min(len(behind), maxHints)])
	hasClosed := func(local *replica.Local) bool { return local.Closed() >= s.query.Stamp }
	began := srv.now()
	for until := began + request.Park; len(behind) > 0 && s.awaitSome(ctx, behind, until-srv.now()); {
		before := len(behind)
		behind = slices.DeleteFunc(behind, hasClosed)
		if len(behind) == before {
			break
		}
	}
	s.reply.Waited = srv.now() - began
	s.trace.Add(waits.Closing, s.reply.Waited)
	// The leader closes a stamp soonest, and a range without one has no majority.
	for _, local := range waitedFor {
		s.reply.Hints = append(s.reply.Hints, protocol.Hint{Described: local.Range, Leader: local.Leader()})
	}
	if behind = slices.DeleteFunc(behind, hasClosed); len(behind) > 0 && s.reply.Waited >= deadline.ElectionTime && !s.query.Ordered {
		// These may have no majority, and a scan of the others would put off the refusal. Those are asked for again, as a further page is.
		request.Pieces = piecesOf(request.Pieces, behind)
	}
	return ctx.Err() == nil && s.enter()
}

// piecesOf returns what is asked of some replicas. Both are in key order.
func piecesOf(pieces []protocol.Piece, replicas []*replica.Local) (theirs []protocol.Piece) {
	for _, local := range replicas {
		for len(pieces) > 0 && pieces[0].Span.End <= local.Range.Span.Start {
			pieces = pieces[1:]
		}
		for _, asked := range pieces {
			if asked.Span = asked.Span.Intersect(local.Range.Span); asked.Span.Empty() {
				break
			}
			theirs = append(theirs, asked)
		}
	}
	return theirs
}

func (s *serving) enter() bool {
	s.refusal = s.admit(s.expected)
	return s.refusal == nil
}

func (s *serving) admit(cost time.Duration) error {
	work := admission.Work{Kind: admission.Scan, User: s.query.User, Cost: cost, Worked: s.query.Worked, Begun: s.query.Begun}
	if cost > 0 {
		work.Age = s.server.now() - s.arrived
	}
	return s.server.admission.Admit(&s.ticket, work)
}

// awaitSome reports whether the replicas that it waited for answered within limit. It waits
// for all that are idle, but only a few of those that are closing anyway: each wait costs the
// replica's host a step and hurries its leader, which may be late only because it is busy.
func (s *serving) awaitSome(ctx context.Context, behind []*replica.Local, limit time.Duration) bool {
	closed, late := sched.NewLatch(s.server.config.Scheduler, 1), 0
	for _, local := range behind {
		if local.Closed()+clock.Ticks(lateAtMost) >= s.query.Stamp {
			late++
			if late > maxLateAwaited {
				continue
			}
		}
		closed.Add()
		s.server.config.Copies.AwaitClosed(local.Range.ID, s.query.Stamp, closed.CountDown)
	}
	closed.CountDown()
	return closed.WaitFor(ctx, limit)
}

// serve fills the reply from the local replicas, as they are now, and gives up the ticket.
func (s *serving) serve(ctx context.Context, pieces []protocol.Piece) {
	s.found = s.found[:0]
	for _, asked := range pieces {
		s.find(asked)
	}
	if s.query.Ordered && len(s.reply.Refusals) > 0 {
		// A result that skips keys is of no use to an ordered read.
		gap := s.reply.Refusals[0].Span
		s.found = slices.DeleteFunc(s.found, func(next held) bool { return next.span.Start >= gap.End })
	}
	if slots := s.parallelism(); slots > 1 {
		s.scanInParallel(ctx, slots)
	} else {
		only := s.scanner(0)
		only.run(ctx, s.found)
		only.report(&s.reply)
	}
	for i, refused := range s.reply.Refusals {
		s.reply.Refusals[i].Absence = s.server.absence(refused.Span.Start)
		if refused.Lasting != nil && protocol.IsInternal(refused.Lasting) {
			s.reply.Refusals[i].Absence = protocol.Stranded
		}
	}
	s.ticket.Leave(s.reply.Work)
	s.server.config.CPU.NoteCost(s.cost, s.reply.Work, s.reply.Failure == nil && len(s.reply.Refusals) == 0)
	share := s.server.busy.add(s.server.now(), s.reply.Work) / float64(s.server.config.Cores)
	s.reply.Busy = uint8(min(share, 1) * math.MaxUint8)
	s.reply.Backlog = s.server.admission.Backlog()
}

// find adds the local replicas of a piece to found, and refuses the rest of it.
func (s *serving) find(asked protocol.Piece) {
	rest := asked.Span
	s.locals = s.server.config.Copies.Overlapping(rest, s.locals[:0])
	for _, local := range s.locals {
		span := rest.Intersect(local.Range.Span)
		if span.Empty() {
			continue
		}
		s.refuseAbsent(keys.Span{Start: rest.Start, End: span.Start})
		rest.Start = span.End
		s.found = append(s.found, held{span, local})
		if local.Range.Generation > asked.Generation {
			s.reply.Hints = append(s.reply.Hints, protocol.Hint{Described: local.Range, Leader: local.Leader()})
		}
	}
	s.refuseAbsent(rest)
}

func (srv *Server) absence(key keys.Key) protocol.Absence {
	switch local := srv.config.Host.Lookup(key); {
	case local == nil:
		return protocol.NoReplica
	case local.Stranded():
		return protocol.Stranded
	}
	return protocol.Present
}

func (s *serving) refuseAbsent(span keys.Span) {
	if !span.Empty() {
		s.reply.Refusals = append(s.reply.Refusals, protocol.Refusal{Span: span})
		s.reply.Hints = s.server.appendCachedHints(s.reply.Hints, span)
	}
}

func (s *serving) scanner(position int) *scanner {
	if position == len(s.scans) {
		s.scans = append(s.scans, new(scanner))
	}
	s.scans[position].reset(s)
	return s.scans[position]
}

// turnAway fills the reply to a read that could not enter.
func (s *serving) turnAway(pieces []protocol.Piece) {
	s.reply.RefuseAll(pieces, sqlstate.From(s.refusal))
	s.reply.Backlog = s.server.admission.Backlog()
	// The asker may not know of a split or a move that would take its reads elsewhere.
	for _, asked := range pieces {
		s.reply.Hints = append(s.reply.Hints, s.server.newerHints(asked)...)
	}
}
