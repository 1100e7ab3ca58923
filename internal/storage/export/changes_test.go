package export

import (
	"math"
	"testing"

	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

func TestNewTextsTakeThePlaceOfTheEmptyDictionaryThatErasingLeaves(t *testing.T) {
	sensor := NewSensor(keys.FirstDevice, "state")
	sensor.Texts = []Texts{{First: 2, LastUse: math.MaxInt64}, {First: 0, List: []string{"idle", ""}}}
	var changes Changes
	changes.Came = []Reading{{Time: 1, Value: changes.ValueOf("fault")}}
	page := Page{Sensors: []Sensor{sensor}}
	if err := page.Apply(segment.Files{}, []*Changes{&changes}); err != nil {
		t.Fatal(err)
	}
	// A cluster stores each under its first code.
	stored := map[int64][]string{}
	for piece := range page.Sensors[0].pieces(math.MaxInt) {
		for _, d := range piece.Dictionaries {
			stored[d.First] = d.Texts
		}
	}
	if code := int64(page.Sensors[0].Outline.Last); len(stored[code]) != 1 || stored[code][0] != "fault" || stored[0][0] != "idle" {
		t.Errorf("the reading has the code %d, and the dictionaries are %v", code, stored)
	}
}
