package builtin

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// numberField describes a keyword that reads a number.
type numberField struct {
	// field is what the number sets. width is its digits where another number follows at once.
	field string
	width int
}

var (
	leadingNumber = regexp.MustCompile(`^\s*[+-]?\d+`)
	numberFields  = map[string]numberField{
		"YYYY": {"year", 4}, "YYY": {"year", 3}, "YY": {"year", 2}, "Y": {"year", 1},
		"MM": {"month", 2}, "DD": {"day", 2}, "DDD": {"yearday", 3}, "D": {"weekday", 1}, "Q": {"", 1},
		"HH24": {"hour", 2}, "HH12": {"hour", 2}, "HH": {"hour", 2}, "MI": {"minute", 2}, "SS": {"second", 2},
		"MS": {"millis", 3}, "US": {"micros", 6}, "TZH": {"zone hours", 2}, "TZM": {"zone minutes", 2},
		"FF1": {"micros", 1}, "FF2": {"micros", 2}, "FF3": {"micros", 3}, "FF4": {"micros", 4}, "FF5": {"micros", 5}, "FF6": {"micros", 6},
	}
)

// dateScanner reads a text by a template, for to_timestamp and to_date.
type dateScanner struct {
	text, rest string
	// surplus counts the spaces and separators skipped since the last field, less those in the template.
	surplus int
	// fields holds what has been read. As in PostgreSQL, a field that is 0 counts as absent.
	fields map[string]int64
	// zoneSign is 1 or -1 if an offset was read.
	zoneSign int64
	// precision is the decimals of a second that are kept.
	precision  int64
	twelveHour bool
}

// scanTemplate returns what a text says. zone is nil unless it has an offset.
func (e *Env) scanTemplate(text, template string) (date, timeOfDay int64, zone *types.Zone, err error) {
	pieces, err := e.templates.get(template, parseTemplate)
	s := dateScanner{text: text, rest: text, fields: map[string]int64{}, precision: maxTimePrecision}
	for i := 0; i < len(pieces) && s.rest != "" && err == nil; i++ {
		if i == 0 || pieces[i].keyword != "" {
			s.skipSpaces()
		}
		if pieces[i].keyword == "" {
			s.skipLiteral(pieces[i])
			continue
		}
		err = s.scanField(pieces[i], i+1 < len(pieces) && pieces[i+1].startsWithDigit())
		s.surplus = 0
		s.skipSpaces()
	}
	if err == nil {
		timeOfDay, err = s.timeOfDay()
	}
	if err == nil {
		date, err = s.date()
	}
	if err == nil {
		zone, err = s.zone()
	}
	return date, timeOfDay, zone, err
}

func (p templatePiece) startsWithDigit() bool {
	if p.keyword == "" {
		return p.literal != "" && '0' <= p.literal[0] && p.literal[0] <= '9'
	}
	return numberFields[p.keyword].width > 0 && p.keyword != "TZH"
}

func (s *dateScanner) skipSpaces() {
	trimmed := strings.TrimLeft(s.rest, " \t\n\v\f\r")
	s.rest, s.surplus = trimmed, s.surplus+len(s.rest)-len(trimmed)
}

// isSeparator reports whether text starts with white space or ASCII punctuation.
func isSeparator(text string) bool {
	c := text[0]
	letter := 'a' <= c|0x20 && c|0x20 <= 'z'
	return '\t' <= c && c <= '\r' || ' ' <= c && c <= '~' && !letter && (c < '0' || c > '9')
}

// skipLiteral passes the text that stands for a piece other than a keyword. A separator takes
// one separator, if there is one. Any other character takes whatever is there.
func (s *dateScanner) skipLiteral(piece templatePiece) {
	for character := range strings.SplitSeq(piece.literal, "") {
		switch {
		case s.rest == "":
		case piece.quoted || !isSeparator(character):
			if s.surplus > 0 {
				s.surplus--
			} else {
				s.rest = s.rest[characterSize(s.rest):]
			}
		case isSeparator(s.rest):
			s.rest = s.rest[1:]
		default:
			s.surplus--
		}
	}
}

func badDateText(format string, args ...any) error {
	return sqlstate.Errorf(pgerrcode.InvalidDatetimeFormat, format, args...)
}

func (s *dateScanner) invalid(piece templatePiece) error {
	return badDateText(`invalid value "%s" for "%s"`, left(s.rest, 12), piece.written)
}

func (s *dateScanner) outOfRange() error {
	return sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, s.text)
}

func (s *dateScanner) set(piece templatePiece, field string, n int64) error {
	if old := s.fields[field]; field != "" && old != 0 && old != n {
		return badDateText(`conflicting values for "%s" field in formatting string`, piece.written)
	}
	s.fields[field] = n
	return nil
}

// scanField reads a keyword's field. adjoined says that a number follows it with nothing between.
func (s *dateScanner) scanField(piece templatePiece, adjoined bool) error {
	if field, first, names := namesOf(piece.keyword); names != nil {
		s.twelveHour = s.twelveHour || field == "afternoon"
		for i, name := range names {
			if strings.EqualFold(left(s.rest, byteLength(name)), name) {
				s.rest = suffixFrom(s.rest, byteLength(name)+1)
				return s.set(piece, field, first+int64(i))
			}
		}
		return s.invalid(piece)
	}
	number, ok := numberFields[piece.keyword]
	if !ok {
		return sqlstate.NotSupported(`"%s" in a template for reading dates`, piece.written)
	}
	s.scanZoneSign(piece.keyword)
	n, digits, err := s.scanNumber(piece, number.width, adjoined && !piece.unpadded && piece.ordinal == "")
	if err != nil {
		return err
	}
	if err := s.set(piece, number.field, n); err != nil {
		return err
	}
	switch {
	case number.field == "millis":
		s.fields["millis"] *= int64(math.Pow10(max(number.width-digits, 0)))
	case number.field == "micros":
		s.fields["micros"] *= int64(math.Pow10(max(maxTimePrecision-digits, 0)))
	case number.field == "year" && number.width < 4 && digits < 4:
		s.fields["year"] = nearestYear(n)
	}
	if piece.keyword[0] == 'F' {
		s.precision = int64(number.width)
	}
	s.twelveHour = s.twelveHour || piece.keyword == "HH" || piece.keyword == "HH12"
	return nil
}

