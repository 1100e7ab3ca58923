package builtin

import (
	"slices"

	"shoal/internal/values/types"
)

// Signature is the types of one overload. They may be pseudo-types: all the
// polymorphic ones stand for one element type, or for its array.
type Signature struct {
	Args   []types.Type
	Result types.Type
}

// Choose picks the overload that PostgreSQL would for arguments of the given
// types. It returns its position, and its signature with no pseudo-types left.
func Choose(name string, overloads []Signature, args []types.Type) (int, Signature, error) {
	return choose(overloads, args, func() string { return describeCall(name, args) }, "function")
}

// candidate is an overload that the arguments can be cast to.
type candidate struct {
	position int
	declared []types.Type
	concrete Signature
}

func choose(overloads []Signature, args []types.Type, describe func() string, noun string) (int, Signature, error) {
	var candidates []candidate
	for i, overload := range overloads {
		if concrete, ok := overload.instantiate(args); ok {
			candidates = append(candidates, candidate{i, overload.Args, concrete})
		}
	}
	if len(candidates) == 0 {
		return 0, Signature{}, undefined(noun, describe())
	}
	candidates = keepBest(candidates, args, func(declared, given types.Type) bool { return declared == given })
	candidates = keepBest(candidates, args, func(declared, given types.Type) bool {
		return declared == given || declared.Preferred() && declared.Category() == given.Category()
	})
	if len(candidates) > 1 {
		candidates = keepByUnknowns(candidates, args)
	}
	if len(candidates) > 1 {
		candidates = keepByKnownType(candidates, args)
	}
	if len(candidates) != 1 {
		return 0, Signature{}, ambiguous(noun, describe())
	}
	return candidates[0].position, candidates[0].concrete, nil
}

// instantiate replaces s's pseudo-types, and reports whether args then cast to it
// implicitly.
func (s Signature) instantiate(args []types.Type) (Signature, bool) {
	if len(s.Args) != len(args) {
		return Signature{}, false
	}
	element, ok := s.elementType(args)
	if !ok {
		return Signature{}, false
	}
	concrete := Signature{Args: make([]types.Type, len(args)), Result: substitute(s.Result, element)}
	for i, given := range args {
		wanted := substitute(s.Args[i], element)
		if wanted == types.Any {
			wanted = KnownType(given)
		}
		if !CanCast(given, wanted, Implicit) {
			return Signature{}, false
		}
		concrete.Args[i] = wanted
	}
	return concrete, concrete.Result != 0
}

// elementType returns the type that s's polymorphic arguments stand for.
func (s Signature) elementType(args []types.Type) (types.Type, bool) {
	var elements []types.Type
	for i, given := range args {
		if given == types.Unknown {
			continue
		}
		switch declared := s.Args[i]; {
		case declared == types.AnyArray && given.Elem() == 0, declared == types.AnyNonArray && given.Elem() != 0:
			return 0, false
		case declared == types.AnyArray:
			elements = append(elements, given.Elem())
		case declared == types.AnyElement, declared == types.AnyNonArray:
			elements = append(elements, given)
		}
	}
	element, _, ok := commonType(elements)
	return element, ok
}

func substitute(declared, element types.Type) types.Type {
	switch declared {
	case types.AnyElement, types.AnyNonArray:
		return element
	case types.AnyArray:
		return element.Array()
	default:
		return declared
	}
}

// keepBest keeps the candidates that match the most arguments of known type.
func keepBest(candidates []candidate, args []types.Type, matches func(declared, given types.Type) bool) []candidate {
	kept, best := candidates[:0], 0
	for _, c := range candidates {
		score := 0
		for i, given := range args {
			if given != types.Unknown && matches(c.declared[i], given) {
				score++
			}
		}
		if score > best {
			kept, best = kept[:0], score
		}
		if score == best {
			kept = append(kept, c)
		}
	}
	return kept
}

// keepByUnknowns settles a category for each unknown argument, and keeps the
// candidates that take it, or its preferred type if any does. It keeps them all if
// that decides nothing.
func keepByUnknowns(candidates []candidate, args []types.Type) []candidate {
	kept := slices.Clone(candidates)
	for i, given := range args {
		if given != types.Unknown {
			continue
		}
		category := types.StringCategory
		inCategory := func(c candidate) bool { return c.declared[i].Category() == category }
		if !slices.ContainsFunc(candidates, inCategory) {
			category = candidates[0].declared[i].Category()
			if slices.ContainsFunc(candidates, func(c candidate) bool { return !inCategory(c) }) {
				return candidates
			}
		}
		preferred := slices.ContainsFunc(candidates, func(c candidate) bool { return inCategory(c) && c.declared[i].Preferred() })
		kept = slices.DeleteFunc(kept, func(c candidate) bool { return !inCategory(c) || preferred && !c.declared[i].Preferred() })
	}
	if len(kept) == 0 {
		return candidates
	}
	return kept
}

// keepByKnownType supposes that unknown arguments have the one type of the others.
func keepByKnownType(candidates []candidate, args []types.Type) []candidate {
	known := slices.Compact(slices.DeleteFunc(slices.Clone(args), func(t types.Type) bool { return t == types.Unknown }))
	if len(known) != 1 {
		return candidates
	}
	supposed := slices.Repeat(known, len(args))
	return slices.DeleteFunc(candidates, func(c candidate) bool {
		_, ok := Signature{Args: c.declared, Result: types.Bool}.instantiate(supposed)
		return !ok
	})
}
