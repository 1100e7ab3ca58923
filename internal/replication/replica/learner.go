package replica

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// leastPace is how often a large write may start, however slow a learner is.
const leastPace = 250 * time.Millisecond

// admitsLarge reports whether a large write may start. A learner that a flood outruns would never become
// a voter, so large writes wait for it. Small ones never do.
func (r *replica) admitsLarge() bool {
	l := r.leading
	if r.host.now < l.largeAt+leastPace && slices.ContainsFunc(r.state.members, r.isOutrun) {
		return false
	}
	l.largeAt = r.host.now
	return true
}

// isOutrun reports whether a learner needs over a quarter of a lap for the entries that it lacks, or if
// those may leave the log before it has its snapshot.
func (r *replica) isOutrun(m member) bool {
	if m.Role != topology.Learner || m.leaving || !r.responsive(&m) {
		return false
	}
	f := r.leading.follower(m.ID)
	if f.absent || f.applied == 0 {
		return r.log.bytes > r.host.tuning.RetainBytes/4
	}
	return r.state.index > f.applied+max(f.gained/4, farBehind)
}
