package builtin

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"

	"shoal/internal/values/sqlstate"
)

// Compiling cannot be interrupted, so these bound it.
const (
	maxPatternBytes = 256 << 10
	// maxPatternSteps bounds a pattern with its counted repeats spelled out, and all that an Env remembers.
	maxPatternSteps = 1 << 19
	// maxCaptureSteps bounds a pattern's steps times its groups, as a search keeps every group's place at every step.
	maxCaptureSteps = 1 << 22
	// maxWideRanges bounds the classes that span much of Unicode, whose other case is found a character at a time.
	maxWideRanges = 64
	// maxFlags is far more than there are.
	maxFlags = 256

	// patternStepBytes is the memory that a pattern's step takes, in its program and in a search.
	patternStepBytes = 128
	// maxUnpacedSteps bounds a search that does not yield.
	maxUnpacedSteps = 1 << 20
)

// wideRange finds the end of a range that may be past the two-byte characters, or a class of Unicode.
var wideRange = regexp.MustCompile(`-(?:\\x\{|[^\x00-\x{7ff}])|\\[pP]`)

func errComplexPattern() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "regular expression is too complex: it has too many repeats, groups or ranges of Unicode")
}

func checkPattern(key patternKey) error {
	if len(key.pattern) > maxPatternBytes || len(key.flags) > maxFlags {
		return sqlstate.Errorf(sqlstate.PastLimit, "a regular expression can have at most %d KiB, and %d options", maxPatternBytes>>10, maxFlags)
	}
	wide := 0
	for _, token := range regexpToken.FindAllString(key.pattern, -1) {
		wide += len(wideRange.FindAllStringIndex(token, maxWideRanges+1))
	}
	if wide > maxWideRanges {
		return errComplexPattern()
	}
	return nil
}

// matcher is a compiled pattern whose searches can be interrupted.
type matcher struct {
	// program is nil if the divider must search too. It then needs groups, which counts them.
	program *regexp.Regexp
	groups  int
	// steps is the most work that one character of a string can take.
	steps int
	// spelling is what its text and its classes take, in units of patternStepBytes.
	spelling int
	// divider is nil if the program's matches need no correction.
	divider *divider
}

func newMatcher(pattern string) (*matcher, error) {
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	steps := patternSteps(tree)
	if steps > maxPatternSteps || steps*(tree.MaxCap()+1) > maxCaptureSteps {
		return nil, errComplexPattern()
	}
	program, err := regexp.Compile(pattern)
	return &matcher{program: program, steps: steps, spelling: 4 * len(pattern) / patternStepBytes}, err
}

// locate prepares m to find where PostgreSQL's match of a pattern, and its groups, end.
func (m *matcher) locate(mode, pattern string) error {
	whole, err := parseTerm(mode, pattern)
	if err != nil {
		return err
	}
	if whole.prefers != shortest {
		m.program.Longest()
	}
	// Otherwise the longest match is all that there is to find.
	if whole.captures || whole.prefers == shortest {
		m.divider, err = newDivider(whole)
	}
	return err
}

// searchByItself is locate for a pattern that looks for the edges of words in any script.
func (m *matcher) searchByItself(mode, pattern string) error {
	whole, err := parseTerm(mode, pattern)
	if err != nil {
		return err
	}
	if m.divider, err = newDivider(whole); err == nil {
		m.program, m.groups, m.divider.letters = nil, m.program.NumSubexp(), unicodeLetters
	}
	return err
}

// size returns m's memory, in units of patternStepBytes.
func (m *matcher) size() int {
	if m.divider == nil {
		return m.steps + m.spelling
	}
	return m.steps + m.spelling + 2*m.divider.states()
}

// patternSteps returns about how many instructions a pattern compiles to. The parser has bounded its repeats.
func patternSteps(tree *syntax.Regexp) int {
	steps := 1
	if tree.Op == syntax.OpLiteral {
		steps = len(tree.Rune)
	}
	for _, part := range tree.Sub {
		steps += patternSteps(part)
	}
	if tree.Op == syntax.OpRepeat {
		steps *= max(tree.Min, tree.Max, 1)
	}
	return steps
}

func (e *Env) regexpFor(s string, key patternKey) (*matcher, error) {
	if err := checkSearch(s, key.pattern); err != nil {
		return nil, err
	}
	return e.patterns.get(key, func(key patternKey) (*matcher, error) {
		m, err := compileRegexp(key)
		if err != nil {
			return nil, err
		}
		if len(e.patterns) == memoSize || e.patternSteps+m.size() > maxPatternSteps {
			e.patterns, e.patternSteps = nil, 0
		}
		e.patternSteps += m.size()
		if e.Meter != nil {
			err = e.Meter.HoldPatterns(e.patternSteps * patternStepBytes)
		}
		if err != nil {
			return nil, err
		}
		return m, e.report()
	})
}

func (e *Env) isMatch(s string, key patternKey) (bool, error) {
	m, err := e.regexpFor(s, key)
	if err != nil {
		return false, err
	}
	if m.program == nil {
		match, err := m.divider.search(e, s, 0, m.groups)
		return match != nil, err
	}
	if steps := len(s) * m.steps; steps <= maxUnpacedSteps {
		return m.program.MatchString(s), e.spend(steps)
	}
	text := m.paced(e, s)
	matched := m.program.MatchReader(text)
	return matched, text.err
}

// find returns the positions of the first match and its groups, or nil.
func (m *matcher) find(env *Env, s string) (match []int, err error) {
	if steps := len(s) * m.steps; steps <= maxUnpacedSteps {
		match, err = m.program.FindStringSubmatchIndex(s), env.spend(steps)
	} else {
		text := m.paced(env, s)
		match = m.program.FindReaderSubmatchIndex(text)
		err = text.err
	}
	if err != nil {
		return nil, err
	}
	return match, nil
}

func (m *matcher) paced(env *Env, s string) *pacedText {
	return &pacedText{rest: strings.NewReader(s), env: env, steps: m.steps}
}

// pacedText yields as it is read, and ends early if that fails.
type pacedText struct {
	rest  *strings.Reader
	env   *Env
	steps int
	err   error
}

func (t *pacedText) ReadRune() (rune, int, error) {
	if t.err == nil {
		t.err = t.env.spend(t.steps)
	}
	if t.err != nil {
		return 0, 0, io.EOF
	}
	return t.rest.ReadRune()
}
