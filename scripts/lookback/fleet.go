package main

import (
	"fmt"
	"math"
	"math/rand/v2"

	"shoal/internal/values/keys"
)

const (
	second, day = int64(1e6), int64(86400e6)
	// Each device reports once a period, and its values repeat after a cycle of readings.
	period, cycle = int64(4_800_000), 4093
	linesPerPlant = 8
)

// fleet has a formula for each reading, and so for the count and sum of any window. Values are in thousandths.
type fleet struct {
	lines, devices int
	noise, jitter  [cycle]int64
	// sums[n] is that of the first n of noise.
	sums [cycle + 1]int64
}

func newFleet(lines, devices int) *fleet {
	f, random := &fleet{lines: lines, devices: devices}, rand.New(rand.NewPCG(1, 2))
	for i := range cycle {
		f.noise[i], f.jitter[i] = int64(500+500*math.Sin(float64(i)*2*math.Pi*5/cycle))+random.Int64N(200), random.Int64N(20)*1000
		f.sums[i+1] = f.sums[i] + f.noise[i]
	}
	return f
}

func namesOf(line int) (plant, own string) {
	return fmt.Sprintf("h%02d", line/linesPerPlant), fmt.Sprintf("l%d", line%linesPerPlant)
}

func deviceName(device int) string { return fmt.Sprintf("d%05d", device) }

func keyOf(line, device int) keys.Key {
	plant, own := namesOf(line)
	return keys.Device(plant, own, deviceName(device))
}

func (f *fleet) timeOf(device int, i int64) int64 {
	return i*period + int64(device*3%4700)*1000 + f.jitter[(i+int64(device))%cycle]
}

func phaseOf(line, device int) int64 { return int64(line*131 + device*7) }

func levelOf(device int) int64 { return int64(1000 + device%3000) }

func (f *fleet) valueOf(line, device int, i int64) float64 {
	return float64(levelOf(device)+f.noise[(i+phaseOf(line, device))%cycle]) / 1000
}

// firstFrom numbers a device's first reading at or after a time.
func (f *fleet) firstFrom(device int, time int64) int64 {
	if i := time / period; f.timeOf(device, i) >= time {
		return i
	}
	return time/period + 1
}

// total is of a device's readings from start up to end.
func (f *fleet) total(line, device int, start, end int64) (count, sum int64) {
	i, j := f.firstFrom(device, start), f.firstFrom(device, end)
	upTo := func(n int64) int64 {
		n += phaseOf(line, device)
		return n/cycle*f.sums[cycle] + f.sums[n%cycle]
	}
	return j - i, (j-i)*levelOf(device) + upTo(j) - upTo(i)
}
