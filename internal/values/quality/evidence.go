package quality

import (
	"strconv"
	"strings"
)

// These say what one status shows of the system that sent it, for a reader that has not been told.

// IsClassicGood reports whether a status is one of OPC DA's good codes, such as 192. No other system has those.
func IsClassicGood(status string) bool {
	code, ok := Code(status)
	return ok && code < 1<<25 && (code&0xFFFC == 192 || code&0xFFFC == 216)
}

// IsClassicBad reports whether a status is bad only if it is OPC DA's, as 0 is.
func IsClassicBad(status string) bool { return DA.IsBad(status) && !Unstated.IsBad(status) }

// IsSurelyStatus reports whether a text is a status that no measurement or state resembles.
func IsSurelyStatus(text string) bool {
	if !Known(text) || MayBeState(text) {
		return false
	}
	_, isCode := ParseCode(text)
	isNumber := isCode && !strings.ContainsAny(text, "xX")
	return !isNumber || UA.IsBad(text) && len(text) >= 10
}

// IsMeasurement reports whether a text is a number, and none of the codes that OPC and Sparkplug define.
func IsMeasurement(text string) bool {
	code, isCode := Code(text)
	if !isCode {
		number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		return err == nil && number != float64(int64(number))
	}
	return code > 35 && code < 1<<16 && (code < 64 || code > 91) && code != 500 && !IsClassicGood(text)
}

// IsTroubleLetter reports whether a status is one of FactoryTalk's: disabled, error, stale or uninitialized. It leaves a good one blank.
// A product's grade can be such a letter too, so IsBad does not know them.
func IsTroubleLetter(status string) bool {
	return len(status) == 1 && strings.Contains("DESU", status)
}

const badLabel = " (Bad)"

// AsBad labels a code that IsClassicBad, once its sensor has shown that it is OPC DA's.
func AsBad(status string) string { return status + badLabel }

// ShowsClassic reports what a sensor's stored status says of its later ones: whether they are OPC DA's.
// Its other codes, such as 24, show nothing, since other systems have those numbers too.
func ShowsClassic(status string) (isClassic, isShown bool) {
	bare, isLabelled := strings.CutSuffix(status, badLabel)
	if IsClassicGood(status) || isLabelled && IsClassicBad(bare) {
		return true, true
	}
	_, isCode := Code(status)
	return false, IsClassicBad(status) || !isCode && !Unstated.IsBad(status)
}

// IsZero reports whether a status is the bare code 0, which is good in OPC UA, and bad in OPC DA and on many panels.
func IsZero(status string) bool {
	if status == "0" {
		return true
	}
	code, isCode := Code(status)
	return isCode && code == 0 && !isSaidInWords(status)
}

// ShowsZeroIsGood reports whether a stored status shows that its device has no other code for a sound reading.
func ShowsZeroIsGood(status string) bool {
	return IsZero(status) || isSaidInWords(status) && !Unstated.IsBad(status)
}
