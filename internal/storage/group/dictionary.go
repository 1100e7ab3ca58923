package group

import (
	"encoding/binary"
	"math"
	"slices"

	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/series"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A dictionary is full at either limit. They decide codes, so they are part of the stored format.
const (
	dictionaryTexts = 64
	dictionaryBytes = 4 << 10
)

// Dictionary is a hidden row of a text table. Texts are added to it, and emptied once no reading uses them.
type Dictionary struct {
	// First is the code of texts[0].
	First int64
	Texts []string
	// LastUse is at or after the time of every reading with one of its codes.
	LastUse int64
	// Withdrawn is 0, or the stamp of the first Withdraw that named one of its codes. It tells the dictionary
	// from one that has the same codes after its sensor was freed.
	Withdrawn topology.Stamp
}

// withdrawnHead starts the row of a dictionary that has such a stamp. It is no time of a reading, and no bound of one.
const withdrawnHead = math.MinInt64 + 2

// DictionaryKey orders a sensor's dictionaries newest first. So the first key at or after
// that of a code is the one that holds it.
func DictionaryKey(prefix []byte, code int64) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(code))
}

// Encode returns the dictionary's row.
func (d *Dictionary) Encode() []byte {
	row := make([]byte, 0, binary.MaxVarintLen64+d.Bytes()+3*len(d.Texts))
	if d.Withdrawn != 0 {
		row = wire.AppendUint(wire.AppendInt(row, withdrawnHead), d.Withdrawn)
	}
	row = wire.AppendInt(row, d.LastUse)
	for _, text := range d.Texts {
		row = wire.AppendBytes(row, text)
	}
	return row
}

// Decode replaces the dictionary with that of a row.
func (d *Dictionary) Decode(key, row []byte) error {
	in := wire.NewReader(row)
	d.First, d.Texts = int64(^binary.BigEndian.Uint64(key[len(key)-8:])), d.Texts[:0]
	d.readHead(&in)
	for in.Len() > 0 {
		d.Texts = append(d.Texts, in.Text())
	}
	return in.Err()
}

func (d *Dictionary) readHead(in *wire.Reader) {
	if d.Withdrawn, d.LastUse = 0, in.Int(); d.LastUse == withdrawnHead {
		d.Withdrawn, d.LastUse = topology.Stamp(in.Uint()), in.Int()
	}
}

// DictionaryExpired reports whether only readings before a time use a dictionary's row.
func DictionaryExpired(row []byte, before int64) bool {
	var d Dictionary
	in := wire.NewReader(row)
	d.readHead(&in)
	return d.LastUse < before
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

// Next returns the empty dictionary that follows d.
func (d *Dictionary) Next() Dictionary {
	return Dictionary{First: d.First + int64(len(d.Texts)), LastUse: math.MaxInt64}
}

// Holds reports whether a code is one of the dictionary's.
func (d *Dictionary) Holds(code int64) bool {
	return code >= d.First && code < d.First+int64(len(d.Texts))
}

// Code returns that of a text, if the dictionary has it. d may be nil.
func (d *Dictionary) Code(text []byte) (code float64, known bool) {
	for i := 0; d != nil && i < len(d.Texts); i++ {
		if d.Texts[i] == string(text) {
			return float64(d.First + int64(i)), true
		}
	}
	return 0, false
}

// keptDictionaryBytes is the size up to which a dictionary is kept at hand, which is about that of a sensor.
const keptDictionaryBytes = 1 << 10

// Dictionaries keeps the newest dictionaries of a column's sensors at hand. Most have only ever had one
// status, so equal ones of a single text are shared.
type Dictionaries struct {
	bySlot []*Dictionary
	shared *Dictionary
}

// DictionariesOf returns those of one of the group's columns.
func (g *Group) DictionariesOf(column *series.Column) *Dictionaries {
	kept := g.dictionaries[column]
	if kept == nil {
		if kept = new(Dictionaries); g.dictionaries == nil {
			g.dictionaries = map[*series.Column]*Dictionaries{}
		}
		g.dictionaries[column] = kept
	}
	return kept
}

// Prefetch starts to load what At uses.
func (k *Dictionaries) Prefetch() { prefetch.Slice(k.bySlot) }

// At returns a slot's dictionary, which must not be changed, or nil.
func (k *Dictionaries) At(slot series.Slot) *Dictionary {
	if int(slot) >= len(k.bySlot) {
		return nil
	}
	return k.bySlot[slot]
}

// Own returns a dictionary that equals d, and may be changed.
func (k *Dictionaries) Own(d *Dictionary) *Dictionary {
	if d != k.shared {
		return d
	}
	return &Dictionary{First: d.First, Texts: slices.Clone(d.Texts), LastUse: d.LastUse}
}

// Keep notes a slot's newest dictionary, or forgets it if that is large.
func (k *Dictionaries) Keep(slot series.Slot, d *Dictionary) {
	switch {
	case d.Bytes() > keptDictionaryBytes:
		d = nil
	case len(d.Texts) != 1:
	case k.shared == nil:
		k.shared = d
	case d.Texts[0] == k.shared.Texts[0] && d.First == k.shared.First && d.LastUse == k.shared.LastUse:
		d = k.shared
	}
	for int(slot) >= len(k.bySlot) {
		k.bySlot = append(k.bySlot, nil)
	}
	k.bySlot[slot] = d
}
