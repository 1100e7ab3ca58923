package timeline

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	states := StatesWriter{Numbers: true, Hold: func(int) error { return nil }}
	for _, time := range []int64{116, 76} {
		if err := states.Add(time, "State"); err != nil {
			t.Fatal(err)
		}
	}
	wiretest.Pin(t,
		wiretest.Bytes("area", []byte(wiretest.Sample[Area]().Encode())),
		wiretest.Bytes("counter", []byte(wiretest.Sample[Counter]().Encode())),
		wiretest.Bytes("states", []byte(states.Encode())),
	)
}
