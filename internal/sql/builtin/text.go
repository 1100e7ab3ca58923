package builtin

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func textFunctions() []*definition {
	all := []*definition{
		env2("||(text, text) text", concatenate), env2("||(bytea, bytea) bytea", concatenate),
		concatenation("||(text, anynonarray) text"), concatenation("||(anynonarray, text) text"),
		pure1("bit_length(text) int4", func(s string) int64 { return 8 * byteLength(s) }),
		pure1("octet_length(text) int4", byteLength), pure1("octet_length(bpchar) int4", byteLength),
		pure1("octet_length(bytea) int4", byteLength), pure1("length(bytea) int4", byteLength),
		try2("btrim(text, text= ) text", trimming(strings.Trim, strings.TrimFunc)),
		try2("ltrim(text, text= ) text", trimming(strings.TrimLeft, strings.TrimLeftFunc)),
		try2("rtrim(text, text= ) text", trimming(strings.TrimRight, strings.TrimRightFunc)),
		pure2("strpos(text, text) int4", position), pure2("position(text, text) int4", position),
		pure2("starts_with(text, text) bool", strings.HasPrefix), pure2("^@(text, text) bool", strings.HasPrefix),
		pure2("left(text, int4) text", left), pure2("right(text, int4) text", right),
		env3("lpad(text, int4, text= ) text", func(env *Env, s string, length int64, fill string) (string, error) {
			kept, padding, err := pad(env, s, length, fill)
			return padding + kept, err
		}),
		env3("rpad(text, int4, text= ) text", func(env *Env, s string, length int64, fill string) (string, error) {
			kept, padding, err := pad(env, s, length, fill)
			return kept + padding, err
		}),
		env2("repeat(text, int4) text", repeat),
		env3("replace(text, text, text) text", replace),
		try3("translate(text, text, text) text", translate),
		try3("split_part(text, text, int4) text", splitPart),
		pure1("reverse(text) text", reverse),
		pure1("ascii(text) int4", func(s string) int64 {
			first, _ := utf8.DecodeRuneInString(s + "\x00")
			return int64(first)
		}),
		try1("chr(int4) text", chr),
		pure1("to_hex(int4) text", func(n int64) string { return strconv.FormatUint(uint64(uint32(n)), 16) }),
		pure1("to_hex(int8) text", func(n int64) string { return strconv.FormatUint(uint64(n), 16) }),
		rowwise("overlay(text, text, int4, int4=null) text", overlay),
	}
	for _, name := range []string{"length", "char_length", "character_length"} {
		all = append(all, pure1(name+"(text) int4", characters))
	}
	for _, name := range []string{"substr", "substring"} {
		all = append(all, try3(name+"(text, int4, int4) text", substring), pure2(name+"(text, int4) text", suffixFrom))
	}
	return all
}

func byteLength(s string) int64 { return int64(len(s)) }
func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }

func concatenate(env *Env, a, b string) (string, error) {
	if err := env.reserve(byteLength(a) + byteLength(b)); err != nil {
		return "", err
	}
	return a + b, nil
}

// typeAware defines a function whose code needs its arguments' types, to write
// them as text.
func typeAware(declaration string, row func(env *Env, argTypes []types.Type, args []types.Value) (string, error)) *definition {
	d := declare(declaration)
	d.specialize = func(f *Function) {
		argTypes := f.Args
		if slices.Contains(argTypes, types.Timestamptz) || slices.Contains(argTypes, types.TimestamptzArray) {
			f.Volatility = Stable
		}
		f.row = func(env *Env, args []types.Value) (types.Value, error) {
			if err := checkWritten(args...); err != nil {
				return types.Null(), err
			}
			s, err := row(env, argTypes, args)
			return types.NewText(s), err
		}
	}
	return d
}

func concatenation(declaration string) *definition {
	return typeAware(declaration, func(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
		return concatenate(env, env.castToText(argTypes[0], args[0]), env.castToText(argTypes[1], args[1]))
	})
}

