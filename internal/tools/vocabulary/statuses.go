package vocabulary

import "regexp"

var (
	statusHeading = regexp.MustCompile(`(?i)^(.*?)[ ._:(\[-]*((?:opc(?:[ _]?[du]a)?|data|tag|value)[ _]?)?(quality|qualität|status[ _]?code|status)([ _]?(?:code|detail|flag|text))?[)\]]?$`)
	statusWord    = regexp.MustCompile(`(?i)quality|qualität|status`)
	// numberedStatus is how FactoryTalk heads the status that follows each sensor of a wide log.
	numberedStatus = regexp.MustCompile(`(?i)^sts_?\d+$`)
	trouble        = regexp.MustCompile(`err|fault|failure`)

	goodIfTrue, badIfTrue = map[bool]string{false: "Bad", true: "Good"}, map[bool]string{false: "Good", true: "Bad"}
	truths                = map[string]map[bool]string{"good": goodIfTrue, "isgood": goodIfTrue, "valid": goodIfTrue, "isvalid": goodIfTrue,
		"success": goodIfTrue, "issuccess": goodIfTrue, "successful": goodIfTrue, "succeeded": goodIfTrue, "ok": goodIfTrue, "isok": goodIfTrue,
		"error": badIfTrue, "iserror": badIfTrue, "haserror": badIfTrue, "err": badIfTrue, "failed": badIfTrue, "failure": badIfTrue, "fault": badIfTrue,
		"bad": badIfTrue, "isbad": badIfTrue, "invalid": badIfTrue, "questionable": {true: "Questionable"}}
)

// Status is what a heading of statuses says.
type Status struct {
	// Owner is the sensor that it speaks of, as in "Flow Quality", or empty. FollowsOwner says that this stands just before it.
	Owner        string
	FollowsOwner bool
	// MayBeState says that its word is only "status", which a machine has too. IsQualified says that it has more, as "OPC Quality" does.
	MayBeState, IsQualified bool
}

// ParseStatus reports whether a heading is one of statuses.
func ParseStatus(heading string) (_ Status, ok bool) {
	if numberedStatus.MatchString(heading) {
		return Status{FollowsOwner: true}, true
	} else if !HintsAtStatus(heading) {
		return Status{}, false
	}
	m := statusHeading.FindStringSubmatch(heading)
	if m == nil {
		return Status{}, false
	}
	return Status{Owner: m[1], MayBeState: Plain(m[3]) == "status", IsQualified: m[2]+m[4] != ""}, true
}

// IsStatus is ParseStatus, for the answer alone.
func IsStatus(heading string) bool {
	_, ok := ParseStatus(heading)
	return ok
}

// HintsAtStatus reports whether a heading has such a word anywhere.
func HintsAtStatus(heading string) bool { return statusWord.MatchString(heading) }

// Truths returns the statuses that false and true stand for beside a value, under a heading such as PI's "Good", or nil.
func Truths(heading string) map[bool]string { return truths[Plain(heading)] }

// HeadsCodes reports whether such a heading names the trouble itself, so that a number under it may be its code. Under the others, that can only count things.
func HeadsCodes(heading string) bool { return trouble.MatchString(Plain(heading)) }
