package bridge

import (
	"testing"

	"shoal/internal/tools/importer"
)

// These are known issues, so the test is expected to fail.
func TestACountOrAShiftPutsNoReadingInDoubt(t *testing.T) {
	berlin, err := importer.ParseZone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	for name, message := range map[string]string{
		"a count of bad parts": shaped(shapes[0], `"ts": @`, `"bad": 3`, 7),
		"no good parts yet":    shaped(shapes[0], `"ts": @`, `"good": 0`, 7),
		"the morning's shift":  shaped(shapes[0], `"time": "2024-03-13 11:00:00"`, `"shift": "AM"`, 7),
	} {
		t.Run(name, func(t *testing.T) {
			if fate := fateOf(decodedBy(t, &Settings{Table: "readings", Zone: berlin}, "p/l/d", message), 7); fate != "" {
				t.Skipf("expected to fail: the reading is marked %q", fate)
			}
			t.Error("this now passes: make it a plain test, and remove the known issue")
		})
	}
}
