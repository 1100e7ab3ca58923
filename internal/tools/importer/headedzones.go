package importer

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"shoal/internal/tools/parquetcsv"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/types"
)

var (
	// offsetInHeading keeps UTC at either end of a word, with any offset, or an offset alone in brackets.
	offsetInHeading = regexp.MustCompile(`(?i)(?:^|[^a-z])((?:utc|gmt)` + headedOffset + `?)|((?:utc|gmt)` + headedOffset + `?)(?:$|[^a-z])|[(\[](` + headedOffset + `)[)\]]`)
	wordInHeading   = regexp.MustCompile(`\pL+(/[\w+-]+)*`)
	// regions has the North American names that stand for both winter and summer time. As a heading's zone, one ends a phrase.
	regions = map[string]string{
		"et": "America/New_York", "ct": "America/Chicago", "mt": "America/Denver", "pt": "America/Los_Angeles",
		"eastern": "America/New_York", "central": "America/Chicago", "mountain": "America/Denver", "pacific": "America/Los_Angeles",
	}
	regionInHeading = regexp.MustCompile(`(?:[(\[,] ?|(?:time|date|stamp)[ _-])(` + strings.Join(slices.Sorted(maps.Keys(regions)), "|") + `)(?: time)?(?:$|[)\],])`)
)

const headedOffset = `(?: ?[-+] ?\d\d?(?:[:.,]?\d\d?)?)`

// headedZone is what a file says, outside its cells, of the zone of a column's times.
type headedZone struct {
	// source says where, for a message. names are the zones, of which each time must be in one, as under "CET/CEST".
	source string
	names  []string
	// zones has those of the names that mean one zone.
	zones []*types.Zone
}

// headedZones returns what the titles say, and the heading, the units and the type of a column.
func (s *sheet) headedZones(column int) (all []headedZone) {
	if s.OverrideZone || column < 0 {
		return nil
	}
	add := func(source string, names ...string) {
		h := headedZone{source: source, names: names}
		for _, name := range names {
			if zone, err := namedZone(name); err == nil && !isSharedAbbreviation(name) {
				h.zones = append(h.zones, zone)
			}
		}
		if names != nil {
			all = append(all, h)
		}
	}
	add(fmt.Sprintf("the heading %q", s.headings[column]), zonesInHeading(s.headings[column])...)
	for _, r := range s.preamble {
		if r.line > s.header.line {
			add(fmt.Sprintf("the unit %q", r.cell(column)), zonesInHeading("("+r.cell(column)+")")...)
		} else {
			add(fmt.Sprintf("the title in line %d", r.line), zonesInTitle(r)...)
		}
	}
	if s.isOfKind(column, parquetcsv.UTCClock) {
		add(fmt.Sprintf("the type of the column %q", s.headings[column]), "UTC")
	}
	return all
}

// zonesInHeading returns an offset, or else the names of zones that stand in brackets or beside a word for the time.
func zonesInHeading(heading string) (names []string) {
	heading = strings.NewReplacer("−", "-", "–", "-").Replace(heading)
	if m := offsetInHeading.FindStringSubmatch(heading); m != nil && !strings.Contains(heading, "Etc/") {
		return []string{strings.TrimSpace(m[1] + m[2] + m[3])}
	}
	isZone := func(word string) bool {
		_, err := namedZone(word)
		return err == nil && !isOneOf(word, "factory") || isSharedAbbreviation(word)
	}
	for _, at := range wordInHeading.FindAllStringIndex(heading, -1) {
		before, word := heading[:at[0]], heading[at[0]:at[1]]
		switch {
		case strings.LastIndexAny(before, "([") <= strings.LastIndexAny(before, ")]") && vocabulary.KindOfTime(before+heading[at[1]:]) == vocabulary.NoTime:
		case isZone(word):
			names = append(names, word)
		default:
			names = append(names, slices.DeleteFunc(strings.Split(word, "/"), func(part string) bool { return !isZone(part) })...)
		}
	}
	if m := regionInHeading.FindStringSubmatch(strings.ToLower(heading)); m != nil && len(names) == 0 {
		return []string{regions[m[1]]}
	}
	return names
}

// fits reports whether the user's zone agrees at an instant. A name that several countries use leaves the offset to the user.
func (h *headedZone) fits(given *types.Zone, at int64) bool {
	if slices.ContainsFunc(h.zones, func(zone *types.Zone) bool { return zone.Offset(at) == given.Offset(at) }) {
		return true
	}
	offset, isFixed := given.Fixed()
	return slices.ContainsFunc(h.names, func(name string) bool {
		return strings.EqualFold(name, given.Name()) || strings.EqualFold(name, given.Abbreviation(at)) || isSharedAbbreviation(name) && isFixed && offset != 0
	})
}

// underHeadings keeps those meanings of a time in the user's zone that the file's own word on its zone allows.
func (r *timeReader) underHeadings(text string, m moment) (moment, error) {
	for i := range r.headed {
		h := &r.headed[i]
		switch later, earlier := h.fits(r.Zone, m.at), m.repeat != 0 && h.fits(r.Zone, m.at-m.repeat); {
		case !later && !earlier:
			return moment{}, ambiguous("%s names another zone than --time-zone does for %q; give --time-zone %s, or --override-zone if the file is wrong about its zone", h.source, text, h.flagValue())
		case !later:
			m = moment{at: m.at - m.repeat}
		case !earlier:
			m.repeat = 0
		}
	}
	return m, nil
}

// flagValue returns how --time-zone names the zone. It knows few abbreviations.
func (h *headedZone) flagValue() string {
	if len(h.zones) != 1 {
		return "with the file's own zone or offset"
	} else if offset, isFixed := h.zones[0].Fixed(); isFixed && offset != 0 && zoneName.MatchString(h.names[0]) {
		return string(types.AppendOffset(nil, offset))
	} else if isFixed && offset == 0 {
		return "UTC"
	}
	return h.names[0]
}
