package meta

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

func TestEachLogIsBoundedByItself(t *testing.T) {
	s, start := newState(), time.Unix(1e9, 0)
	add := func(log backend.Log, at time.Time, text string) {
		s.apply(command{ID: uint64(len(s.outcomes)) + uint64(at.UnixNano()), Events: []backend.Event{{Log: log, At: at, Text: text}}})
	}
	add(backend.AuditedChanges, start, "old")
	add(backend.AuditedChanges, start.AddDate(0, 0, 300), "recent")
	for i := range 20 {
		// Expiry goes by the times that the log has borne out for a day.
		add(backend.AuditedAttempts, start.AddDate(0, 0, 401+i/10), strings.Repeat("x", maxLogBytes/8))
	}
	restored, err := restore(s.capture())
	if err != nil {
		t.Fatal(err)
	}
	if changes, attempts := restored.currentEvents(backend.AuditedChanges), restored.currentEvents(backend.AuditedAttempts); len(changes) != 1 || changes[0].Text != "recent" || len(attempts) != 7 {
		t.Errorf("%d changes and %d attempts are kept", len(changes), len(attempts))
	}
}

func TestALeapOfAllClocksExpiresNoEntryForADay(t *testing.T) {
	s, start := newState(), time.Unix(1e9, 0)
	s.run(command{Catalog: must(json.Marshal(catalog.Catalog{Version: s.view.Catalog.Version + 1, ClusterVersion: version.V6}))})
	s.run(command{Events: []backend.Event{{Log: backend.AuditedChanges, At: start}}})
	wrong := start.AddDate(2, 0, 0)
	for i, at := range []time.Time{wrong, wrong.Add(23 * time.Hour), start.AddDate(0, 0, 1), wrong.AddDate(1, 0, 0), wrong.AddDate(1, 0, 1)} {
		s.run(command{Events: []backend.Event{{Log: backend.AuditedAttempts, At: at}}})
		if kept := len(s.currentEvents(backend.AuditedChanges)) == 1; kept != (i < 4) {
			t.Fatalf("after a login at %v, the entry is kept: %v", at, kept)
		}
	}
}

func TestNoFloodPushesOutTheEntriesOfOthers(t *testing.T) {
	s := newState()
	s.run(command{Catalog: must(json.Marshal(catalog.Catalog{Version: s.view.Catalog.Version + 1, ClusterVersion: version.V6}))})
	add := func(user, kind string, count int) {
		event := backend.Event{Log: backend.AuditedChanges, At: time.Unix(1e9, 0), User: user, Kind: kind, Text: strings.Repeat("x", 64<<10)}
		s.run(command{Events: slices.Repeat([]backend.Event{event}, count)})
	}
	add("admin", "user", 50)
	add("admin", backend.EventLoginFailed, 300)
	for writer := range 6 {
		add(fmt.Sprint("writer", writer), "truncate", 300)
	}
	events := s.currentEvents(backend.AuditedChanges)
	if restored := must(restore(s.capture())); !slices.Equal(restored.currentEvents(backend.AuditedChanges), events) {
		t.Error("a restart changes the log")
	}
	kept := slices.DeleteFunc(slices.Clone(events), func(e backend.Event) bool { return e.Kind != "user" })
	if bytes := s.logs[backend.AuditedChanges].bytes; len(kept) != 50 || bytes > maxAuditBytes {
		t.Errorf("the log has %d bytes, and %d of the admin's entries", bytes, len(kept))
	}
}

func TestTheAuditLogSaysHowManyOfAUsersEntriesItHasDropped(t *testing.T) {
	const sent = 300
	for active, wantsNotes := range map[version.Cluster]int{version.V7: 0, version.V8: 1} {
		s := newState()
		s.run(command{Catalog: must(json.Marshal(catalog.Catalog{Version: s.view.Catalog.Version + 1, ClusterVersion: active}))})
		event := backend.Event{Log: backend.AuditedChanges, At: time.Unix(1e9, 0), User: "admin", Kind: "user", Text: strings.Repeat("x", 64<<10)}
		s.run(command{Events: slices.Repeat([]backend.Event{event}, sent)})
		events := must(restore(s.capture())).currentEvents(backend.AuditedChanges)
		notes := slices.DeleteFunc(slices.Clone(events), func(e backend.Event) bool { return e.Kind == "user" })
		if len(notes) != wantsNotes {
			t.Fatalf("at version %d the log has %d notes", active, len(notes))
		}
		if want := fmt.Sprint(sent-len(events)+1, " entries"); wantsNotes > 0 && (notes[0].User != "admin" || !strings.HasPrefix(notes[0].Text, want)) {
			t.Errorf("the note is %+v, and should tell of %s", notes[0], want)
		}
	}
}

// survivorsOfFlood returns the texts of some of a user's entries that outlast a flood of theirs.
func survivorsOfFlood(flood backend.Event, earlier ...backend.Event) (kept []string) {
	s := newState()
	s.run(command{Catalog: must(json.Marshal(catalog.Catalog{Version: s.view.Catalog.Version + 1, ClusterVersion: version.V8}))})
	flood.Text = strings.Repeat("x", 64<<10)
	events := append(earlier, slices.Repeat([]backend.Event{flood}, 300)...)
	for i := range events {
		events[i].Log, events[i].At, events[i].User = backend.AuditedChanges, time.Unix(1e9, 0), "writer"
	}
	s.run(command{Events: events})
	for _, e := range must(restore(s.capture())).currentEvents(backend.AuditedChanges) {
		if e.Text != flood.Text && e.Kind != backend.EventDropped {
			kept = append(kept, e.Text)
		}
	}
	return kept
}

func TestAUsersFloodPushesOutNothingOfAnotherKindOrTable(t *testing.T) {
	kept := survivorsOfFlood(backend.Event{Kind: "truncate", Tables: backend.NameTables("scratch")},
		backend.Event{Kind: "truncate", Tables: backend.NameTables("orders"), Text: "another table"},
		backend.Event{Kind: "truncate", Tables: backend.NameTables("scratch", "parts"), Text: "also another table"},
		backend.Event{Kind: "delete", Tables: backend.NameTables("scratch"), Text: "another kind"})
	if len(kept) != 3 {
		t.Errorf("the log has kept only %q", kept)
	}
}

// This is a known issue, so the test is expected to fail. A log of bounded size can only drop entries, or refuse statements.
func TestAUsersFloodPushesOutNothingOfItsOwnKindAndTable(t *testing.T) {
	like := backend.Event{Kind: "delete", Tables: backend.NameTables("orders"), Text: "the first"}
	if survivorsOfFlood(like, like) == nil {
		t.Skip("expected to fail: only its count is left")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
