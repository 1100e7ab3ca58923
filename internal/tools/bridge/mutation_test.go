package bridge

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
	"shoal/internal/values/types"
)

// shapes are ways to send the reading a=VALUE, with some further members at KEYS.
var shapes = []string{
	`{TIME, KEYS, "a": VALUE}`, `{KEYS, "data": {TIME, "a": VALUE}}`, `{TIME, "data": {"a": VALUE, KEYS}}`, `{TIME, KEYS, "sensor": "a", "value": VALUE}`,
	`{TIME, KEYS, "data": {"sensor": "a", "value": VALUE}}`, `{KEYS, "values": [{"id": "a", "v": VALUE, TIME}]}`, `[{TIME, KEYS, "a": VALUE}]`,
	`{TIME, "meta": {KEYS}, "a": VALUE}`, `{"header": {KEYS}, "data": {TIME, "a": VALUE}}`,
}

func shaped(shape, when, keys string, value int) string {
	return strings.NewReplacer("TIME", when, "KEYS", keys, "VALUE", fmt.Sprint(value)).Replace(shape)
}

// fateOf returns what is said of the reading of a with some value, after its name and that value.
func fateOf(all string, value int) string {
	for each := range strings.SplitSeq(all, "; ") {
		if _, fate, isIt := strings.Cut(each+" ", fmt.Sprint("=", value, " ")); isIt && (strings.HasPrefix(each, "a=") || strings.HasPrefix(each, "a,")) {
			return strings.TrimSpace(fate)
		}
	}
	return "missing"
}

func TestAFailureReachesItsReadingsWhereverItStands(t *testing.T) {
	for _, shape := range shapes {
		for keys, isSound := range map[string]bool{`"success": true`: true, `"error": null`: true, `"success": false`: false, `"isValid": "false"`: false, `"error": "no reply"`: false, `"quality": "Bad"`: false} {
			message := shaped(shape, `"ts": @`, keys, 7)
			if got := decoded(t, Keys{}, "p/l/d", message); (fateOf(got, 7) == "") != isSound || fateOf(got, 7) == "missing" {
				t.Errorf("%s gives %s", message, got)
			}
		}
	}
	expectDecoded(t, Keys{}, "p/l/d", []string{`{"ts": @, "status": "error", "data": {"a": 0}}`, "status='error' status!; a=0 status!"})
}

func TestAPartOfATimeIsUsedOrPutsItInDoubt(t *testing.T) {
	berlin, err := importer.ParseZone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	// Each makes 05:00 the time of the tests, or cannot be understood.
	for keys, isClear := range map[string]bool{`"timezone": "America/Chicago"`: true, `"wo": "America/Chicago"`: true, `"utc_offset": "-05:00"`: true, `"tz": "UTC-5"`: true,
		`"tz": "CDT"`: false, `"utcOffset": -300`: false, `"tz": {"hours": -5}`: false, `"m": "PM"`: false, `"tz": "America/Chicago", "half": "p.m."`: false} {
		for _, shape := range shapes {
			message := shaped(shape, `"time": "2024-03-13 05:00:00"`, keys, 7)
			got := decodedBy(t, &Settings{Table: "readings", Zone: berlin}, "p/l/d", message)
			isAround := !strings.Contains(shape, "{KEYS}") && !strings.Contains(shape, "VALUE, KEYS")
			if want := map[bool]string{true: "", false: "now time!"}[isClear && isAround]; fateOf(got, 7) != want {
				t.Errorf("%s gives %s", message, got)
			}
		}
	}
	for _, agrees := range []string{`"tz": "CET"`, `"meta": {"tz": "Europe/Paris"}`, `"tz": 0.31`} {
		if got := decodedBy(t, &Settings{Table: "readings", Zone: berlin}, "p/l/d", shaped(shapes[0], `"time": "2024-03-13 11:00:00"`, agrees, 7)); fateOf(got, 7) != "" {
			t.Errorf("%s gives %s", agrees, got)
		}
	}
}

