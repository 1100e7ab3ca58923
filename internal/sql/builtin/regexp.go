package builtin

import (
	"cmp"
	"errors"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// maxMatches bounds the matches in one string, whose positions are all held at once.
const maxMatches = 1 << 20

func (a alphabet) regexpFunctions() []*definition {
	splitToArray := a.matching("regexp_split_to_array(text, text, text=) _text", everyMatch, splitAtMatches)
	all := []*definition{
		splitToArray,
		unnested("regexp_split_to_table(text, text, text=) text", splitToArray.row),
		env3("regexp_like(text, text, text=) bool", func(env *Env, s, pattern, flags string) (bool, error) {
			if strings.Contains(flags, everyMatch) {
				return false, errGlobal()
			}
			return env.isMatch(s, patternKey{pattern: pattern, flags: flags, letters: a.of(s)})
		}),
		a.matching("regexp_match(text, text, text=) _text", firstMatch, func(s string, matches [][]int) types.Value {
			if matches == nil {
				return types.Null()
			}
			return types.NewArray(groups(s, matches[0]))
		}),
		a.matching("substring(text, text) text", firstMatch, func(s string, matches [][]int) types.Value {
			if matches == nil {
				return types.Null()
			}
			return groups(s, matches[0])[0]
		}),
		rowwise("regexp_substr(string text, pattern text, start int4=1, n int4=1, flags text=, subexpr int4=0) text", a.regexpSubstring),
		rowwise("regexp_count(string text, pattern text, start int4=1, flags text=) int4", func(env *Env, args []types.Value) (types.Value, error) {
			found, err := a.everyMatchFrom(env, args[0].Text(), args[1].Text(), args[2].Int(), args[3].Text())
			return types.NewInt(int64(len(found))), err
		}),
		setOf("regexp_matches(text, text, text=) _text", a.regexpMatches),
		rowwise("regexp_replace(text, text, text, text=) text", func(env *Env, args []types.Value) (types.Value, error) {
			return a.replaceMatches(env, args, 1, 0, args[3].Text())
		}),
		rowwise("regexp_replace(text, text, text, int4) text", func(env *Env, args []types.Value) (types.Value, error) {
			return a.replaceMatches(env, args, args[3].Int(), 0, firstMatch)
		}),
		rowwise("regexp_replace(text, text, text, int4, int4, text=) text", func(env *Env, args []types.Value) (types.Value, error) {
			return a.replaceMatches(env, args, args[3].Int(), args[4].Int(), args[5].Text()+everyMatch)
		}),
	}
	for symbol, flags := range map[string]string{"~": "", "~*": "i"} {
		for prefix, wanted := range map[string]bool{"": true, "!": false} {
			for _, signature := range matchSignatures {
				all = append(all, env2(prefix+symbol+signature, func(env *Env, s, pattern string) (bool, error) {
					matched, err := env.isMatch(s, patternKey{pattern: pattern, flags: flags, letters: a.of(s)})
					return matched == wanted, err
				}))
			}
		}
	}
	return all
}

const bracketExpression = `\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\]`

var (
	// regexpToken finds escapes, bracket expressions, and groups that start with a question mark.
	regexpToken = regexp.MustCompile(`(?s)\\.|` + bracketExpression + `|\(\?(?:<?[=!])?`)
	// collatingElement finds [. or [= within a bracket expression, which Go would take for two characters.
	collatingElement = regexp.MustCompile(`(?s)^\[(?:\\.|[^\\])*\[[.=]`)
	// regexpEscapes holds the escapes that Go spells differently.
	regexpEscapes = map[string]string{`\y`: `\b`, `\Y`: `\B`, `\Z`: `\z`, `\b`: `\x08`, `\B`: `\\`, `\e`: `\x1b`}
)

// compileRegexp accepts the part of PostgreSQL's syntax that needs no backtracking.
func compileRegexp(key patternKey) (*matcher, error) {
	if err := checkPattern(key); err != nil {
		return nil, err
	}
	key = key.withoutOptions()
	mode := "(?s)"
	for _, flag := range key.flags {
		option, ok := map[rune]string{'i': "(?i)", 'c': "(?-i)", 'n': "(?m-s)", 'm': "(?m-s)", 's': "(?s-m)", 'p': "(?-sm)", 'w': "(?sm)"}[flag]
		if strings.ContainsRune("beqtx", flag) {
			return nil, sqlstate.NotSupported(`the regular expression option "%c"`, flag)
		}
		if !ok && flag != 'g' {
			return nil, invalidParameter(`invalid regular expression option: "%c"`, flag)
		}
		mode += option
	}
	pattern, err := translateRegexp(key.pattern, strings.LastIndexAny(key.flags, "nmp") > strings.LastIndexAny(key.flags, "sw"))
	edges := false
	if err == nil && key.letters == unicodeLetters {
		pattern, edges, err = widenClasses(pattern, strings.LastIndex(key.flags, "i") > strings.LastIndex(key.flags, "c"))
	}
	if err != nil {
		return nil, err
	}
	compiled, err := newMatcher(mode + pattern)
	if err == nil && key.continued && !edges {
		compiled, err = newMatcher("(?s:.)(" + mode + pattern + ")")
	}
	if err == nil && edges {
		err = compiled.searchByItself(mode, pattern)
	} else if err == nil && key.located {
		err = compiled.locate(mode, pattern)
	}
	if problem, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, sqlstate.Errorf(pgerrcode.InvalidRegularExpression, "invalid regular expression: %s", problem.Code)
	}
	return compiled, err
}

