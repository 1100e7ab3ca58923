package builtin

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// templateKeywords may also be written in small letters. Each comes before those that it starts with.
const templateKeywords = `HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\.M\.|BC|AD|B\.C\.|A\.D\.|` +
	`Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX`

// templateField matches one piece of a template such as 'FMDDth "of" Month'. Its
// groups are the prefix, the keyword, the ordinal suffix, quoted text and a plain character.
var templateField = regexp.MustCompile(`(?s)^(FM|fm|TM|tm)?(?:(Month|Mon|Day|Dy|` + templateKeywords + `|` + strings.ToLower(templateKeywords) +
	`)(?:(TH|th)|SP)?|"((?:[^"\\]|\\.)*\\?)"?|(\\"|.)|$)`)

// templatePiece is a keyword of a template, or literal text.
type templatePiece struct {
	// keyword is in capitals, and written is as the template has it.
	keyword, written string
	ordinal          string
	// unpadded is FM. translated is TM, which leaves out the padding of names.
	unpadded, translated bool
	literal              string
	quoted               bool
}

var backslashEscape = regexp.MustCompile(`(?s)\\(.)`)

const maxTemplateLength = 1024

func parseTemplate(template string) (pieces []templatePiece, _ error) {
	if len(template) > maxTemplateLength {
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "a template cannot be longer than %d bytes", maxTemplateLength)
	}
	for template != "" {
		match := templateField.FindStringSubmatch(template)
		template = template[len(match[0]):]
		if strings.HasPrefix(asciiLetters.upper(match[2]), "TZ") {
			// An offset takes no ordinal suffix.
			match[3] = ""
		}
		pieces = append(pieces, templatePiece{
			keyword: asciiLetters.upper(match[2]), written: match[2], ordinal: match[3],
			unpadded: asciiLetters.upper(match[1]) == "FM", translated: asciiLetters.upper(match[1]) == "TM", quoted: match[4] != "",
			literal: backslashEscape.ReplaceAllString(match[4]+match[5], "$1"),
		})
	}
	return pieces, nil
}

func templateFunctions() []*definition {
	all := []*definition{
		env2("to_char(interval, text) text", func(env *Env, d types.Duration, template string) (types.Value, error) {
			return env.formatMoment(moment{year: int(d.Months / 12), month: int(d.Months % 12), day: int(d.Days), micros: d.Micros}, template)
		}),
		env2("to_timestamp(text, text) timestamptz", func(env *Env, text, template string) (int64, error) {
			date, timeOfDay, zone, err := env.scanTemplate(text, template)
			if err != nil {
				return 0, err
			}
			return cmp.Or(zone, env.Zone).At(date, timeOfDay)
		}).stable(),
		env2("to_date(text, text) date", func(env *Env, text, template string) (int64, error) {
			date, _, _, err := env.scanTemplate(text, template)
			return date, err
		}),
	}
	for _, t := range timestampTypes {
		all = append(all, env2(typed("to_char(%s, text) text", t), func(env *Env, instant int64, template string) (types.Value, error) {
			if !types.IsFinite(instant) {
				return types.Null(), nil
			}
			zone := env.zoneOf(t)
			m := moment{dated: true, offset: zone.Offset(instant)}
			m.date, m.micros = types.FloorDivide(instant+m.offset, types.Day)
			c := types.CivilOf(m.date)
			m.year, m.month, m.day = max(c.Year, 1-c.Year), int(c.Month), c.Day
			if t == types.Timestamptz {
				m.abbreviation = zone.Abbreviation(instant)
			}
			return env.formatMoment(m, template)
		}).stableFor(t))
	}
	return all
}

// moment is the fields of a timestamp, or of an interval.
type moment struct {
	year, month, day int
	micros           int64
	// The rest is set only if dated.
	dated        bool
	date, offset int64
	abbreviation string
}

// dateKeywords mean nothing for an interval.
var dateKeywords = []string{"MONTH", "MON", "DAY", "DY", "D", "ID", "BC", "AD", "B.C.", "A.D.", "TZ", "TZH", "TZM", "OF"}

func (e *Env) formatMoment(m moment, template string) (types.Value, error) {
	pieces, err := e.templates.get(template, parseTemplate)
	if err != nil {
		return types.Null(), err
	}
	var text []byte
	for _, piece := range pieces {
		if piece.keyword == "" || piece.keyword == "FX" {
			text = append(text, piece.literal...)
		} else if n, width, ok := m.number(piece.keyword); ok {
			text = piece.appendNumber(text, n, width)
		} else if piece.keyword == "Y,YYY" && m.dated {
			text = templatePiece{ordinal: piece.ordinal}.appendNumber(fmt.Appendf(text, "%d,", m.year/1000), int64(m.year%1000), 3)
		} else if word, width, ok := m.word(piece.keyword); ok {
			text = piece.appendWord(text, word, width)
		} else if slices.Contains(dateKeywords, piece.keyword) {
			return types.Null(), badDateText(`invalid format specification "%s" for an interval value`, piece.written)
		} else {
			return types.Null(), sqlstate.NotSupported(`"%s" in a template for an interval`, piece.written)
		}
	}
	return optional(types.NewText(string(text)), template != ""), nil
}

func (p templatePiece) isFraction() bool {
	return p.keyword == "MS" || p.keyword == "US" || strings.HasPrefix(p.keyword, "FF")
}

