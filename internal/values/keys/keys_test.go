package keys

import "testing"

func TestASpanShowsWhetherItHoldsWhatItsEndNames(t *testing.T) {
	first, last := Device("p", "l", "a"), Device("p", "l", "b")
	for span, want := range map[Span]string{
		{first, last}:                "[/p/l/a, /p/l/b)",
		{first, last.Next()}:         "[/p/l/a, /p/l/b]",
		Point(first):                 "[/p/l/a, /p/l/a]",
		Prefix("p", "l", "a"):        "[/p/l/a, /p/l/a]",
		Prefix("p"):                  "[/p, /p]",
		{first, Prefix("q").Start}:   "[/p/l/a, /q)",
		{first, Device("q", "", "")}: "[/p/l/a, /q)",
		Point(Global):                "[(small tables), (small tables)]",
		{Min, FirstDevice}:           "[(min), /)",
		Prefix():                     "[/, max)",
	} {
		if got := span.String(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
