package readings

import (
	"strings"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// This is a known issue, so the test is expected to fail. While a backup follows, each tombstone lists its readings, in about three bytes each.
func TestADeleteOfOverTenMillionReadingsCanBeFollowed(t *testing.T) {
	million := []scan.Tombstone{{Readings: strings.Repeat("x", 3_000_000)}}
	var sensors []command.SensorTombstones
	for device := range 12 {
		sensors = append(sensors, command.SensorTombstones{Device: keys.Device("p", "l", string(rune('a'+device))), Tombstones: million})
	}
	if err := checkListed(sensors); sqlstate.Is(err, sqlstate.PastLimit) {
		t.Skip("expected to fail:", err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
