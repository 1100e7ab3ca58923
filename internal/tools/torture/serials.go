package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
)

// serials is the values that a serial column has been seen to get.
type serials struct {
	mutex   sync.Mutex
	seen    map[int64]bool
	highest int64
}

// takeSerial checks that a row gets a value that no other has, above all that were taken before.
// The rows' keys include a device, so the store itself would not notice a repeat.
func (l *lap) takeSerial(ctx context.Context) {
	s, n := &l.serials, l.anyNode()
	s.mutex.Lock()
	floor := s.highest
	s.mutex.Unlock()
	result, err := n.query(ctx, fmt.Sprintf("INSERT INTO torture_serials (plant, line, device) VALUES (%s) RETURNING id", device(rand.IntN(devices)).key()))
	if err != nil {
		return
	}
	id := integer(result.Rows[0][0])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id <= floor || s.seen[id] {
		l.violated("%v gave a serial column the value %d, after %d (a repeat: %v)", n, id, floor, s.seen[id])
	}
	s.seen[id], s.highest = true, max(s.highest, id)
	l.Count("serial values")
}
