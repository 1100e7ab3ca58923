package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"shoal/internal/values/types"
)

var (
	// unixTime matches seconds, or the same in ms, µs or ns.
	unixTime = regexp.MustCompile(`^(\d{9,10})((?:\d{3}){0,3})(?:[.,](\d*))?$`)
	// longCompact matches 2024031310, with or without minutes, seconds and milliseconds.
	longCompact = regexp.MustCompile(`^((?:19[7-9]|20\d)\d)(0[1-9]|1[0-2])([0-2]\d|3[01])[ T_]?([01]\d|2[0-3])(?:([0-5]\d)(?:([0-5]\d)\.?(\d{3})?)?)?$`)
	// spreadsheetDay matches the years from 1982 to 2064.
	spreadsheetDay = regexp.MustCompile(`^[345]\d{4}([.,]\d+)?$`)
	// finerThanMicros matches a time whose digits go past what is stored.
	finerThanMicros = regexp.MustCompile(`[.,]\d{6}0*[1-9]|^\d{16}0{0,2}[1-9]\d{0,2}$`)
	timeOfDay       = regexp.MustCompile(`^\d{1,2}:\d\d(:\d\d([.,]\d+)?)?( ?[AaPp][Mm])?$`)
)

// Epoch says what a time that is a number counts from. It is also the flag's text.
type Epoch string

// The epochs. With UnknownEpoch, a number is a Unix time unless that would be before September 2001,
// which is where the counts of other systems fall.
const (
	UnknownEpoch Epoch = ""
	UnixEpoch    Epoch = "unix"
	// WindowsEpoch counts 100 ns from 1601, as FILETIME and OPC UA do.
	WindowsEpoch Epoch = "windows"
)

const microsFrom1601To1970 = 11_644_473_600_000_000

// meanTimeEnd is in 1973, when no zone had an offset of odd minutes or seconds any more.
const meanTimeEnd = 3 * 366 * types.Day

// moment is what a cell's time means, in Unix microseconds.
type moment struct {
	at int64
	// repeat is how much earlier the zone's clocks showed the same time, or 0.
	repeat int64
	// roundedUp says that the cell has a time just before at.
	roundedUp bool
	// cutDown says that it has one that SQL would round to the microsecond after.
	cutDown bool
}

// numberForm says what the cells of 9 to 19 digits in a column of times are.
type numberForm uint8

const (
	// eitherForm is for a column whose sample had none, so that each is judged alone.
	eitherForm numberForm = iota
	countForm
	// dateForm is a date and a time of day, written without separators.
	dateForm
)

// timeReader reads the times of one column.
type timeReader struct {
	// zone is nil if every time must name its own. asWritten ignores the zone that one names.
	zone      *types.Zone
	asWritten bool
	// order is the user's. Without one, orders are those that fit the sample.
	order   DateOrder
	orders  []DateOrder
	epoch   Epoch
	numbers numberForm
	// westward is the offset that the times which may be spans have, or 0 if they are spans.
	westward int64
	// With spans, no time has a westward offset. With offsets, which is the user's word, none is a span.
	spans, offsets bool
	// anyYear is set for a column of days, whose cells are not expected to hold a time of day.
	anyYear bool
	// Rows often repeat the time of the one before, and nearly always its date and its offset.
	lastText, lastDate, lastSpelled, lastZone string
	last                                      moment
	lastOffset                                int64
	// The zone's offset is the same within a day of any time from steadyFrom to steadyUntil.
	steadyFrom, steadyUntil int64
}

// newTimeReader fails if the sample's times could be read in two ways.
func newTimeReader(sample []string, options *Options) (*timeReader, error) {
	return (&timeReader{zone: options.Zone}).learn(sample, options)
}

// newWallClockReader is for a type that holds a time as it is written.
func newWallClockReader(sample []string, dataType types.Type, options *Options) (*timeReader, error) {
	return (&timeReader{zone: types.FixedZone(0), asWritten: true, anyYear: dataType == types.Date}).learn(sample, options)
}