func (s *dateScanner) scanZoneSign(keyword string) {
	switch {
	case keyword == "TZM":
		s.zoneSign = cmp.Or(s.zoneSign, 1)
	case keyword != "TZH":
	case strings.HasPrefix(s.rest, "+"):
		s.zoneSign, s.rest = 1, s.rest[1:]
	case strings.HasPrefix(s.rest, "-"):
		s.zoneSign, s.rest = -1, s.rest[1:]
	case s.surplus > 0 && strings.HasSuffix(strings.TrimSuffix(s.text, s.rest), "-"):
		// A separator of the template took the sign.
		s.zoneSign = -1
	default:
		s.zoneSign = 1
	}
}

// scanNumber reads a number and its ordinal suffix. If exact, the number takes up its whole width.
func (s *dateScanner) scanNumber(piece templatePiece, width int, exact bool) (n int64, length int, err error) {
	digits := leadingNumber.FindString(s.rest)
	if exact {
		digits = leadingNumber.FindString(s.rest[:min(width, len(s.rest))])
	}
	if digits == "" || exact && len(digits) < width {
		return 0, 0, s.invalid(piece)
	}
	if n, err = strconv.ParseInt(strings.TrimSpace(digits), 10, 32); err != nil {
		return 0, 0, s.outOfRange()
	}
	s.rest = suffixFrom(s.rest[len(digits):], byteLength(piece.ordinal)+1)
	return n, len(digits), nil
}

// nearestYear completes a year of up to three digits.
func nearestYear(n int64) int64 {
	switch {
	case n < 70 || 100 <= n && n < 520:
		return 2000 + n
	case n < 100:
		return 1900 + n
	}
	return 1000 + n
}

// namesOf returns the field that a keyword sets, and the words for its values from first.
func namesOf(keyword string) (field string, first int64, names []string) {
	switch keyword {
	case "AM", "PM", "A.M.", "P.M.":
		return "afternoon", 0, []string{"A" + keyword[1:], "P" + keyword[1:]}
	case "AD", "BC":
		return "before era", 0, []string{"AD", "BC"}
	case "A.D.", "B.C.":
		return "before era", 0, []string{"A.D.", "B.C."}
	case "MONTH", "MON":
		for month := time.January; month <= time.December; month++ {
			field, names = "month", append(names, month.String())
		}
	case "DAY", "DY":
		for day := time.Sunday; day <= time.Saturday; day++ {
			field, names = "weekday", append(names, day.String())
		}
	}
	for i := 0; i < len(names) && (keyword == "MON" || keyword == "DY"); i++ {
		names[i] = names[i][:3]
	}
	return field, 1, names
}

func (s *dateScanner) timeOfDay() (int64, error) {
	f := s.fields
	hours, fraction := f["hour"], f["millis"]*types.Millisecond+f["micros"]
	if s.twelveHour {
		if hours < 1 || hours > 12 {
			return 0, badDateText(`hour "%d" is invalid for the 12-hour clock`, hours)
		}
		hours = hours%12 + 12*f["afternoon"]
	}
	if min(hours, f["minute"], f["second"], fraction) < 0 || hours >= 24 || max(f["minute"], f["second"]) >= 60 || fraction >= types.Second {
		return 0, s.outOfRange()
	}
	return hours*types.Hour + f["minute"]*types.Minute + f["second"]*types.Second + roundMicros(fraction, s.precision), nil
}

func (s *dateScanner) date() (int64, error) {
	f := s.fields
	c := types.Civil{Year: int(f["year"] * (1 - 2*f["before era"])), Month: time.Month(cmp.Or(f["month"], 1)), Day: int(cmp.Or(f["day"], 1))}
	if c.Year < 0 {
		c.Year++
	}
	if f["yearday"] != 0 && (c.Month <= 1 || c.Day <= 1) {
		if c.Year == 0 && f["before era"] == 0 {
			return 0, badDateText("cannot calculate day of year without year information")
		}
		counted := types.CivilOf(types.Civil{Year: c.Year, Month: time.January, Day: int(f["yearday"])}.Days())
		if counted.Year != c.Year {
			return 0, s.outOfRange()
		}
		if c.Month <= 1 {
			c.Month = counted.Month
		}
		if c.Day <= 1 {
			c.Day = counted.Day
		}
	}
	if !c.Valid() {
		return 0, s.outOfRange()
	}
	return types.CheckDate(c.Days())
}

func (s *dateScanner) zone() (zone *types.Zone, err error) {
	hours, minutes := s.fields["zone hours"], s.fields["zone minutes"]
	if min(hours, minutes) < 0 || hours >= 16 || minutes >= 60 {
		err = sqlstate.Errorf(pgerrcode.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, s.text)
	} else if s.zoneSign != 0 {
		zone = types.FixedZone(s.zoneSign * (hours*types.Hour + minutes*types.Minute))
	}
	return zone, err
}
