package backend

import (
	"cmp"
	"strings"

	"shoal/internal/values/keys"
)

// MaxListedLines is how many bad lines or rows a reply names. The rest are only counted.
const MaxListedLines = 10

// Explain says to a sender why its reading was kept apart.
func (rejection Rejection) Explain() string {
	if rejection.Status {
		rejection.Status = false
		return rejection.Explain() + " (this is of the quality tag, which is kept as a text sensor of its own)"
	}
	switch rejection.Reason.Main() {
	case RejectedLate:
		return "late: " + cmp.Or(rejection.Why, "the sensor already has a newer reading; if requests overlap, set the table's reorder_window, and to keep older data, its late_readings = 'store'")
	case RejectedConflict:
		return "conflict: " + cmp.Or(rejection.Why, "the sensor has another value at the same time")
	case RejectedExpired:
		return "expired: the time is older than the table's retention keeps, or than an earlier one has freed; shoal.retention shows both, " +
			"and history from before freed_before needs a new table"
	case RejectedNoRoom:
		return "out of memory: the sensor is new, or needs another layer to take deleted times again, and a node that would hold it has no memory for more; the reading was not kept; " +
			"check that names do not change with each reading, or add nodes"
	case RejectedNewSensor, RejectedStrayDevice, RejectedStrayPlant:
		return string(rejection.Reason) + ": out of memory for new sensors, and a post with no timestamps cannot be sent again; " +
			"check that names do not change with each reading, or add nodes"
	case RejectedBad:
		return "bad: its sender marked the quality as bad"
	case RejectedInexact:
		return "inexact: it cannot be stored exactly, because " + rejection.Why
	case RejectedRepeat:
		return "repeat: its sender cannot tell whether it has sent this reading before"
	case RejectedDoubtfulName, RejectedDoubtfulTime, RejectedDoubtfulStatus:
		return string(rejection.Reason) + ": " + cmp.Or(rejection.Why, "its sender could read it in more than one way")
	case RejectedUnreadable:
		return "unreadable: this keeps a message that its sender could not read"
	case RejectedStray:
		return "stray: " + rejection.Why
	default:
		return "future: the time is further ahead of cluster time than shoal.max_future"
	}
}

// SendersReasons are those for which a sender may have all of a post's readings kept apart.
var SendersReasons = []RejectReason{RejectedRepeat, RejectedDoubtfulName, RejectedDoubtfulTime, RejectedDoubtfulStatus, RejectedUnreadable}

// Why a reading is inexact.
const (
	IntegerTooLong = "the integer has more digits than a double precision holds"
	TextTooLong    = "the string is longer than 64 KiB"
	TextUnstorable = "the string has a NUL, or is not UTF-8"
)

// OneHasStatus is why a reading is in conflict with an equal one.
const OneHasStatus = "the sensor has the same value at the same time, but only one of them has a quality tag"

// badNumber is shared by the numbers that their sender marked as bad.
var badNumber = &Detail{Reject: RejectedBad}

// Reject marks a reading, unless it is marked already. Its Detail may be shared.
func Reject(reading *Reading, reason RejectReason, why string) {
	switch old := reading.Detail; {
	case old == nil && reason == RejectedBad:
		reading.Detail = badNumber
	case old == nil:
		reading.Detail = &Detail{Reject: reason, Why: why}
	case old.Reject == "":
		reading.Detail = &Detail{Text: old.Text, IsText: old.IsText, Status: old.Status, Reject: reason, Why: why}
	}
}

// Main returns a reason without the one that Lodge has added to it.
func (r RejectReason) Main() RejectReason {
	main, _, _ := strings.Cut(string(r), ",")
	return RejectReason(main)
}

// StrayHost is the one device whose rejected readings are taken at full memory even if it is new.
// Its plant is its own, so that nobody who is limited to some plants reads those of others there.
var StrayHost = keys.Device("(strays)", "(strays)", "(strays)")

// Lodge marks a reading that is kept in another's place, where it must never be saved. The reason and the names of its own place start its sensor's,
// as in "stray:power.volts", since a row's key has no reason, and equal keys are one row. A reason that it has already follows the new one, as in "stray, bad".
func Lodge(reading *Reading, reason RejectReason, why string, names ...string) {
	var sensor strings.Builder
	sensor.WriteString(string(reason) + ":")
	for _, name := range names {
		if strings.ContainsAny(name, `."`) {
			name = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		}
		sensor.WriteString(name + ".")
	}
	detail := *cmp.Or(reading.Detail, new(Detail))
	if detail.Reject != "" && detail.Reject != RejectedNewSensor {
		reason += ", " + detail.Reject
	}
	detail.Reject, detail.Why = reason, why
	reading.Sensor, reading.Detail = sensor.String()+reading.Sensor, &detail
}
