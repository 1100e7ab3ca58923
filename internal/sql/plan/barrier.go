package plan

// Barrier returns the rows of n. Nothing above it that can fail is worked out for a row that n leaves out.
// It is a Limit with neither a count nor an offset, so a rule that does not know of barriers stops at one.
func Barrier(n Node) Node { return &Limit{Input: n} }

// IsBarrier reports whether Barrier has made n.
func (n *Limit) IsBarrier() bool { return n.Count == nil && n.Offset == nil }
