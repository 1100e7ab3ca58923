package mqtt

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// array holds back the readings whose elements give no time, as those may differ only in a key which names nothing,
// such as a channel's number. None of them is then the sensor's value. Elements that repeat a time of their own are the cluster's conflicts.
type array struct {
	// element is the text of the current one.
	element string
	held    []heldFields
	// first has the first element with each reading, and clashes marks those that another has too.
	first   map[reading]string
	clashes map[reading]bool
}

type heldFields struct {
	scope
	text   string
	fields []member
}

type reading struct {
	names [4]string
	key   string
}

func (a *array) hold(s *scope, text string, fields []member) {
	if a.first == nil {
		a.first, a.clashes = map[reading]string{}, map[reading]bool{}
	}
	for _, each := range fields {
		if !each.isPlain() || each.role == "value" && s.names[sensorName] != "" {
			continue
		}
		if r := (reading{s.names, each.key}); a.first[r] == "" {
			a.first[r] = a.element
		} else if a.first[r] != a.element {
			a.clashes[r] = true
		}
	}
	a.held = append(a.held, heldFields{*s, text, slices.Clone(fields)})
}

func (f *jsonFormat) walkArray(m *message, out *batch, elements gjson.Result, s scope) {
	s.array = new(array)
	hasObjects := strings.Contains(elements.Raw, "{")
	elements.ForEach(func(_, element gjson.Result) bool {
		switch {
		case element.Type == gjson.Null:
			return true
		case hasObjects && element.Type == gjson.JSON:
			s.array.element = element.Raw
			f.walk(m, out, element, s)
			return true
		case !hasObjects:
			element = elements
		}
		out.refuse(m, []byte(element.Raw), fmt.Errorf("the array %q holds other things than objects, so nothing gives their times or sensors", s.names[sensorName]))
		return hasObjects
	})
	for _, held := range s.array.held {
		clashes := func(each member) bool { return s.array.clashes[reading{held.names, each.key}] }
		if at := slices.IndexFunc(held.fields, clashes); at >= 0 {
			out.refuse(m, []byte(held.text), fmt.Errorf(`two elements of an array have %q at the same time; tell them apart by a key "sensor" or "device"`, held.fields[at].key))
		}
		held.array = nil
		f.addFields(m, out, &held.scope, held.text, slices.DeleteFunc(held.fields, clashes))
	}
}
