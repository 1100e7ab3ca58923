package types

import "time"

// ParseISO is a short way through scanDateTime for the timestamps that programs write, such as
// 2024-03-13T10:00:00.25Z or 2024-03-13 10:00:00+01. It reports false for any other text, right or wrong.
func ParseISO(t Type, text string, zone *Zone) (micros int64, ok bool) {
	const length = len("2024-03-13T10:00:00")
	if len(text) < length || text[4] != '-' || text[7] != '-' || text[10] != 'T' && text[10] != ' ' || text[13] != ':' || text[16] != ':' {
		return 0, false
	}
	ok = t.Kind() == KindTimestamp
	pair := func(at int, most int64) int64 {
		tens, units := text[at]-'0', text[at+1]-'0'
		number := int64(tens)*10 + int64(units)
		ok = ok && units <= 9 && number <= most
		return number
	}
	date := Civil{int(pair(0, 99)*100 + pair(2, 99)), time.Month(pair(5, 12)), int(pair(8, 31))}
	micros = ((pair(11, 23)*60+pair(14, 59))*60 + pair(17, 59)) * Second
	at := length
	if len(text) > at+1 && text[at] == '.' && text[at+1]-'0' <= 9 {
		at++
		for unit := Second / 10; at < len(text) && text[at]-'0' <= 9 && unit > 0; at, unit = at+1, unit/10 {
			micros += int64(text[at]-'0') * unit
		}
	}
	var offset int64
	switch rest := text[at:]; {
	case rest == "":
	case rest == "Z":
		zone = nil
	case (rest[0] == '+' || rest[0] == '-') && (len(rest) == 3 || len(rest) == 6 && rest[3] == ':'):
		if zone, offset = nil, pair(at+1, 15)*3600*Second; len(rest) == 6 {
			offset += pair(at+4, 59) * 60 * Second
		}
		if rest[0] == '-' {
			offset = -offset
		}
	default:
		return 0, false
	}
	if t == Timestamp {
		zone, offset = nil, 0
	}
	if !ok || date.Year == 0 || !date.Valid() {
		return 0, false
	}
	micros, err := zone.At(date.Days(), micros-offset)
	return micros, err == nil
}
