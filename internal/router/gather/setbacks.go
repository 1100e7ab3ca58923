package gather

import (
	"slices"
	"time"

	"shoal/internal/router/tiling"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// setback is a range that a read has found without a majority, while its trouble was with another.
type setback struct {
	span  keys.Span
	since time.Duration
	// missing has the voters that seemed to be. Ranges that miss the same ones recover together, so one stands for all.
	missing []topology.NodeID
}

// setbackIn returns the first key of the setback within a range, if it has one.
func (j *readJob) setbackIn(span keys.Span) (_ keys.Key, found bool) {
	for _, each := range j.setbacks {
		if span.Contains(each.span.Start) {
			return each.span.Start, true
		}
	}
	return keys.Min, false
}

// noteSetback takes keys that nobody can be asked for. An ordered read waits for only one range at a time.
func (j *readJob) noteSetback(span keys.Span, described *topology.Range, now time.Duration) {
	if _, known := j.setbackIn(span); known || described == nil || j.read.Query.Ordered || span.Contains(j.trouble.Start) {
		return
	}
	missing := j.view.MissingVoters(described, now)
	if missing != nil && !slices.ContainsFunc(j.setbacks, func(each setback) bool { return slices.Equal(each.missing, missing) }) {
		j.setbacks = append(j.setbacks, setback{span, now, missing})
	}
}

// turnToSetback makes a setback the read's trouble, once the range in trouble has been served or is being scanned.
// That scan may take any time, and must not put off another range's refusal.
func (j *readJob) turnToSetback() {
	if len(j.setbacks) == 0 {
		return
	}
	j.setbacks = slices.DeleteFunc(j.setbacks, func(each setback) bool { return !j.tiling.Missing.Contains(each.span.Start) })
	at := slices.IndexFunc(j.setbacks, func(each setback) bool { return !j.isScanned(each.span.Start) })
	if at < 0 || j.inTrouble() && !j.isScanned(j.trouble.Start) {
		return
	}
	next := j.setbacks[at]
	j.setbacks = slices.Delete(j.setbacks, at, at+1)
	j.trouble, j.troubleSince = next.span, max(next.since, j.resumedAt)
}

// isScanned reports whether a node has long been working on a key. One that has woken may have several calls for it, of which only one was probed.
func (j *readJob) isScanned(key keys.Key) bool {
	return slices.ContainsFunc(j.calls, func(c *call) bool { return c.long && !c.stalled && tiling.SpanSet(c.spans).Contains(key) })
}
