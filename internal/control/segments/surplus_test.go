package segments

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

// One node reads the copies of all voters that run release 0.4.0.
func TestCopiesAreVerifiedHoweverLongReadingThemTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, voters, readTime = 20, 3, time.Minute
		v := newVerifier(files * readTime / 2)
		go v.run(t.Context(), func(placedCopy) error {
			select {
			case <-time.After(readTime):
			case <-t.Context().Done():
			}
			return nil
		})
		waiting := make([]segment.Ref, files)
		for i := range waiting {
			waiting[i].ID[0] = byte(i)
		}
		for began := time.Now(); len(waiting) > 0; time.Sleep(10 * time.Second) {
			if time.Since(began) > 2*files*voters*readTime {
				t.Fatalf("%d files still have their surplus copies", len(waiting))
			}
			var left []segment.Ref
			for node := range topology.NodeID(voters) {
				left = append(left, v.unverified(t.Context(), node, waiting)...)
			}
			waiting = slices.DeleteFunc(waiting, func(ref segment.Ref) bool { return !slices.Contains(left, ref) })
		}
		time.Sleep(2 * v.life)
		if len(v.unverified(t.Context(), 0, make([]segment.Ref, 1))) == 0 {
			t.Error("a read still counts for a later move")
		}
	})
}