func (r *timeReader) learn(sample []string, options *Options) (_ *timeReader, err error) {
	r.order, r.orders, r.epoch = options.DateOrder, []DateOrder{options.DateOrder}, options.Epoch
	if r.numbers, err = findNumberForm(sample, options); err != nil {
		return nil, err
	}
	var split []timeParts
	var dates []shortDate
	for _, text := range slices.Compact(slices.Clone(sample)) {
		parts, _ := splitTime(text)
		if date, short := parseShortDate(cmp.Or(parts.date, text)); short && (r.numbers != countForm || !unixTime.MatchString(text)) {
			dates = append(dates, date)
		}
		split = append(split, parts)
	}
	r.westward, r.spans, r.offsets = westwardOffset(split), areSpans(split), options.Offsets
	if r.order == UnknownOrder {
		r.orders = likeliestOrders(dates)
	}
	for _, text := range sample {
		if _, err := r.read(text); isDoubt(err) {
			return nil, err
		}
	}
	return r, nil
}

func isDoubt(err error) bool { return errors.As(err, new(doubt)) }

func errNoTime(text string) error { return fmt.Errorf("%q is not a time", text) }

// findNumberForm tells Unix times from dates such as 1403100600, which pass for those of the years
// since 2001. Few Unix times in a row are also dates.
func findNumberForm(sample []string, options *Options) (numberForm, error) {
	numbers := slices.DeleteFunc(slices.Clone(sample), func(text string) bool { return !unixTime.MatchString(text) })
	switch {
	case options.Epoch != UnknownEpoch:
		return countForm, nil
	case len(numbers) == 0:
		return eitherForm, nil
	case !areUnixTimes(numbers):
		return dateForm, nil
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	dates := slices.DeleteFunc(slices.Clone(numbers), func(text string) bool {
		date, short := parseShortDate(text)
		_, valid := date.day(options.DateOrder)
		return !short || !valid && (options.DateOrder != UnknownOrder || len(date.plausibleOrders()) == 0)
	})
	const manyDates, dateDigits = 20, 6
	switch {
	case 10*len(dates) < 9*len(numbers):
	case len(dates) >= manyDates && dates[0][:dateDigits] != dates[len(dates)-1][:dateDigits]:
		return dateForm, nil
	case options.DateOrder != UnknownOrder:
		return 0, doubtf("%q could be a Unix time or a date; give --epoch unix, or write the dates with separators", dates[0])
	}
	return countForm, nil
}

// areUnixTimes reports whether most of the cells that are numbers make better Unix times
// than dates. Twelve digits are Unix milliseconds only before September 2001, and ten
// that are a Unix time in the future are an hour or a minute written without separators.
func areUnixTimes(sample []string) bool {
	lead := 0
	for _, text := range sample {
		number := unixTime.FindStringSubmatch(text)
		if number == nil {
			continue
		}
		seconds, _ := strconv.ParseInt(number[1], 10, 64)
		date, short := parseShortDate(text)
		isDate := longCompact.MatchString(text) || short && len(date.plausibleOrders()) > 0
		if isDate && (len(text) == 12 || !hasCome(time.Unix(seconds, 0))) {
			lead--
		} else {
			lead++
		}
	}
	return lead > 0
}

// looksLikeTime reports whether a cell is a time under some choice of flags. A number
// counts only if it would be one of this century that has come.
func looksLikeTime(text string) bool {
	if !hasDigit(text) {
		return false
	}
	reader, err := newTimeReader([]string{text}, &Options{Zone: types.FixedZone(0)})
	if err != nil {
		return !looksNumeric(text)
	}
	read, err := reader.read(text)
	day := time.UnixMicro(read.at)
	return err == nil && (!looksNumeric(text) || len(text) >= 8 && day.Year() >= 2000 && hasCome(day))
}

func (r *timeReader) read(text string) (moment, error) {
	if text == r.lastText && text != "" {
		return r.last, nil
	}
	read, err := r.parse(text)
	if err == nil {
		r.lastText, r.last = text, read
	}
	return read, err
}

func (r *timeReader) parse(text string) (moment, error) {
	parts, known := splitISO(text)
	if !known {
		number := unixTime.FindStringSubmatch(text)
		switch {
		case number != nil && r.isCount(text):
			return r.count(text, number[1], number[2]+number[3])
		case spreadsheetDay.MatchString(text):
			return moment{}, fmt.Errorf("%q looks like a spreadsheet's count of days; format the column as a date, and export it again", text)
		}
		if parts, known = r.splitCompact(text); !known {
			parts, known = splitTime(text)
		}
	}
	if !known || !r.anyYear && parts.hasUnlikelyYear() {
		return moment{}, errNoTime(text)
	}
	date, err := r.spell(text, parts.date)
	if err != nil {
		return moment{}, err
	}
	wall, err := types.ParseText(types.Timestamp, date+" "+parts.clock, nil)
	var read moment
	switch {
	case err != nil:
		return moment{}, errNoTime(text)
	case parts.zone == "":
		read, err = r.place(text, wall.Int())
	default:
		if read, err = r.placeNamed(text, parts, wall.Int()); r.asWritten && (err == nil || isDoubt(err)) {
			return moment{at: wall.Int()}, nil
		}
	}
	if _, decimals, _ := strings.Cut(parts.clock, "."); len(decimals) > len("000000") {
		_, read.roundedUp = types.RoundFraction(strings.TrimRight(decimals, " AaPpMm."))
	}
	return read, err
}

// isCount reports whether a cell that could be a Unix time is one.
func (r *timeReader) isCount(text string) bool {
	if r.numbers == eitherForm {
		return areUnixTimes([]string{text})
	}
	return r.numbers == countForm
}

// splitCompact splits a date and a time of day that are both written without separators.
func (r *timeReader) splitCompact(text string) (timeParts, bool) {
	long, short := longCompact.FindStringSubmatch(text), shortCompact.FindStringSubmatch(text)
	switch {
	case long != nil && (short == nil || len(r.orders) > 1 || !r.readsAs(shortDate{parts: [3]string(short[1:4])})):
		return timeParts{date: strings.Join(long[1:4], "-"), clock: fmt.Sprintf("%s:%02s:%02s.%03s", long[4], long[5], long[6], long[7])}, true
	case short != nil:
		return timeParts{date: strings.Join(short[1:4], ""), clock: fmt.Sprintf("%02s:%02s:%02s", short[4], short[5], short[6])}, true
	}
	return timeParts{}, false
}

// spell returns a date in a form that SQL can read in only one way.
func (r *timeReader) spell(text, date string) (spelled string, err error) {
	if date == r.lastDate {
		return r.lastSpelled, nil
	}
	spelled = date
	if short, isShort := parseShortDate(date); isShort {
		spelled, err = short.spell(text, r.orders, r.order == UnknownOrder)
	} else if strings.ContainsFunc(date, unicode.IsLetter) {
		var known bool
		if spelled, known = spellNamedDate(date, r.order); !known {
			err = errNoTime(text)
		}
	}
	if err == nil {
		r.lastDate, r.lastSpelled = date, spelled
	}
	return spelled, err
}

// count reads a number. As a Unix time, it has those digits of whole seconds and of their fraction.
func (r *timeReader) count(text, seconds, fraction string) (moment, error) {
	if r.epoch == WindowsEpoch {
		ticks, err := strconv.ParseInt(text, 10, 64)
		if err != nil || ticks/10 < microsFrom1601To1970 {
			return moment{}, fmt.Errorf("%q is not a count of 100 ns from 1601 to a time after 1970", text)
		}
		return moment{at: ticks/10 - microsFrom1601To1970, cutDown: ticks%10 >= 5}, nil
	}
	at, err := strconv.ParseInt(seconds+(fraction + "000000")[:6], 10, 64)
	if r.epoch == UnknownEpoch && len(seconds) < 10 {
		return moment{}, doubtf("%q is in %d as a Unix time, so it may count from another start; give --epoch unix if that year is right, "+
			"or --epoch windows for 100 ns since 1601", text, time.UnixMicro(at).UTC().Year())
	}
	return moment{at: at, cutDown: len(fraction) > 6 && fraction[6] >= '5'}, err
}

func (r *timeReader) readsAs(date shortDate) bool {
	_, valid := date.day(r.orders[0])
	return valid
}

// isSteady reports whether the zone's clocks do not change within a day of at.
func (r *timeReader) isSteady(at int64) bool {
	if at < r.steadyFrom || at >= r.steadyUntil {
		_, until := r.zone.Period(at - types.Day)
		r.steadyFrom, r.steadyUntil = at, until-types.Day
	}
	return at < r.steadyUntil
}

// place returns when the user's zone showed a time.
func (r *timeReader) place(text string, wall int64) (moment, error) {
	if r.zone == nil {
		return moment{}, doubtf("%q names no time zone; say which it is in, as in --time-zone UTC or --time-zone Europe/Berlin", text)
	}
	at, err := r.zone.FromLocal(wall)
	if err != nil || r.isSteady(at) {
		return moment{at: at}, err
	}
	return placeIn(r.zone, text, wall)
}

func placeIn(zone *types.Zone, text string, wall int64) (moment, error) {
	at, err := zone.FromLocal(wall)
	switch earlier := wall - zone.Offset(at-types.Day); {
	case err != nil:
		return moment{}, err
	case zone.ToLocal(at) != wall:
		return moment{}, doubtf("the clocks of %s skip %q; if the file's clock ignores summer time, give its offset, as in --time-zone Etc/GMT-1 for UTC+1", zone.Name(), text)
	case zone.ToLocal(earlier) == wall:
		return moment{at: at, repeat: at - earlier}, nil
	}
	return moment{at: at}, nil
}

// sharedAbbreviations are each in wide use for zones that are hours apart.
var sharedAbbreviations = []string{"ACT", "AMT", "AST", "BST", "CCT", "CST", "GST", "IST"}

// placeNamed returns when the zone that a time names showed it.
func (r *timeReader) placeNamed(text string, parts timeParts, wall int64) (moment, error) {
	if parts.zone == "Z" {
		return moment{at: wall}, nil
	}
	if parts.zone != r.lastZone {
		offset, isOffset := parseOffset(parts.zone)
		if !isOffset {
			if m := meanTimeOffset.FindStringSubmatch(parts.zone); m != nil && wall < meanTimeEnd && !r.spans && !parts.mayBeSpan {
				return moment{at: wall - duration(m[1], m[2], m[3], m[4])}, nil
			}
			return r.placeByName(text, parts.zone, wall)
		}
		r.lastZone, r.lastOffset = parts.zone, offset
	}
	if !r.offsets && (r.spans && parts.zone[0] == '-' || parts.mayBeSpan && (r.westward == 0 || !isNear(r.lastOffset, r.westward))) {
		return moment{}, fmt.Errorf("%w, but looks like a span; keep only its start or its end, or give --offsets if it ends with its offset from UTC", errNoTime(text))
	}
	return moment{at: wall - r.lastOffset}, nil
}

func (r *timeReader) placeByName(text, name string, wall int64) (moment, error) {
	if !zoneName.MatchString(name) {
		return moment{}, errNoTime(text)
	}
	if strings.Contains(name, "/") || hasDigit(name) {
		zone, err := types.LoadZone(name)
		if err != nil {
			return moment{}, errNoTime(text)
		}
		return placeIn(cmp.Or(zone, types.FixedZone(0)), text, wall)
	}
	name = strings.ToUpper(name)
	// The user's zone may have the name in only one season.
	for season := int64(0); season < 4 && r.zone != nil; season++ {
		if then := wall - season*91*types.Day; r.zone.Abbreviation(then) == name {
			return moment{at: wall - r.zone.Offset(then)}, nil
		}
	}
	if slices.Contains(sharedAbbreviations, name) {
		return moment{}, doubtf("the zone of %q has that name in several countries; say which with --time-zone, as in --time-zone America/Chicago", text)
	}
	// SQL would take a word such as PM or BC for a part of the time, and that is an error here.
	shown := time.UnixMicro(wall).UTC().Format("2006-01-02 15:04:05.999999 ") + name
	at, err := types.ParseText(types.Timestamptz, shown, types.FixedZone(0))
	if elsewhere, _ := types.ParseText(types.Timestamptz, shown, types.FixedZone(types.Hour)); err != nil || elsewhere != at {
		return moment{}, errNoTime(text)
	}
	return moment{at: at.Int()}, nil
}
