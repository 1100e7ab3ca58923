package version

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestOnlyNeighboursRunTogether(t *testing.T) {
	unnamed, a, patched, b, c := Program{}, Program{"a", 5, 5}, Program{"a.1", 5, 5}, Program{"b", 5, 6}, Program{"c", 6, 7}
	for _, each := range []struct {
		one, other Program
		active     Cluster
		remedy     string
	}{
		{a, patched, 5, ""},
		{a, b, 5, ""},
		{b, c, 6, ""},
		{c, c, 5, ""}, // All nodes stopped, and skipped a release.
		{a, b, 6, "upgrade the older"},
		{a, a, 6, "upgrade the older"},
		{b, c, 5, "finalize"},
		{a, c, 5, "stop all nodes"},
		{unnamed, a, 5, "stop all nodes"},
	} {
		for _, pair := range [][2]Program{{each.one, each.other}, {each.other, each.one}} {
			err := pair[0].CheckPeer(pair[1], each.active)
			if (err == nil) != (each.remedy == "") || err != nil && !strings.Contains(err.Error(), each.remedy) {
				t.Errorf("%v at %d gave %v, want %q", pair, each.active, err, each.remedy)
			}
		}
	}
}

func TestTheChangelogStartsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if want := "# Changelog\n\n## " + Own().Release; err != nil || !strings.HasPrefix(string(text), want) {
		t.Errorf("it does not start with %q: %v", want, err)
	}
}

func TestNoReleaseBeforeAFinalizedLastOneRunsBesideThis(t *testing.T) {
	for i, earlier := range releases[:len(releases)-1] {
		for active := V5; active <= Own().Newest; active++ {
			if err := Own().CheckPeer(earlier.Program, active); (err == nil) != (i == len(releases)-2 && active == earlier.Newest) {
				t.Errorf("%v at version %d gave %v", earlier.Program, active, err)
			}
		}
	}
}

func TestTheManualHasTheTableOfFormats(t *testing.T) {
	text, err := os.ReadFile("../../../docs/operate/upgrading.md")
	for _, r := range releases {
		versions := fmt.Sprintf("%d and %d", r.Oldest, r.Newest)
		if r.Newest == 0 {
			versions = "None"
		} else if r.Oldest == r.Newest {
			versions = fmt.Sprint(r.Newest)
		}
		if row := fmt.Sprintf("| %s | %s | %d | %d | %d |", r.Release, versions, r.Store, r.Meta, r.Backup); !strings.Contains(string(text), row) {
			t.Errorf("it lacks the row %q: %v", row, err)
		}
	}
}
