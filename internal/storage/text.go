package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/system/simd"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A text reading is stored as a number, its code, so it has all the properties of any other.
// A sensor's codes count up from 0, and its dictionaries say what they stand for. Only the newest
// dictionary takes more texts, and only its codes are given out again. So a repeat costs no bits,
// a few states cost a few, and a dictionary expires with the readings that use it.

// encodeTexts turns some values of the current run, which are positions in the command's
// texts, into the sensor's codes.
func (a *appender) encodeTexts(sensor group.Sensor, times []int64, values []float64) error {
	if len(times) == 0 {
		return nil
	}
	for _, value := range values {
		if _, ok := a.envelope.Text(value); !ok {
			return wire.ErrMalformed
		}
	}
	kept := a.group.DictionariesOf(sensor.Column)
	d, changed := kept.At(sensor.Slot), false
	if d == nil {
		var err error
		if d, err = a.loadDictionary(sensor); err != nil {
			return err
		}
	}
	for i := range values {
		text, _ := a.envelope.Text(values[i])
		var known bool
		if values[i], known = d.Code(text); known {
			continue
		}
		if d = kept.Own(d); d.Full() {
			d.LastUse = max(sensor.Column.Newest(sensor.Slot), slices.Max(times[:i+1]))
			a.saveDictionary(d)
			*d = d.Next()
		}
		values[i], d.Texts, changed = float64(d.First+int64(len(d.Texts))), append(d.Texts, string(text)), true
	}
	if changed {
		a.saveDictionary(d)
	}
	kept.Keep(sensor.Slot, d)
	return a.r.store.Err()
}

// runPrefix returns what the keys of the current run's hidden rows in a table share.
func (a *appender) runPrefix(table catalog.TableID) []byte {
	return a.group.SensorPrefix(table, a.group.Current().Names[a.device], string(a.runs.Sensors[a.runs.Sensor].Name))
}

func (a *appender) runTable() catalog.TableID { return a.runs.Sensors[a.runs.Sensor].Table }

func (a *appender) saveDictionary(d *group.Dictionary) {
	a.r.setHidden(a.group, group.DictionaryKey(a.runPrefix(a.runTable()), d.First), d.Encode())
}

// appendKnownText is series.Column.TryAppend for a single text that the sensor's dictionary at hand already has.
func (a *appender) appendKnownText(open *group.OpenColumn, slot series.Slot, time int64, value float64, stamp topology.Stamp) bool {
	text, valid := a.envelope.Text(value)
	code, known := open.Texts.At(slot).Code(text)
	return valid && known && open.TryAppendOne(slot, time, code, stamp)
}

// loadDictionary returns the newest of the current run's sensor.
func (a *appender) loadDictionary(sensor group.Sensor) (*group.Dictionary, error) {
	if !sensor.Column.Has(sensor.Slot, math.MinInt64) {
		return &group.Dictionary{LastUse: math.MaxInt64}, nil
	}
	return a.r.findDictionary(a.runPrefix(a.runTable()), math.MaxInt64)
}

// findDictionary gives the applier the last of a sensor's that starts at or below a code, or an empty one.
func (r *Range) findDictionary(prefix []byte, code int64) (d *group.Dictionary, err error) {
	d = &group.Dictionary{LastUse: math.MaxInt64}
	scanErr := r.scanHidden(group.DictionaryKey(prefix, code), keyspace.PrefixEnd(prefix), func(key []byte, chain *rows.Chain) bool {
		err = d.Decode(key, chain.At(noStamp))
		return false
	})
	return d, errors.Join(err, scanErr)
}

// A view remembers up to so many bytes of the dictionaries of the sensor that it is reading.
const loadedDictionaryBytes = 512 << 10

// stringBytes is what a string takes beside its text.
const stringBytes = 16

// textReader holds the dictionary that a view used last.
type textReader struct {
	sensor     group.Sensor
	dictionary *group.Dictionary
	// loaded has others of the same sensor, in order, since corrected readings hop between them.
	loaded []*group.Dictionary
	bytes  int
}

// turnTo makes the dictionary that holds a code the current one.
func (r *textReader) turnTo(code int64, load func() (*group.Dictionary, error)) error {
	next := sort.Search(len(r.loaded), func(i int) bool { return r.loaded[i].First > code })
	if next > 0 && r.loaded[next-1].Holds(code) {
		r.dictionary = r.loaded[next-1]
		return nil
	}
	d, err := load()
	if err != nil {
		return err
	}
	r.dictionary = d
	if r.bytes += d.Bytes() + len(d.Texts)*stringBytes; r.bytes > loadedDictionaryBytes {
		r.loaded, r.bytes = nil, 0
	} else {
		r.loaded = slices.Insert(r.loaded, next, d)
	}
	return nil
}

func (b *batch) Texts(table catalog.TableID, sensor int, device int32, codes []float64, dst []string) (_ []string, err error) {
	v, t := b.view, b.layout.Table(table)
	last, kept, all := &v.texts, &v.store.lines, &v.store.caches.Indexes
	if id := (group.Sensor{Column: t.Columns[sensor], Slot: b.slot(device)}); last.sensor != id {
		*last = textReader{sensor: id, dictionary: kept.Dictionary(id, all)}
	}
	dst = slices.Grow(dst, len(codes))
	for len(codes) > 0 {
		code, d := int64(codes[0]), last.dictionary
		if d == nil || !d.Holds(code) {
			err = last.turnTo(code, func() (*group.Dictionary, error) {
				return v.loadDictionary(table, b.group.SensorPrefix(table, b.Devices()[device], t.Sensors[sensor]), code)
			})
			if err != nil {
				return nil, err
			}
			d = last.dictionary
			kept.KeepDictionary(last.sensor, d, all)
		}
		// A state is mostly the same as the last.
		run := dst[len(dst):][:simd.RunLength(codes)]
		if run[0] = d.Texts[code-d.First]; run[0] == "" {
			// A later view may have loaded the dictionary after a Redact.
			if err := v.checkUnexpired(table); err != nil {
				return nil, err
			}
		}
		for filled := 1; filled < len(run); {
			filled += copy(run[filled:], run[:filled])
		}
		dst, codes = dst[:len(dst)+len(run)], codes[len(run):]
	}
	return dst, nil
}

// loadDictionary returns the one that holds a code.
func (v *View) loadDictionary(table catalog.TableID, prefix []byte, code int64) (*group.Dictionary, error) {
	d := new(group.Dictionary)
	err := v.scanChains(group.DictionaryKey(prefix, code), keyspace.PrefixEnd(prefix), func(key, encoded []byte) (bool, error) {
		var chain rows.Chain
		// A forgotten sensor's dictionaries are empty chains until the next save, and may lie among its new ones.
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return err == nil, err
		}
		return false, d.Decode(key, chain.At(noStamp))
	})
	err = cmp.Or(err, v.checkUnexpired(table))
	if err == nil && !d.Holds(code) {
		return nil, fmt.Errorf("a reading of table %d has the code %d, which stands for no text", table, code)
	}
	return d, err
}
