package lineproto

import "testing"

func TestSkimmingKeepsALineOfEachSeriesAndTheLast(t *testing.T) {
	var s Skimmer
	for _, step := range []struct{ text, want string }{
		{"m,d=1 v=1 1\nm,d=2 v=1 1\nm,d=1 v=2 2\nm,d=2 v=2 2\n", "m,d=1 v=1 1\nm,d=2 v=1 1\nm,d=2 v=2 2\n"},
		{"m,d=1 v=3 3\nm,d=3 v=3 3\n m,d=4 v=3 3\n m,d=5 v=3 3\nm,d=1 v=4 4", "m,d=3 v=3 3\n m,d=4 v=3 3\n m,d=5 v=3 3\nm,d=1 v=4 4"},
		{"m,d=a\\ 1 v=1\nm,d=a\\ 2 v=1\nm,d=1 v=1\n", "m,d=a\\ 1 v=1\nm,d=a\\ 2 v=1\nm,d=1 v=1\n"},
		{"m,d=1 v=\"a\nm,d=9 v=1\n\"\n", "m,d=1 v=\"a\nm,d=9 v=1\n\"\n"},
	} {
		if got := string(s.Skim([]byte(step.text))); got != step.want {
			t.Errorf("of %q it kept %q", step.text, got)
		}
	}
}
