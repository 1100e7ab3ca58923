package column

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"shoal/internal/values/types"
)

// BenchmarkTable groups batches of rows by a line and a model, and readings by their device.
func BenchmarkTable(b *testing.B) {
	const n = 4096
	random := rand.New(rand.NewPCG(1, 1))
	lines, models, devices := new(types.Vector), new(types.Vector), new(types.Vector)
	for row := range n {
		lines.Append(types.NewText("l3"))
		models.Append(types.NewText(fmt.Sprint("model-", random.IntN(12))))
		devices.Append(types.NewInt(int64(row / 125)))
	}
	for name, keys := range map[string][]*types.Vector{"names": {lines, models}, "runs": {devices}} {
		b.Run(name, func(b *testing.B) {
			table := NewTable(keys[0].Kind, types.KindText)
			table.Keys = table.Keys[:len(keys)]
			for b.Loop() {
				table.Add(keys, n)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/row")
		})
	}
}
