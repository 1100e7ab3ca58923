package lineproto

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestFieldsAreKeptOrMarked(t *testing.T) {
	for body, want := range map[string][]string{
		tags + ` state="FAULT",rpm=0`:                     {"text state FAULT", "rpm 0"},
		tags + `,sensor=mode value="say \"hi\"",note=""`:  {`text mode say "hi"`, "text mode.note "},
		"text_" + tags + ` state="on"`:                    {"text state on"},
		tags + `,quality=Bad temp=-9999,unit="C"`:         {"temp -9999 bad", "text unit C bad", "text temp.quality Bad", "text unit.quality Bad"},
		tags + `,quality=Uncertain temp=1`:                {"temp 1", "text temp.quality Uncertain"},
		tags + `,QUALITY=24,x=y,sensor=s value=1`:         {"s,x=y 1 bad", "text s,x=y.quality 24"},
		tags + `,quality=0 temp=1`:                        {"temp 1", "text temp.quality 0"},
		"text_" + tags + `,quality=STALE state="on"`:      {"text state on bad", "text state.quality STALE"},
		tags + " unit=\"\xb0C\",power=5":                  {`text unit \xB0C inexact`, "power 5"},
		tags + ` temp=1,Quality="StatusBadSensorFailure"`: {"temp 1 bad", "text Quality StatusBadSensorFailure"},
		tags + ` quality=0,note="bad"`:                    {"quality 0", "text note bad"},
		tags + ` a=9007199254740992i,b=9007199254740993i`: {"a 9.007199254740992e+15", "text b 9007199254740993 inexact"},
		tags + ` a=9223372036854775807i`:                  {"text a 9223372036854775807 inexact"},
		tags + ` a=-9223372036854775808i`:                 {"a -9.223372036854776e+18"},
		tags + ` a=18446744073709551615u,b=1u`:            {"text a 18446744073709551615 inexact", "b 1"},
		tags + " a=\"x\x00\",b=1":                         {"text a x\\x00 inexact", "b 1"},
	} {
		batch := decode(body)
		var got []string
		for _, r := range batch.Readings {
			description := fmt.Sprintf("%s %v", r.Sensor, r.Value)
			if text, isText := r.Text(); isText != (r.Table == textTable) {
				t.Errorf("%q gave a reading to table %d", body, r.Table)
			} else if isText {
				description = fmt.Sprintf("text %s %s", r.Sensor, text)
			}
			if r.Detail != nil && r.Detail.Reject != "" {
				description += " " + string(r.Detail.Reject)
			}
			got = append(got, description)
		}
		if !slices.Equal(got, want) || batch.Malformed != 0 {
			t.Errorf("%q gave %q and %v, want %q", body, got, batch.FirstMalformed, want)
		}
	}
}

func TestAStringThatIsTooLongCostsOnlyItself(t *testing.T) {
	readings := decode(tags + ` a="` + strings.Repeat("é", 40_000) + `",b=1`).Readings
	if len(readings) != 2 || readings[0].Detail.Reject != "inexact" || len(readings[0].Detail.Text) != 64<<10 || readings[1].Detail != nil {
		t.Errorf("got %d readings", len(readings))
	}
}
