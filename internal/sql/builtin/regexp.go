package builtin

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

// maxMatches bounds the matches in one string, whose positions are all held at once.
const maxMatches = 1 << 20

func regexpFunctions() []*definition {
	splitToArray := matching("regexp_split_to_array(text, text, text=) _text", everyMatch, splitAtMatches)
	all := []*definition{
		splitToArray,
		unnested("regexp_split_to_table(text, text, text=) text", splitToArray.row),
		matching("regexp_like(text, text, text=) bool", firstMatch, func(_ string, matches [][]int) types.Value {
			return types.NewBool(matches != nil)
		}),
		matching("regexp_match(text, text, text=) _text", firstMatch, func(s string, matches [][]int) types.Value {
			if matches == nil {
				return types.Null()
			}
			return types.NewArray(groups(s, matches[0]))
		}),
		matching("substring(text, text) text", firstMatch, func(s string, matches [][]int) types.Value {
			if matches == nil {
				return types.Null()
			}
			return groups(s, matches[0])[0]
		}),
		matching("regexp_substr(text, text) text", firstMatch, func(s string, matches [][]int) types.Value {
			if matches == nil {
				return types.Null()
			}
			return group(s, matches[0], 0)
		}),
		matching("regexp_count(text, text) int4", everyMatch, func(_ string, matches [][]int) types.Value {
			return types.NewInt(int64(len(matches)))
		}),
		setOf("regexp_matches(text, text, text=) _text", regexpMatches),
		rowwise("regexp_replace(text, text, text, text=) text", regexpReplace),
	}
	for symbol, flags := range map[string]string{"~": "", "~*": "i"} {
		for prefix, wanted := range map[string]bool{"": true, "!": false} {
			all = append(all, env2(prefix+symbol+"(text, text) bool", func(env *Env, s, pattern string) (bool, error) {
				compiled, err := env.regexpFor(s, pattern, flags)
				return err == nil && compiled.MatchString(s) == wanted, err
			}))
		}
	}
	return all
}

var (
	// regexpToken finds escapes, lookarounds and quantifiers that are not greedy.
	regexpToken = regexp.MustCompile(`(?s)\\.|\(\?<?[=!]|[*+?}]\?`)
	// regexpEscapes holds the escapes that Go spells differently.
	regexpEscapes = map[string]string{`\y`: `\b`, `\Y`: `\B`, `\Z`: `\z`, `\b`: `\x08`, `\B`: `\\`, `\e`: `\x1b`}
)

// compileRegexp accepts the part of PostgreSQL's syntax that needs no backtracking.
func compileRegexp(key patternKey) (*regexp.Regexp, error) {
	mode, pattern := "(?s)", key.pattern
	for _, flag := range key.flags {
		option, ok := map[rune]string{'i': "(?i)", 'c': "(?-i)", 'n': "(?m-s)", 'm': "(?m-s)", 's': "(?s-m)", 'p': "(?-sm)", 'w': "(?sm)"}[flag]
		if !ok && flag != 'g' {
			return nil, invalidParameter(`invalid regular expression option: "%c"`, flag)
		}
		mode += option
	}
	greedy, refused := true, ""
	pattern = regexpToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case regexpEscapes[token] != "":
			return regexpEscapes[token]
		case token[0] == '(' || token[0] == '\\' && strings.Contains("123456789mM", token[1:]):
			refused = token
		case token[0] != '\\':
			greedy = false
		}
		return token
	})
	if refused != "" {
		return nil, sqlstate.NotSupported(`"%s" in a regular expression`, refused)
	}
	compiled, err := regexp.Compile(mode + pattern)
	if problem, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, sqlstate.Errorf(pgerrcode.InvalidRegularExpression, "invalid regular expression: %s", problem.Code)
	}
	if err == nil && greedy {
		compiled.Longest()
	}
	return compiled, err
}

func (e *Env) regexpFor(s, pattern, flags string) (*regexp.Regexp, error) {
	if err := checkSearch(s, pattern); err != nil {
		return nil, err
	}
	return e.patterns.get(patternKey{pattern, flags}, compileRegexp)
}

// matches returns the first match's positions, or with the flag g every match's.
func (e *Env) matches(s, pattern, flags string) ([][]int, error) {
	compiled, err := e.regexpFor(s, pattern, flags)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(flags, everyMatch) {
		return compiled.FindAllStringSubmatchIndex(s, 1), nil
	}
	limit := maxMatches / (1 + compiled.NumSubexp())
	found := compiled.FindAllStringSubmatchIndex(s, limit+1)
	if len(found) > limit {
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "a regular expression matches more than %d times in one string", limit)
	}
	return found, nil
}

const (
	firstMatch = ""
	everyMatch = "g"
)

// matching defines a function of a string, a pattern and perhaps flags other than g.
func matching(declaration, extent string, result func(s string, matches [][]int) types.Value) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		flags := ""
		if len(args) > 2 {
			flags = args[2].Text()
		}
		if strings.Contains(flags, everyMatch) {
			return types.Null(), invalidParameter(`this function does not support the "global" option`)
		}
		found, err := env.matches(args[0].Text(), args[1].Text(), flags+extent)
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

func regexpMatches(env *Env, args []types.Value, emit func(types.Value) error) error {
	found, err := env.matches(args[0].Text(), args[1].Text(), args[2].Text())
	for i := 0; i < len(found) && err == nil; i++ {
		err = emit(types.NewArray(groups(args[0].Text(), found[i])))
	}
	return err
}

func regexpReplace(env *Env, args []types.Value) (types.Value, error) {
	s, replacement := args[0].Text(), args[2].Text()
	found, err := env.matches(s, args[1].Text(), args[3].Text())
	var result []byte
	end := 0
	for _, match := range found {
		result, end = append(result, s[end:match[0]]...), match[1]
		for i := 0; i < len(replacement); i++ {
			if reference := strings.IndexByte(`&123456789\`, replacement[min(i+1, len(replacement)-1)]); replacement[i] != '\\' || reference < 0 {
				result = append(result, replacement[i])
			} else if i++; reference > 9 {
				result = append(result, '\\')
			} else {
				result = append(result, group(s, match, reference).Text()...)
			}
			if err := checkSize(int64(len(result))); err != nil {
				return types.Null(), err
			}
		}
	}
	return types.NewText(string(result) + s[end:]), err
}
