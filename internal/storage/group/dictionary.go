package group

import (
	"encoding/binary"

	"shoal/internal/values/wire"
)

// A dictionary is full at either limit. They decide codes, so they are part of the stored format.
const (
	dictionaryTexts = 64
	dictionaryBytes = 4 << 10
)

// Dictionary is a hidden row of a text table. Texts are only ever added to it.
type Dictionary struct {
	// First is the code of texts[0].
	First int64
	Texts []string
	// LastUse is at or after the time of every reading with one of its codes.
	LastUse int64
}

// DictionaryKey orders a sensor's dictionaries newest first. So the first key at or after
// that of a code is the one that holds it.
func DictionaryKey(prefix []byte, code int64) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(code))
}

// Encode returns the dictionary's row.
func (d *Dictionary) Encode() []byte {
	row := wire.AppendInt(make([]byte, 0, binary.MaxVarintLen64+d.Bytes()+3*len(d.Texts)), d.LastUse)
	for _, text := range d.Texts {
		row = wire.AppendBytes(row, text)
	}
	return row
}

// Decode replaces the dictionary with that of a row.
func (d *Dictionary) Decode(key, row []byte) error {
	in := wire.NewReader(row)
	d.First, d.LastUse, d.Texts = int64(^binary.BigEndian.Uint64(key[len(key)-8:])), in.Int(), d.Texts[:0]
	for in.Len() > 0 {
		d.Texts = append(d.Texts, in.Text())
	}
	return in.Err()
}

// Bytes returns the length of all the texts.
func (d *Dictionary) Bytes() (size int) {
	for _, text := range d.Texts {
		size += len(text)
	}
	return size
}

// Full reports whether the dictionary takes no more texts.
func (d *Dictionary) Full() bool {
	return len(d.Texts) >= dictionaryTexts || d.Bytes() >= dictionaryBytes
}

// Holds reports whether a code is one of the dictionary's.
func (d *Dictionary) Holds(code int64) bool {
	return code >= d.First && code < d.First+int64(len(d.Texts))
}
