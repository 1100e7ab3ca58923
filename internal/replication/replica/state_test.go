package replica

import (
	"reflect"
	"testing"
)

func TestStatesOfTheFormerVersionAreRead(t *testing.T) {
	c := foundCluster(t, 1, 3, 3, true)
	c.split(devices, testKey(5))
	for _, leaps := range []lineage{{}, {{devices, 7, termLeap}}} {
		want := c.replica(1, devices).state
		want.opened, want.leaps = 0, leaps
		// Version 2 has neither of the last two bytes, nor the count of no leaps.
		encoded := want.encode()
		encoded[0], encoded = oldestStateVersion, encoded[:len(encoded)-3+min(len(leaps), 1)]
		if got, err := decodeState(encoded); err != nil || !reflect.DeepEqual(got.encode(), want.encode()) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}
