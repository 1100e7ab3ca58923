package simulator

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// Simulations keep so little that the collector would otherwise take a third of the time.
	debug.SetGCPercent(1000)
	m.Run()
}