func trimming(trim func(s, unwanted string) string, trimFunc func(string, func(rune) bool) string) func(s, unwanted string) (string, error) {
	const shortList = 32
	return func(s, unwanted string) (string, error) {
		if err := checkSearch(s, unwanted); err != nil {
			return "", err
		}
		if len(unwanted) <= shortList || len(s) <= shortList {
			return trim(s, unwanted), nil
		}
		// trim would search the list for each character.
		set := map[rune]bool{}
		for _, r := range unwanted {
			set[r] = true
		}
		return trimFunc(s, func(r rune) bool { return set[r] }), nil
	}
}

func position(s, part string) int64 {
	before, _, found := strings.Cut(s, part)
	if !found {
		return 0
	}
	return characters(before) + 1
}

func left(s string, count int64) string {
	if count < 0 {
		count += characters(s)
	}
	kept, _ := cutAtCharacter(s, count)
	return kept
}

func right(s string, count int64) string {
	if count < 0 {
		return suffixFrom(s, 1-count)
	}
	return suffixFrom(s, characters(s)-count+1)
}

// suffixFrom returns s from the character numbered start, counting from 1.
func suffixFrom(s string, start int64) string {
	_, kept := cutAtCharacter(s, start-1)
	return kept
}

func errNegativeSubstring() error {
	return sqlstate.Errorf(pgerrcode.SubstringError, "negative substring length not allowed")
}

func substring(s string, start, length int64) (string, error) {
	if length < 0 {
		return "", errNegativeSubstring()
	}
	head, _ := cutAtCharacter(s, start+length-1)
	return suffixFrom(head, start), nil
}

func overlay(env *Env, args []types.Value) (types.Value, error) {
	s, inserted, start, length := args[0].Text(), args[1].Text(), args[2].Int(), args[3].Int()
	if args[3].IsNull() {
		length = characters(inserted)
	}
	if start <= 0 {
		return types.Null(), errNegativeSubstring()
	}
	result, err := concatenate(env, left(s, start-1)+inserted, suffixFrom(s, start+length))
	return types.NewText(result), err
}

func pad(env *Env, s string, length int64, fill string) (kept, padding string, err error) {
	kept, _ = cutAtCharacter(s, length)
	missing := length - characters(kept)
	if missing <= 0 || fill == "" {
		return kept, "", nil
	}
	padding, err = repeat(env, fill, missing/characters(fill)+1)
	return kept, left(padding, missing), err
}

func repeat(env *Env, s string, count int64) (string, error) {
	if err := env.reserve(byteLength(s) * count); err != nil {
		return "", err
	}
	return strings.Repeat(s, int(max(count, 0))), nil
}

func replace(env *Env, s, from, to string) (string, error) {
	if from == "" {
		return s, nil
	}
	if err := env.reserve(byteLength(s) + int64(strings.Count(s, from))*(byteLength(to)-byteLength(from))); err != nil {
		return "", err
	}
	return strings.ReplaceAll(s, from, to), nil
}

func translate(s, from, to string) (string, error) {
	const drop = -1
	replacements, mapping := []rune(to), map[rune]rune{}
	for i, r := range slices.Backward([]rune(from)) {
		mapping[r] = drop
		if i < len(replacements) {
			mapping[r] = replacements[i]
		}
	}
	result := strings.Map(func(r rune) rune {
		if replacement, ok := mapping[r]; ok {
			return replacement
		}
		return r
	}, s)
	return result, checkSize(byteLength(result))
}

func splitPart(s, delimiter string, field int64) (string, error) {
	if field == 0 {
		return "", invalidParameter("field position must not be zero")
	}
	if delimiter == "" {
		delimiter = "\x00"
	}
	if field < 0 {
		field += int64(strings.Count(s, delimiter)) + 2
	}
	for part := range strings.SplitSeq(s, delimiter) {
		field--
		if field == 0 {
			return part, nil
		}
	}
	return "", nil
}

func reverse(s string) string {
	runes := []rune(s)
	slices.Reverse(runes)
	return string(runes)
}

func chr(code int64) (string, error) {
	switch {
	case code < 0:
		return "", invalidParameter("character number must be positive")
	case code == 0 || !utf8.ValidRune(rune(code)):
		return "", sqlstate.Errorf(sqlstate.PastLimit, "requested character not valid for encoding: %d", code)
	}
	return string(rune(code)), nil
}
