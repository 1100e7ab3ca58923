package sim

import (
	"strings"
	"testing"

	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
)

// TestSeals runs the seeds' faults beside leaders that seal and merge, and censuses that delete.
func TestSeals(t *testing.T) {
	playSeeds(t, 4, func(c *simulation) { c.setup.seals = true }, func(r Report) int { return min(r.Seals, r.Deletions) / 5 })
}

// TestAdoptions adds a restore.
func TestAdoptions(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) { c.setup.seals, c.setup.restores = true, true }, func(r Report) int { return r.Adoptions })
}

// TestBarrings adds a restore's deleted stretches.
func TestBarrings(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) { c.setup.seals, c.setup.bars = true, true }, func(r Report) int { return r.Barrings })
}

func TestOnlyAReplicaThatStaysCountsAsNamingOrRetiringASegment(t *testing.T) {
	for story, fails := range map[string]bool{
		"names, delete": true, "delete, names": true, "names, retires, delete": false,
		"leftover names, delete": false, "delete, leftover names": false, "leftover names, names, delete": true, "names, leftover retires, delete": true,
	} {
		c := newSimulation(1, nil)
		file := c.newFile(segment.Origin{}, everything())
		entries := []sealed.Entry{{File: file.File, Span: file.span}}
		for step := range strings.SplitSeq(story, ", ") {
			act, leftover := strings.CutPrefix(step, "leftover ")
			r := &storedRange{store: &store{server: &server{cluster: c}}}
			switch act {
			case "names":
				r.noteNamed(entries)
			case "retires":
				r.noteRetired(entries)
			default:
				c.deleteFile(file, 1)
			}
			r.leftLeftover = leftover
		}
		if c.runUntil(0, func() bool { return false }); (c.failure != nil) != fails {
			t.Errorf("%s: the verdict is %v", story, c.failure)
		}
	}
}
