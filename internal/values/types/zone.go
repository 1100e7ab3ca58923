package types

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// Zone is a time zone. A nil *Zone is UTC. Zones are immutable.
type Zone struct {
	name string
	// location is nil if the offset never changes. If abbreviation is set too, the zone has
	// the offset that the abbreviation last had there, and offset before its first use.
	location     *time.Location
	offset       int64
	abbreviation string
	// periods lists the offsets of the usual years, in order and without gaps. It may be empty.
	periods []period
}

// maxOffset bounds a fixed zone's distance from UTC.
const maxOffset = 7 * Day

var posixDaylightRule = regexp.MustCompile(`^[A-Za-z]+[+-]?[0-9:]+[A-Za-z]{3}`)

// LoadZone returns the zone with a name from the IANA database, in any letter case,
// or with a fixed offset in POSIX form, where "UTC+3" is three hours west.
func LoadZone(name string) (*Zone, error) {
	if strings.EqualFold(name, "UTC") {
		return nil, nil //nolint:nilnil // nil is UTC
	}
	if load := namedZones()[strings.ToLower(name)]; load != nil {
		return load(), nil
	}
	if zone, ok := parsePOSIXZone(name); ok {
		return zone, nil
	}
	if posixDaylightRule.MatchString(name) {
		return nil, sqlstate.NotSupported(`the POSIX daylight rule in time zone "%s"`, name)
	}
	return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

func newZone(location *time.Location) *Zone {
	instant := time.Unix(0, 0).In(location)
	if start, end := instant.ZoneBounds(); start.IsZero() && end.IsZero() {
		abbreviation, offset := instant.Zone()
		return &Zone{name: location.String(), offset: int64(offset) * Second, abbreviation: abbreviation}
	}
	z := &Zone{name: location.String(), location: location}
	z.periods = z.listPeriods()
	return z
}

// ParseZoneSetting is LoadZone for SET TIME ZONE, where a plain number is hours east.
func ParseZoneSetting(setting string) (*Zone, error) {
	if hours, err := strconv.ParseFloat(setting, 64); err == nil && math.Abs(hours) < float64(maxOffset/Hour) {
		return FixedZone(int64(hours*float64(Hour/Second)) * Second), nil
	}
	return LoadZone(setting)
}

// LoadZoneOrAbbreviation is LoadZone for AT TIME ZONE, which prefers the meaning of an
// abbreviation such as CET.
func LoadZoneOrAbbreviation(name string) (*Zone, error) {
	word := strings.ToLower(name)
	if minutes, ok := fixedAbbreviations[word]; ok {
		return FixedZone(minutes * Minute), nil
	}
	zone, err := LoadZone(cmp.Or(changingAbbreviations[word], name))
	if word == "msk" && err == nil {
		zone = &Zone{name: "MSK", location: zone.location, offset: 3 * Hour, abbreviation: "MSK"}
	}
	return zone, err
}

// ParseZone reads a zone as a timestamp's text has it, where "+02" is east of UTC.
func ParseZone(name string) (*Zone, error) {
	f := dateTimeFields{scanner: scanner{rest: strings.TrimSuffix(name, ":")}}
	if c := f.peek(); c != '+' && c != '-' && !isDigit(c) {
		return LoadZoneOrAbbreviation(name)
	}
	if isDigit(f.peek()) || !f.scanOffset() || f.rest != "" || magnitudeOf(f.offset) >= uint64(maxWrittenOffset) {
		return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, `numeric time zone "%s" must be a sign and less than 16 hours`, name)
	}
	return FixedZone(f.offset), nil
}

// FixedZone returns the zone that is always offset microseconds east of UTC.
func FixedZone(offset int64) *Zone {
	abbreviation := string(AppendOffset(nil, offset))
	return &Zone{name: fmt.Sprintf("<%s>%s", abbreviation, AppendOffset(nil, -offset)), offset: offset, abbreviation: abbreviation}
}

func parsePOSIXZone(name string) (*Zone, bool) {
	s := scanner{rest: strings.ToUpper(name)}
	abbreviation := s.letters()
	if abbreviation == "" && s.skip('<') {
		abbreviation, s.rest, _ = strings.Cut(s.rest, ">")
	}
	sign, hours := s.sign(), s.digits()
	c, ok := clock{hours: numberOf(hours)}, true
	if s.skip(':') {
		c, ok = s.clock(hours)
	}
	if !ok || hours == "" || s.rest != "" || !c.valid() || c.micros != 0 || c.total() > maxOffset {
		return nil, false
	}
	return &Zone{name: strings.ToUpper(name), offset: -sign * c.total(), abbreviation: abbreviation}, true
}

// Name returns the name that SHOW TIME ZONE gives, and that LoadZone accepts.
func (z *Zone) Name() string {
	if z == nil {
		return "UTC"
	}
	return z.name
}

// Fixed returns z's offset, if that never changes.
func (z *Zone) Fixed() (offset int64, ok bool) {
	if z == nil {
		return 0, true
	}
	return z.offset, z.location == nil
}

// Abbreviation returns z's short name at a finite instant, such as CEST.
func (z *Zone) Abbreviation(instant int64) string {
	switch {
	case z == nil:
		return "UTC"
	case z.location == nil:
		return z.abbreviation
	}
	abbreviation, _ := time.UnixMicro(instant).In(z.location).Zone()
	return abbreviation
}

// ToLocal returns what z's wall clock shows at an instant.
func (z *Zone) ToLocal(instant int64) int64 {
	if !IsFinite(instant) {
		return instant
	}
	return instant + z.Offset(instant)
}

// FromLocal returns the instant at which z's wall clock shows local. A time that
// occurs twice means the later, and one that is skipped takes the earlier offset.
func (z *Zone) FromLocal(local int64) (int64, error) {
	if !IsFinite(local) {
		return local, nil
	}
	offset := z.Offset(local + Day)
	if z.Offset(local-offset) != offset {
		offset = z.Offset(local - Day)
	}
	if z != nil && z.abbreviation != "" {
		// An abbreviation has its new meaning even for a time that was skipped.
		offset = z.Offset(local - offset)
	}
	return CheckTimestamp(local - offset)
}

// At is FromLocal for a finite date, which may be out of range, and a time of day.
func (z *Zone) At(days, timeOfDay int64) (int64, error) {
	if margin := maxOffset / Day; days < minDate-margin || days >= endDate+margin {
		return 0, OutOfRange(Timestamp)
	}
	return z.FromLocal(days*Day + timeOfDay)
}

// AppendOffset appends an offset from UTC, such as +01 or -03:30.
func AppendOffset(dst []byte, offset int64) []byte {
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	dst = appendPadded(append(dst, sign), offset/Hour, 2)
	if offset%Hour != 0 {
		dst = appendPadded(append(dst, ':'), offset%Hour/Minute, 2)
	}
	if offset%Minute != 0 {
		dst = appendPadded(append(dst, ':'), offset%Minute/Second, 2)
	}
	return dst
}