// translateRegexp returns a pattern in Go's syntax.
func translateRegexp(pattern string, linewise bool) (_ string, err error) {
	pattern = regexpToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case regexpEscapes[token] != "":
			return regexpEscapes[token]
		case token[0] == '(' && token != "(?" || token[0] == '\\' && strings.Contains("123456789mM", token[1:]):
			err = sqlstate.NotSupported(`"%s" in a regular expression`, token)
		case token[0] == '[' && collatingElement.MatchString(token):
			err = sqlstate.NotSupported("a collating element or an equivalence class in a regular expression")
		case linewise && strings.HasPrefix(token, "[^") && !strings.ContainsAny(token[2:3], "]-"):
			return `[^\n` + token[2:]
		}
		return token
	})
	return pattern, err
}

// matchFrom returns the positions of the first match at or after a byte of s, or nil.
func (e *Env) matchFrom(s string, key patternKey, from int) ([]int, error) {
	key.located, key.continued = true, from > 0
	compiled, err := e.regexpFor(s, key)
	if err != nil || from > len(s) {
		return nil, err
	}
	if compiled.program == nil {
		return compiled.divider.search(e, s, from, compiled.groups)
	}
	_, size := utf8.DecodeLastRuneInString(s[:from])
	match, err := compiled.find(e, s[from-size:])
	if match == nil {
		return nil, err
	}
	if from > 0 {
		match = match[2:]
	}
	for i, position := range match {
		if position >= 0 {
			match[i] += from - size
		}
	}
	if compiled.divider != nil {
		if err := compiled.divider.correct(e, s, match); err != nil {
			return nil, err
		}
	}
	return match, nil
}

// matches returns the first match's positions, or with the flag g every match's, from a
// character that is counted from 1. Unlike in Go, an empty match can follow another at once.
func (a alphabet) matches(e *Env, s, pattern string, start int64, flags string) (found [][]int, _ error) {
	if start <= 0 {
		return nil, invalidParameter(`invalid value for parameter "start": %d`, start)
	}
	before, _ := cutAtCharacter(s, start-1)
	from := len(before)
	if start-1 > characters(s) {
		from++
	}
	for key := (patternKey{pattern: pattern, flags: flags, letters: a.of(s)}); ; {
		match, err := e.matchFrom(s, key, from)
		if match == nil {
			return found, err
		}
		// Groups within each other can each hold all of the string.
		captured := -len(s)
		for number := 1; number < len(match)/2; number++ {
			captured += len(group(s, match, number).Text())
		}
		if err := e.reserve(int64(captured)); err != nil {
			return nil, err
		}
		found = append(found, match)
		if !strings.Contains(flags, everyMatch) {
			return found, nil
		}
		if limit := maxMatches / (len(match) / 2); len(found) > limit {
			return nil, sqlstate.Errorf(sqlstate.PastLimit, "a regular expression matches more than %d times in one string", limit)
		}
		from = match[1]
		if match[0] == match[1] {
			from += max(characterSize(s[from:]), 1)
		}
	}
}

func errGlobal() error { return invalidParameter(`this function does not support the "global" option`) }

// everyMatchFrom is matches for a function that itself looks at all of them.
func (a alphabet) everyMatchFrom(e *Env, s, pattern string, start int64, flags string) ([][]int, error) {
	if strings.Contains(flags, everyMatch) {
		return nil, errGlobal()
	}
	return a.matches(e, s, pattern, start, flags+everyMatch)
}

