package builtin

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

// scannedFields holds what to_timestamp has read, by keyword.
type scannedFields map[string]int64

var (
	leadingSeparators = regexp.MustCompile(`^[^[:alnum:]]*`)
	leadingNumber     = regexp.MustCompile(`^\s*[+-]?\d+`)
	// fixedWidths bounds the numbers that another field follows with no separator.
	fixedWidths = map[string]int{"YYYY": 4, "YY": 2, "MM": 2, "DD": 2, "DDD": 3, "HH24": 2, "HH12": 2, "HH": 2, "MI": 2, "SS": 2,
		"MS": 3, "US": 6, "FF1": 1, "FF2": 2, "FF3": 3, "FF4": 4, "FF5": 5, "FF6": 6, "TZH": 3, "TZM": 2}
)

func (e *Env) scanTemplate(text, template string) (f scannedFields, date, timeOfDay int64, err error) {
	pieces, err := e.templates.get(template, parseTemplate)
	f, rest := scannedFields{}, text
	for i := 0; i < len(pieces) && rest != "" && err == nil; i++ {
		piece := pieces[i]
		switch {
		case piece.keyword != "":
			rest, err = f.scan(piece, rest, i+1 < len(pieces) && pieces[i+1].keyword != "" && piece.ordinal == "")
		case leadingSeparators.FindString(piece.literal) != piece.literal:
			_, rest = cutAtCharacter(rest, characters(piece.literal))
		case i+1 == len(pieces) || pieces[i+1].keyword != "TZH":
			rest = rest[len(leadingSeparators.FindString(rest)):]
		}
	}
	if err != nil {
		return nil, 0, 0, err
	}
	date, timeOfDay, ok := f.resolve()
	if !ok {
		return nil, 0, 0, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
	}
	return f, date, timeOfDay, nil
}

// scan reads one field, and returns the text after it.
func (f scannedFields) scan(piece templatePiece, text string, adjoined bool) (string, error) {
	invalid := sqlstate.Errorf(pgerrcode.InvalidDatetimeFormat, `invalid value "%s" for "%s"`, left(text, 12), piece.written)
	if field, names := namesOf(piece.keyword); names != nil {
		text = strings.TrimLeft(text, " ")
		for i, name := range names {
			if strings.EqualFold(left(text, byteLength(name)), name) {
				f[field] = int64(i + 1)
				return suffixFrom(text, byteLength(name)+1), nil
			}
		}
		return "", invalid
	}
	width, ok := fixedWidths[piece.keyword]
	if !ok {
		return "", sqlstate.NotSupported(`"%s" in a template for reading dates`, piece.written)
	}
	digits := leadingNumber.FindString(text)
	if adjoined {
		digits = digits[:min(len(digits), width)]
	}
	rest, digits := suffixFrom(text[len(digits):], byteLength(piece.ordinal)+1), strings.TrimSpace(digits)
	n, err := strconv.ParseInt(digits, 10, 32)
	if err != nil || piece.keyword != "HH24" && piece.keyword[0] == 'H' && (n < 1 || n > 12) {
		return "", invalid
	}
	switch field := piece.keyword; {
	case field == "MS" || field == "US" || field[0] == 'F':
		f["US"] += n * int64(math.Pow10(maxTimePrecision-min(len(digits), fractionDigits(field))))
	case field == "YY" && 0 <= n && n < 100:
		f["YYYY"] = int64(types.NearestYear(int(n)))
	case field == "YY":
		f["YYYY"] = n
	case field == "HH" || field == "HH12":
		f["HH24"] = n % 12
	case field == "TZH" && digits[0] == '-':
		f["west"], f[field] = 1, -n
	default:
		f[field] = n
	}
	return rest, nil
}

// namesOf returns the field that a keyword sets, and the words for its values from 1.
func namesOf(keyword string) (field string, names []string) {
	switch keyword {
	case "AM", "PM", "A.M.", "P.M.":
		return "half", []string{"A" + keyword[1:], "P" + keyword[1:]}
	case "MONTH", "MON":
		for month := time.January; month <= time.December; month++ {
			field, names = "MM", append(names, month.String())
		}
	case "DAY", "DY":
		for day := time.Sunday; day <= time.Saturday; day++ {
			field, names = "weekday", append(names, day.String())
		}
	}
	for i := 0; i < len(names) && (keyword == "MON" || keyword == "DY"); i++ {
		names[i] = names[i][:3]
	}
	return field, names
}

func (f scannedFields) resolve() (date, timeOfDay int64, ok bool) {
	c := types.Civil{Year: int(f["YYYY"]), Month: time.Month(cmp.Or(f["MM"], 1)), Day: int(cmp.Or(f["DD"], 1))}
	hours := f["HH24"]
	if f["half"] == 2 && hours < 12 {
		hours += 12
	}
	timeOfDay, err := makeTime(hours, f["MI"], float64(f["SS"]))
	date, dateErr := types.CheckDate(c.Days() + max(f["DDD"]-1, 0))
	ok = err == nil && dateErr == nil && c.Valid() && hours < 24 && f["SS"] < 60 && f["DDD"] <= 366 && f["US"] < types.Second && f["TZH"] < 16 && f["TZM"] < 60
	return date, timeOfDay + f["US"], ok
}

// zone returns the offset that was read, or nil.
func (f scannedFields) zone() *types.Zone {
	hours, ok := f["TZH"]
	if !ok {
		return nil
	}
	return types.FixedZone((hours*types.Hour + f["TZM"]*types.Minute) * (1 - 2*f["west"]))
}
