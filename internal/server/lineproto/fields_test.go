package lineproto

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestFieldsAreKeptOrMarked(t *testing.T) {
	const at = " 1767607200000000"
	for body, want := range map[string][]string{
		tags + ` state="FAULT",rpm=0`:                                                                {"text state FAULT", "rpm 0"},
		tags + `,sensor=mode value="say \"hi\"",note=""`:                                             {`text mode say "hi"`, "text mode.note "},
		"text_" + tags + ` state="on"`:                                                               {"text state on"},
		tags + `,quality=Bad temp=-9999,unit="C"`:                                                    {"temp -9999 bad", "text unit C bad"},
		tags + `,quality=Uncertain temp=1`:                                                           {"temp 1"},
		tags + ` temp=1,Quality="StatusBadSensorFailure"`:                                            {"temp 1 bad", "text Quality StatusBadSensorFailure"},
		tags + ` quality=0,note="bad"`:                                                               {"quality 0", "text note bad"},
		tags + ` a=9007199254740992i,b=9007199254740993i`:                                            {"a 9.007199254740992e+15", "text b 9007199254740993 inexact"},
		tags + ` a=9223372036854775807i`:                                                             {"text a 9223372036854775807 inexact"},
		tags + ` a=-9223372036854775808i`:                                                            {"a -9.223372036854776e+18"},
		tags + ` a=18446744073709551615u,b=1u`:                                                       {"text a 18446744073709551615 inexact", "b 1"},
		tags + " a=\"x\x00\",b=1":                                                                    {"text a x\uFFFD inexact", "b 1"},
		tags + " a=1" + at + "001\n" + tags + " a=1" + at + "001":                                    {"a 1", "a 1"},
		tags + " a=1" + at + "001\n" + tags + " b=1" + at + "002":                                    {"a 1", "b 1"},
		tags + " a=1" + at + "000\n" + tags + " a=1,b=1" + at + "002\n" + tags + " a=1" + at + "003": {"a 1", "a 1 inexact", "b 1", "a 1 inexact"},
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

func TestQualities(t *testing.T) {
	for quality, want := range map[string]bool{
		"Bad": true, "BAD": true, "Bad_NoCommunication": true, "BadSensorFailure (0x808C0000)": true, "OPC_QUALITY_BAD": true, "2156658688": true,
		"There has been a failure in the sensor from which the value is derived by the device/data source. StatusBadSensorFailure (0x808C0000)": true,
		"-2138308608": true, "-2147483648": true, "-70": false, "-0": false, "-": false, "-2147483649": false,
		"Comm failure (-2138308608)": true, "2156658688 (x)": true, "Lost [2156658688]": true, "-2138308608: lost": true, "0 (Bad)": true, "24 - Bad": true, "Bad (0x0)": true,
		"Grade A (4006381333931)": false, "20240501123 A": false, "4294967296": false, "Uncertain (1083506688)": false, "192 (Good)": false, "Good (2156658688)": false, "Signal (-70)": false, "0 (not bad)": false, "OK": false,
		"2156658688.0": true, "-2138308608,00": true, "2.156658688e+09": true, "2,156,658,688": true, " 2156658689 ": true, "2156658689.0 (x)": true, "Lost: 2156658688": true, "(-2138308608)": true,
		"StatusBad (0x0)": true, " Bad (0x0)": true, "(0) Bad": true, "[2156658689] Lost": true, "Comm failure (Bad)": true, "Comm failure - BAD": true, "Lost [BadTimeout] (0x0)": true, "0, Bad": true, "(Bad)": true,
		"2156658688.5": false, "0.2156658688": false, "0.0": false, "192.0": false, "1.083506688e9": false, "1e30": false, "(192) Good": false, "(2156658688) Good": false, "Lot: 3012345678": false, "Lot A2156658688": false,
		"Valid [bad_blocks]": false, "free=3221225472": false, "free=2684354560": false, "Good_Clamped (Bad)": false, "GoodClamped (Bad)": false, "StatusCodes.Good": false, "status.bad_count=0": false,
		"StatusCodes.BadTimeout": true, "ua.StatusCode.Bad": true, "StatusCodes::BadTimeout": true, "Lost (Bad_Timeout)": true, "Lost [BAD_TIMEOUT]": true, "Goodwin (Bad)": true, "code=2165637120": true, "Lost: -2138308608": true,
		"Good (Bad)": false, "Uncertain (bad)": false, "not-bad": false, "Fair (not bad)": false, "Grade A (badge)": false, "Made in (Bad Homburg)": false, "Passed: 10, Bad: 0": false, "(BADEN)": false,
		"The operation succeeded. StatusGood (0x0)": false, "OK (0x0)": false, "Good": false, "192": false, "0": false, "": false, "not bad": false,
		"The value is derived from multiple sources and has less than the required number of Good sources. StatusUncertainSubNormal (0x40950000)": false,
	} {
		if IsBadQuality([]byte(quality)) != want {
			t.Errorf("%q is taken for bad: %v", quality, !want)
		}
	}
}
