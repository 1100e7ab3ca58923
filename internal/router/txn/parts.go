package txn

import (
	"context"
	"errors"
	"slices"
	"sort"

	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// part is a request of a commit, and the span in which it may have left intents. That starts at its anchor.
type part struct {
	request command.Request
	span    keys.Span
}

// parts are the requests of one attempt, in the order of their anchors. There is one for each range
// that has rows, so that whoever meets those finds their record in the same range.
type parts []part

func (all parts) position(key keys.Key) int {
	return sort.Search(len(all), func(i int) bool { return all[i].request.Anchor >= key })
}

// requestFor returns the request for a Prepare of some rows, which one range has to hold for it to be applied.
func (c *commit) requestFor(rows keys.Span) command.Request {
	i := c.parts.position(rows.Start.Next()) - 1
	nearest := &c.parts[i]
	if c.shareRange(nearest.request.Anchor, rows.Start) {
		nearest.span.End = max(nearest.span.End, rows.End)
		return nearest.request
	}
	return c.addPart(rows)
}

func (c *commit) shareRange(lower, higher keys.Key) bool {
	between := keys.Span{Start: lower, End: higher.Next()}
	within, _ := c.coordinator.asker.Locate(between)
	return within.Span == between
}

// addPart takes a span at whose start no part has its anchor.
func (c *commit) addPart(span keys.Span) command.Request {
	request := command.Request{ID: c.request.ID.Commit().Part(len(c.parts)), Anchor: span.Start, Deadline: c.request.Deadline}
	c.parts = slices.Insert(c.parts, c.parts.position(span.Start), part{request, span})
	return request
}

// poll is the commands that make one proposal for every part.
type poll struct {
	parts    parts
	proposal command.Decision
	guard    command.Guard
	// agreed counts the records that now have the proposed outcome, and highest is the highest of their stamps.
	agreed  int
	highest topology.Stamp
}

func (p *poll) First(from keys.Key) keys.Key {
	if i := p.parts.position(from); i < len(p.parts) {
		return p.parts[i].request.Anchor
	}
	return keys.Max
}

func (p *poll) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	change := command.Change{Kind: command.Decide, Request: p.parts[p.parts.position(within.Start)].request, Decision: p.proposal, Limit: resolveRows, Guard: p.guard}
	return change.Encode(dst), keys.Point(within.Start), 0
}

// errDissent ends a poll at once. A range that is slow to answer can no longer change its result.
var errDissent = errors.New("a part did not take the proposal")

func (p *poll) Applied(_ keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Decision.Outcome != p.proposal.Outcome {
		return errDissent
	}
	p.agreed, p.highest = p.agreed+1, max(p.highest, result.Decision.Stamp)
	return nil
}

// pollParts reports whether all parts took a proposal, and the highest stamp of their records.
func (c *commit) pollParts(ctx context.Context, proposal command.Decision) (agreed bool, highest topology.Stamp, err error) {
	work, large := poll{parts: c.parts, proposal: proposal, guard: c.guard}, waitsForSlowLeaders(ctx)
	j := gather.Write{Commands: &work, Floor: c.floor, Urgent: true, Interim: proposal.Outcome == command.Confirmed, Large: large, Bulk: large}
	err = c.coordinator.asker.Write(ctx, &j, keys.Span{Start: c.parts[0].request.Anchor, End: c.parts[len(c.parts)-1].request.Anchor.Next()})
	if errors.Is(err, errDissent) {
		c.floor, err = max(c.floor, j.Highest), nil
	}
	return work.agreed == len(c.parts), work.highest, err
}

// decideParts commits a prepared attempt of several parts, unless it returns another decision. With
// an error, doubtful says whether the attempt may commit all the same.
func (c *commit) decideParts(ctx context.Context) (decision command.Decision, doubtful bool, err error) {
	ready, stamp, err := c.pollParts(ctx, command.Decision{Outcome: command.Ready})
	if ready {
		// Readers put a ready commit off for as long as its node stands still.
		err = c.by.CheckWanted(0)
	}
	if !ready || err != nil {
		// Nobody proposes to commit what no part has confirmed.
		return command.Decision{Outcome: command.Aborted}, false, err
	}
	return c.confirmParts(ctx, stamp)
}

// confirmParts is decideParts for an attempt whose parts are all ready by a stamp.
func (c *commit) confirmParts(ctx context.Context, stamp topology.Stamp) (decision command.Decision, doubtful bool, err error) {
	decision = command.Decision{Outcome: command.Committed, Stamp: stamp}
	// Nobody proposes to abort what no part disputes. Whatever else has become of the parts, a verdict covers it.
	scheduler := c.coordinator.scheduler
	began := scheduler.Now()
	confirmed, _, trouble := c.pollParts(ctx, command.Decision{Outcome: command.Confirmed, Stamp: stamp})
	if confirmed {
		return decision, false, nil
	}
	hasWaited := trouble != nil && deadline.Of(ctx).Long()
	if hasWaited {
		// The Judge or the clock may be down in the same outage, for which even a long request waits only once.
		var cancel context.CancelFunc
		ctx, cancel = scheduler.WithTimeout(ctx, max(deadline.EndAfter-(scheduler.Now()-began), deadline.ElectionTime))
		defer cancel()
	}
	decision, err = c.coordinator.verdict(ctx, c.request, decision)
	switch {
	case err == nil && decision.Outcome == command.Aborted:
		// Another attempt would wait for the same trouble again.
		return decision, false, trouble
	case err == nil && decision.Outcome == command.Undecided:
		err = errRecordGone
	case err == nil && hasWaited && c.coordinator.asker.AwaitVisible(ctx, decision.Stamp) != nil:
		err = trouble
	}
	return decision, err != nil, err
}
