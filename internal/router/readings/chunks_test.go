package readings

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

func TestACommandIsBoundedByWhatApplyingItStores(t *testing.T) {
	const count, textBytes = 5000, 60_000
	text := &backend.Detail{Text: strings.Repeat("x", textBytes), IsText: true}
	for name, test := range map[string]struct {
		scale            scale
		sensors, devices int
		most             int
	}{
		"a sensor keeps a text once":      {asSaved, 1, 1, count},
		"each sensor keeps it":            {asSaved, count, 1, chunkBytes/textBytes + 1},
		"each device keeps it":            {asSaved, 1, count, commandBytes/textBytes + 1},
		"each rejected reading's key has": {asRejected, 1, 1, chunkBytes/textBytes + 1},
	} {
		readings := make([]backend.Reading, count)
		for i := range readings {
			readings[i] = backend.Reading{Device: keys.Device("p", "l", fmt.Sprint(i%test.devices)), Sensor: fmt.Sprint(i % test.sensors), Time: int64(i), Detail: text}
		}
		sortForAppend(readings)
		wave := appends{scale: test.scale}
		wave.readings, _ = test.scale.firstChunks(readings)
		if got := len(wave.leading(keys.Span{Start: keys.Min, End: keys.Max})); got != test.most {
			t.Errorf("%s: a command has %d readings, want %d", name, got, test.most)
		}
	}
}
