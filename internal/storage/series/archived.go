package series

import "shoal/internal/contract/scan"

// Archived returns the time at which a slot's newest archived block ends.
func (s Snapshot) Archived(slot Slot) (last int64, found bool) {
	last = s.archivedOf(slot)
	return last, last != never
}

// Unarchived returns a time before which all of a slot's blocks that will ever end have
// gone to the archive.
func (s Snapshot) Unarchived(slot Slot) int64 {
	if len(s.blocksOf(slot)) == 0 {
		return never
	}
	return s.staying(slot)[0].Last
}

// Leaving reports whether some blocks that count as archived have yet to be written.
func (s Snapshot) Leaving() bool { return s.leaving != nil && !s.leaving.Load() }

// Unfinished returns the summary of a slot's archived readings that no rollup covers yet.
func (s Snapshot) Unfinished(slot Slot) scan.Summary { return s.rollupOf(slot) }
