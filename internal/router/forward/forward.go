// Package forward passes another node's request on to the replicas, and makes one reply of theirs.
//
// It is the only kind of hop. A node does not know why it was asked: as a server, for one run of a wide read, or
// because the asker cannot reach a leader. Its own Chooser is never that of servers, and a read counts its hops, so no
// request makes a loop. Any goroutine may call a Forwarder.
package forward

import (
	"bytes"
	"context"
	"errors"
	"time"

	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/router/tiling"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Forwarder passes requests on.
type Forwarder struct {
	Asker     *ask.Asker
	Clock     ask.Clock
	Scheduler sched.Scheduler
	Admission *admission.Controller
	// Expect is told of a key that is about to be read, at about a stamp, so that its copy can catch up while the clock is. It must not block.
	Expect func(keys.Key, topology.Stamp)
	// Combine appends to out one partial result that stands for all the given ones.
	Combine func(ctx context.Context, fragment, args []byte, results [][]byte, out []byte) ([]byte, error)
	// ReplyBytes is how much it gathers before it answers for what it has.
	ReplyBytes int
}

var errFull = errors.New("enough has been gathered for one reply")

// Read fills the reply to a request. Its own scans are admitted as any are.
func (f *Forwarder) Read(ctx context.Context, request *protocol.ReadRequest, reply *protocol.ReadReply) {
	sheet := deadline.Of(ctx)
	began, worked := f.Scheduler.Now(), sheet.Worked()
	var ticket admission.Ticket
	err := f.Admission.Admit(&ticket, admission.Work{Kind: admission.Read, User: request.User, Begun: request.Begun})
	if err == nil {
		err = f.gather(ctx, request, reply)
		ticket.Leave(0)
	}
	reply.Work, reply.Backlog = sheet.Worked()-worked, f.Admission.Backlog()
	reply.Waited = max(f.Scheduler.Now()-began-reply.Work, 0)
	if err == nil {
		return
	}
	// The query's own error is the same everywhere. Any other may be this node's alone.
	coded := sqlstate.From(err)
	reply.Parts = nil
	if coded.Code == sqlstate.Overloaded || errors.Is(err, protocol.ErrCutOff) || protocol.IsFault(coded) {
		reply.RefuseAll(request.Pieces, coded)
	} else {
		reply.Failure = coded
	}
}

// gather fills the reply with one combined result.
func (f *Forwarder) gather(ctx context.Context, request *protocol.ReadRequest, reply *protocol.ReadReply) (err error) {
	onward := request.Query
	if onward.Depth++; onward.Stamp == 0 {
		if len(request.Pieces) > 0 {
			f.Expect(request.Pieces[0].Span.Start, f.Clock.Foresee())
		}
		// The request has arrived, so its statement had, and this read of the clock is good for it.
		if reply.Reading, err = f.Asker.ReadClockFor(ctx); err != nil {
			return err
		}
		onward.Stamp = reply.Reading.Stamp
		// The asker allows its guess to be as far behind as it has waited, so the time must have gone on during the work.
		defer func(read time.Duration) { reply.Reading.Wall += (f.Scheduler.Now() - read).Microseconds() }(f.Scheduler.Now())
	}
	var asked tiling.SpanSet
	for _, next := range request.Pieces {
		asked.Add(next.Span)
	}
	size := 0
	stats, err := f.Asker.Gather(ctx, &onward, asked, func(served protocol.Part) error {
		reply.Parts = append(reply.Parts, protocol.Part{Spans: append(tiling.SpanSet(nil), served.Spans...), Result: bytes.Clone(served.Result)})
		// The asker of an ordered read may want no more than its first page.
		if size += len(served.Result); size >= f.ReplyBytes || request.Ordered {
			return errFull
		}
		return nil
	})
	reply.Ranges, reply.Relayed = stats.Ranges, max(stats.Nodes-1, 0)
	if err != nil && !errors.Is(err, errFull) {
		return err
	}
	if len(reply.Parts) < 2 || onward.Task != protocol.TaskQuery {
		return nil
	}
	var covered tiling.SpanSet
	results := make([][]byte, len(reply.Parts))
	for i, part := range reply.Parts {
		results[i] = part.Result
		for _, span := range part.Spans {
			covered.Add(span)
		}
	}
	combined, err := f.Combine(ctx, onward.Fragment, onward.Args, results, nil)
	reply.Parts = []protocol.Part{{Spans: covered, Result: combined}}
	return err
}

// Write takes a command to its range's leader, and returns the reply. It cannot cut a
// command, so one that spans ranges is refused for no reason.
func (f *Forwarder) Write(ctx context.Context, request *protocol.WriteRequest, encoded []byte) protocol.WriteReply {
	var ticket admission.Ticket
	if err := f.Admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.From(err)}
	}
	defer ticket.Leave(0)
	j := gather.Write{
		Commands: encodedCommand{request, encoded}, Floor: request.Floor, Urgent: request.Urgent, Interim: request.Interim,
		Large: request.Large, Bulk: request.Bulk, KeepsPlace: request.KeepsPlace, Hold: request.Hold, Patient: request.Patient,
		Whole: true, Forwarded: true, Generation: request.Generation,
	}
	err := f.Asker.Write(ctx, &j, request.Span)
	reply := protocol.WriteReply{Outcome: protocol.WriteRefused, Doubtful: j.Doubtful}
	switch {
	case err == nil:
		reply.Outcome, reply.Stamp, reply.Result = protocol.WriteApplied, j.Highest, j.LastResult
		// An urgent command may be one step of many. Any other is followed by the commit wait,
		// which shares this node's rounds of the clock.
		if !request.Urgent {
			bounded, cancel := f.Scheduler.WithTimeout(ctx, deadline.ElectionTime/2)
			defer cancel()
			reply.Visible = f.Clock.Await(bounded, reply.Stamp) == nil
			reply.Version = f.Clock.Version()
		}
	case !errors.Is(err, gather.ErrSeveralRanges):
		reply.Reason = sqlstate.From(err)
	}
	return reply
}

// encodedCommand is the gather.Commands of one command that another node has encoded.
type encodedCommand struct {
	request *protocol.WriteRequest
	encoded []byte
}

func (encodedCommand) First(from keys.Key) keys.Key { return from }

func (c encodedCommand) Encode(dst []byte, _ keys.Span) ([]byte, keys.Span, int) {
	return append(dst, c.encoded...), c.request.Span, c.request.Count
}

func (encodedCommand) Applied(keys.Span, *command.Result, topology.Stamp) error { return nil }
