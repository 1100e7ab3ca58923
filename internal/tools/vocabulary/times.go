package vocabulary

import "regexp"

// TimeKind is what a heading says of a time. The best comes first.
type TimeKind int

// The kinds. A WeakTime also names sensors, as Ts does, so it counts only over times.
const (
	WholeTime TimeKind = iota
	Date
	Clock
	WeakTime
	NoTime
)

var timeWords = [...]Words{
	WholeTime: words("timestamp datetime dateandtime zeitstempel zeitpunkt datumzeit datumuhrzeit datumtijd fechahora dateheure horodatage"),
	Date:      words("date datum fecha"),
	Clock:     words("time timeofday uhrzeit zeit heure hora ora tijd czas tid hhmm hhmmss"),
	WeakTime:  words("ts t utc epoch data day tod hour year yr yyyy yy jahr"),
}

var (
	// aroundTimeWord matches what may stand beside such a word: a unit, a zone, or that the time is the reading's.
	aroundTimeWord = regexp.MustCompile(`(?i)\(.*\)|\[.*\]|[ ,_]*(utc|gmt) ?([-+][\d:]+)?$|[ _](local|[mun]?s)$|^(local|utc|gmt|unix|log|sample|reading|record|measurement|event|source|system)`)
	timeHint       = regexp.MustCompile(`(?i:time|date|stamp|epoch|clock|zeit|(^|[^a-z])(ts|at|on)$|ed$)|[a-z](At|Ts)$`)
)

var (
	// Zones head the zone of the time beside them.
	Zones = words("tz timezone zeitzone utcoffset gmtoffset tzoffset")

	zoneText = regexp.MustCompile(`^([-+]\d\d:\d\d|(UTC|GMT)([-+][\d:]+)?|CES?T|[ECMP][DS]T|(Africa|America|Asia|Australia|Europe|Pacific)(/\w+)+)$`)
	amText   = regexp.MustCompile(`(?i)^(a\.? ?m\.?|vorm\.?|上午|午前|오전)$`)
	pmText   = regexp.MustCompile(`(?i)^(p\.? ?m\.?|nachm\.?|下午|午後|오후)$`)
)

// IsZone reports whether a text is the name or the offset of a time zone, under whatever heading.
func IsZone(text string) bool { return zoneText.MatchString(text) }

// IsMeridiem reports whether a text is AM or PM, in some language.
func IsMeridiem(text string) bool { return amText.MatchString(text) || IsPM(text) }

// IsPM reports whether it is the second.
func IsPM(text string) bool { return pmText.MatchString(text) }

// KindOfTime returns what a heading says of a time.
func KindOfTime(heading string) TimeKind {
	whole, bare := Plain(heading), Plain(aroundTimeWord.ReplaceAllString(heading, ""))
	for kind, list := range timeWords {
		for _, word := range list {
			if word == whole || word == bare {
				return TimeKind(kind)
			}
		}
	}
	return NoTime
}

// HintsAtTime reports whether a heading, such as "created" or "last_update", may be over times of some kind.
func HintsAtTime(heading string) bool { return timeHint.MatchString(heading) }
