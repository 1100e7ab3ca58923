package builtin

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

type (
	document   = types.Document
	jsonArray  = []document
	jsonObject = map[string]document
)

// JSONKeyName is the function whose result stands for a jsonb wherever values are grouped or sorted.
const JSONKeyName = "jsonb_sort_key"

// decodedBytes is about what a document takes for each byte of its text.
const decodedBytes = 24

func (e *Env) decode(jsonb types.Value) (document, error) {
	if err := e.reserveScratch(decodedBytes * byteLength(jsonb.Text())); err != nil {
		return nil, err
	}
	return types.ParseDocument(jsonb.Text())
}

// onDocument defines a function whose first argument is a jsonb.
func onDocument(declaration string, f func(env *Env, d document, args []types.Value) (types.Value, error)) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		d, err := env.decode(args[0])
		if err != nil {
			return types.Null(), err
		}
		return f(env, d, args[1:])
	})
}

func onTwoDocuments(declaration string, f func(env *Env, a, b document) (types.Value, error)) *definition {
	return onDocument(declaration, func(env *Env, a document, args []types.Value) (types.Value, error) {
		b, err := env.decode(args[0])
		if err != nil {
			return types.Null(), err
		}
		return f(env, a, b)
	})
}

func jsonbFunctions() []*definition {
	key := pure1(JSONKeyName+"(jsonb) bytea", types.JSONKey)
	all := slices.Concat(jsonbReaders(), jsonbTests(), jsonbEditors(), []*definition{
		key, rowwise(JSONKeyName+"(_jsonb) _bytea", eachElement(&key.Function)),
		onDocument("jsonb_typeof(jsonb) text", func(_ *Env, d document, _ []types.Value) (types.Value, error) { return types.NewText(kindOf(d)), nil }),
		onDocument("jsonb_array_length(jsonb) int4", func(_ *Env, d document, _ []types.Value) (types.Value, error) {
			elements, err := as[jsonArray](d, "get the array length of")
			return types.NewInt(int64(len(elements))), err
		}),
		building("to_jsonb(anyelement) jsonb", func(items jsonArray) (document, error) { return items[0], nil }),
		building("jsonb_build_array(any...) jsonb", func(items jsonArray) (document, error) { return items, nil }).takingNulls(),
		building("jsonb_build_object(any...) jsonb", objectOf).takingNulls(),
		constant("jsonb_build_array() jsonb", types.NewText("[]")), constant("jsonb_build_object() jsonb", types.NewText("{}")),
	})
	for symbol, comparison := range comparisonSymbols {
		all = append(all, pure2(symbol+"(jsonb, jsonb) bool", func(a, b types.Value) bool { return comparison.Holds(types.CompareAs(types.JSONB)(a, b)) }))
	}
	for _, d := range all {
		d.Since = version.V7
	}
	return all
}

func kindOf(d document) string {
	switch d.(type) {
	case string:
		return "string"
	case types.Decimal:
		return "number"
	case bool:
		return "boolean"
	case jsonArray:
		return "array"
	case jsonObject:
		return "object"
	}
	return "null"
}

func as[T any](d document, action string) (T, error) {
	wanted, ok := d.(T)
	if !ok {
		return wanted, invalidParameter("cannot %s a jsonb %s", action, kindOf(d))
	}
	return wanted, nil
}

// asText is a document as ->> gives it.
func asText(d document) (types.Value, error) {
	if text, isString := d.(string); isString || d == nil {
		return optional(types.NewText(text), isString), nil
	}
	return types.NewJSONB(d)
}

// elementAt returns the position that a step of a path names in an array. It may lie outside.
func elementAt(array jsonArray, step types.Value) (_ int, isNumber bool) {
	at := step.Int()
	if step.Kind() == types.KindText {
		var err error
		if at, err = strconv.ParseInt(strings.TrimLeft(step.Text(), " "), 10, 32); err != nil {
			return 0, false
		}
	}
	if at < 0 {
		at += int64(len(array))
	}
	return int(at), !step.IsNull()
}

