package choose

import "shoal/internal/values/keys"

// ReadsOwn reports whether a Chooser would have the node's own copies serve all of a client's new read at once. If so,
// r.Plan.Next has its pieces. r may have been used for an earlier such question.
func (v *View) ReadsOwn(r *Read, spans []keys.Span) bool {
	return !v.Forwards() && v.direct.cutLocally(r, spans)
}

// CountOwn counts a read that was served after ReadsOwn, as ForRead does any other.
func (v *View) CountOwn() {
	v.take(false, false)
}
