package meta

import (
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

func TestEachLogIsBoundedByItself(t *testing.T) {
	s, start := newState(), time.Unix(1e9, 0)
	add := func(log backend.Log, at time.Time, text string) {
		s.apply(command{ID: uint64(len(s.outcomes)) + uint64(at.UnixNano()), Events: []backend.Event{{Log: log, At: at, Text: text}}})
	}
	add(backend.AuditedChanges, start, "old")
	add(backend.AuditedChanges, start.AddDate(0, 0, 300), "recent")
	for range 20 {
		add(backend.AuditedAttempts, start.AddDate(0, 0, 401), strings.Repeat("x", maxLogBytes/8))
	}
	restored, err := restore(s.capture())
	if err != nil {
		t.Fatal(err)
	}
	if changes, attempts := restored.currentEvents(backend.AuditedChanges), restored.currentEvents(backend.AuditedAttempts); len(changes) != 1 || changes[0].Text != "recent" || len(attempts) != 7 {
		t.Errorf("%d changes and %d attempts are kept", len(changes), len(attempts))
	}
}
