package vocabulary

import "regexp"

var (
	// Sensors head a sensor's name, best first.
	Sensors = words("sensor field tag tagname metric sensorname sensorid tagid")
	// SensorsBesideValue do so only beside one of Values.
	SensorsBesideValue = words("name signal channel parameter variable point")
	// Places head names of things if they are over text. Over numbers they are measurements there.
	Places = words("axis zone room area location host mac source topic gateway tank inverter turbine")
	// Values head a reading whose sensor something else names.
	Values = words("value reading")
)

// things are what a plant has several of, and tells apart by a number.
const things = `machine|asset|equipment|probe|station|channel|node|site|unit|meter|logger`

var (
	identifier = regexp.MustCompile(`(?i:(^|[^a-z])(id|nr|no|num|number|name|serial))\.?$|[a-z](ID|Id|Nr|No|Number|Name)$|` +
		`(?i:^(` + things + `)(id|no|nr)?$)|(?i:^(device|line|plant)(id|no|nr)$)|^__index_level_\d+__$`)
	// weakIdentifier matches a plain heading, unless likeID matches its last word.
	weakIdentifier = regexp.MustCompile(`(id|nr|number|name|serial|serialno|address|addr|eui)$|` +
		`^(mote|slave|cavity|nest|lane|slot|rack|ch|chan|imei|sn)(no|num)?$`)
	likeID = regexp.MustCompile(`(?i:(humid|liquid|fluid|grid|acid|solid|valid|turbid|rapid|hybrid|oxid|orid|noid|(^|[^a-z])(lid|mid|pid|snr|sinr)))\W*$`)
	// occasion matches the plain heading of what numbers a message, or names the work or the trouble of the moment.
	occasion = regexp.MustCompile(`(message|msg|packet|frame|request|event|record|row|seq|sequence|sample|scan|trace|correlation|deduplication|transaction|` +
		`order|batch|lot|job|part|product|article|recipe|program|shift|operator|cycle|step|tool|error|alarm|fault|state|mode)(uu|serial)?(id|nr|no|num|number|name)$|(part|product|article)serial$|^(seq|sequence)$`)
	remark = regexp.MustCompile(`^(note|comment|remark|description|message|state|substituted|annotated|annotation)s?$`)
)

// IsIdentifier reports whether whole numbers under a heading name things, and measure none.
func IsIdentifier(heading string) bool { return identifier.MatchString(heading) }

// MayIdentify is IsIdentifier, but also true of a heading such as "moteid" or "cavity", which could be a sensor's.
func MayIdentify(heading string) bool {
	return IsIdentifier(heading) || weakIdentifier.MatchString(Plain(heading)) && !likeID.MatchString(heading)
}

// IsOccasion reports whether a heading, such as "batch_id" or "msg_no", names something that changes while the sensor stays the same.
func IsOccasion(heading string) bool { return occasion.MatchString(Plain(heading)) }

// IsRemark reports whether text under a heading is about a reading, and names nothing.
func IsRemark(heading string) bool { return remark.MatchString(Plain(heading)) }
