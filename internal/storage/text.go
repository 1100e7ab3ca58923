package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// A text reading is stored as a number, its code, so it has all the properties of any other.
// A sensor's codes count up from 0, and its dictionaries say what they stand for. Only the newest
// dictionary takes more texts, and only its codes are given out again. So a repeat costs no bits,
// a few states cost a few, and a dictionary expires with the readings that use it.

// A dictionary is full at either limit. They decide codes, so they are part of the stored format.
const (
	dictionaryTexts = 64
	dictionaryBytes = 4 << 10
)

// A group keeps a sensor's newest dictionary at hand only up to this size, which is about that of a sensor.
const keptDictionaryBytes = 1 << 10

// dictionary is a hidden row of a text table. Texts are only ever added to it.
type dictionary struct {
	// first is the code of texts[0].
	first int64
	texts []string
	// lastUse is at or after the time of every reading with one of its codes.
	lastUse int64
}

// dictionaryKey orders a sensor's dictionaries newest first. So the first key at or after
// that of a code is the one that holds it.
func dictionaryKey(prefix []byte, code int64) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(code))
}

func (d *dictionary) encode() []byte {
	row := wire.AppendInt(nil, d.lastUse)
	for _, text := range d.texts {
		row = wire.AppendBytes(row, text)
	}
	return row
}

func (d *dictionary) decode(key, row []byte) error {
	in := wire.NewReader(row)
	d.first, d.lastUse, d.texts = int64(^binary.BigEndian.Uint64(key[len(key)-8:])), in.Int(), d.texts[:0]
	for in.Len() > 0 {
		d.texts = append(d.texts, in.Text())
	}
	return in.Err()
}

func (d *dictionary) bytes() (size int) {
	for _, text := range d.texts {
		size += len(text)
	}
	return size
}

func (d *dictionary) full() bool {
	return len(d.texts) >= dictionaryTexts || d.bytes() >= dictionaryBytes
}

func (d *dictionary) holds(code int64) bool {
	return code >= d.first && code < d.first+int64(len(d.texts))
}

// sensorSlot names a sensor within its group.
type sensorSlot struct {
	column *series.Column
	slot   series.Slot
}

// encodeTexts turns some values of the current run, which are positions in the command's
// texts, into the sensor's codes.
func (a *appender) encodeTexts(sensor sensorSlot, times []int64, values []float64) error {
	if len(times) == 0 {
		return nil
	}
	for _, value := range values {
		if _, ok := a.envelope.Text(value); !ok {
			return wire.ErrMalformed
		}
	}
	d, err := a.newestDictionary(sensor)
	if err != nil {
		return err
	}
	changed := false
	for i := range values {
		text, _ := a.envelope.Text(values[i])
		position := slices.IndexFunc(d.texts, func(known string) bool { return known == string(text) })
		if position < 0 {
			if d.full() {
				d.lastUse = max(sensor.column.Newest(sensor.slot), slices.Max(times[:i+1]))
				a.saveDictionary(d)
				*d = dictionary{first: d.first + int64(len(d.texts)), lastUse: math.MaxInt64}
			}
			position, d.texts, changed = len(d.texts), append(d.texts, string(text)), true
		}
		values[i] = float64(d.first + int64(position))
	}
	if changed {
		a.saveDictionary(d)
	}
	if changed && d.bytes() > keptDictionaryBytes {
		delete(a.group.dictionaries, sensor)
	}
	return a.r.store.Err()
}

// runPrefix returns what the keys of the current run's hidden rows in a table share.
func (a *appender) runPrefix(table catalog.TableID) []byte {
	return a.group.sensorPrefix(table, a.group.current().names[a.device], string(a.runs.Sensors[a.runs.Sensor].Name))
}

func (a *appender) runTable() catalog.TableID { return a.runs.Sensors[a.runs.Sensor].Table }

func (a *appender) saveDictionary(d *dictionary) {
	a.r.setHidden(a.group, dictionaryKey(a.runPrefix(a.runTable()), d.first), d.encode())
}

// newestDictionary returns that of the current run's sensor, which the group keeps at hand if it is small.
func (a *appender) newestDictionary(sensor sensorSlot) (d *dictionary, err error) {
	g := a.group
	d = g.dictionaries[sensor]
	if d != nil {
		return d, nil
	}
	if g.dictionaries == nil {
		g.dictionaries = map[sensorSlot]*dictionary{}
	}
	d = &dictionary{lastUse: math.MaxInt64}
	if sensor.column.Has(sensor.slot, math.MinInt64) {
		prefix := a.runPrefix(a.runTable())
		scanErr := a.r.scanHidden(prefix, keyspace.PrefixEnd(prefix), func(key []byte, chain *rows.Chain) bool {
			err = d.decode(key, chain.At(noStamp))
			return false
		})
		err = errors.Join(err, scanErr)
	}
	if err == nil && d.bytes() <= keptDictionaryBytes {
		g.dictionaries[sensor] = d
	}
	return d, err
}

// dictionaryExpired reports whether only readings before a time use a dictionary's row.
func dictionaryExpired(row []byte, before int64) bool {
	in := wire.NewReader(row)
	return in.Int() < before
}

// textReader holds the dictionary that a view used last.
type textReader struct {
	table  catalog.TableID
	sensor sensorSlot
	dictionary
}

func (b *batch) Texts(table catalog.TableID, sensor int, device int32, codes []float64, dst []string) ([]string, error) {
	t, last := b.layout.table(table), &b.view.texts
	if id := (sensorSlot{t.columns[sensor], b.slot(device)}); last.sensor != id {
		last.table, last.sensor, last.texts = table, id, last.texts[:0]
	}
	for _, value := range codes {
		code := int64(value)
		if !last.holds(code) {
			if err := b.view.loadDictionary(b.group.sensorPrefix(table, b.Devices()[device], t.sensors[sensor]), code); err != nil {
				return nil, err
			}
		}
		dst = append(dst, last.texts[code-last.first])
	}
	return dst, nil
}

// loadDictionary makes the dictionary that holds a code the last one used.
func (v *View) loadDictionary(prefix []byte, code int64) error {
	last := &v.texts
	last.texts = last.texts[:0]
	err := v.scanChains(dictionaryKey(prefix, code), keyspace.PrefixEnd(prefix), func(key, encoded []byte) (bool, error) {
		var chain rows.Chain
		// A forgotten sensor's dictionaries are empty chains until the next save, and may lie among its new ones.
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return err == nil, err
		}
		return false, last.decode(key, chain.At(noStamp))
	})
	err = cmp.Or(err, v.checkUnexpired(last.table))
	if err == nil && !last.holds(code) {
		return fmt.Errorf("a reading of table %d has the code %d, which stands for no text", last.table, code)
	}
	return err
}