func TestACountOrAShiftPutsNoReadingInDoubt(t *testing.T) {
	at := func(clock, keys string) [2]string { return [2]string{`"time": "2024-03-13 ` + clock + `:00:00"`, keys} }
	const now = `"ts": @`
	for name, c := range map[string]struct {
		messages [][2]string
		isSound  bool
	}{
		"a count of bad parts":          {[][2]string{{now, `"bad": 3`}}, true},
		"no parts yet":                  {[][2]string{{now, `"good": 0, "bad": 0`}}, true},
		"the first bad part":            {[][2]string{{now, `"good": 70, "bad": 1`}}, true},
		"a count that starts again":     {[][2]string{{now, `"good": 70`}, {now, `"good": 71`}, {now, `"good": 0`}}, true},
		"a true of 255":                 {[][2]string{{now, `"valid": 255`}, {now, `"valid": 0`}}, false},
		"a truth or a first count":      {[][2]string{{now, `"good": 1`}, {now, `"good": 0`}}, false},
		"a truth beside a count":        {[][2]string{{now, `"good": 70, "valid": 0`}}, false},
		"a code":                        {[][2]string{{now, `"good": 70, "error": 3`}}, false},
		"the morning's shift":           {[][2]string{at("11", `"shift": "AM"`)}, true},
		"that shift after noon":         {[][2]string{at("13", `"shift": "AM"`), at("12", `"shift": "AM"`)}, true},
		"noon":                          {[][2]string{at("12", `"m": "PM"`)}, true},
		"midnight on a clock of twelve": {[][2]string{at("11", `"m": "AM"`), at("12", `"m": "AM"`)}, false},
		"a clock from 0 to 11":          {[][2]string{at("00", `"m": "午前"`), at("05", `"m": "午後"`)}, false},
		"noon on such a clock":          {[][2]string{at("00", `"m": "PM"`)}, false},
		"a shift beside such a clock":   {[][2]string{at("05", `"shift": "AM", "m": "PM"`)}, false},
	} {
		for _, shape := range []string{shapes[0], shapes[1], shapes[2], shapes[7]} {
			var messages []string
			for i, each := range c.messages {
				messages = append(messages, shaped(shape, each[0], each[1], len(c.messages)-i))
			}
			got := decodedBy(t, &Settings{Table: "readings", Zone: types.FixedZone(0)}, "p/l/d", messages...)
			if fate := fateOf(got, 1); strings.Contains(fate, "!") == c.isSound || fate == "missing" {
				t.Errorf("%s as %s gives %s", name, shape, got)
			}
		}
	}
}

func TestAKeyThatIsATimeNamesNoSensor(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"@": {"a": 1}, "@1": {"a": 2}}`, "a=1; a=2 +1"},
		{`{"a": {"@": 1, "@1": 2}, "data": {"b": {"1710324000000": "x"}}}`, "a=1; a=2 +1; b='x'"},
		{`{"ts": @1, "quality": "Bad", "data": {"@": [{"sensor": "a", "value": 1}]}}`, "a=1 bad!; a.quality='Bad'"},
		{`{"13.03.2024 10:00": {"a": 1}, "10:01": {"a": 2}}`, "13.03.2024 10:00.a=1 now time!; 10:01.a=2 now time!"},
		{`{"1700000000": {"a": 1}}`, "1700000000.a=1 now time!"},
		{`{"ts": @, "00:11:22:33:44:55": {"a": 1}, "2024-03-13_oven": {"a": 2}}`, "00:11:22:33:44:55.a=1; 2024-03-13_oven.a=2"},
		{`{"ts": @, "4711000815": {"a": 1}}`, "4711000815.a=1"},
	}...)
}

func TestANumberUnderAnUnknownKeyMayTellMachinesApart(t *testing.T) {
	for name, c := range map[string]struct {
		numbers, values []int
		aside           int
	}{
		"far apart":                    {[]int{1, 2, 1, 3, 2}, []int{40, 185, 41, 42, 186}, 3},
		"the second's late":            {[]int{1, 1, 1, 2, 1}, []int{40, 41, 42, 185, 43}, 1},
		"alike, in turns":              {[]int{1, 2, 1, 2, 1, 2, 1, 2}, []int{40, 44, 41, 45, 42, 46, 43, 47}, 2},
		"a count":                      {[]int{1, 2, 3, 4, 5, 6}, []int{40, 41, 185, 42, 186, 43}, 0},
		"a stage from 0":               {[]int{0, 1, 2, 2}, []int{40, 100, 300, 301}, 0},
		"a level from 33":              {[]int{33, 32, 31}, []int{40, 100, 300}, 0},
		"beside one that leaps anyway": {[]int{21, 21, 21, 22}, []int{100, 900, 101, 901}, 0},
		"a switch":                     {[]int{0, 1, 0, 1, 0, 1}, []int{40, 185, 41, 186, 42, 187}, 0},
		"a measurement":                {[]int{20, 33, 21, 22}, []int{40, 41, 185, 42}, 0},
	} {
		for _, shape := range shapes[:7] {
			var messages []string
			for i, number := range c.numbers {
				messages = append(messages, shaped(shape, `"ts": @`, fmt.Sprint(`"Anlage": `, number), c.values[i]))
			}
			got, aside := decoded(t, Keys{}, "p/l/d", messages...), 0
			for i, value := range c.values {
				if fateOf(got, value) != "" {
					if aside++; c.numbers[i] == c.numbers[0] {
						t.Errorf("%s: the first machine's %d is set aside", name, value)
					}
				}
			}
			if aside != c.aside {
				t.Errorf("%s as %s gives %s", name, shape, got)
			}
		}
	}
}

// This is a known issue, so the test is expected to fail. A count that wavers beside a steady reading gives the same messages.
func TestMachinesThatAreAlikeAndComeInNoOrderAreToldApart(t *testing.T) {
	var messages []string
	for i, number := range []int{1, 2, 2, 1, 2, 1, 1} {
		messages = append(messages, shaped(shapes[0], `"ts": @`, fmt.Sprint(`"Anlage": `, number), 30+10*number+i))
	}
	if fateOf(decoded(t, Keys{}, "p/l/d", messages...), 51) == "" {
		t.Skip("expected to fail: the second machine's reading is saved as the first one's")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
