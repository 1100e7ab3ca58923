package mqtt

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"shoal/internal/values/types"
)

// readTime reads RFC 3339, or a Unix time since 2001 in s, ms, µs or ns, which its digits tell apart.
func (f *jsonFormat) readTime(m *message, clock *localClock, value gjson.Result) (int64, error) {
	text := value.String()
	if value.Type == gjson.Number && strings.ContainsAny(value.Raw, "eE") {
		text = strconv.FormatFloat(value.Num, 'f', -1, 64)
	} else if value.Type == gjson.Number {
		text = value.Raw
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
		case f.Zone == nil:
			return 0, fmt.Errorf("the time %s names no zone; give --time-zone", value.Raw)
		default:
			return at.UnixNano() + (clock.instant(f.Zone, at.UnixMicro(), m.arrived/1000)-at.UnixMicro())*1000, nil
		}
	}
	return 0, fmt.Errorf("the time %.100s is neither as in 2024-03-13T10:00:00Z nor a Unix time in s, ms, µs or ns", value.Raw)
}

// localClock follows a sender whose times name no zone through the hour that repeats. All its times are in microseconds.
type localClock struct {
	// last is the instant of its last time, and lag how long that took to arrive.
	last, lag int64
}

// instant returns when a sender's clock showed a time. A message that has queued is of the first pass until the times go back.
func (c *localClock) instant(zone *types.Zone, local, arrived int64) int64 {
	const slack = 5 * 60 * types.Second
	at, _ := zone.FromLocal(local)
	if first := local - zone.Offset(local-types.Day); first < at && first+zone.Offset(first) == local {
		isLive := at > arrived-slack && c.lag < slack
		if at > arrived+slack || !isLive && first > c.last-slack {
			at = first
		}
	}
	c.last, c.lag = at, arrived-at
	return at
}
