//go:build race

package tier

// DetectsRaces is set under go test -race.
const DetectsRaces = true
