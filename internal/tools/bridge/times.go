package bridge

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/types"
)

// LeastUnixTime is in September 2001, in seconds.
const LeastUnixTime = 1e9

var (
	// writtenDate matches the start of a date in any order, and writtenClock a time of day.
	writtenDate  = regexp.MustCompile(`^((Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,? )?(\d{4}[-./]\d\d?[-./]\d\d?(\D|$)|\d\d?[-./]\d\d?[-./]20\d\d|\d\d?[-./]\d\d?[-./]\d\d[ T,]+\d\d?:|20\d{6}T\d{4}|\d\d?[- ][A-Z][a-z]{2}[- ]\d\d|[A-Z][a-z]{2,8} +\d\d?,? \d+[ :]|/Date\()`)
	writtenClock = regexp.MustCompile(`^\d\d?:\d\d(:|$)`)
)

func isWrittenDate(text string) bool {
	return len(text) >= len("1.3.2024") && writtenDate.MatchString(text)
}

// candidate is a key that gives a time.
type candidate struct {
	*member
	rank  rank
	nanos int64
	// clock is the sender's once this time has been read.
	clock localClock
}

// readTimes takes the time from the best key that has one. The others are readings, such as a cycle's "time", unless they have as good a claim.
func (f *JSONFormat) readTimes(o *object) {
	var room [4]candidate
	found, unread, unreadErr := room[:0], candidate{}, error(nil)
	for i := range o.members {
		m := &o.members[i]
		if m.role != timeKey {
			continue
		}
		c := candidate{member: m, rank: m.word.rank, clock: *o.clock}
		if m.key == "t" && o.isShort {
			c.rank = min(c.rank, usualRank)
		}
		var err error
		// OPC UA writes the year 1 for no time.
		if m.role = readingKey; m.value.Type == gjson.Null || m.word.isOPC && strings.HasPrefix(m.value.Str, "0001-") {
			m.role = ignoredKey
		} else if c.rank == weakRank && m.value.Type == gjson.Number && m.value.Num < LeastUnixTime {
			continue
		} else if c.nanos, err = f.readTime(&c.clock, o.wholeTime(m), o.depth); err == nil {
			found = append(found, c)
		} else if (c.rank <= usualRank || c.rank == clearRank && o.nanos == 0) && (unread.member == nil || c.rank < unread.rank) {
			unread, unreadErr = c, err
		}
	}
	if len(found) > 0 {
		o.takeTime(found)
	}
	if unread.member != nil && (len(found) == 0 || unread.rank < found[0].rank && (unread.rank < usualRank || isWrittenDate(unread.value.Str))) {
		o.timeDoubt = newDoubt(doubtfulTime, unread.key, "under the key %.100[1]q, %[2]v, or --sensor-keys %.100[1]s if it is only a reading", unreadErr)
		unread.keepAsText()
		if len(found) == 0 {
			o.nanos = 0
		}
	}
}

// takeTime sorts some candidates, and takes the first. Of equals, that is the finest.
func (o *object) takeTime(found []candidate) {
	slices.SortStableFunc(found, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.nanos%1e9, a.nanos%1e9))
	})
	best := found[0]
	best.role, o.nanos, *o.clock, o.timeDoubt, o.array, o.timeKey = ignoredKey, best.nanos, best.clock, nil, nil, best.key
	for _, other := range found[1:] {
		switch isSame := time.Duration(other.nanos-best.nanos).Abs() < time.Second; {
		case !isSame && best.rank >= usualRank && (other.rank < weakRank || best.rank == weakRank):
			o.timeDoubt = newDoubt(doubtfulTime, best.key, "either %.100[1]q or %.100[2]q could be the time; give --key ts=%.100[1]s or --key ts=%.100[2]s", other.key)
			other.keepAsText()
		case other.rank <= usualRank && (isSame || best.rank != flagRank):
			other.role = ignoredKey
		}
	}
}

// keepAsText keeps a time with the readings that are set aside for it, with all its digits.
func (m *member) keepAsText() {
	if m.word = sensorWord; m.value.Type != gjson.String {
		m.value = textOf(m.value.Raw)
	}
}

// wholeTime joins a time of day to the date beside it, and the two parts of an object of seconds and nanoseconds.
func (o *object) wholeTime(m *member) gjson.Result {
	if m.value.IsObject() {
		return joinSeconds(m.value)
	} else if m.word.time != vocabulary.Clock || len(m.value.Str) < len("10:00:00") || m.value.Str[2] != ':' {
		return m.value
	}
	for i := range o.members {
		if date := &o.members[i]; date.word.role == timeKey && date.word.time == vocabulary.Date && date.value.Type == gjson.String {
			return textOf(date.value.Str + "T" + m.value.Str)
		}
	}
	return m.value
}

func joinSeconds(parts gjson.Result) gjson.Result {
	var seconds, nanos, others int64
	parts.ForEach(func(key, value gjson.Result) bool {
		switch plain := vocabulary.Plain(key.Str); {
		case slices.Contains([]string{"seconds", "secs", "sec", "tvsec"}, plain):
			seconds = value.Int()
		case slices.Contains([]string{"nanoseconds", "nanos", "nanosec", "nsecs", "nsec", "tvnsec"}, plain):
			nanos = value.Int()
		default:
			others++
		}
		return true
	})
	if others > 0 || seconds < LeastUnixTime || seconds >= 10*LeastUnixTime || nanos < 0 || nanos >= 1e9 {
		return parts
	}
	return textOf(fmt.Sprintf("%d.%09d", seconds, nanos))
}

