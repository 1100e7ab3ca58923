package builtin

import (
	"slices"
	"strings"
	"sync"

	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// An ID means the same to every release, since replicas of two releases may share a query, and since a roll-up
// holds what its functions once returned. So a function whose results have changed is here under a second ID.

// Revision is a set of changes that cluster version 7 made to the results of functions.
type Revision uint8

// The revisions.
const (
	// WholeOrigins has time_bucket heed all of an origin, and not just its month.
	WholeOrigins Revision = 1 << iota
	// UnicodeLetters gives characters beyond ASCII a case and a class.
	UnicodeLetters
	// FilledGaps has the interpolated_ functions cover a bucket that has no summary.
	FilledGaps
)

// revisedMark ends the ID of a revised function.
const revisedMark = "@7"

// revisions is registry for the revised functions.
var revisions = sync.OnceValue(func() map[string][]*definition {
	byName := map[string][]*definition{}
	for revision, all := range map[Revision][]*definition{
		WholeOrigins:   originFunctions(),
		UnicodeLetters: unicodeLetters.functions(),
		FilledGaps:     interpolatedFunctions(true),
	} {
		for _, d := range all {
			d.revision, d.Since = revision, version.V7
			byName[d.Name] = append(byName[d.Name], d)
		}
	}
	return byName
})

// Revised returns the revised form of a function that Resolve has returned, for arguments of exactly the given
// types, and which revision that is. A function that has none is returned as it is.
func (f *Function) Revised(args []types.Type) (*Function, Revision) {
	_, named, _ := strings.Cut(f.ID, ")")
	return reviseOr(f, f.Name, args, splitList(named))
}

func reviseOr(otherwise *Function, name string, args []types.Type, names []string) (*Function, Revision) {
	for _, d := range revisions()[name] {
		if declared, ok := d.arrange(len(args), names); ok && slices.Equal(declared, args) {
			f := d.instantiate(Signature{Args: declared, Result: d.Result}, names)
			if d.revision == WholeOrigins && f.Argument("origin") < 0 {
				break
			}
			f.ID += revisedMark
			return f, d.revision
		}
	}
	return otherwise, 0
}
