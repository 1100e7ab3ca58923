package cli

import (
	"testing"
	"time"
)

func TestATimeCoversAllThatItCouldHaveBeenCutFrom(t *testing.T) {
	for text, want := range map[string]string{
		"2026-03-01": "2026-03-01T23:59:59.999999999Z", "2026-03-01 02:00+01": "2026-03-01T01:00:59.999999999Z",
		"2026-03-01T02:00:07Z": "2026-03-01T02:00:07.999999999Z", "2026-03-01T02:00:07.25-03:30": "2026-03-01T05:30:07.25Z", "monday": "0001-01-01T00:00:00Z",
	} {
		if _, got, err := parseUpTo(text); got.UTC().Format(time.RFC3339Nano) != want || got.IsZero() != (err != nil) {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}

func TestAFollowedMomentIsNoLaterThanTheStartOfItsSecond(t *testing.T) {
	for text, want := range map[string]string{"2026-03-01": "2026-03-01T23:59:59.999999999Z", "2026-03-01 02:00+01": "2026-03-01T01:00:00Z", "2026-03-01 02:00:07": "2026-03-01T02:00:07Z"} {
		if got, _, err := parseUpTo(text); got.UTC().Format(time.RFC3339Nano) != want {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}
