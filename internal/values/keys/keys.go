// Package keys defines the key space that ranges divide.
//
// A device is one point in that space, so no cut can fall inside a device.
// Keys order as strings, which is the order of (plant, line, device) under the
// C collation. Names must not contain NUL. Everything here is immutable.
package keys

import (
	"fmt"
	"strings"
)

// Key is a device, or a boundary between devices.
type Key string

const (
	// Min is at or below every key.
	Min Key = ""
	// Global is the one pseudo-device that holds the tables with no device key.
	Global Key = "\x01"
	// FirstDevice is below every device and above Global.
	FirstDevice Key = "\x02"
	// Max is above every key.
	Max Key = "\x03"

	terminator = "\x00"
)

// Device returns the key of one device.
func Device(plant, line, device string) Key {
	return FirstDevice + Key(plant+terminator+line+terminator+device+terminator)
}

// DevicePoint returns the Point of a device, whose ends share their memory.
func DevicePoint(plant, line, device string) Span {
	end := Key(string(FirstDevice) + plant + terminator + line + terminator + device + terminator + terminator)
	return Span{end[:len(end)-len(terminator)], end}
}

// AppendDevice appends the bytes of a device's key to dst.
func AppendDevice[Name string | []byte](dst []byte, plant, line, device Name) []byte {
	dst = append(dst, FirstDevice...)
	dst = append(append(dst, plant...), terminator...)
	dst = append(append(dst, line...), terminator...)
	return append(append(dst, device...), terminator...)
}

// Prefix returns the span of the devices whose leading names are the given
// ones: none for the fleet, a plant, a plant and line, or all three.
func Prefix(names ...string) Span { return Within(names, "", "", false) }

// Within returns the part of a Prefix whose next name is at least low, and below high if it is bounded.
func Within(names []string, low, high string, bounded bool) Span {
	text := append(make([]byte, 0, 128), FirstDevice...)
	for _, name := range names {
		text = append(append(text, name...), terminator...)
	}
	stem := len(text)
	text = append(text, low...)
	start := len(text)
	switch {
	case bounded:
		text = append(append(text, text[:stem]...), high...)
	case len(names) == 0:
		text = append(text, Max...)
	default:
		text = append(append(text, text[:stem-len(terminator)]...), 1)
	}
	both := Key(text)
	return Span{both[:start], both[start:]}
}

// Names returns the names in k. Those that a boundary lacks are empty.
func (k Key) Names() (plant, line, device string) {
	if k <= FirstDevice || k >= Max {
		return "", "", ""
	}
	plant, rest, _ := strings.Cut(string(k[len(FirstDevice):]), terminator)
	line, rest, _ = strings.Cut(rest, terminator)
	device, _, _ = strings.Cut(rest, terminator)
	return plant, line, device
}

// Next returns the lowest key above k.
func (k Key) Next() Key { return k + terminator }

// String writes k as users see it, such as /p01/l3/d0042. The names of the ends sort
// around every such path, so that SQL can compare and order them as text.
func (k Key) String() string {
	switch {
	case k == Min:
		return "(min)"
	case k < FirstDevice:
		return "(small tables)"
	case k >= Max:
		return "max"
	}
	names := strings.TrimRight(string(k[len(FirstDevice):]), "\x00\x01")
	return "/" + strings.ReplaceAll(names, terminator, "/")
}

// isPastItsName reports whether k lies just after what String writes, as the end of a Point or Prefix does.
func (k Key) isPastItsName() bool {
	const namesOfDevice = 3
	return k == Global.Next() || k > FirstDevice && (strings.HasSuffix(string(k), "\x01") || strings.Count(string(k), terminator) > namesOfDevice)
}

// Span is the keys from Start up to, and not including, End.
type Span struct {
	Start, End Key
}

// Point returns the span that holds only k.
func Point(k Key) Span { return Span{k, k.Next()} }

// Clone returns s in memory of its own.
func (s Span) Clone() Span {
	return Span{Key(strings.Clone(string(s.Start))), Key(strings.Clone(string(s.End)))}
}

// Empty reports whether s holds no key.
func (s Span) Empty() bool { return s.Start >= s.End }

// Contains reports whether k lies in s.
func (s Span) Contains(k Key) bool { return s.Start <= k && k < s.End }

// Covers reports whether every key of other lies in s.
func (s Span) Covers(other Span) bool { return s.Start <= other.Start && other.End <= s.End }

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).Empty() }

// Intersect returns the keys in both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	return Span{max(s.Start, other.Start), min(s.End, other.End)}
}

// String ends with a square bracket if s holds the plant, line or device that its end is written as.
func (s Span) String() string {
	if s.End.isPastItsName() {
		return fmt.Sprintf("[%s, %s]", s.Start, s.End)
	}
	return fmt.Sprintf("[%s, %s)", s.Start, s.End)
}
