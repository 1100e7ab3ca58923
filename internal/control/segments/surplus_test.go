package segments

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/storage/segment"
)

func TestCopiesAreVerifiedHoweverLongReadingThemTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, readTime = 20, time.Minute
		v := newVerifier(files * readTime / 2)
		go v.run(t.Context(), func(segment.Ref) error {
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
			if time.Since(began) > 2*files*readTime {
				t.Fatalf("%d files still have their surplus copies", len(waiting))
			}
			waiting = v.unverified(t.Context(), waiting)
		}
		time.Sleep(2 * v.life)
		if len(v.unverified(t.Context(), make([]segment.Ref, 1))) == 0 {
			t.Error("a read still counts for a later move")
		}
	})
}