// lookForTime is given the fields that get the time of arrival.
func (f *JSONFormat) lookForTime(fields []member) {
	for i := range fields {
		if field := &fields[i]; field.role != valueKey && !field.word.isSensor && !field.isLabel && f.mayGiveOtherTime(field) {
			f.mayBeTime = field.key
		} else {
			f.untimed++
		}
	}
}

// mayGiveOtherTime reports whether a value looks like a time, and not like that of the arrival.
func (f *JSONFormat) mayGiveOtherTime(m *member) bool {
	if !looksLikeTime(m, f.m.Arrived) {
		return false
	}
	nanos, err := f.readTime(new(localClock), m.value, 0)
	return err != nil || !f.agreesWithArrival(nanos)
}

// agreesWithArrival allows for the way and for the sender's clock. A whole minute stands for all of that minute.
func (f *JSONFormat) agreesWithArrival(nanos int64) bool {
	const slack = 15 * time.Second
	age := time.Duration(f.m.Arrived - nanos)
	return age.Abs() <= slack || nanos%int64(time.Minute) == 0 && age > 0 && age <= time.Minute+slack
}

// looksLikeTime takes a number for one if it is a Unix time of the last year. Under a key that hints at a time, any past one is.
func looksLikeTime(m *member, arrived int64) bool {
	const day, leastDigits = 24 * 3600, 10
	seconds, text := m.value.Num, m.value.Str
	if m.word.role == timeKey && (writtenClock.MatchString(text) || m.word.plain == "year" && seconds > 2000) {
		return true
	} else if len(text) >= leastDigits && isNumeral(text) {
		seconds = m.value.Float()
	} else if text != "" {
		return isWrittenDate(text)
	}
	for seconds >= 10*LeastUnixTime && !math.IsInf(seconds, 0) {
		seconds /= 1000
	}
	age := float64(arrived/1e9) - seconds
	return seconds >= LeastUnixTime && (m.word.hintsAtTime || age > -day && age < 366*day)
}

func doubtOfUnknownTime(key string) *doubt {
	return newDoubt(doubtfulTime, key, "no key is known to give the time, and %.100[1]q may; give --key ts=%.100[1]s, or --sensor-keys %.100[1]s if it is only a reading")
}

// readTime reads RFC 3339, or a Unix time since 2001 in s, ms, µs or ns, which its digits tell apart. depth is that of its object.
func (f *JSONFormat) readTime(clock *localClock, value gjson.Result, depth int) (int64, error) {
	text := value.Raw
	if value.Type == gjson.String {
		text = value.Str
	} else if value.Type == gjson.Number && strings.ContainsAny(text, "eE") {
		text = strconv.FormatFloat(value.Num, 'f', -1, 64)
	}
	if whole, fraction, _ := strings.Cut(text, "."); len(whole) >= 10 && len(whole) <= 19 && len(whole)%3 == 1 && whole[0] > '0' {
		if nanos, err := strconv.ParseInt((whole + fraction + "000000000")[:19], 10, 64); err == nil {
			return nanos, nil
		}
	}
	text = strings.Replace(text, " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05"} {
		at, err := time.Parse(layout, text)
		switch {
		case err != nil || at.Unix() <= 0 || at.Unix() >= math.MaxInt64/int64(time.Second)-86400:
		case strings.Contains(layout, "Z"):
			return at.UnixNano(), nil
		default:
			zone, err := f.zoneAt(depth, at.UnixMicro())
			if err != nil {
				return 0, fmt.Errorf("the time %s names no zone, and %w", text, err)
			}
			instant, isSure := clock.instant(zone, at.UnixMicro(), f.m.Arrived/1000)
			if !isSure {
				return 0, fmt.Errorf("the time %s is in the hour that repeats, and no earlier message shows in which pass; send times with their offset", text)
			}
			return at.UnixNano() + (instant-at.UnixMicro())*1000, nil
		}
	}
	return 0, fmt.Errorf("the time %.100s is neither as in 2024-03-13T10:00:00Z nor a Unix time in s, ms, µs or ns; name the right key with --key ts=KEY", text)
}

// localClock follows a sender whose times name no zone through the hour that repeats. All its times are in microseconds.
type localClock struct {
	// last is the instant of its last time, or 0 if that is not known, and lag how long that took to arrive.
	last, lag int64
}

// instant returns when a sender's clock showed a time. A message that has queued is of the first pass until the times go back.
// If the sender's last time is not known, they may have done so already.
func (c *localClock) instant(zone *types.Zone, local, arrived int64) (_ int64, isSure bool) {
	const slack = 5 * 60 * types.Second
	at, _ := zone.FromLocal(local)
	if first := local - zone.Offset(local-types.Day); first < at && first+zone.Offset(first) == local {
		isLive := at > arrived-slack && c.lag < slack
		switch {
		case at > arrived+slack:
			at = first
		case isLive:
		case c.last == 0:
			return 0, false
		case first > c.last-slack:
			at = first
		}
	}
	c.last, c.lag = at, arrived-at
	return at, true
}
