package mqtt

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"shoal/internal/values/quality"
)

// leastSevereCode is where OPC UA's uncertain codes start, and its bad ones follow.
const leastSevereCode = 1 << 30

// lacksOnlyValue reports whether an object is what OPC UA writes for a sensor that has no value.
func lacksOnlyValue(members []member) (isOPC bool) {
	for _, each := range members {
		switch each.role {
		case "sourcetimestamp", "servertimestamp":
			isOPC = true
		case "statuscode", "status_code", "status":
			code, _ := quality.Code(each.value.String())
			isOPC = isOPC || each.value.IsObject() && (quality.Known(each.value.Get("Symbol").Str) || each.value.Get("Code").Int() >= leastSevereCode) ||
				each.role != "status" && (code >= leastSevereCode || quality.IsSignedBadCode(code) || strings.HasPrefix(each.value.Str, "Bad"))
		case "sourcepicoseconds", "serverpicoseconds", "plant", "line", "device", "sensor", "name", "tag", "id", "nodeid", "displayname", "quality":
		default:
			if !slices.Contains(timeKeys, each.role) {
				return false
			}
		}
	}
	return isOPC
}

// readDataValue gives their roles to the keys that OPC UA writes beside a value, and to a status.
// It returns further members for whatever else the objects hold that it has unwrapped.
func readDataValue(members []member) (others []member) {
	isDated := slices.ContainsFunc(members, func(m member) bool { return m.role == "sourcetimestamp" && m.value.Type != gjson.Null })
	for i := range members {
		switch each := &members[i]; each.role {
		case "value":
			if body := each.value.Get("Body"); each.value.IsObject() && body.Exists() {
				others, each.value = append(others, each.without("Body", "Type", "Dimensions")), body
			}
		case "sourcetimestamp":
			each.role = "ts"
		case "servertimestamp", "ts", "timestamp", "time":
			if each.role = "ts"; isDated {
				each.value = gjson.Result{}
			}
		case "sourcepicoseconds", "serverpicoseconds":
			each.value = gjson.Result{}
		case "statuscode", "status_code", "status":
			for _, key := range [...]string{"Symbol", "Code", "value"} {
				if inner := each.value.Get(key); each.value.IsObject() && inner.Exists() {
					others = append(others, each.without(key, "Code", "name", "description"))
					each.value, each.role = inner, "quality"
				}
			}
			// A small number under "status" may well be a machine's state.
			if code, isCode := quality.Code(each.value.String()); each.role != "status" || each.value.Type == gjson.String && !isCode && quality.Known(each.value.Str) || code >= leastSevereCode {
				each.role = "quality"
			}
		}
	}
	return slices.DeleteFunc(others, func(m member) bool { return m.value.Raw == "{}" })
}

// without returns a member whose object lacks some keys.
func (m *member) without(keys ...string) member {
	var kept []string
	m.value.ForEach(func(key, value gjson.Result) bool {
		if !slices.Contains(keys, key.Str) {
			kept = append(kept, key.Raw+":"+value.Raw)
		}
		return true
	})
	return member{m.key, m.role, gjson.Parse("{" + strings.Join(kept, ",") + "}")}
}
