package nemesis

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const floodClients = 700 // for each node

// A node has a queue for each cost of query, so each flood reads one number of readings, of one device or of all.
const floodSQL = "SELECT sum(sin(value)) FROM @flooded WHERE %s AND ts < '2020-01-01 00:00Z'::timestamptz + interval '%d s'"

// flood offers more queries than the cluster can answer. It needs the load additions, and counts only if some were refused.
func (m *nemesis) flood(ctx context.Context, f *history.Fault) error {
	var clients sync.WaitGroup
	var shed atomic.Int64
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer cancel()
	m.Flooded.Store(true)
	defer m.Flooded.Store(false)
	filter, readings := []string{"true", "true", m.Fleet.Where(0)}[m.rng.IntN(3)], 5000<<m.rng.IntN(4)
	sql := m.Named(fmt.Sprintf(floodSQL, filter, readings))
	for i := range floodClients * len(m.Nodes) {
		n := m.Nodes[i%len(m.Nodes)]
		clients.Go(func() {
			own := traffic.NewPool(n.SQLURL, 1)
			defer own.Reset()
			for runner.Sleep(stop, 5*time.Millisecond) {
				if _, err := own.Exec(traffic.Patient(stop), sql); history.Code(err) == "53000" {
					shed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	if f.Note = fmt.Sprintf("%d queries refused, of %d readings where %s", shed.Load(), readings, filter); shed.Load() == 0 {
		return errors.New("the flood overloaded no node")
	}
	return nil
}
