package router

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/keys"
	"shoal/internal/replica"
	"shoal/internal/sqlstate"
)

const (
	// relayBytes is how much a relay gathers before it answers for what it has.
	relayBytes = 4 << 20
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

func refuseAll(reply *readReply, pieces []piece, lasting *sqlstate.Error) {
	for _, asked := range pieces {
		reply.refusals = append(reply.refusals, refusal{asked.span, lasting})
	}
}

// startRead takes a request from the network.
func (r *Router) startRead(id servedRequest, body []byte) {
	var request readRequest
	if request.decode(body) != nil {
		return
	}
	gate := r.gateFor(request.heavy)
	if !gate.enter(r.now()) {
		var reply readReply
		r.turnAway(&reply, id.from, &request)
		r.reply(id, reply.append)
		return
	}
	asker := r.withAge(context.Background(), request.age, request.long)
	ctx, cancel := context.WithCancel(asker)
	r.serving.add(id, servedCall{cancel, asker, asker.Worked.Load()})
	r.config.Scheduler.Go(func() {
		defer cancel()
		s := r.takeServing(&request.query)
		defer r.returnServing(s)
		switch {
		case request.relay:
			s.relay(ctx, request.pieces)
			gate.stepAside()
		case s.park(ctx, gate, &request):
			s.serve(ctx, request.pieces)
			gate.leave(r.now(), s.reply.work)
		default:
			r.turnAway(&s.reply, id.from, &request)
		}
		if ctx.Err() != nil {
			r.serving.remove(id)
			return
		}
		r.reply(id, s.reply.append)
	})
}

// serveInline serves pieces on the caller's goroutine. The reply is valid only during use.
func (r *Router) serveInline(ctx context.Context, asked *query, pieces []piece, use func(*readReply) error) error {
	s := r.takeServing(asked)
	defer r.returnServing(s)
	if gate := r.gateFor(asked.heavy); gate.enter(r.now()) {
		s.serve(ctx, pieces)
		gate.leave(r.now(), s.reply.work)
	} else {
		refuseAll(&s.reply, pieces, r.shed())
	}
	return use(&s.reply)
}

// serving is the serving side of one read. Its memory is reused.
type serving struct {
	router *Router
	query  *query
	reply  readReply
	found  []held
	locals []*replica.Local
	// scans has one scan for each task that works on the read.
	scans []*scanner
}

func (r *Router) takeServing(asked *query) *serving {
	s, _ := r.servings.Get().(*serving)
	s.router, s.query = r, asked
	return s
}

func (r *Router) returnServing(s *serving) {
	// Stale pointers would keep the data of dropped replicas alive.
	clear(s.found)
	clear(s.locals)
	s.query, s.reply = nil, readReply{parts: s.reply.parts[:0]}
	s.scans = s.scans[:min(len(s.scans), 1)]
	if len(s.scans) == 0 || cap(s.scans[0].result) <= maxPooledBuffer {
		r.servings.Put(s)
	}
}

// park waits a little for the local replicas that have not closed the stamp. Meanwhile
// the read leaves its gate, so that one stuck range does not fill that. It reports whether
// the read is inside again.
func (s *serving) park(ctx context.Context, gate *gate, request *readRequest) bool {
	r := s.router
	var behind []*replica.Local
	for _, asked := range request.pieces {
		s.locals = r.config.Host.Overlapping(asked.span, s.locals[:0])
		for _, local := range s.locals {
			if local.Closed() < s.query.stamp && (len(behind) == 0 || behind[len(behind)-1] != local) {
				local.MarkRead()
				behind = append(behind, local)
			}
		}
	}
	if len(behind) == 0 {
		return true
	}
	defer r.parked.Add(-1)
	if r.parked.Add(1) > maxParked {
		return true
	}
	gate.stepAside()
	for until := r.now() + request.park; len(behind) > 0 && s.awaitSome(ctx, behind, until-r.now()); {
		before := len(behind)
		if behind = slices.DeleteFunc(behind, func(local *replica.Local) bool { return local.Closed() >= s.query.stamp }); len(behind) == before {
			break
		}
	}
	return gate.enter(r.now())
}

// awaitSome reports whether the replicas that it waited for answered within limit. It waits
// for all that are idle, but only a few of those that are closing anyway: each wait costs the
// replica's host a step and hurries its leader, which may be late only because it is busy.
func (s *serving) awaitSome(ctx context.Context, behind []*replica.Local, limit time.Duration) bool {
	closed, late := s.router.newLatch(1), 0
	for _, local := range behind {
		if local.Closed()+clock.Ticks(lateAtMost) >= s.query.stamp {
			if late++; late > maxLateAwaited {
				continue
			}
		}
		closed.left.Add(1)
		s.router.config.Host.AwaitClosed(local.Range.ID, s.query.stamp, closed.countDown)
	}
	closed.countDown()
	closed.signal.Wait(ctx, limit)
	return closed.left.Load() == 0
}

// serve fills the reply from the local replicas, as they are now.
func (s *serving) serve(ctx context.Context, pieces []piece) {
	s.found = s.found[:0]
	for _, asked := range pieces {
		s.find(asked)
	}
	if s.query.ordered && len(s.reply.refusals) > 0 {
		// A result that skips keys is of no use to an ordered read.
		gap := s.reply.refusals[0].span
		s.found = slices.DeleteFunc(s.found, func(next held) bool { return next.span.Start >= gap.End })
	}
	if s.query.heavy && !s.query.ordered && s.router.heavy.slots > 1 {
		s.scanInParallel(ctx)
	} else {
		only := s.scanner(0)
		only.run(ctx, s.found)
		only.report(&s.reply)
	}
	share := s.router.busy.add(s.router.now(), s.reply.work) / float64(s.router.config.Cores)
	s.reply.busy = uint8(min(share, 1) * math.MaxUint8)
	s.reply.backlog = s.router.lightGate.backlog()
}

// find adds the local replicas of a piece to found, and refuses the rest of it.
func (s *serving) find(asked piece) {
	rest := asked.span
	s.locals = s.router.config.Host.Overlapping(rest, s.locals[:0])
	for _, local := range s.locals {
		span := rest.Intersect(local.Range.Span)
		if span.Empty() {
			continue
		}
		s.refuseAbsent(keys.Span{Start: rest.Start, End: span.Start})
		rest.Start = span.End
		s.found = append(s.found, held{span, local})
		if local.Range.Generation > asked.generation {
			s.reply.hints = append(s.reply.hints, hint{local.Range, local.Leader()})
		}
	}
	s.refuseAbsent(rest)
}

func (s *serving) refuseAbsent(span keys.Span) {
	if !span.Empty() {
		s.reply.refusals = append(s.reply.refusals, refusal{span: span})
		s.reply.hints = s.router.appendCachedHints(s.reply.hints, span)
	}
}

func (s *serving) scanner(position int) *scanner {
	if position == len(s.scans) {
		s.scans = append(s.scans, new(scanner))
	}
	s.scans[position].reset(s.router, s.query)
	return s.scans[position]
}

var errRelayFull = errors.New("the relay has gathered enough for one reply")

// relay has the pieces read wherever they are, and answers with one combined result.
func (s *serving) relay(ctx context.Context, pieces []piece) {
	var asked, covered spanSet
	for _, next := range pieces {
		asked.add(next.span)
	}
	var results [][]byte
	size := 0
	onward := *s.query
	onward.depth++
	stats, err := s.router.gather(ctx, &onward, asked, func(served part) error {
		for _, span := range served.spans {
			covered.add(span)
		}
		results = append(results, append([]byte(nil), served.result...))
		if size += len(served.result); size >= relayBytes {
			return errRelayFull
		}
		return nil
	})
	s.reply.relayed = max(stats.Nodes-1, 0)
	var combined []byte
	if err == nil || errors.Is(err, errRelayFull) {
		combined, err = s.router.config.Executor.Combine(ctx, onward.fragment, onward.args, results, nil)
	}
	if err != nil {
		// The fault may be this node's alone. The asker finds out by asking directly.
		refuseAll(&s.reply, pieces, nil)
		return
	}
	s.reply.parts = append(s.reply.parts, part{spans: covered, result: combined})
}

// latch notifies its signal once it has been counted down to zero.
type latch struct {
	left   atomic.Int64
	signal Signal
}

func (r *Router) newLatch(count int) *latch {
	l := &latch{signal: r.config.Scheduler.NewSignal()}
	l.left.Store(int64(count))
	return l
}

func (l *latch) countDown() {
	if l.left.Add(-1) == 0 {
		l.signal.Notify()
	}
}

// wait returns once the count is zero.
func (l *latch) wait() {
	for l.left.Load() > 0 {
		l.signal.Wait(context.Background(), time.Minute)
	}
}
