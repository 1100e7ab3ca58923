package quality

import (
	"fmt"
	"testing"
)

func TestABadStatusIsBadInAnySpelling(t *testing.T) {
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
		if Unstated.IsBad(quality) != want {
			t.Errorf("%q is taken for bad: %v", quality, !want)
		}
	}
}

func TestACodeIsJudgedByTheTablesCodes(t *testing.T) {
	// Each has whether it is bad with no codes stated, in OPC DA and in OPC UA.
	for want, statuses := range map[[3]bool][]string{
		{false, false, false}: {"192", "192.0", "0xC0", "216", "64", "262336", "0 (Good)", "A", "true", "0.97", "UncertainSensorNotAccurate", "1083506688"},
		{false, true, false}:  {"0", "0.0", "1", "3", "60", "262144", "0x0"},
		{true, true, false}:   {"4", "24", " 24 ", "0x18", "35", "262168", "500", "24 (lost)"},
		{false, true, true}:   {"-70"},
		{true, true, true}:    {"STALE", "Error", "Error_Configuration", "Faulted", "Failure", "Offline", "Timeout", "FAULT", "3 (Fault)", "I/O Timeout", "Comm Fail", "false", "Comm Failure", "NOT_CONNECTED", "0 (Sensor failure)", "192 (Bad)", "0x808C0000", "-2138308608"},
	} {
		for _, status := range statuses {
			if got := [3]bool{Unstated.IsBad(status), DA.IsBad(status), UA.IsBad(status)}; got != want {
				t.Errorf("%q is bad: %v, want %v", status, got, want)
			}
		}
	}
}

func TestACodeWithItsTopBitSetIsBadWithOrWithoutASign(t *testing.T) {
	for _, code := range []uint32{0x80000000, 0x8000020A, 0xC0000300, 0xC000030C} {
		if !Unstated.IsBad(fmt.Sprint(code)) || !Unstated.IsBad(fmt.Sprint(int32(code))) {
			t.Errorf("%#x is good", code)
		}
	}
}

func TestGoodIsUnderstoodWhereverBadWouldBe(t *testing.T) {
	for status, want := range map[string]bool{
		"OPC_QUALITY_GOOD": true, "StatusCodes.Good": true, "StatusGood": true, "StatusCode(Good)": true, "StatusUncertainSubNormal": true, "Quality: Good": true,
		"Not good": false, "Ungültig": false, "1": false, "NoGood": false,
	} {
		if got := Unstated.Understands(status); got != want {
			t.Errorf("%q is understood: %v", status, got)
		}
	}
}

func TestAStatusThatMaySayEitherIsNotUnderstood(t *testing.T) {
	for status, want := range map[string]bool{
		"Good (Bad)": false, "GOOD_BAD": false, "OK / Error": false, "Good - Comm Failure": false, "0 (Ungültig)": false,
		"Good (no error)": true, "Good_LocalOverride": true, "Good (192)": true, "Good (0)": true, "0 (Good)": true, "192 (Gut)": true, "0": true, "Uncertain (Sensor Failure)": true,
	} {
		if got := Unstated.Understands(status); got != want {
			t.Errorf("%q: got %t", status, got)
		}
	}
}
