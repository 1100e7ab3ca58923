package bridge

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/tools/naming"
	"shoal/internal/tools/vocabulary"
)

// knownKeys bounds how many keys' meanings are remembered, and longestKnownKey their length.
const knownKeys, longestKnownKey = 200_000, 256

// Keys settles what JSON's keys do not say themselves.
type Keys struct {
	// Named maps plant, line, device, sensor, ts, value and quality to the key that gives it. That may be a path, such as meta.time.
	Named map[string]string
	// Sensors are readings whatever they are called, and Ignored are left out.
	Sensors, Ignored []string
}

var namedRoles = map[string]role{"plant": placeKey, "line": placeKey, "device": placeKey, "sensor": sensorKey, "ts": timeKey, "value": valueKey, "quality": statusKey}

// Check fails for keys that a format cannot take.
func (k *Keys) Check(format string) error {
	if format != "json" && len(k.Named)+len(k.Sensors)+len(k.Ignored) > 0 {
		return errors.New("--key, --sensor-keys and --ignore are only for --format json")
	}
	for name, key := range k.Named {
		if _, isKnown := namedRoles[name]; !isKnown || key == "" {
			return fmt.Errorf("--key %s=%s is not as in --key ts=when; it can name plant, line, device, sensor, ts, value and quality", name, key)
		}
	}
	return nil
}

// role is what a key may stand for. Its object decides whether it does.
type role uint8

const (
	readingKey role = iota
	ignoredKey
	placeKey // A plant, a line or a device.
	sensorKey
	timeKey
	statusKey
	valueKey
	// mayBeValueKey is the value only beside a key that names its sensor.
	mayBeValueKey
	// Objects under a wrapperKey add nothing to the names of their sensors. Those under an envelopeKey speak of the readings beside it.
	wrapperKey
	envelopeKey
	// A momentKey may itself be a time.
	momentKey
)

// rank orders the keys of one role. The best comes first. Keys of other roles than names, times, statuses and values have none.
type rank uint8

const (
	flagRank rank = iota + 1
	// ownRank is that of "sensor" and SourceTimestamp, and serverRank that of ServerTimestamp.
	ownRank
	serverRank
	usualRank
	// The ranks from here on are the rest of the vocabulary.
	clearRank
	likelyRank
	weakRank
)

// word is what a key means, wherever it stands. It does not change.
type word struct {
	plain string
	role  role
	rank  rank
	// part is the position of a name in naming.Parts.
	part   int
	time   vocabulary.TimeKind
	status vocabulary.Status
	// ownerPlain is the plain form of the status's Owner.
	ownerPlain string
	truths     map[bool]string
	// mayCount says that a number under it is a truth or a count, and no code.
	mayCount bool
	// isOPC says that OPC UA gives it a meaning.
	isOPC bool
	// isSensor says that a flag has made it a reading, and isLoose that it names no sensor, however it changes.
	isSensor, isLoose bool
	// textIdentifies says that text under it may tell devices or sensors apart, and mayIdentify that a whole number may too.
	textIdentifies, mayIdentify, hintsAtTime bool
	// headsStates says that text under it names nothing, unless it stands beside a value.
	headsStates bool
	// headsZones says that it may give the zone of a time, and isUnknown that nothing says what a number under it is.
	headsZones, isUnknown bool
	// namesSource says that an object under it, as under "device", may tell where the readings beside it are from.
	namesSource bool
}

// sensorWord is that of a key which is surely a sensor's name.
var sensorWord = &word{isSensor: true, isLoose: true}

// jsonWords are the keys that JSON has beside the vocabulary, or ranks apart from it.
var jsonWords = func() map[string]word {
	all := map[string]word{}
	for list, meaning := range map[string]word{
		"values fields metrics readings data payload vals": {role: wrapperKey},
		"tags labels header meta metadata deviceinfo":      {role: envelopeKey},
		"value":                         {role: valueKey, rank: usualRank},
		"v val":                         {role: mayBeValueKey},
		"sensor":                        {role: sensorKey, rank: ownRank, part: SensorName},
		"nodeid":                        {role: sensorKey, rank: clearRank, part: SensorName},
		"displayname id":                {role: sensorKey, rank: weakRank, part: SensorName},
		"sourcetimestamp":               {role: timeKey, rank: ownRank},
		"servertimestamp":               {role: timeKey, rank: serverRank},
		"ts timestamp timestampms time": {role: timeKey, rank: usualRank},
		"q qc":                          {role: statusKey, rank: weakRank},
	} {
		for _, plain := range strings.Fields(list) {
			all[plain] = meaning
		}
	}
	return all
}()

