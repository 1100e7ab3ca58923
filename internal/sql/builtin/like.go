package builtin

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A pattern sees the spaces that pad a character(n), which a cast to text would drop.
var matchSignatures = []string{"(text, text) bool", "(bpchar, text) bool"}

func likeFunctions() []*definition {
	return append(likeOperators("~~", same[string]),
		try2("like_escape(text, text) text", likeEscape),
		try2(`similar_to_escape(text, text=\) text`, similarToRegexp),
	)
}

func likeOperators(symbol string, fold func(string) string) (all []*definition) {
	for prefix, wanted := range map[string]bool{"": true, "!": false} {
		for _, signature := range matchSignatures {
			all = append(all, env2(prefix+symbol+signature, func(env *Env, s, pattern string) (bool, error) {
				matched, err := like(env, fold(s), fold(pattern))
				return matched == wanted, err
			}))
		}
	}
	return all
}

func characterSize(s string) int {
	_, size := utf8.DecodeRuneInString(s)
	return size
}

// isLiteral reports whether a short pattern matches only itself.
func isLiteral(pattern string) bool {
	const longest = 64
	for i, c := range []byte(pattern) {
		if c == '%' || c == '_' || c == '\\' || i == longest {
			return false
		}
	}
	return true
}

// like matches a pattern whose escape is a backslash. After a mismatch it lets the
// latest % take one more character, which is all the backtracking that is needed.
func like(env *Env, s, pattern string) (bool, error) {
	if err := checkSearch(s, pattern); err != nil {
		return false, err
	}
	rest, openStart := strings.CutPrefix(pattern, "%")
	if plain, openEnd := strings.CutSuffix(rest, "%"); (openStart || openEnd) && isLiteral(plain) {
		switch {
		case !openStart:
			return strings.HasPrefix(s, plain), nil
		case !openEnd:
			return strings.HasSuffix(s, plain), nil
		}
		return strings.Contains(s, plain), env.spend(len(s))
	}
	var retryText, retryPattern string
	for s != "" {
		switch {
		case pattern == `\`:
			return false, sqlstate.Errorf(pgerrcode.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
		case pattern == "%":
			return true, nil
		case strings.HasPrefix(pattern, "%"):
			pattern = pattern[1:]
			retryText, retryPattern = s, pattern
		case strings.HasPrefix(pattern, "_"):
			s, pattern = s[characterSize(s):], pattern[1:]
		case pattern != "" && strings.TrimPrefix(pattern, `\`)[0] == s[0]:
			s, pattern = s[1:], strings.TrimPrefix(pattern, `\`)[1:]
		case retryText == "":
			return false, nil
		default:
			if err := env.spend(len(retryText) - len(s)); err != nil {
				return false, err
			}
			retryText = retryText[characterSize(retryText):]
			s, pattern = retryText, retryPattern
		}
	}
	return strings.TrimLeft(pattern, "%") == "", nil
}

// rewritePattern visits each character of a pattern but the escapes, and says
// whether one came before it.
func rewritePattern(pattern, escape string, rewrite func(character string, escaped bool) string) (string, error) {
	if characters(escape) > 1 {
		return "", sqlstate.Errorf(pgerrcode.InvalidEscapeSequence, "invalid escape string")
	}
	var result strings.Builder
	escaped := false
	for character := range strings.SplitSeq(pattern, "") {
		if !escaped && character == escape {
			escaped = true
			continue
		}
		result.WriteString(rewrite(character, escaped))
		escaped = false
	}
	if escaped {
		result.WriteString(`\`)
	}
	return result.String(), nil
}

// likeEscape rewrites a pattern so that its escape is a backslash.
func likeEscape(pattern, escape string) (string, error) {
	return rewritePattern(pattern, escape, func(character string, escaped bool) string {
		if escaped || character == `\` {
			return `\` + character
		}
		return character
	})
}

// similarToRegexp rewrites a pattern of SIMILAR TO as a regular expression.
func similarToRegexp(pattern, escape string) (string, error) {
	parts, err := similarParts(pattern, escape)
	return anchored(parts...), err
}

func anchored(parts ...string) string { return "^(?:" + strings.Join(parts, ")(?:") + ")$" }

// similarSubstring returns what a pattern's second part matches. The first part takes as
// little as it can, and then the second as much.
func (a alphabet) similarSubstring(env *Env, s, pattern, escape string) (types.Value, error) {
	parts, err := similarParts(pattern, escape)
	err = cmp.Or(err, checkSearch(s, s))
	if len(parts) == 1 {
		parts = []string{"", parts[0]}
	}
	parts = append(parts, "")
	matches := func(text string, parts ...string) bool {
		matched := false
		if err == nil {
			matched, err = env.isMatch(text, patternKey{pattern: anchored(parts...), letters: a.of(text)})
		}
		return matched && err == nil
	}
	cuts := func(at int, before string, after ...string) bool {
		return (at == len(s) || utf8.RuneStart(s[at])) && matches(s[:at], before) && matches(s[at:], after...)
	}
	if !matches(s, parts...) {
		return types.Null(), err
	}
	start := 0
	for start < len(s) && !cuts(start, parts[0], parts[1:]...) {
		start++
	}
	s = s[start:]
	end := len(s)
	for end > 0 && !cuts(end, parts[1], parts[2]) {
		end--
	}
	return types.NewText(s[:end]), err
}

// similarParts returns regular expressions for the parts of a pattern between its escaped quotes.
func similarParts(pattern, escape string) ([]string, error) {
	const separator = "\x00"
	inBrackets := false
	body, err := rewritePattern(pattern, escape, func(character string, escaped bool) string {
		switch {
		case escaped && character == `"` && !inBrackets:
			return separator
		case escaped || character == `\`:
			return `\` + character
		case inBrackets || character == "[":
			inBrackets = character != "]"
		case character == "%":
			return ".*"
		case character == "_":
			return "."
		case character == "(":
			return "(?:"
		case strings.Contains(".^$", character):
			return `\` + character
		}
		return character
	})
	if strings.Count(body, separator) > 2 {
		err = sqlstate.Errorf(pgerrcode.InvalidUseOfEscapeCharacter, "SQL regular expression may not contain more than two escape-double-quote separators")
	}
	return strings.Split(body, separator), err
}
