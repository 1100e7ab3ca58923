package builtin

import (
	"regexp"
	"strconv"
	"strings"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// numberTemplate is a template such as 'FM9G990D00" kg"', cut into its parts.
type numberTemplate struct {
	prefix, suffix string
	// whole and decimals hold 9, 0 and the group separator.
	whole, decimals string
	hasPoint        bool
	unpadded        bool
	// leadingSign is S, and trailingSign is S or MI, or they are empty.
	leadingSign, trailingSign string
}

// numberAffix matches quoted text, and the characters that start no keyword.
const numberAffix = `((?:"[^"]*"|[^"[:alpha:]90.,])*)`

var numberTemplateParts = regexp.MustCompile(`(?i)^(FM)?` + numberAffix + `(FM)?(S?)([90,G]*)([.D]?)([90]*)(S|MI|)` + numberAffix + `(FM)?$`)

func parseNumberTemplate(template string) (numberTemplate, error) {
	if len(template) > maxTemplateLength {
		return numberTemplate{}, sqlstate.Errorf(sqlstate.PastLimit, "a number template can have at most %d bytes", maxTemplateLength)
	}
	part := numberTemplateParts.FindStringSubmatch(template)
	if part == nil || !isPlainTemplate(part) {
		return numberTemplate{}, sqlstate.NotSupported(`the number template "%s"`, template)
	}
	return numberTemplate{
		prefix: strings.ReplaceAll(part[2], `"`, ""), suffix: strings.ReplaceAll(part[9], `"`, ""),
		whole: strings.ReplaceAll(asciiLetters.upper(part[5]), "G", ","), hasPoint: part[6] != "", decimals: part[7],
		unpadded: part[1]+part[3]+part[10] != "", leadingSign: asciiLetters.upper(part[4]), trailingSign: asciiLetters.upper(part[8]),
	}, nil
}

// isPlainTemplate rules out the forms in which PostgreSQL drops or misplaces a part: separators that
// are not between digits, two signs or one with no digit after it, and anything after a point that has no decimals.
func isPlainTemplate(part []string) bool {
	whole, barePoint := part[5], part[6] != "" && part[7] == ""
	return whole+part[7] != "" && strings.Trim(whole, ",Gg") == whole && (part[4] == "" || part[8] == "" && whole != "") && (!barePoint || part[8]+part[9] == "")
}

func numberTemplateFunctions() []*definition {
	formatting := func(t types.Type, digits func(v types.Value, decimals int) (string, error)) *definition {
		return env2(typed("to_char(%s, text) text", t), func(env *Env, v types.Value, text string) (string, error) {
			template, err := env.numberTemplates.get(text, parseNumberTemplate)
			if err != nil {
				return "", err
			}
			number, err := digits(v, len(template.decimals))
			if _, decimals, _ := strings.Cut(number, "."); !strings.ContainsAny(number, "IN") {
				// A float gives no more decimals than it is sure of.
				template.decimals = template.decimals[:len(decimals)]
			}
			return template.format(number), err
		})
	}
	exactly := func(d types.Decimal, decimals int) (string, error) {
		rounded, err := d.Round(decimals, types.HalfAwayFromZero)
		return rounded.String(), err
	}
	integer := func(v types.Value, decimals int) (string, error) { return exactly(whole(v.Int()), decimals) }
	float := func(sureDigits int) func(types.Value, int) (string, error) {
		return func(v types.Value, decimals int) (string, error) {
			wholeDigits := len(strings.TrimPrefix(strconv.FormatFloat(v.Float(), 'f', 0, 64), "-"))
			return strconv.FormatFloat(v.Float(), 'f', min(decimals, max(sureDigits-wholeDigits, 0)), 64), nil
		}
	}
	return []*definition{
		formatting(types.Int4, integer), formatting(types.Int8, integer),
		formatting(types.Numeric, func(v types.Value, decimals int) (string, error) { return exactly(v.Numeric(), decimals) }),
		formatting(types.Float4, float(6)), formatting(types.Float8, float(15)),
	}
}

// format lays out a number that has been rounded to t's decimals.
func (t numberTemplate) format(number string) string {
	number, negative := strings.CutPrefix(number, "-")
	digits, decimals, _ := strings.Cut(number, ".")
	places := len(t.whole) - strings.Count(t.whole, ",")
	if digits == "0" && t.decimals != "" && places > 0 {
		digits = ""
	}
	point := t.decimals != "" && digits != "NaN"
	switch {
	case len(digits) > places || strings.Contains(digits, "Inf"):
		point = t.hasPoint
		digits, decimals = strings.Repeat("#", places), strings.Repeat("#", len(t.decimals))
	case t.unpadded:
		kept := max(len(strings.TrimRight(decimals, "0")), strings.LastIndex(t.decimals, "0")+1)
		decimals = decimals[:min(kept, len(decimals))]
		if digits+decimals == "" {
			digits = "0"
		}
	}
	body := t.group(digits)
	padding := strings.Repeat(" ", max(len(t.whole)-len(body), 0))
	if point {
		body += "." + decimals
	}
	sign := " "
	switch {
	case negative:
		sign = "-"
	case t.leadingSign == "S" || t.trailingSign == "S":
		sign = "+"
	}
	if t.unpadded {
		padding, sign = "", strings.TrimSpace(sign)
	}
	if t.trailingSign != "" {
		return t.prefix + padding + body + sign + t.suffix
	}
	return t.prefix + padding + sign + body + t.suffix
}

// group fills t.whole from the right, with zeros as far as its first 0.
func (t numberTemplate) group(digits string) string {
	filled, firstZero := []byte(t.whole), strings.Index(t.whole, "0")
	start := len(filled)
	for start > 0 && (digits != "" || 0 <= firstZero && firstZero < start) {
		start--
		switch {
		case filled[start] == ',':
		case digits == "":
			filled[start] = '0'
		default:
			filled[start], digits = digits[len(digits)-1], digits[:len(digits)-1]
		}
	}
	return string(filled[start:])
}
