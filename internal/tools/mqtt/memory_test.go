package mqtt

import (
	"maps"
	"testing"

	"shoal/internal/sql/claims"
)

func TestSubscribersAgreeOnTheFirstOfManyClaims(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	share := func(p *poster, m *memory) {
		t.Helper()
		if err := p.shareClaims(t.Context(), m.exchange); err != nil || len(m.unshared) > 0 {
			t.Fatalf("%d claims are left: %v", len(m.unshared), err)
		}
	}
	first, p := newMemory(), newPoster(&r.config)
	for question := range uint64(3 * claims.Most) {
		// That makes more entries than one reply has, and then some that are full.
		if first.claim(^question, ^question); question < 100 {
			share(p, &first)
		}
	}
	share(p, &first)
	second := newMemory()
	second.claim(^uint64(500), 7)
	second.claim(1, 7)
	share(newPoster(&r.config), &second)
	if first.answers[1] = 7; !maps.Equal(first.answers, second.answers) {
		t.Errorf("one has %d claims, and the other %d", len(first.answers), len(second.answers))
	}
}
