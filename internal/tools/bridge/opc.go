package bridge

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"shoal/internal/values/quality"
)

// This file reads OPC UA's JSON: the DataValue and the Variant of Part 6, the messages of Part 14, and the samples of Microsoft's OPC Publisher.

// opcUse is what OPC UA has a key for.
type opcUse uint8

const (
	// An opcHeader says how a message was sent, an opcSource from where, and an opcDetail how a value is encoded. None of them is a reading.
	opcHeader opcUse = iota + 1
	opcSource
	opcDetail
	opcOther
)

var opcWords = func() map[string]opcUse {
	all := map[string]opcUse{}
	for use, list := range map[opcUse]string{
		opcHeader: "messageid messagetype datasetclassid sequencenumber metadataversion minorversion datasetwritername",
		opcSource: "publisherid datasetwriterid endpointurl applicationuri writergroupname datasetwritergroup extensionfields",
		opcDetail: "sourcepicoseconds serverpicoseconds uatype uatypeid uaencoding",
		opcOther:  "messages nodeid body symbol sourcetimestamp servertimestamp statuscode status",
	} {
		for _, plain := range strings.Fields(list) {
			all[plain] = use
		}
	}
	return all
}()

var (
	// dataSetWord is that of a DataSetMessage's Payload.
	dataSetWord = &word{role: wrapperKey}
	// opcTypes are the built-in types, by their numbers from 1.
	opcTypes = strings.Fields("Boolean SByte Byte Int16 UInt16 Int32 UInt32 Int64 UInt64 Float Double String DateTime Guid ByteString XmlElement " +
		"NodeId ExpandedNodeId StatusCode QualifiedName LocalizedText ExtensionObject DataValue Variant DiagnosticInfo")
	integerText = regexp.MustCompile(`^-?(0|[1-9]\d{0,19})$`)
)

// textUnder returns the value of the first member with a plain key, or nothing.
func (o *object) textUnder(plain string) string {
	if m := o.find(plain); m != nil && m.isPlain() {
		return m.value.String()
	}
	return ""
}

// readOPC gives OPC UA's keys their roles, if the object is one of its kinds. It reports whether that can have readings.
func (f *JSONFormat) readOPC(o *object) bool {
	kind, messages, payload, node := o.textUnder("messagetype"), o.find("messages"), o.find("payload"), o.find("nodeid")
	isTyped, writer := strings.HasPrefix(kind, "ua-"), cmp.Or(o.textUnder("datasetwritername"), o.textUnder("datasetwriterid"))
	switch {
	case messages != nil && messages.value.Type == gjson.JSON && (isTyped || o.find("publisherid") != nil):
		messages.role = wrapperKey
		o.readHeaders()
	case payload != nil && payload.value.IsObject() && (isTyped || writer != ""):
		payload.word, payload.role = dataSetWord, wrapperKey
		o.readDataSetHeader(writer)
	case isTyped, writer != "" && o.hasOnlyHeaders():
		return false // It is a keep-alive, or describes a publisher.
	default:
		if node != nil && node.value.IsObject() && node.value.Get("Id").Exists() {
			node.value = textOf(spellNodeID(node.value))
		}
		if f.readDataValue(o); node != nil && o.hasValue {
			o.readSampleHeader()
		}
	}
	return true
}

func (o *object) hasOnlyHeaders() bool {
	return !slices.ContainsFunc(o.members, func(m member) bool { return !m.word.isOPC && m.role != timeKey && m.value.Type != gjson.Null })
}

// readHeaders leaves out the keys that say how a message was sent. Those that say from where are labels.
func (o *object) readHeaders() {
	for i := range o.members {
		if m := &o.members[i]; m.word.isOPC && opcWords[m.word.plain] <= opcSource {
			if m.role = ignoredKey; opcWords[m.word.plain] == opcSource && m.isPlain() {
				o.addLabel(m.key, m.value.String())
			} else if m.word.plain == "extensionfields" {
				m.value.ForEach(func(key, value gjson.Result) bool {
					if value.Type == gjson.String {
						o.addLabel(m.key+"."+key.Str, value.Str)
					}
					return true
				})
			}
		}
	}
}

// readDataSetHeader starts the names of the fields with their writer's, as two writers may have equal fields.
func (o *object) readDataSetHeader(writer string) {
	isNamed := slices.ContainsFunc(o.members, func(m member) bool {
		return m.word.rank == flagRank && strings.HasPrefix(m.word.plain, "datasetwriter")
	})
	if o.readHeaders(); writer != "" && !isNamed {
		o.extendName(writer)
	}
	if status := o.find("status"); status != nil && status.role == statusKey {
		if status.role, o.quality = ignoredKey, status.value.String(); status.value.IsObject() {
			o.quality = cmp.Or(status.value.Get("Symbol").String(), status.value.Get("Code").String())
		}
	}
}

// readSampleHeader leaves a node's name to its id, since two nodes may have one DisplayName.
func (o *object) readSampleHeader() {
	o.readHeaders()
	if name := o.find("displayname"); name != nil && name.word.rank != flagRank {
		name.role = ignoredKey
	}
}