func (a alphabet) regexpSubstring(env *Env, args []types.Value) (types.Value, error) {
	s, nth, number := args[0].Text(), args[3].Int(), int(args[5].Int())
	if nth <= 0 || number < 0 {
		return types.Null(), invalidParameter(`the parameter "n" must be positive, and "subexpr" cannot be negative`)
	}
	found, err := a.everyMatchFrom(env, s, args[1].Text(), args[2].Int(), args[4].Text())
	if nth > int64(len(found)) {
		return types.Null(), err
	}
	match := found[nth-1]
	if len(match) == 2 && number == 1 {
		// A pattern with no groups is its own first.
		number = 0
	}
	return group(s, match, number), nil
}

const (
	firstMatch = ""
	everyMatch = "g"
)

// matching defines a function of a string, a pattern and perhaps flags other than g.
func (a alphabet) matching(declaration, extent string, result func(s string, matches [][]int) types.Value) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		flags := ""
		if len(args) > 2 {
			flags = args[2].Text()
		}
		if strings.Contains(flags, everyMatch) {
			return types.Null(), errGlobal()
		}
		found, err := a.matches(env, args[0].Text(), args[1].Text(), 1, flags+extent)
		return result(args[0].Text(), found), err
	})
}

func group(s string, match []int, number int) types.Value {
	if 2*number >= len(match) || match[2*number] < 0 {
		return types.Null()
	}
	return types.NewText(s[match[2*number]:match[2*number+1]])
}

// groups returns what each group matched, or the whole match if there are none.
func groups(s string, match []int) (texts []types.Value) {
	for number := min(1, len(match)/2-1); number < len(match)/2; number++ {
		texts = append(texts, group(s, match, number))
	}
	return texts
}

func splitAtMatches(s string, matches [][]int) types.Value {
	var parts []string
	start := 0
	for _, match := range matches {
		if match[0] < len(s) && match[1] > start {
			parts, start = append(parts, s[start:match[0]]), match[1]
		}
	}
	return types.NewTextArray(append(parts, s[start:]))
}

func (a alphabet) regexpMatches(env *Env, args []types.Value, emit func(types.Value) error) error {
	found, err := a.matches(env, args[0].Text(), args[1].Text(), 1, args[2].Text())
	for i := 0; i < len(found) && err == nil; i++ {
		err = emit(types.NewArray(groups(args[0].Text(), found[i])))
	}
	return err
}

// replaceMatches is regexp_replace, whose first three arguments are in args. If nth is not 0,
// it replaces only that match.
func (a alphabet) replaceMatches(e *Env, args []types.Value, start, nth int64, flags string) (types.Value, error) {
	if nth < 0 {
		return types.Null(), invalidParameter(`invalid value for parameter "n": %d`, nth)
	}
	s, replacement := args[0].Text(), args[2].Text()
	found, err := a.matches(e, s, args[1].Text(), start, flags)
	if count := int64(len(found)); nth > 0 {
		found = found[min(nth-1, count):min(nth, count)]
	}
	if err != nil || len(found) == 0 {
		return args[0], err
	}
	size := 0
	err = e.eachPiece(s, replacement, found, func(piece string) error {
		size += len(piece)
		return checkSize(int64(size))
	})
	if err := cmp.Or(err, e.reserve(int64(size))); err != nil {
		return types.Null(), err
	}
	// The result stays counted while it waits for a turn.
	e.made += size
	defer func() { e.made -= size }()
	var result strings.Builder
	result.Grow(size)
	err = e.eachPiece(s, replacement, found, func(piece string) error {
		_, err := result.WriteString(piece)
		return err
	})
	return types.NewText(result.String()), err
}

// eachPiece gives take the pieces of s with its matches replaced, in order.
func (e *Env) eachPiece(s, replacement string, matches [][]int, take func(piece string) error) error {
	end := 0
	for _, match := range matches {
		if err := cmp.Or(e.spend(len(replacement)), take(s[end:match[0]])); err != nil {
			return err
		}
		end = match[1]
		for i := 0; i < len(replacement); i++ {
			piece := replacement[i : i+1]
			if piece == `\` && i+1 < len(replacement) {
				if reference := strings.IndexByte(`&123456789\`, replacement[i+1]); reference > 9 {
					i++
				} else if reference >= 0 {
					piece, i = group(s, match, reference).Text(), i+1
				}
			}
			if err := take(piece); err != nil {
				return err
			}
		}
	}
	return take(s[end:])
}
