package readings

import (
	"math"
	"reflect"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
)

func TestADeleteMustEmptyOnlyTheTimesThatItMatchedAndLocated(t *testing.T) {
	from10To30 := []scan.Tombstone{{Barred: 21, Window: scan.Window{From: 1, To: 30}}}
	located := []command.SensorTombstones{{Sensor: "some", Tombstones: from10To30}, {Sensor: "all", Tombstones: from10To30}}
	points, always := []scan.Window{{From: 10, To: 10}, {From: 30, To: 30}}, []scan.Window{{From: math.MinInt64, To: math.MaxInt64}}
	got := emptiedBy(located, []backend.Erasure{{Sensor: "some", Windows: points}, {Sensor: "none", Windows: always}, {Sensor: "all", Windows: always}})
	if want := []backend.Erasure{{Sensor: "some", Windows: points}, {Sensor: "all", Windows: []scan.Window{{From: 10, To: 30}}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
