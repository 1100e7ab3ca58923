package builtin

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// jsonFunctions are what clients need to ask for a few of the catalogs' values at once.
func jsonFunctions() []*definition {
	return []*definition{typeAware("json_build_object(any...) json", buildObject).takingNulls()}
}

func buildObject(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
	if len(args)%2 != 0 {
		return "", invalidParameter("argument list must have even number of elements")
	}
	var members []string
	var size int64
	for i := 0; i < len(args); i += 2 {
		if args[i].IsNull() {
			return "", sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "null value not allowed for object key")
		}
		value, err := toJSON(env, argTypes[i+1], args[i+1])
		if err != nil {
			return "", err
		}
		members = append(members, quoteJSON(env.castToText(argTypes[i], args[i]))+" : "+value)
		size += byteLength(members[len(members)-1])
		if err := env.reserve(size); err != nil {
			return "", err
		}
	}
	object := "{" + strings.Join(members, ", ") + "}"
	return object, checkSize(byteLength(object))
}

func toJSON(env *Env, t types.Type, v types.Value) (string, error) {
	switch v.Kind() {
	case types.KindNull:
		return "null", nil
	case types.KindArray, types.KindTimestamp:
		return "", sqlstate.NotSupported("a value of type %s in json_build_object", t)
	default:
	}
	text := env.castToText(t, v)
	if t == types.JSON || t == types.JSONB || v.Kind() != types.KindText && t != types.OID && json.Valid([]byte(text)) {
		return text, nil
	}
	return quoteJSON(text), nil
}

func quoteJSON(text string) string {
	var quoted bytes.Buffer
	encoder := json.NewEncoder(&quoted)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(text) // a string always encodes
	return strings.TrimSuffix(quoted.String(), "\n")
}
