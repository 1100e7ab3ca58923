package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"shoal/internal/values/types"
)

var (
	// unixTime matches seconds, or the same in ms, µs or ns.
	unixTime = regexp.MustCompile(`^(\d{9,10})((?:\d{3}){0,3})(?:[.,](\d*))?$`)
	// longCompact matches 2024031310, with or without minutes, seconds and milliseconds.
	longCompact = regexp.MustCompile(`^((?:19[7-9]|20\d)\d)(0[1-9]|1[0-2])([0-2]\d|3[01])[ T_]?([01]\d|2[0-3])(?:([0-5]\d)(?:([0-5]\d)\.?(\d{3})?)?)?$`)
	// spreadsheetDay matches the years from 1982 to 2064.
	spreadsheetDay = regexp.MustCompile(`^[345]\d{4}([.,]\d+)?$`)
	commaFraction  = regexp.MustCompile(`(:\d\d),(\d)`)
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

// moment is what a cell's time means, in Unix microseconds.
type moment struct {
	at int64
	// repeat is how much earlier the zone's clocks showed the same time, or 0.
	repeat int64
}

// timeReader reads the times of one column.
type timeReader struct {
	// zone is nil if every time must name its own.
	zone   *types.Zone
	orders []DateOrder
	epoch  Epoch
	// unix says that a cell of digits is a Unix time, and no date written without separators.
	unix bool
	// Rows often repeat the time of the one before.
	lastText string
	last     moment
	// The zone's offset is the same within a day of any time from steadyFrom to steadyUntil.
	steadyFrom, steadyUntil int64
}

// newTimeReader fails if the sample's times could be read in two ways.
func newTimeReader(sample []string, options *Options) (*timeReader, error) {
	r := &timeReader{zone: options.Zone, orders: []DateOrder{options.DateOrder}, epoch: options.Epoch}
	r.unix = options.Epoch != UnknownEpoch || options.DateOrder == UnknownOrder && areUnixTimes(sample)
	if options.DateOrder == UnknownOrder {
		var dates []shortDate
		for _, text := range sample {
			if date, short := parseShortDate(text); short && !r.unix {
				dates = append(dates, date)
			}
		}
		r.orders = likeliestOrders(dates)
	}
	for _, text := range sample {
		if _, err := r.read(text); errors.As(err, new(doubt)) {
			return nil, err
		}
	}
	return r, nil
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
	spelled := text
	if isISO := len(text) >= 10 && text[4] == '-' && text[7] == '-'; !isISO {
		var err error
		number, compact := unixTime.FindStringSubmatch(text), longCompact.FindStringSubmatch(text)
		date, short := parseShortDate(text)
		switch {
		case number != nil && (r.unix || compact == nil && !short):
			return r.count(text, number[1], number[2]+number[3])
		case compact != nil && (!short || len(r.orders) > 1 || !r.readsAs(date)):
			spelled = fmt.Sprintf("%s-%s-%s %s:%02s:%02s.%03s", compact[1], compact[2], compact[3], compact[4], compact[5], compact[6], compact[7])
		case spreadsheetDay.MatchString(text):
			return moment{}, fmt.Errorf("%q looks like a spreadsheet's count of days; format the column as a date, and export it again", text)
		case short:
			if spelled, err = date.spell(text, r.orders); err != nil {
				return moment{}, err
			}
		}
	}
	if strings.Contains(spelled, ",") {
		spelled = commaFraction.ReplaceAllString(spelled, "$1.$2")
	}
	value, err := types.ParseText(types.Timestamptz, spelled, r.zone)
	if err != nil || !strings.ContainsAny(text, "0123456789") {
		return moment{}, fmt.Errorf("%q is not a time", text)
	}
	if strings.HasSuffix(spelled, "Z") || r.zone != nil && r.isSteady(value.Int()) {
		return moment{at: value.Int()}, nil
	}
	return r.place(text, spelled, value.Int())
}

// count reads a number. As a Unix time, it has those digits of whole seconds and of their fraction.
func (r *timeReader) count(text, seconds, fraction string) (moment, error) {
	if r.epoch == WindowsEpoch {
		ticks, err := strconv.ParseInt(text, 10, 64)
		if err != nil || ticks/10 < microsFrom1601To1970 {
			return moment{}, fmt.Errorf("%q is not a count of 100 ns from 1601 to a time after 1970", text)
		}
		return moment{at: ticks/10 - microsFrom1601To1970}, nil
	}
	at, err := strconv.ParseInt(seconds+(fraction + "000000")[:6], 10, 64)
	if r.epoch == UnknownEpoch && len(seconds) < 10 {
		return moment{}, doubt{fmt.Errorf("%q is in %d as a Unix time, so it may count from another start; give --epoch unix if that year is right, "+
			"or --epoch windows for 100 ns since 1601", text, time.UnixMicro(at).UTC().Year())}
	}
	return moment{at: at}, err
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

// place checks a time whose meaning may depend on a zone that is unknown, or whose clocks are changing.
func (r *timeReader) place(text, spelled string, at int64) (moment, error) {
	shown, _ := types.ParseText(types.Timestamptz, spelled, types.FixedZone(0))
	elsewhere, _ := types.ParseText(types.Timestamptz, spelled, types.FixedZone(types.Hour))
	switch wall := shown.Int(); {
	case elsewhere == shown: // It names its zone.
	case r.zone == nil:
		return moment{}, doubt{fmt.Errorf("%q names no time zone; say which it is in, as in --time-zone UTC or --time-zone Europe/Berlin", text)}
	case r.zone.ToLocal(at) != wall:
		return moment{}, doubt{fmt.Errorf("the clocks of %s skip %q; if the file's clock ignores summer time, give its offset, as in --time-zone Etc/GMT-1 for UTC+1", r.zone.Name(), text)}
	default:
		if earlier := wall - r.zone.Offset(at-types.Day); r.zone.ToLocal(earlier) == wall {
			return moment{at, at - earlier}, nil
		}
	}
	return moment{at: at}, nil
}
