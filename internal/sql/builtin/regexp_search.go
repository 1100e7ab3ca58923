package builtin

// search finds a pattern's first match with its own automaton, where Go's would misplace the edges of words.
// It returns the positions of the match and its groups, or nil. The match starts at from or later.
func (d *divider) search(env *Env, s string, from, groups int) ([]int, error) {
	// The first match starts no later than the one that ends first, so the states that are then alive tell how far it can reach.
	reach := -1
	err := d.sweep(env, d.whole, forward, s, from, len(s), func() bool { return reach < 0 }, func(at int) bool {
		if d.reached(d.whole.exit) {
			reach = at
		}
		return true
	})
	if err != nil || reach < 0 {
		return nil, err
	}
	match := make([]int, 2*(groups+1))
	err = d.sweep(env, d.whole, backward, s, from, reach, func() bool { return true }, func(at int) bool {
		if d.reached(d.whole.entry) {
			match[0] = at
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	v := division{divider: d, env: env, s: s}
	if match[1] = v.take(d.whole, match[0], reach, func(int) bool { return true }); v.err != nil {
		return nil, v.err
	}
	return match, d.correct(env, s, match)
}
