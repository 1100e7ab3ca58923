package poller

// habit guesses whether a client's next input will need a snapshot. Drivers repeat a few steps, such as a ping, BEGIN,
// a query and COMMIT, and only the query gains by waiting for a batch. A wrong guess costs only time.
type habit struct {
	// recent has a bit for each of the last four inputs, which is set if that needed none.
	recent uint8
	// once has a bit for each value of recent that such an input followed the last time, and twice if it also did the time before.
	once, twice uint16
}

// note takes an input that has been handled, and reports whether the next is likely to need no snapshot.
func (h *habit) note(tookSnapshot bool) bool {
	const lengthMask = 1<<4 - 1
	before := uint16(1) << h.recent
	h.recent = h.recent << 1 & lengthMask
	if tookSnapshot {
		h.once, h.twice = h.once&^before, h.twice&^before
	} else {
		h.once, h.twice, h.recent = h.once|before, h.twice|h.once&before, h.recent|1
	}
	return h.twice>>h.recent&1 != 0
}
