//go:build race

package tier

const detectsRaces = true
