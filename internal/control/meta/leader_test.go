package meta

import (
	"testing"
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

func TestOnlyALeapUsesUpTableIDs(t *testing.T) {
	s := newState()
	s.run(command{Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1,"NextTableID":5}`)})
	for range 3 {
		heard := hearsay{view: s.view, version: s.view.Catalog.Version + 7}
		pass, err := heard.passing(s.view, 0, time.Time{})
		if err != nil || !heard.outruns(s.view) {
			t.Fatalf("a version that the range lacks goes unnoticed, with the error %v", err)
		}
		if s.apply(pass); heard.outruns(s.view) || s.view.Catalog.NextTableID != 5 {
			t.Fatalf("the catalog has version %d and the next id %d", s.view.Catalog.Version, s.view.Catalog.NextTableID)
		}
	}
}

func TestALeapKeepsTheLostChangesThatANodeHasHeardOf(t *testing.T) {
	s, lost := newState(), newState()
	for _, each := range []*state{s, lost} {
		each.run(command{Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1}`)})
	}
	lost.run(command{Register: []Node{{Folder: "b"}}, Catalog: []byte(`{"Version":2,"Views":{"v":{}}}`)})
	pass, err := hearsay{view: lost.view}.passing(s.view, 1<<24, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	s.apply(pass)
	if v := s.view; v.Catalog.Views["v"] == nil || len(v.Nodes) != 2 || v.Revision < revisionLeap || v.Catalog.NextTableID < idSkip || s.nextRange < idSkip {
		t.Fatalf("the view is %+v, and the next range %d", v, s.nextRange)
	}
}

// afterTwoLeaps returns what becomes of a catalog whose next table id is 5.
func afterTwoLeaps(t *testing.T) *catalog.Catalog {
	s := newState()
	s.run(command{Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1,"NextTableID":5}`)})
	s.view.Catalog.ClusterVersion = version.V6
	for _, term := range []uint64{1 << 24, 2 << 24} {
		pass, err := hearsay{view: s.view}.passing(s.view, term, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		s.apply(pass)
	}
	return s.view.Catalog
}

func TestNoTableOfALostHistoryCountsAsDropped(t *testing.T) {
	c := afterTwoLeaps(t)
	for id := range c.NextTableID {
		if c.Dropped(id) != (id < 5) {
			t.Fatalf("table %d of %d is dropped: %t", id, c.NextTableID, c.Dropped(id))
		}
	}
}