// follow returns what lies at the end of a path. Only if loose can a text name an array's element.
func follow(d document, path []types.Value, loose bool) (_ document, found bool) {
	for _, step := range path {
		switch inner := d.(type) {
		case jsonObject:
			if d, found = inner[step.Text()]; !found || step.Kind() != types.KindText {
				return nil, false
			}
		case jsonArray:
			at, isNumber := elementAt(inner, step)
			if !isNumber || !loose && step.Kind() == types.KindText || at < 0 || at >= len(inner) {
				return nil, false
			}
			d = inner[at]
		default:
			// PostgreSQL keeps a scalar as an array of one.
			return d, !loose && step.Kind() == types.KindInt && (step.Int() == 0 || step.Int() == -1)
		}
	}
	return d, true
}

func jsonbReaders() (all []*definition) {
	for _, form := range []struct {
		arrow, suffix, result string
		write                 func(document) (types.Value, error)
	}{{">", "", "jsonb", types.NewJSONB}, {">>", "_text", "text", asText}} {
		reader := func(declaration string, loose bool) *definition {
			return onDocument(declaration+" "+form.result, func(_ *Env, d document, path []types.Value) (types.Value, error) {
				if path[0].Kind() == types.KindArray {
					path = path[0].Elements()
				}
				if d, found := follow(d, path, loose); found {
					return form.write(d)
				}
				return types.Null(), nil
			})
		}
		all = append(all, reader("-"+form.arrow+"(jsonb, text)", false), reader("-"+form.arrow+"(jsonb, int4)", false),
			reader("#"+form.arrow+"(jsonb, _text)", true), reader("jsonb_extract_path"+form.suffix+"(jsonb, text...)", true),
			listing("jsonb_array_elements"+form.suffix+"(jsonb) value "+form.result, form.write, func(d document) (jsonArray, error) { return as[jsonArray](d, "extract elements from") }))
	}
	return append(all, listing("jsonb_object_keys(jsonb) text", asText, func(d document) (keys jsonArray, _ error) {
		object, err := as[jsonObject](d, "list the keys of")
		for _, key := range types.ObjectKeys(object) {
			keys = append(keys, key)
		}
		return keys, err
	}))
}

func listing(declaration string, write func(document) (types.Value, error), list func(document) (jsonArray, error)) *definition {
	return setOf(declaration, func(env *Env, args []types.Value, emit func(types.Value) error) error {
		d, err := env.decode(args[0])
		if err != nil {
			return err
		}
		items, err := list(d)
		for i := 0; i < len(items) && err == nil; i++ {
			var item types.Value
			if item, err = write(items[i]); err == nil {
				err = emit(item)
			}
		}
		return err
	})
}

func jsonbTests() []*definition {
	containment := func(env *Env, whole, part document) (types.Value, error) {
		// At the top, an array contains its scalars.
		if kindOf(whole) == "array" && !isContainer(part) {
			part = jsonArray{part}
		}
		var failure error
		found := contains(whole, part, func() bool {
			if failure == nil {
				failure = env.spend(1)
			}
			return failure == nil
		})
		return types.NewBool(found), failure
	}
	hasKeys := func(declaration string, all bool) *definition {
		return onDocument(declaration, func(_ *Env, d document, keys []types.Value) (types.Value, error) {
			if keys[0].Kind() == types.KindArray {
				keys = keys[0].Elements()
			}
			object, isObject := d.(jsonObject)
			if !isObject {
				object = jsonObject{}
				for _, element := range asArray(d) {
					if text, isString := element.(string); isString {
						object[text] = nil
					}
				}
			}
			return types.NewBool(all != slices.ContainsFunc(keys, func(key types.Value) bool {
				_, has := object[key.Text()]
				return !key.IsNull() && has != all
			})), nil
		})
	}
	return []*definition{
		onTwoDocuments("@>(jsonb, jsonb) bool", containment),
		onTwoDocuments("<@(jsonb, jsonb) bool", func(env *Env, part, whole document) (types.Value, error) { return containment(env, whole, part) }),
		hasKeys("?(jsonb, text) bool", false), hasKeys("?|(jsonb, _text) bool", false), hasKeys("?&(jsonb, _text) bool", true),
	}
}

