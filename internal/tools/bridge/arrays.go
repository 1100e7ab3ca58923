package bridge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// array holds back the readings whose elements give no time, as those may differ only in a key which names nothing,
// such as a channel's number. None of them is then the sensor's value, even if they are equal, as counted parts are. Elements that repeat a time of their own are the cluster's conflicts.
type array struct {
	// position is the place of the current element, from 1.
	position int
	held     []heldFields
	// first has the place of the first element with each reading, and clashes marks those that another has too.
	first   map[reading]int
	clashes map[reading]bool
}

type heldFields struct {
	scope
	text     string
	position int
	fields   []member
}

type reading struct {
	names [4]string
	key   string
}

func (a *array) hold(s *scope, text string, fields []member) {
	if a.first == nil {
		a.first, a.clashes = map[reading]int{}, map[reading]bool{}
	}
	for _, each := range fields {
		if !each.isPlain() || each.role == valueKey && s.names[SensorName] != "" {
			continue
		}
		if r := (reading{s.names, each.key}); a.first[r] == 0 {
			a.first[r] = a.position
		} else if a.first[r] != a.position {
			a.clashes[r] = true
		}
	}
	a.held = append(a.held, heldFields{*s, text, a.position, slices.Clone(fields)})
}

func (f *JSONFormat) walkArray(elements gjson.Result, s scope) {
	s.array, s.place = new(array), inArray
	hasObjects := strings.Contains(elements.Raw, "{")
	elements.ForEach(func(_, element gjson.Result) bool {
		switch s.array.position++; {
		case element.Type == gjson.Null:
			return true
		case hasObjects && element.Type == gjson.JSON:
			f.walk(element, s)
			return true
		case !hasObjects:
			element = elements
		}
		f.out.Refuse(f.m.Topic, []byte(element.Raw), fmt.Errorf("the array %q holds other things than objects, so nothing gives their times or sensors", s.names[SensorName]))
		return hasObjects
	})
	for _, held := range s.array.held {
		clashes := func(each member) bool { return s.array.clashes[reading{held.names, each.key}] }
		if held.array = nil; slices.ContainsFunc(held.fields, clashes) {
			clashing := slices.DeleteFunc(slices.Clone(held.fields), func(each member) bool { return !clashes(each) })
			apart := held.scope
			apart.doubt = newDoubt(doubtfulName, clashing[0].key, "two elements of an array have %.100q at the same time; name what tells them apart with --key sensor=KEY, --key device=KEY or --key ts=KEY")
			apart.labels = append(slices.Clip(apart.labels), label{"element", strconv.Itoa(held.position)})
			f.addFields(&apart, held.text, clashing)
		}
		f.addFields(&held.scope, held.text, slices.DeleteFunc(held.fields, clashes))
	}
}