func spellNodeID(id gjson.Result) string {
	var namespace string
	if given := id.Get("Namespace"); given.Type == gjson.String {
		namespace = "nsu=" + given.Str + ";"
	} else if given.Int() != 0 {
		namespace = "ns=" + given.Raw + ";"
	}
	return namespace + string("isgb"[id.Get("IdType").Uint()%4]) + "=" + id.Get("Id").String()
}

// readDataValue finds the value of a DataValue or a Variant, which may have only a status.
func (f *JSONFormat) readDataValue(o *object) {
	dataType := o.find("uatype")
	if body := o.find("body"); body != nil && body.key == "Body" && !o.mayHave(valueKey) && (o.place == underValue || o.isVariant()) {
		body.key, body.role, o.hasValue, dataType = "Value", valueKey, true, o.find("type")
		for i := range o.members {
			if m := &o.members[i]; slices.Contains(variantKeys, m.key) {
				m.role = ignoredKey
			}
		}
	} else if f.isStatusCode(o) {
		o.takeForStatus(f.wordOf("StatusCode"), gjson.Parse(o.text))
	}
	o.hasValue = o.hasValue || o.mayHave(valueKey) || f.lacksOnlyValue(o)
	isDated := o.find("sourcetimestamp") != nil || o.find("servertimestamp") != nil
	for i := range o.members {
		switch m := &o.members[i]; {
		case m.word.isOPC && opcWords[m.word.plain] == opcDetail, m.key == "Dimensions" && dataType != nil:
			m.role = ignoredKey
		case m.role == valueKey && dataType != nil && typeName(dataType.value) == "StatusCode":
			o.takeForStatus(f.wordOf("StatusCode"), m.value)
			return
		case m.role == valueKey && m.value.Type == gjson.String && dataType != nil:
			m.value = typedNumber(m.value, typeName(dataType.value))
		case m.role == valueKey && m.value.Type == gjson.String && isDated:
			m.value = typedNumber(m.value, "Double")
		}
	}
}

var variantKeys = []string{"Type", "Dimensions", "TypeId", "Encoding"}

// isVariant reports whether an object with a Body is a Variant or an ExtensionObject.
func (o *object) isVariant() bool {
	dataType := o.find("type")
	return (o.has("TypeId") || dataType != nil && typeName(dataType.value) != "") &&
		!slices.ContainsFunc(o.members, func(m member) bool { return m.key != "Body" && !slices.Contains(variantKeys, m.key) })
}

// isStatusCode reports whether an object is what a publisher sends in place of a bad value.
func (f *JSONFormat) isStatusCode(o *object) bool {
	return o.depth > 1 && len(o.members) == 2 && o.has("Code") && o.has("Symbol") && o.find("code").value.Int() >= leastSevereCode
}

// takeForStatus leaves an object only its names, its time and a status.
func (o *object) takeForStatus(w *word, status gjson.Result) {
	o.members = slices.DeleteFunc(o.members, func(m member) bool { return m.role != timeKey && m.role != sensorKey && m.role != placeKey })
	o.add("StatusCode", w, status)
	o.hasValue = true
}

func typeName(dataType gjson.Result) string {
	if number := int(dataType.Num); number >= 1 && number <= len(opcTypes) {
		return opcTypes[number-1]
	} else if slices.Contains(opcTypes, dataType.Str) {
		return dataType.Str
	}
	return ""
}

// typedNumber reads a number that OPC UA writes as a string: one of 64 bits, NaN or an infinity.
func typedNumber(value gjson.Result, dataType string) gjson.Result {
	switch {
	case strings.HasSuffix(dataType, "Int64") && integerText.MatchString(value.Str):
		return gjson.Parse(value.Str)
	case (dataType == "Float" || dataType == "Double") && slices.Contains([]string{"NaN", "Infinity", "-Infinity"}, value.Str):
		return gjson.ParseBytes(spellInJSON([]byte(value.Str)))
	}
	return value
}

// lacksOnlyValue reports whether an object is what OPC UA writes for a sensor that has no value.
func (f *JSONFormat) lacksOnlyValue(o *object) (isOPC bool) {
	for i := range o.members {
		switch m := &o.members[i]; {
		case m.role == timeKey && m.word.rank <= usualRank:
			isOPC = isOPC || m.word.isOPC
		case m.role == statusKey && m.word.isOPC:
			code, _ := quality.Code(m.value.String())
			isOPC = isOPC || m.value.IsObject() && (quality.Known(m.value.Get("Symbol").Str) || m.value.Get("Code").Int() >= leastSevereCode) ||
				(code >= leastSevereCode || quality.IsSignedBadCode(code)) && (m.word.plain != "status" || o.place != underKey || o.depth > 1) ||
				m.word.plain != "status" && strings.HasPrefix(m.value.Str, "Bad")
		case m.role != placeKey && m.role != sensorKey && m.word.plain != "quality" && (!m.word.isOPC || opcWords[m.word.plain] == opcOther):
			return false
		}
	}
	return isOPC
}
