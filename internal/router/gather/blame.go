package gather

import (
	"time"

	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// unserved returns the error for trouble that no node has given a reason for. Only evidence makes
// that a missing majority. Elections, queues and late stamps are all signs of nodes that are busy.
func (e *fetch) unserved() *sqlstate.Error {
	now := e.now()
	switch {
	case e.config.Admission.RefusedAfter(now - deadline.GiveUpAfter):
		return admission.Overloaded(e.view.Node)
	case !e.outage && e.cutOff(now):
		return protocol.ErrCutOff
	case !e.outage:
		return deadline.OutOfTime()
	}
	span := e.trouble
	if entry, found := e.view.Directory.Lookup(span.Start); found {
		span = entry.Span
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "the range %s has no majority that this node can reach", span)
}

// cutOff reports whether the request is another node's, which should now try elsewhere.
func (e *fetch) cutOff(now time.Duration) bool {
	if !e.request.Forwarded || now-e.troubleSince < deadline.ForwardLimit || e.callFor(e.trouble.Start) != nil {
		return false
	}
	// The refusals of its own copy, or of a voter that leads nothing, do not show that it can reach the range.
	return now-e.answeredAt >= deadline.ForwardLimit || e.view.MostVotersSilent(e.trouble.Start, now, deadline.ForwardLimit)
}

// judgeTrouble keeps outage up to date. What was found stands only for the description that it was found for.
func (e *fetch) judgeTrouble(now time.Duration) {
	if !e.inTrouble() {
		e.outage = false
		return
	}
	judged, lacks := e.chooser.LacksMajority(e.at(now), e.trouble.Start)
	if e.outage, e.judged = lacks || e.outage && judged == e.judged, judged; e.outage {
		e.view.Range(judged).OutageAt.Store(int64(now))
		e.view.OutageAt.Store(int64(now))
	}
}

// noteRefusal learns from a node that refused key for a reason, or none.
// It returns the reason, unless that is only the suspicion of a node that was to pass the request on.
func (e *fetch) noteRefusal(node topology.NodeID, key keys.Key, reason *sqlstate.Error, absent protocol.Absence) *sqlstate.Error {
	if reason != nil && reason.Code == protocol.ErrCutOff.Code {
		e.request.CutOff = true
		e.view.Peers.Shun(node, e.now())
		return nil
	}
	e.request.Now = e.now()
	e.chooser.Refused(&e.request, node, key, reason, absent)
	return reason
}