// wordOf remembers what meaningOf returns.
func (f *JSONFormat) wordOf(key string) *word {
	w := f.words[key]
	if w == nil {
		if f.words == nil || len(f.words) == knownKeys {
			f.words = map[string]*word{}
		}
		if w = f.Keys.meaningOf(strings.Clone(key[:min(len(key), longestKnownKey)])); len(key) <= longestKnownKey {
			f.words[strings.Clone(key)] = w
		}
	}
	return w
}

func (k *Keys) meaningOf(key string) *word {
	plain := vocabulary.Plain(key)
	isKey := func(given string) bool { return given == key || plain != "" && vocabulary.Plain(given) == plain }
	w := usualMeaning(key, plain)
	w.plain, w.truths, w.isOPC = plain, vocabulary.Truths(key), opcWords[plain] != 0
	w.mayCount = w.truths != nil && !vocabulary.HeadsCodes(key)
	w.mayIdentify, w.hintsAtTime = vocabulary.MayIdentify(key), vocabulary.HintsAtTime(key) || w.role == timeKey
	w.textIdentifies = w.mayIdentify || w.role == placeKey || w.role == sensorKey || vocabulary.Places.Has(key)
	w.isLoose = vocabulary.IsOccasion(key) || vocabulary.IsRemark(key) || w.role == statusKey || w.role == timeKey
	w.headsStates = vocabulary.HeadsStates(key)
	w.namesSource = !w.isLoose && (w.textIdentifies || vocabulary.MayIdentify(strings.TrimSuffix(key, "s")))
	w.headsZones = vocabulary.Zones.Has(key)
	w.isLoose = w.isLoose || w.headsZones
	w.isUnknown = w.role == readingKey && !w.isLoose && !w.headsStates && !w.textIdentifies && !vocabulary.HeadsMeasurements(key)
	for name, given := range k.Named {
		if isKey(given) {
			w.role, w.rank, w.part, w.status, w.isOPC = namedRoles[name], flagRank, slices.Index(naming.Parts[:], name), vocabulary.Status{}, false
			return &w
		}
	}
	switch {
	case slices.ContainsFunc(k.Ignored, isKey):
		return &word{role: ignoredKey}
	case slices.ContainsFunc(k.Sensors, isKey):
		return sensorWord
	}
	return &w
}

func usualMeaning(key, plain string) word {
	status, isStatus := vocabulary.ParseStatus(key)
	kind := vocabulary.KindOfTime(key)
	switch w, isOwn := jsonWords[plain]; {
	case key == "name", key == "tag", key == "id":
		return word{role: sensorKey, rank: usualRank, part: SensorName}
	case mayBeMoment(key):
		return word{role: momentKey}
	case isOwn:
		w.time = kind
		return w
	case vocabulary.Sensors.Has(key):
		return word{role: sensorKey, rank: likelyRank, part: SensorName}
	case vocabulary.SensorsBesideValue.Has(key):
		return word{role: sensorKey, rank: weakRank, part: SensorName}
	case slices.Contains(naming.Parts[:], plain):
		return word{role: placeKey, rank: usualRank, part: slices.Index(naming.Parts[:], plain)}
	case vocabulary.Values.Has(key):
		return word{role: mayBeValueKey}
	case kind != vocabulary.NoTime:
		return word{role: timeKey, rank: [...]rank{clearRank, likelyRank, likelyRank, weakRank}[kind], time: kind}
	case isStatus && !status.FollowsOwner:
		return word{role: statusKey, rank: usualRank, status: status, ownerPlain: vocabulary.Plain(status.Owner)}
	case vocabulary.Truths(key) != nil:
		return word{role: statusKey, rank: likelyRank}
	}
	return word{}
}
