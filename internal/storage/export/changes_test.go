package export

import (
	"errors"
	"math"
	"testing"

	"shoal/internal/storage/block"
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

func TestAReadingThatComesAtATimeThatThePageHasDoesNotFit(t *testing.T) {
	for at, want := range map[int64]error{15: nil, 20: ErrMisfit} {
		page := Page{Sensors: []Sensor{NewSensor(keys.FirstDevice, "heat")}}
		page.Sensors[0].Add(new(block.Encoder), []int64{10, 20, 30}, []float64{1, 2, 3})
		if err := page.Apply(segment.Files{}, []*Changes{{Came: []Reading{{Time: at}, {Time: 40}}}}); !errors.Is(err, want) {
			t.Errorf("a reading at %d gives %v", at, err)
		}
	}
}
