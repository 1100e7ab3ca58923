package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"shoal/internal/types"
)

// DateOrder says how to read a date such as 01/02/2024.
type DateOrder uint8

// The orders. With UnknownOrder, the file has to show which it uses.
const (
	UnknownOrder DateOrder = iota
	DayFirst
	MonthFirst
)

var (
	// yearLast matches two small numbers and a year, and keeps what follows.
	yearLast = regexp.MustCompile(`^(\d{1,2})([./-]) ?(\d{1,2})[./-] ?(\d{4}|\d\d)\b,?(.*)$`)
	// unixTime matches seconds from 1973 on, or the same in ms, µs or ns.
	unixTime = regexp.MustCompile(`^(\d{9,10})((?:\d{3}){0,3})(?:[.,](\d*))?$`)
	// compactTime matches 202403131000, with or without seconds. As Unix
	// milliseconds, that would be in 1976.
	compactTime   = regexp.MustCompile(`^((?:19|20)\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)?$`)
	commaFraction = regexp.MustCompile(`(:\d\d),(\d)`)
)

// timeReader reads the times of one column.
type timeReader struct {
	// zone is nil if every time must name its own.
	zone  *types.Zone
	order DateOrder
	// Rows often repeat the time of the one before.
	lastText string
	lastTime int64
}

// newTimeReader fails if the sample's times could be read in two ways.
func newTimeReader(sample []string, options *Options) (*timeReader, error) {
	r := &timeReader{zone: options.Zone, order: options.DateOrder}
	ambiguous := ""
	for _, text := range sample {
		date := yearLast.FindStringSubmatch(text)
		if date == nil || r.order != UnknownOrder {
			continue
		}
		first, _ := strconv.Atoi(date[1])
		second, _ := strconv.Atoi(date[3])
		switch {
		case second > 12:
			r.order = MonthFirst
		case first > 12 || date[2] == ".":
			r.order = DayFirst
		case first != second:
			ambiguous = text
		}
	}
	if r.order == UnknownOrder && ambiguous != "" {
		return nil, orderError(ambiguous)
	}
	for _, text := range sample[:min(len(sample), maxTitleRows)] {
		if _, err := r.read(text); errors.Is(err, errNoZone) {
			return nil, err
		}
	}
	return r, nil
}

// spreadsheetDay matches the years from 1982 to 2064.
var spreadsheetDay = regexp.MustCompile(`^[345]\d{4}([.,]\d+)?$`)

var errNoZone = errors.New("names no time zone; say which it is in, as in --time-zone UTC or --time-zone Europe/Berlin")

func orderError(text string) error {
	return fmt.Errorf("%q could have the day or the month first; say which with --date-order dmy or --date-order mdy", text)
}

// read returns a time in Unix microseconds.
func (r *timeReader) read(text string) (int64, error) {
	if text == r.lastText && text != "" {
		return r.lastTime, nil
	}
	at, err := r.parse(text)
	if err == nil {
		r.lastText, r.lastTime = text, at
	}
	return at, err
}

func (r *timeReader) parse(text string) (int64, error) {
	spelled := text
	if isISO := len(text) >= 10 && text[4] == '-' && text[7] == '-'; !isISO {
		var err error
		if part := compactTime.FindStringSubmatch(text); part != nil {
			spelled = strings.Join(part[1:4], "-") + " " + strings.TrimSuffix(strings.Join(part[4:], ":"), ":")
		} else if number := unixTime.FindStringSubmatch(text); number != nil {
			return strconv.ParseInt(number[1]+(number[2] + number[3] + "000000")[:6], 10, 64)
		} else if spreadsheetDay.MatchString(text) {
			return 0, fmt.Errorf("%q looks like a spreadsheet's count of days; format the column as a date, and export it again", text)
		} else if spelled, err = r.putYearFirst(text); err != nil {
			return 0, err
		}
	}
	if strings.Contains(spelled, ",") {
		spelled = commaFraction.ReplaceAllString(spelled, "$1.$2")
	}
	value, err := types.ParseText(types.Timestamptz, spelled, r.zone)
	if err != nil || !strings.ContainsAny(text, "0123456789") {
		return 0, fmt.Errorf("%q is not a time", text)
	}
	if r.zone == nil && !strings.HasSuffix(spelled, "Z") {
		// A time that names its zone means the same wherever it is read.
		if elsewhere, _ := types.ParseText(types.Timestamptz, spelled, types.FixedZone(types.Hour)); elsewhere != value {
			return 0, fmt.Errorf("%q %w", text, errNoZone)
		}
	}
	return value.Int(), nil
}

func (r *timeReader) putYearFirst(text string) (string, error) {
	date := yearLast.FindStringSubmatch(text)
	if date == nil {
		return text, nil
	}
	day, month, year := date[1], date[3], date[4]
	if r.order == UnknownOrder && strings.TrimLeft(day, "0") != strings.TrimLeft(month, "0") {
		return "", orderError(text)
	}
	if r.order == MonthFirst {
		day, month = month, day
	}
	if len(year) == 2 {
		// As in PostgreSQL, two digits mean 1970 to 2069.
		year = map[bool]string{true: "19", false: "20"}[year >= "70"] + year
	}
	return year + "-" + month + "-" + day + date[5], nil
}