// contains is false once goOn is.
func contains(whole, part document, goOn func() bool) bool {
	if kindOf(whole) != kindOf(part) || !goOn() {
		return false
	}
	switch part := part.(type) {
	case jsonObject:
		for key, member := range part {
			if own, has := whole.(jsonObject)[key]; !has || !contains(own, member, goOn) {
				return false
			}
		}
		return true
	case jsonArray:
		return !slices.ContainsFunc(part, func(wanted document) bool {
			return !slices.ContainsFunc(whole.(jsonArray), func(own document) bool { return contains(own, wanted, goOn) })
		})
	case types.Decimal:
		return part.Compare(whole.(types.Decimal)) == 0
	}
	return whole == part
}

func asArray(d document) jsonArray {
	if array, isArray := d.(jsonArray); isArray {
		return array
	}
	return jsonArray{d}
}

func jsonbEditors() []*definition {
	minus := func(_ *Env, d document, keys []types.Value) (types.Value, error) {
		byPosition := keys[0].Kind() == types.KindInt
		if keys[0].Kind() == types.KindArray {
			keys = keys[0].Elements()
		}
		gone := map[document]bool{}
		for _, key := range keys {
			gone[key.Text()] = gone[key.Text()] || !key.IsNull()
		}
		if object, isObject := d.(jsonObject); isObject && !byPosition {
			maps.DeleteFunc(object, func(key string, _ document) bool { return gone[key] })
			return types.NewJSONB(object)
		}
		array, err := as[jsonArray](d, "delete so from")
		if err != nil {
			return types.Null(), err
		} else if byPosition {
			return edited(array, keys, nil, false)
		}
		return types.NewJSONB(slices.DeleteFunc(array, func(element document) bool { return kindOf(element) == "string" && gone[element] }))
	}
	return []*definition{
		onTwoDocuments("||(jsonb, jsonb) jsonb", func(_ *Env, a, b document) (types.Value, error) {
			if kindOf(a) != "object" || kindOf(b) != "object" {
				return types.NewJSONB(append(asArray(a), asArray(b)...))
			}
			maps.Copy(a.(jsonObject), b.(jsonObject))
			return types.NewJSONB(a)
		}),
		onDocument("-(jsonb, text) jsonb", minus), onDocument("-(jsonb, int4) jsonb", minus), onDocument("-(jsonb, _text) jsonb", minus),
		onDocument("#-(jsonb, _text) jsonb", func(_ *Env, d document, args []types.Value) (types.Value, error) {
			return edited(d, args[0].Elements(), nil, false)
		}),
		onDocument("jsonb_set(jsonb_in jsonb, path _text, replacement jsonb, create_if_missing bool=t) jsonb", func(env *Env, d document, args []types.Value) (types.Value, error) {
			replacement, err := env.decode(args[1])
			if err != nil {
				return types.Null(), err
			}
			return edited(d, args[0].Elements(), &replacement, args[2].Bool())
		}),
	}
}

func isContainer(d document) bool { return kindOf(d) == "array" || kindOf(d) == "object" }

// edited is edit for a whole document.
func edited(d document, path []types.Value, replacement *document, creates bool) (types.Value, error) {
	if !isContainer(d) {
		return types.Null(), invalidParameter("cannot change a path in a jsonb %s", kindOf(d))
	}
	return written(edit(d, path, replacement, creates))
}

