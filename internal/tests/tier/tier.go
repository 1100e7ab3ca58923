// Package tier lets a test say which runs it belongs in. The full run has every test and every seed.
package tier

import "testing"

// Long leaves a test that takes several seconds out of go test -short.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too long for -short")
	}
}

// Seeds returns how many seeds a search runs: all of them, or under -short a tenth, rounded up.
func Seeds[N int | uint64](all N) N {
	if testing.Short() {
		return (all + 9) / 10
	}
	return all
}

// NoRace leaves a test out of go test -race, which takes ten times as long and allocates more.
// It is for limits on real time and on memory, and never for a test in which the detector finds a race.
func NoRace(t testing.TB) {
	t.Helper()
	if DetectsRaces {
		t.Skip("its limits do not hold under the race detector")
	}
}
