package group

import (
	"hash/crc32"
	"strings"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
)

// Line is what the keys of a group's devices share. keys.Global is a line of its own,
// with one device whose name is empty.
type Line struct {
	Prefix      string
	Plant, Name string
}

// IsDevice reports whether a key is keys.Global, or has three names with no NUL in them.
func IsDevice(key keys.Key) bool {
	return key == keys.Global || strings.HasPrefix(string(key), string(keys.FirstDevice)) && keyspace.DeviceLength(string(key)) == len(key)
}

// LineOf splits a device's key. It returns nil if the key is not a device's.
func LineOf(device keys.Key) (*Line, string) {
	if !IsDevice(device) {
		return nil, ""
	}
	if device == keys.Global {
		return &Line{Prefix: string(device)}, ""
	}
	plant, name, own := device.Names()
	return &Line{string(device[:len(device)-len(own)-1]), plant, name}, own
}

// Global reports whether the line is that of keys.Global.
func (l *Line) Global() bool { return l.Prefix == string(keys.Global) }

// AppendDevice appends the key of one of the line's devices.
func (l *Line) AppendDevice(dst []byte, name string) []byte {
	dst = append(dst, l.Prefix...)
	if l.Global() {
		return dst
	}
	return append(append(dst, name...), 0)
}

// Device returns the key of one of the line's devices.
func (l *Line) Device(name string) keys.Key {
	const usualBytes = 96
	return keys.Key(l.AppendDevice(make([]byte, 0, usualBytes), name))
}

// NameIn returns the own name in a device's key, if the device is in line l.
func NameIn[Key keys.Key | []byte](l *Line, device Key) (name Key, ok bool) {
	n := len(l.Prefix)
	if len(device) < n || string(device[:n]) != l.Prefix {
		return name, false
	}
	return OwnName(l, device), true
}

// OwnName is NameIn for a device that is known to be in the line.
func OwnName[Key keys.Key | []byte](l *Line, device Key) Key {
	return device[len(l.Prefix):max(len(l.Prefix), len(device)-1)]
}

// Phase staggers the line's sensor against others, in the same way on every replica.
func (l *Line) Phase(sensor string) uint8 {
	return uint8(crc32.ChecksumIEEE([]byte(l.Prefix + sensor)))
}
