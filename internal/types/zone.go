package types

import (
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // so that zones work on a machine that has no zone files

	"github.com/jackc/pgerrcode"

	"shoal/internal/sqlstate"
)

// Zone is a time zone. A nil *Zone is UTC. Zones are immutable.
type Zone struct {
	name string
	// location is nil if the offset never changes.
	location     *time.Location
	offset       int64
	abbreviation string
}

// maxOffset bounds a fixed zone's distance from UTC.
const maxOffset = 7 * Day

// loadedZones saves reading the database for every query. It maps the database's
// own names to zones, so it stays small, and no entry ever changes.
var loadedZones sync.Map

// LoadZone returns the zone with a name from the IANA database, in any letter case,
// or with a fixed offset in POSIX form, where "UTC+3" is three hours west.
func LoadZone(name string) (*Zone, error) {
	if strings.EqualFold(name, "UTC") {
		return nil, nil //nolint:nilnil // nil is UTC
	}
	if zone, ok := loadedZones.Load(name); ok {
		return zone.(*Zone), nil
	}
	if zone, ok := parsePOSIXZone(name); ok {
		return zone, nil
	}
	// The time package reads two names as the machine's own zone.
	if fs.ValidPath(name) && !strings.EqualFold(name, "Local") && name != "localtime" {
		for _, spelling := range []string{name, titleCase(name), strings.ToUpper(name)} {
			if location, err := time.LoadLocation(strings.Clone(spelling)); err == nil {
				zone, _ := loadedZones.LoadOrStore(location.String(), newZone(location))
				return zone.(*Zone), nil
			}
		}
	}
	return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

func newZone(location *time.Location) *Zone {
	instant := time.Unix(0, 0).In(location)
	if start, end := instant.ZoneBounds(); start.IsZero() && end.IsZero() {
		abbreviation, offset := instant.Zone()
		return &Zone{name: location.String(), offset: int64(offset) * Second, abbreviation: abbreviation}
	}
	return &Zone{name: location.String(), location: location}
}

// ParseZoneSetting is LoadZone for SET TIME ZONE, where a plain number is hours east.
func ParseZoneSetting(setting string) (*Zone, error) {
	if hours, err := strconv.ParseFloat(setting, 64); err == nil && math.Abs(hours) < float64(maxOffset/Hour) {
		return FixedZone(int64(hours*float64(Hour/Second)) * Second), nil
	}
	return LoadZone(setting)
}

// LoadZoneOrAbbreviation is LoadZone for AT TIME ZONE, which prefers the fixed
// offset that an abbreviation such as CET stands for.
func LoadZoneOrAbbreviation(name string) (*Zone, error) {
	if offset, ok := abbreviationOffset(strings.ToLower(name)); ok {
		return FixedZone(offset), nil
	}
	return LoadZone(name)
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

// titleCase spells a name as the IANA database spells nearly all of its own.
func titleCase(name string) string {
	spelling := []byte(strings.ToLower(name))
	for i, c := range spelling {
		if isLetter(c) && (i == 0 || !isLetter(spelling[i-1])) {
			spelling[i] = c - 'a' + 'A'
		}
	}
	return strings.NewReplacer("Us/", "US/", "/Utc", "/UTC", "/Gmt", "/GMT", "_Of_", "_of_", "_Es_", "_es_", "-Au-", "-au-").Replace(string(spelling))
}

var abbreviationMinutes = map[string]int64{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "uct": 0, "gmt": 0, "wet": 0, "bst": 60, "wat": 60,
	"cet": 60, "cest": 120, "met": 60, "mest": 120, "mez": 60, "mesz": 120, "eet": 120, "eest": 180,
	"ist": 120, "sast": 120, "eat": 180, "msk": 180, "pkt": 300, "ict": 420, "hkt": 480, "sgt": 480,
	"awst": 480, "jst": 540, "kst": 540, "acst": 570, "acdt": 630, "aest": 600, "aedt": 660,
	"nzst": 720, "nzdt": 780, "brt": -180, "nst": -210, "ndt": -150, "ast": -240, "adt": -180,
	"est": -300, "edt": -240, "cst": -360, "cdt": -300, "mst": -420, "mdt": -360,
	"pst": -480, "pdt": -420, "akst": -540, "akdt": -480, "hst": -600,
}

func abbreviationOffset(lowerCase string) (int64, bool) {
	minutes, ok := abbreviationMinutes[lowerCase]
	return minutes * Minute, ok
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

// Offset returns how many microseconds z is east of UTC at a finite instant.
func (z *Zone) Offset(instant int64) int64 {
	if offset, ok := z.Fixed(); ok {
		return offset
	}
	_, seconds := time.UnixMicro(instant).In(z.location).Zone()
	return int64(seconds) * Second
}

// Period returns z's offset at an instant, and a last instant up to which it holds.
func (z *Zone) Period(instant int64) (offset, until int64) {
	offset, fixed := z.Fixed()
	if fixed {
		return offset, Infinity
	}
	_, end := time.UnixMicro(instant).In(z.location).ZoneBounds()
	if end.IsZero() || instant >= endDate*Day {
		return z.Offset(instant), Infinity
	}
	// Where a zone's rule repeats yearly, ZoneBounds ends a leap year a day early.
	if until = end.UnixMicro() - 1; until < instant {
		until += Day
	}
	return z.Offset(instant), until
}

// PeriodStart returns z's offset at an instant, and a first instant since which it holds.
func (z *Zone) PeriodStart(instant int64) (offset, since int64) {
	offset, fixed := z.Fixed()
	if fixed {
		return offset, MinusInfinity
	}
	start, _ := time.UnixMicro(instant).In(z.location).ZoneBounds()
	if start.IsZero() || instant >= endDate*Day {
		return z.Offset(instant), MinusInfinity
	}
	return z.Offset(instant), start.UnixMicro()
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
