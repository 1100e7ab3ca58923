package group

import "testing"

func TestASharedDictionaryStaysAsItIsWhenOneSensorsGrows(t *testing.T) {
	var kept Dictionaries
	for slot, d := range []*Dictionary{{Texts: []string{"Good"}}, {Texts: []string{"Good"}}, {First: 64, Texts: []string{"Good"}}, {Texts: []string{"Bad"}}} {
		kept.Keep(uint8(slot), d)
	}
	if kept.At(0) != kept.At(1) || kept.At(4) != nil {
		t.Fatalf("the dictionaries are %v", kept.bySlot)
	}
	grown := kept.Own(kept.At(0))
	grown.Texts = append(grown.Texts, "Bad")
	kept.Keep(0, grown)
	for slot, want := range [][2]float64{{0, 1}, {0, -1}, {64, -1}, {-1, 0}} {
		for i, text := range []string{"Good", "Bad"} {
			if code, known := kept.At(uint8(slot)).Code([]byte(text)); known != (want[i] >= 0) || known && code != want[i] {
				t.Errorf("%s has the code %v in slot %d: %t", text, code, slot, known)
			}
		}
	}
}
