//go:build stalls

package stall

import (
	"math/rand/v2"
	"runtime"
	"time"
)

const (
	// One call in so many yields its core, or sleeps.
	yieldOdds, sleepOdds = 8, 256
	// longest lets a write and a later query pass.
	longest = 60 * time.Millisecond
)

// Here yields or sleeps at random.
func Here() {
	switch n := rand.IntN(sleepOdds); {
	case n == 0:
		time.Sleep(rand.N(longest))
	case n%yieldOdds == 0:
		runtime.Gosched()
	}
}
