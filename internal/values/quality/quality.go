// Package quality holds the one rule by which a reading's status makes it bad, for line protocol and CSV alike.
//
// The status itself is always kept, as it was sent: it is a text reading of Sensor(name) at the reading's time.
package quality

import (
	"fmt"
	"strings"
)

// Codes says whose codes a table's numeric statuses are. It is also the text of the option quality_codes.
type Codes string

// The codes.
const (
	// Unstated takes a code for bad if it is so in one system and means nothing in the others. 0 is therefore good.
	Unstated Codes = ""
	// DA is OPC DA and Sparkplug, in which 192 is good and 0 is bad.
	DA Codes = "da"
	// UA is OPC UA, in which 0 is good.
	UA Codes = "ua"
)

// ParseCodes reads the name of some codes.
func ParseCodes(name string) (Codes, error) {
	if codes := Codes(strings.ToLower(name)); codes == DA || codes == UA {
		return codes, nil
	}
	return Unstated, fmt.Errorf("the quality codes %q are neither da nor ua", name)
}

// Suffix follows a sensor's name in that of the text sensor which keeps its statuses.
const Suffix = ".quality"

// Sensor returns the name of the text sensor that keeps a sensor's statuses.
func Sensor(name string) string { return name + Suffix }

// MayKeepStatuses reports whether a text sensor has the name of a quality tag's, or of a field that is the status of its line.
func MayKeepStatuses(sensor string) bool {
	withoutTags, _, _ := strings.Cut(sensor, ",")
	return strings.HasSuffix(sensor, Suffix) || strings.HasSuffix(strings.ToLower("."+withoutTags), Suffix)
}

// Code returns the code in a status, with or without a label, as in "192", "0xC0" and "Good (192)".
func Code(status string) (code int64, ok bool) {
	number, _ := SplitLabel(strings.TrimSpace(status))
	return ParseCode(number)
}

// Known reports whether a text is a status by itself: a code, or words that say good, uncertain or bad.
func Known(text string) bool {
	_, isCode := Code(text)
	return isCode || goodStart.MatchString(strings.TrimSpace(text)) || Unstated.IsBad(text)
}

// IsBad reports whether a status says that its reading must not be used. "Uncertain" does not.
// A label that says Good or Bad outweighs its code. Any status that the rule does not know is good.
func (c Codes) IsBad(status string) bool {
	status = strings.TrimSpace(status)
	if code, ok := ParseCode(status); ok {
		return c.isBadCode(code)
	}
	if strings.EqualFold(status, "good") {
		return false
	}
	number, label := SplitLabel(status)
	code, isCode := ParseCode(number)
	switch {
	case badQuality.MatchString(status), badQuality.MatchString(label), troubleName.MatchString(status):
		return true
	case strings.EqualFold(label, "good"):
		return false
	}
	return isCode && c.isBadCode(code) || troubleName.MatchString(label) || namesTrouble(status)
}

func (c Codes) isBadCode(code int64) bool {
	const (
		// OPC HDA puts flags above OPC DA's 16 bits.
		classicBits, flaggedBelow = 0xFFFF, 1 << 25
		goodOrUncertain           = 0xC0
		// OPC DA names these bad codes. Other systems number their good ones 0 to 3.
		firstNamed, lastNamed = 4, 35
		sparkplugStale        = 500
	)
	switch {
	case code < 0:
		return c != Unstated || IsSignedBadCode(code)
	case c == UA || code >= flaggedBelow:
		return isBadCode(code)
	case code == sparkplugStale:
		return true
	case c == DA:
		return code&goodOrUncertain == 0
	}
	return code&classicBits >= firstNamed && code&classicBits <= lastNamed
}
