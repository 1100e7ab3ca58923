package vocabulary

import "regexp"

// A word that nothing here knows may name a device. These are the ones that are known not to.

var (
	// stateHeading matches the plain heading of what one device says of itself, or of its message.
	stateHeading = regexp.MustCompile(`(state|status|mode|zustand|betriebsart|action|event|alarm|alert|warning|error|fault|reason|cause|result|command|cmd|` +
		`recipe|program|order|batch|lot|job|part|product|article|material|shift|operator|user|tool|step|stage|level|direction|condition|weather|trend|colou?r|` +
		`version|firmware|software|time|duration|payload|raw|hex|checksum|crc|hash|signature|code|text|txt|msg|message|note|comment|description|` +
		`power|switch|relay|contact|door|valve|motion|presence)\d*$|^(fw|sw|ver|log|info)$`)
	states = words(`on off true false yes no ok nok open opened close closed opening closing locked unlocked auto automatic manual hand run running ` +
		`stop stopped stopping start started starting idle standby ready busy paused waiting done active inactive enabled disabled online offline ` +
		`connected disconnected normal warning alarm error fault failed pass fail good bad full empty heating cooling charging discharging ` +
		`maintenance setup unknown unavailable none null nan na ein aus`)
	// quantity matches a number with its unit, and a length of time.
	quantity = regexp.MustCompile(`^[-+]?\d+([.,]\d+ ?| )[\pL%°][\pL%°/²³]*$|^[-+]?\d+(%|°\pL?)$|^(\d+ ?[dT] ?)?\d+:\d\d(:\d\d)?(\.\d+)?$`)
	// measureHeading matches a heading that has a unit, or the word for a quantity or a count.
	measureHeading = regexp.MustCompile(`(?i)[(\[].+[)\]]|temp|press|druck|flow|level|speed|rpm|volt|current|power|energy|humid|weight|torque|force|freq|vibr|` +
		`count|cycle|step|phase|state|status|mode|run|pulse|heartbeat|watchdog|toggle|valve|value|hour|minute|second|day`)
)

// HeadsStates reports whether text under a heading, such as "mode" or "last_event", changes while the device stays the same.
func HeadsStates(heading string) bool { return stateHeading.MatchString(Plain(heading)) }

// IsState reports whether a text, such as "ON" or "21.5 °C", says how a thing is, and not which.
func IsState(text string) bool { return states.Has(text) || quantity.MatchString(text) }

// HeadsMeasurements reports whether a heading, such as "Count" or "P1 (bar)", says that its numbers are readings.
func HeadsMeasurements(heading string) bool { return measureHeading.MatchString(heading) }
