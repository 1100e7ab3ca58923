package builtin

import (
	"cmp"
	"crypto/md5" //nolint:gosec // SQL's md5
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// quotingFunctions write values inside other text, or in another encoding.
func quotingFunctions() []*definition {
	digest := func(s string) string {
		sum := md5.Sum([]byte(s)) //nolint:gosec // SQL's md5
		return hex.EncodeToString(sum[:])
	}
	quoteValue := func(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
		if args[0].IsNull() {
			return "NULL", nil
		}
		return quoteLiteral(env.castToText(argTypes[0], args[0])), nil
	}
	return []*definition{
		typeAware("concat(any...) text", func(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
			return env.join(argTypes, args, "")
		}).takingNulls(),
		typeAware("concat_ws(text, any...) text", func(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
			return env.join(argTypes[1:], args[1:], args[0].Text())
		}).strictIn(0),
		typeAware("format(text) text", format),
		typeAware("format(text, any...) text", format).strictIn(0),
		pure1("quote_ident(text) text", pgcatalog.QuoteIdentifier),
		typeAware("quote_literal(any) text", quoteValue),
		typeAware("quote_nullable(any) text", quoteValue).takingNulls(),
		try1("parse_ident(text) _text", func(s string) (types.Value, error) {
			if err := pgcatalog.CheckName(s); err != nil {
				return types.Null(), err
			}
			parts, ok := pgcatalog.SplitIdentifier(s)
			if !ok {
				return types.Null(), invalidParameter(`string is not a valid identifier: "%s"`, s)
			}
			return types.NewTextArray(parts), nil
		}),
		pure1("md5(text) text", digest), pure1("md5(bytea) text", digest),
		pure1("sha256(bytea) bytea", func(s string) string {
			sum := sha256.Sum256([]byte(s))
			return string(sum[:])
		}),
		env2("encode(bytea, text) text", encode), try2("decode(text, text) bytea", decode),
		try2("convert_to(text, name) bytea", recode), try2("convert_from(bytea, name) text", recode),
	}
}

// strictIn makes d return NULL only if one of the given arguments is NULL.
func (d *definition) strictIn(positions ...int) *definition {
	specialize := d.specialize
	d.specialize = func(f *Function) {
		if specialize != nil {
			specialize(f)
		}
		row := f.row
		f.row = func(env *Env, args []types.Value) (types.Value, error) {
			if slices.ContainsFunc(positions, func(position int) bool { return args[position].IsNull() }) {
				return types.Null(), nil
			}
			return row(env, args)
		}
	}
	return d.takingNulls()
}

// join writes the values that are not NULL with a separator between them. The last
// type serves for all the remaining values.
func (e *Env) join(valueTypes []types.Type, values []types.Value, separator string) (string, error) {
	var text []byte
	gap := ""
	for i, v := range values {
		if v.IsNull() {
			continue
		}
		text = types.AppendText(append(text, gap...), valueTypes[min(i, len(valueTypes)-1)], v, e.Zone)
		if err := cmp.Or(e.reserve(int64(len(text))), e.spend(stepsOf(v))); err != nil {
			return "", err
		}
		gap = separator
	}
	return string(text), nil
}

func quoteLiteral(s string) string {
	quoted := "'" + strings.ReplaceAll(s, "'", "''") + "'"
	if strings.Contains(s, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

var formatSpecifier = regexp.MustCompile(`^(?:(\d+)\$)?(-?)(\d{0,8})([sIL])`)

var starredWidth = regexp.MustCompile(`^(\d+\$)?-?\*`)

func format(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
	var text []byte
	for rest, current := args[0].Text(), 0; ; {
		if err := env.spend(callSteps); err != nil {
			return "", err
		}
		literal, after, found := strings.Cut(rest, "%")
		text = append(text, literal...)
		if !found {
			return string(text), nil
		}
		rest, found = strings.CutPrefix(after, "%")
		if found {
			text = append(text, '%')
			continue
		}
		specifier := formatSpecifier.FindStringSubmatch(after)
		if starredWidth.MatchString(after) {
			return "", sqlstate.NotSupported("a width of * in format()")
		}
		if specifier == nil {
			return "", invalidParameter("unrecognized format() type specifier")
		}
		rest, current = after[len(specifier[0]):], current+1
		if specifier[1] != "" {
			current, _ = strconv.Atoi(specifier[1])
		}
		if current < 1 || current >= len(args) {
			return "", invalidParameter("too few arguments for format()")
		}
		field, err := formatField(env, specifier[4], argTypes[current], args[current])
		if err != nil {
			return "", err
		}
		width, _ := strconv.ParseInt(specifier[3], 10, 64)
		if err := env.reserve(int64(len(text)+len(field)) + width); err != nil {
			return "", err
		}
		if padding := strings.Repeat(" ", int(max(width-characters(field), 0))); specifier[2] == "-" {
			text = append(text, field+padding...)
		} else {
			text = append(text, padding+field...)
		}
	}
}

func formatField(env *Env, verb string, t types.Type, v types.Value) (string, error) {
	switch {
	case v.IsNull() && verb == "I":
		return "", sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "null values cannot be formatted as an SQL identifier")
	case v.IsNull() && verb == "L":
		return "NULL", nil
	case v.IsNull():
		return "", nil
	case verb == "I":
		return pgcatalog.QuoteIdentifier(types.Format(t, v, env.Zone)), nil
	case verb == "L":
		return quoteLiteral(types.Format(t, v, env.Zone)), nil
	}
	return types.Format(t, v, env.Zone), nil
}

func encode(env *Env, data, encoding string) (string, error) {
	if err := env.reserve(2 * byteLength(data)); err != nil {
		return "", err
	}
	switch asciiLetters.lower(encoding) {
	case "hex":
		return hex.EncodeToString([]byte(data)), nil
	case "base64":
		const bytesPerLine = 57
		var text []byte
		for line := range slices.Chunk([]byte(data), bytesPerLine) {
			text = base64.StdEncoding.AppendEncode(text, line)
			if len(line) == bytesPerLine {
				text = append(text, '\n')
			}
		}
		return string(text), nil
	}
	return "", sqlstate.NotSupported(`the encoding "%s"`, encoding)
}

func decode(text, encoding string) (string, error) {
	switch asciiLetters.lower(encoding) {
	case "hex":
		data, err := types.ParseText(types.Bytea, `\x`+text, nil)
		return data.Text(), err
	case "base64":
		data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), ""))
		if err != nil {
			return "", invalidParameter("invalid base64 data")
		}
		return string(data), nil
	}
	return "", sqlstate.NotSupported(`the encoding "%s"`, encoding)
}

func recode(s, encoding string) (string, error) {
	if strings.ReplaceAll(asciiLetters.upper(encoding), "-", "") != "UTF8" {
		return "", sqlstate.NotSupported(`the encoding "%s"`, encoding)
	}
	return s, types.CheckString(s)
}