func (p templatePiece) appendNumber(dst []byte, n int64, width int) []byte {
	if p.unpadded && !p.isFraction() && p.keyword != "TZM" {
		width = 0
	}
	if n < 0 {
		dst, n = append(dst, '-'), -n
		if p.keyword == "DD" || p.isFraction() {
			// The sign takes a digit's place.
			width = max(width-1, 0)
		}
	}
	dst = fmt.Appendf(dst, "%0*d", width, n)
	if p.ordinal == "" {
		return dst
	}
	suffix := "th"
	if last := n % 10; n%100/10 != 1 && 1 <= last && last <= 3 {
		suffix = [...]string{"st", "nd", "rd"}[last-1]
	}
	return append(dst, inCaseOf(p.ordinal, suffix)...)
}

func (p templatePiece) appendWord(dst []byte, word string, width int) []byte {
	if p.unpadded || p.translated && p.keyword != "RM" {
		width = 0
	}
	if p.unpadded && p.keyword == "OF" && word[1] == '0' {
		word = word[:1] + word[2:]
	}
	return fmt.Appendf(dst, "%-*s", width, inCaseOf(p.written, word))
}

// inCaseOf returns word in capitals or in small letters, if model is all in those.
func inCaseOf(model, word string) string {
	switch model {
	case asciiLetters.upper(model):
		return asciiLetters.upper(word)
	case asciiLetters.lower(model):
		return asciiLetters.lower(word)
	}
	return word
}

func lastDigits(n, count int) (int64, int, bool) {
	if count < len("YYYY") {
		n %= int(math.Pow10(count))
	}
	return int64(n), count, true
}

// number returns a numeric field, and its usual count of digits.
func (m moment) number(keyword string) (n int64, width int, ok bool) {
	switch keyword {
	case "HH24":
		return m.micros / types.Hour, 2, true
	case "HH", "HH12":
		return cmp.Or(m.micros/types.Hour%12, 12), 2, true
	case "MI":
		return m.micros % types.Hour / types.Minute, 2, true
	case "SS":
		return m.micros % types.Minute / types.Second, 2, true
	case "SSSS", "SSSSS":
		return m.micros / types.Second, 0, true
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		width = fractionDigits(keyword)
		return m.micros % types.Second / int64(math.Pow10(maxTimePrecision-width)), width, true
	case "YYYY", "YYY", "YY", "Y":
		return lastDigits(m.year, len(keyword))
	case "MM":
		return int64(m.month), 2, true
	case "DD":
		return int64(m.day), 2, true
	}
	n, width, ok = m.calendarNumber(keyword)
	return n, width, ok && m.dated
}

func fractionDigits(keyword string) int {
	if digits, ok := map[string]int{"MS": 3, "US": 6}[keyword]; ok {
		return digits
	}
	return int(keyword[len("FF")] - '0')
}

func (m moment) calendarNumber(keyword string) (n int64, width int, ok bool) {
	day := types.Midnight(m.date)
	isoYear, isoWeek := day.ISOWeek()
	switch keyword {
	case "IYYY", "IYY", "IY", "I":
		return lastDigits(max(isoYear, 1-isoYear), len(keyword))
	case "IW":
		return int64(isoWeek), 2, true
	case "IDDD":
		return int64((isoWeek-1)*7 + isoWeekday(day)), 3, true
	case "ID":
		return int64(isoWeekday(day)), 1, true
	case "DDD":
		return int64(day.YearDay()), 3, true
	case "D":
		return int64(day.Weekday()) + 1, 1, true
	case "WW":
		return int64(day.YearDay()+6) / 7, 2, true
	case "W":
		return int64(m.day+6) / 7, 1, true
	case "CC":
		return int64(ordinalPeriod(day.Year(), 100)), 2, true
	case "J":
		return m.date + julianDayOfEpoch, 0, true
	case "Q":
		return int64(m.month+2) / 3, 1, true
	case "TZM":
		return max(m.offset, -m.offset) % types.Hour / types.Minute, 2, true
	}
	return 0, 0, false
}

// word returns a field that is not a plain number, and the width it is padded to.
func (m moment) word(keyword string) (word string, width int, ok bool) {
	const longestName, shortName = len("Wednesday"), 3
	day := types.Midnight(m.date)
	switch keyword {
	case "AM", "PM", "A.M.", "P.M.":
		return map[bool]string{false: "A", true: "P"}[m.micros%types.Day >= 12*types.Hour] + keyword[1:], 0, true
	case "BC", "AD":
		word = map[bool]string{false: "AD", true: "BC"}[day.Year() <= 0]
	case "B.C.", "A.D.":
		word = map[bool]string{false: "A.D.", true: "B.C."}[day.Year() <= 0]
	case "MONTH":
		word, width = day.Month().String(), longestName
	case "MON":
		word = day.Month().String()[:shortName]
	case "DAY":
		word, width = day.Weekday().String(), longestName
	case "DY":
		word = day.Weekday().String()[:shortName]
	case "RM":
		word, width = strings.Fields("I II III IV V VI VII VIII IX X XI XII")[day.Month()-1], len("VIII")
	case "TZ":
		word = m.abbreviation
	case "TZH":
		word = string(types.AppendOffset(nil, m.offset)[:len("+00")])
	case "OF":
		word = string(types.AppendOffset(nil, m.offset-m.offset%types.Minute))
	}
	return word, width, m.dated
}
