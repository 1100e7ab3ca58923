package changelog

import (
	"bytes"

	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

// deviceList has the keys of a pack's devices. Neighbours are mostly numbered, so a key is the one before with a step added
// to its last digits. For a step of 0, spelled has how many bytes it shares with that, and the rest.
type deviceList struct {
	steps   []int64
	spelled []byte
	last    []byte
}

// mostDigits is how many count as a key's number.
const mostDigits = 6

// numberOf returns the last digits of a device's name, which the key's last byte follows.
func numberOf(key []byte) (number int64, from, end int) {
	end = max(len(key)-1, 0)
	for from = end; from > max(end-mostDigits, 0) && key[from-1]-'0' <= 9; {
		from--
	}
	for _, digit := range key[from:end] {
		number = 10*number + int64(digit-'0')
	}
	return number, from, end
}

// add returns a device's position. One that comes again after another gets a new one.
func (l *deviceList) add(key []byte) int64 {
	if len(l.steps) > 0 && bytes.Equal(key, l.last) {
		return int64(len(l.steps) - 1)
	}
	shared := 0
	for shared < min(len(key), len(l.last)) && key[shared] == l.last[shared] {
		shared++
	}
	number, from, end := numberOf(key)
	before, lastFrom, _ := numberOf(l.last)
	step := number - before
	if len(key) != len(l.last) || from != lastFrom || shared < from || !bytes.Equal(key[end:], l.last[end:]) || step == 0 {
		step, l.spelled = 0, wire.AppendBytes(wire.AppendUint(l.spelled, shared), key[shared:])
	}
	l.steps, l.last = append(l.steps, step), append(l.last[:shared], key[shared:]...)
	return int64(len(l.steps) - 1)
}

// finish appends the list, and empties it.
func (l *deviceList) finish(out []byte) []byte {
	for i := range l.steps {
		l.steps[i]--
	}
	out = wire.AppendBytes(block.AppendNumbers(wire.AppendUint(out, len(l.steps)), l.steps), l.spelled)
	l.steps, l.spelled, l.last = l.steps[:0], l.spelled[:0], l.last[:0]
	return out
}

func readDevices(in *wire.Reader) []string {
	steps := make([]int64, readLength(in))
	block.ReadNumbers(in, steps)
	devices, spelled := make([]string, len(steps)), wire.NewReader(in.Bytes())
	var key []byte
	for i, step := range steps {
		if step++; step == 0 {
			key = append(key[:min(spelled.Uint(), uint64(len(key)))], spelled.Bytes()...)
		} else {
			number, from, end := numberOf(key)
			for number += step; end > from; number, end = number/10, end-1 {
				key[end-1] = '0' + byte(number%10)
			}
		}
		devices[i] = string(key)
	}
	if spelled.End() != nil {
		in.Fail()
	}
	return devices
}
