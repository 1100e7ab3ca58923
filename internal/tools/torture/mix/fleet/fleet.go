// Package fleet names the devices on which a mix works, and spells and parses the cells of answers. It has no state.
package fleet

import (
	"fmt"
	"strings"
)

// Devices are numbered in key order, so a line, a plant and the fleet are all intervals.
const (
	PerLine  = 8
	PerPlant = 4 * PerLine
	Plants   = 3
	Devices  = Plants * PerPlant
	Sensors  = 2 // of each device
)

// Streams is the number of streams. Each is a counter with one writer, whose parts must change together. Stream d is the
// sensors of device d. Then come work order 1 of each device, and work order 2 of each plant,
// which has a row on every device there.
const Streams = 2*Devices + Plants

// DeviceOrder returns the stream of a device's own work order.
func DeviceOrder(d int) int { return Devices + d }

// PlantOrder returns the stream of the work order that a device shares with its plant.
func PlantOrder(d int) int { return 2*Devices + d/PerPlant }

// Fleet is a name that prefixes the plants, which keeps a run apart from other data.
type Fleet string

// Key returns a device's names.
func (f Fleet) Key(d int) (plant, line, device string) {
	return fmt.Sprintf("%sp%d", f, d/PerPlant), fmt.Sprintf("l%d", d%PerPlant/PerLine), fmt.Sprintf("d%03d", d)
}

// oddNames are endings that put a device just beside another in key order.
var oddNames = []string{" ", "!", ".", "/", "/x", "0", "~", "é", "\U0010ffff", strings.Repeat("x", 1000)}

// Odd returns the names of one of the OddDevices, which lie just beside others in key order.
func (f Fleet) Odd(i int) (plant, line, device string) {
	plant, line, device = f.Key(i * 7 % Devices)
	return plant, line, device + oddNames[i%len(oddNames)]
}

// OddDevices is the number of devices with odd names.
const OddDevices = 30

// KeyColumns defines the columns of a device's key.
const KeyColumns = "plant text, line text, device text"

// At spells a device's key as values.
func (f Fleet) At(d int) string {
	plant, line, device := f.Key(d)
	return fmt.Sprintf("'%s', '%s', '%s'", plant, line, device)
}

// Where spells a device's key as a filter.
func (f Fleet) Where(d int) string {
	plant, line, device := f.Key(d)
	return fmt.Sprintf("plant = '%s' AND line = '%s' AND device = '%s'", plant, line, device)
}
