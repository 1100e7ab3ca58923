package readings

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

func TestAComparisonIsBoundedByItsNamesToo(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("%0*d", keys.MaxNameBytes, i) }
	sorted := make([]backend.Reading, 5000)
	for i := range sorted {
		sorted[i] = backend.Reading{Table: 1, Device: keys.Device(name(i), name(i), name(i)), Sensor: name(i), Time: 1}
	}
	if size := len(command.EncodeWrite(nil, command.Terms{}, sorted[:comparedTogether(sorted)])); size > 2*chunkBytes {
		t.Errorf("one comparison has %d bytes", size)
	}
	for i := range sorted {
		sorted[i] = sorted[0]
		sorted[i].Time = int64(i)
	}
	if count := comparedTogether(sorted); count != len(sorted) {
		t.Errorf("only %d readings of one sensor are compared together", count)
	}
}
