package bridge

import (
	"log/slog"
	"maps"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/claims"
)

func TestSubscribersAgreeOnTheFirstOfManyClaims(t *testing.T) {
	cluster, token := nodetest.Start(t, 1), ""
	if err := cluster.Connect(0).QueryRow(t.Context(), "SELECT shoal.create_token('broker', 'ingest')").Scan(&token); err != nil {
		t.Fatal(err)
	}
	config := &Settings{Table: "readings", Log: slog.New(slog.DiscardHandler), Cluster: Cluster{URLs: []string{cluster.HTTPURL(0)}, Token: token}}
	share := func(p *Poster, m *Memory) {
		t.Helper()
		if err := p.ShareClaims(t.Context(), m.Exchange); err != nil || len(m.unshared) > 0 {
			t.Fatalf("%d claims are left: %v", len(m.unshared), err)
		}
	}
	first, p := NewMemory(), NewPoster(config)
	for question := range uint64(3 * claims.Most) {
		// That makes more entries than one reply has, and then some that are full.
		if first.claim(^question, ^question); question < 100 {
			share(p, &first)
		}
	}
	share(p, &first)
	second := NewMemory()
	second.claim(^uint64(500), 7)
	second.claim(1, 7)
	share(NewPoster(config), &second)
	if first.answers[1] = 7; !maps.Equal(first.answers, second.answers) {
		t.Errorf("one has %d claims, and the other %d", len(first.answers), len(second.answers))
	}
}