// edit replaces what lies at the end of a path, or with no replacement deletes it.
func edit(d document, path []types.Value, replacement *document, creates bool) (_ document, err error) {
	if len(path) == 0 {
		return d, nil
	}
	step, isLast := path[0], len(path) == 1
	if step.IsNull() {
		return nil, sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "a path element is null")
	}
	switch inner := d.(type) {
	case jsonObject:
		switch member, has := inner[step.Text()]; {
		case has && !isLast:
			inner[step.Text()], err = edit(member, path[1:], replacement, creates)
		case isLast && replacement == nil:
			delete(inner, step.Text())
		case isLast && (has || creates):
			inner[step.Text()] = *replacement
		}
	case jsonArray:
		at, isNumber := elementAt(inner, step)
		switch has := 0 <= at && at < len(inner); {
		case !isNumber:
			return nil, sqlstate.Errorf(pgerrcode.InvalidTextRepresentation, "the path element %q is not an integer", step.Text())
		case has && !isLast:
			inner[at], err = edit(inner[at], path[1:], replacement, creates)
		case has && replacement == nil:
			return slices.Delete(inner, at, at+1), nil
		case has:
			inner[at] = *replacement
		case isLast && creates:
			return slices.Insert(inner, min(max(at, 0), len(inner)), *replacement), nil
		}
	}
	return d, err
}

// building defines a function that makes a document of its arguments.
func building(declaration string, build func(jsonArray) (document, error)) *definition {
	return typeAware(declaration, func(env *Env, argTypes []types.Type, args []types.Value) (_ string, err error) {
		items := make(jsonArray, len(args))
		for i := 0; i < len(args) && err == nil; i++ {
			items[i], err = env.documentOf(argTypes[i], args[i])
		}
		if err != nil {
			return "", err
		}
		built, err := written(build(items))
		return built.Text(), err
	})
}

// written returns a document as a value, unless it could not be made.
func written(d document, err error) (types.Value, error) {
	if err != nil {
		return types.Null(), err
	}
	return types.NewJSONB(d)
}

func objectOf(items jsonArray) (document, error) {
	if len(items)%2 != 0 {
		return nil, invalidParameter("argument list must have even number of elements")
	}
	object := jsonObject{}
	for i := 0; i < len(items); i += 2 {
		if items[i] == nil || isContainer(items[i]) {
			return nil, invalidParameter("a key must be a scalar that is not null")
		}
		key, _ := asText(items[i]) // A scalar has fitted already.
		object[key.Text()] = items[i+1]
	}
	return object, nil
}

func (e *Env) documentOf(t types.Type, v types.Value) (_ document, err error) {
	switch {
	case v.IsNull():
		return nil, nil
	case t == types.JSON || t == types.JSONB:
		return e.decode(v)
	case t == types.Bool:
		return v.Bool(), nil
	case v.Kind() == types.KindArray:
		elements := v.Elements()
		array := make(jsonArray, len(elements))
		for i := 0; i < len(array) && err == nil; i++ {
			array[i], err = e.documentOf(t.Elem(), elements[i])
		}
		return array, err
	case v.Kind() == types.KindTimestamp:
		text, era, _ := strings.Cut(strings.Replace(e.castToText(t, v), " ", "T", 1), " ")
		if offset := strings.LastIndexAny(text, "+-"); t == types.Timestamptz && offset == len(text)-len("+00") {
			text += ":00"
		}
		return strings.TrimSpace(text + " " + era), nil
	default:
		text := types.Format(t, v, e.Zone)
		if slices.Contains(numberTypes, t) && !strings.ContainsAny(text, "NI") {
			return types.ParseDecimal(text)
		}
		return text, nil
	}
}

// castJSONB converts a jsonb to a number or a Boolean.
func castJSONB(f *Function) {
	to := f.Result
	number, _ := Cast(types.Numeric, to, Explicit) // It is not used for a Boolean.
	lift1(f, func(env *Env, v types.Value) (types.Value, error) {
		d, err := env.decode(v)
		if err != nil {
			return types.Null(), err
		}
		if to == types.Bool {
			truth, err := as[bool](d, "cast to boolean")
			return types.NewBool(truth), err
		}
		decimal, err := as[types.Decimal](d, "cast to "+to.String())
		if err != nil {
			return types.Null(), err
		}
		return number.Call(env, []types.Value{types.NewNumeric(decimal)})
	})
}
