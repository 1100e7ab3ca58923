package quality

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	codePattern    = `(0x[\da-f]+|(?:\d+|-\d{10})(?:\.0+)?)`
	statePattern   = `false|error([_ :].*)?|fault(ed|y|[_ :].*)?|failure|disconnected|offline|timed?.?out`
	badNamePattern = `((?i:bad)|(Bad|BAD)_\w+|Bad[A-Z]\w*)`
)

var (
	// badQuality matches "Bad" and OPC's names that start so, alone or within the description that
	// Telegraf sends, and an OPC UA status code whose top bit is set.
	badQuality = regexp.MustCompile(`^\s*(?i:bad)|(?i:\b(status(code)?_?|statuscodes?([._]|::)|opc_quality_)bad)|\b0[xX][89a-fA-F][0-9a-fA-F]{7}\b`)
	// troubleName matches the names of OPC DA's bad codes, and the words that Sparkplug and other protocols have for them.
	troubleName = regexp.MustCompile(`(?i)^(` + statePattern + `|stale|invalid|not.?connected|out.?of.?service|last.?known(.?value)?|config(uration)?.?error|(comm|device|sensor).?fail(ure)?|i.?o.?timeout)$`)
	stateName   = regexp.MustCompile(`(?i)^(ok|` + statePattern + `)$`)
	// badPart matches such a name that is set apart from other words, as in "Lost (Bad)" and "Lost - Bad".
	badPart = regexp.MustCompile(`[(\[] *` + badNamePattern + ` *([)\]]|$)|( [-–]|[:=,;|]) *` + badNamePattern + `$`)
	// goodStart matches a quality that starts by saying that it is not bad.
	goodStart = regexp.MustCompile(`^((?i:good|ok|uncertain|questionable)(\b|_)|(Good|Uncertain)[A-Z])`)
	goodName  = regexp.MustCompile(`(?i)good|uncertain`)
	// goodAndMore matches a quality that says good and then, set apart, some further words.
	goodAndMore = regexp.MustCompile(`(?i)^(?:good|ok)[-_/:=,;| (\[]+(\pL.*?)[)\]]?$`)
	// labelledCode matches a code before or after its name, as in "0 (Bad)", "0 - Bad", "Bad (0)" and "(0) Bad".
	labelledCode = regexp.MustCompile(`(?i)^(?:` + codePattern + `[-:= (\[]+(\pL.*?)[)\]]?|(\pL.*?) ?[(\[]` + codePattern + `[)\]]|[(\[]` + codePattern + `[)\]][-:= ]*(\pL.*))$`)
	// groupedCode matches ten digits in groups of three, and exponentCode a number that may have as many.
	groupedCode, exponentCode = regexp.MustCompile(`^-?\d([,.' ]\d{3}){3}$`), regexp.MustCompile(`^-?\d[.,]\d+[eE]\+?0*9$`)
)

// MayBeState reports whether a status is also a word for a machine's state.
func MayBeState(status string) bool { return stateName.MatchString(status) }

// SplitLabel parts a quality's code from its label. Without both, it returns the whole as the code.
func SplitLabel(quality string) (code, label string) {
	if strings.ContainsAny(quality, "-:= ([") {
		if m := labelledCode.FindStringSubmatch(quality); m != nil {
			return m[1] + m[4] + m[5], m[2] + m[3] + m[6]
		}
	}
	return quality, ""
}

// ParseCode reads a whole number, even one in hexadecimal, or that a data frame wrote as 192.0.
// A bad OPC UA code may also have an exponent, or its digits in groups.
func ParseCode(text string) (code int64, ok bool) {
	if text == "" || text[0] > '9' {
		return 0, false
	}
	if len(text) > 2 && strings.EqualFold(text[:2], "0x") {
		code, err := strconv.ParseInt(text[2:], 16, 64)
		return code, err == nil
	}
	mark := strings.IndexAny(text, ".,' ")
	switch {
	case mark < 0:
	case text[mark] >= ',' && strings.Trim(text[mark+1:], "0") == "":
		text = text[:mark]
	case groupedCode.MatchString(text):
		code, _ = strconv.ParseInt(strings.ReplaceAll(text, text[mark:mark+1], ""), 10, 64)
		return code, isBadCode(code)
	case exponentCode.MatchString(text):
		number, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		return int64(number), number == math.Trunc(number) && isBadCode(int64(number))
	}
	code, err := strconv.ParseInt(text, 10, 64)
	return code, err == nil
}

// namesTrouble reports whether a status that is no code says in words that its reading is bad.
func namesTrouble(status string) bool {
	if goodStart.MatchString(status) {
		return false
	}
	words := strings.FieldsFunc(status, func(r rune) bool { return strings.ContainsRune(" ()[]:=,;|", r) })
	return badPart.MatchString(status) || slices.ContainsFunc(words, isSurelyBadCode)
}

func isBadCode(code int64) bool {
	const badSeverity = 1 << 31
	return code >= badSeverity && code <= math.MaxUint32 || IsSignedBadCode(code)
}

// isSurelyBadCode reports whether a word is among the bad codes that OPC UA assigns, with no flags in its lower half.
// A serial number or a size hardly ever is.
func isSurelyBadCode(word string) bool {
	const subcode = 0x01FF0000
	code, ok := ParseCode(word)
	return ok && isBadCode(code) && uint32(code)&^subcode == 1<<31
}

// IsSignedBadCode reports whether a number is a bad OPC UA status code that was written as a signed 32-bit integer.
// Those have their top bit set, as Ignition's errors from 0xC0000000 do too. A small negative number, such as a signal's strength, is none.
func IsSignedBadCode(code int64) bool { return code >= math.MinInt32 && code <= -1e9 }
