package quality

import (
	"slices"
	"strings"

	"shoal/internal/values/version"
)

// Declared lists the statuses whose meaning a user has stated.
type Declared struct{ Good, Bad []string }

// IsEmpty reports whether nothing has been stated.
func (d Declared) IsEmpty() bool { return len(d.Good)+len(d.Bad) == 0 }

// Judge reports whether a status is bad, if the lists settle that. A lone list settles every status that is not said in words.
func (d Declared) Judge(status string) (isBad, isSettled bool) {
	isSame := func(listed string) bool { return areSame(status, listed) }
	switch {
	case slices.ContainsFunc(d.Bad, isSame):
		return true, true
	case slices.ContainsFunc(d.Good, isSame):
		return false, true
	case (len(d.Good) == 0) == (len(d.Bad) == 0) || isSaidInWords(status):
		return false, false
	}
	return len(d.Good) > 0, true
}

func areSame(status, other string) bool {
	code, isCode := ParseCode(status)
	otherCode, isOtherCode := ParseCode(other)
	return strings.EqualFold(status, other) || isCode && isOtherCode && code == otherCode
}

// GoodList is the text of the option good_statuses: statuses with commas between them.
type GoodList string

// AnyUnknown stands for every status that the rule does not understand.
const AnyUnknown GoodList = "*"

// At returns the list that holds in a cluster. Before version 8, no table can have its own.
func (l GoodList) At(cluster version.Cluster) GoodList {
	if cluster < version.V8 {
		return AnyUnknown
	}
	return l
}

// TakesUnknown reports whether it has AnyUnknown, alone or among others.
func (l GoodList) TakesUnknown() bool {
	return slices.ContainsFunc(strings.Split(string(l), ","), func(listed string) bool { return GoodList(strings.TrimSpace(listed)) == AnyUnknown })
}

// Settles reports whether the list says all that there is to know of a status: that it is good, as a blank one always is.
// OPC DA's good codes are left to the rule, since they also tell what their sensor's 0 means.
func (l GoodList) Settles(status string) bool {
	if IsClassicGood(status) {
		return false
	}
	for listed := range strings.SplitSeq(string(l), ",") {
		if listed = strings.TrimSpace(listed); areSame(strings.TrimSpace(status), listed) && GoodList(listed) != AnyUnknown {
			return true
		}
	}
	return strings.TrimSpace(status) == ""
}

// Doubts reports whether a status that the list does not settle is a 0 which only OPC UA would make good.
// A listed code that is not OPC's shows that the table has senders with codes of their own, such as 1 for valid and 0 for lost.
func (l GoodList) Doubts(status string, codes Codes) bool {
	if code, isCode := ParseCode(strings.TrimSpace(status)); !isCode || code != 0 || codes != Unstated {
		return false
	}
	return slices.ContainsFunc(strings.Split(string(l), ","), func(listed string) bool {
		_, isCode := Code(listed)
		return isCode && !codes.Understands(listed)
	})
}

// Understands reports whether IsBad knows a status, and does not merely let it pass.
func (c Codes) Understands(status string) bool {
	const uncertain, classicBits, firstSevere = 0x40, 0xFFFF, 1 << 30
	code, isCode := Code(status)
	_, label := SplitLabel(strings.TrimSpace(status))
	switch {
	case c.IsBad(status):
		return true
	case saysBoth(status):
		return false
	case isSaidInWords(status):
		return true
	// A 0 is good in one system and bad in another, and a label that is not understood may say which.
	case !isCode, code == 0 && c == Unstated && label != "":
		return false
	}
	isClassicUncertain := code&classicBits >= uncertain && code&classicBits < uncertain+28
	// Ignition's further good codes lie between those of OPC DA.
	isProvisional := code >= 200 && code <= 203
	// OPC UA's other codes have their lower half clear, but for flags that a sure severity outweighs.
	return c != Unstated || code&classicBits == 0 || code >= firstSevere || IsClassicGood(status) || isClassicUncertain || isProvisional
}

// saysBoth reports whether a status starts by saying good, and goes on with a bad one, as in "Good (Bad)".
func saysBoth(status string) bool {
	m := goodAndMore.FindStringSubmatch(strings.TrimSpace(status))
	return m != nil && Unstated.IsBad(m[1])
}

// isSaidInWords reports whether a status, or the label of its code, says that it is good, uncertain or bad.
func isSaidInWords(status string) bool {
	status = strings.TrimSpace(status)
	if _, isCode := ParseCode(status); isCode {
		return false
	}
	code, label := SplitLabel(status)
	if label == "" {
		label = code
	}
	// Good is understood wherever Bad would be, as in OPC_QUALITY_GOOD.
	return strings.EqualFold(label, "true") || goodStart.MatchString(label) || Unstated.IsBad(label) || Unstated.IsBad(goodName.ReplaceAllString(label, "Bad"))
}
