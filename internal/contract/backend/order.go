package backend

import (
	"cmp"
	"strings"
)

// CompareReadings orders readings by sensor and time. Of two with the same time
// the one on the earlier line comes first, and so is the one that is saved.
func CompareReadings(a, b *Reading) int {
	if a.Device != b.Device {
		return cmp.Compare(a.Device, b.Device)
	}
	return CompareInDevice(a, b)
}

// CompareInDevice is CompareReadings for two of one device.
func CompareInDevice(a, b *Reading) int {
	if a.Table != b.Table {
		return cmp.Compare(a.Table, b.Table)
	}
	if order := strings.Compare(a.Sensor, b.Sensor); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Line, b.Line))
}
