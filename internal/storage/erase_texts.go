package storage

import (
	"math"
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/values/topology"
)

// A deleted text is emptied in its dictionary, so that the others keep their codes. That takes two commands, since a write may
// use a code of the newest dictionary again at any moment. After a Withdraw, a code's readings can only become fewer.
//
// Invariant: a view that may show a reading whose text has been emptied fails checkUnexpired.

// applyRedaction carries out a Withdraw or a Redact.
func (a *appender) applyRedaction(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	c, err := command.DecodeRedaction(encoded)
	switch {
	case err != nil:
		return command.Result{}, err
	case slices.ContainsFunc(c.Sensors, func(s command.UnusedTexts) bool { return !a.r.span.Contains(s.Device) }):
		return status(command.OutOfSpan), nil
	case !slices.Contains(a.r.tables, c.Table):
		return status(command.Done), nil
	}
	defer a.end()
	if c.Kind == command.Redact {
		a.r.noteOmitted(c.Omission, stamp)
		a.r.noteFreedRows(freeing{c.Table, allTimes, c.Deleted})
	}
	for _, named := range c.Sensors {
		if _, found := a.enter([]byte(named.Device)); !found {
			continue
		}
		prefix := slices.Clip(a.group.SensorPrefix(c.Table, a.group.Current().Names[a.device], named.Sensor))
		d, err := a.r.findDictionary(prefix, named.Highest)
		switch {
		case err != nil || !d.Holds(named.Highest):
		case c.Kind == command.Withdraw && d.Withdrawn == 0:
			err = a.withdraw(correctedSensor{table: c.Table, name: named.Sensor}, prefix, d, stamp)
		case c.Kind == command.Redact && d.Withdrawn == named.Withdrawn:
			err = a.eraseTexts(prefix, named.Codes)
		}
		if err != nil {
			return command.Result{}, err
		}
	}
	return status(command.Done), nil
}

func (a *appender) withdraw(s correctedSensor, prefix []byte, d *group.Dictionary, stamp topology.Stamp) error {
	newest, err := a.r.findDictionary(prefix, math.MaxInt64)
	if err != nil {
		return err
	}
	if d.First == newest.First {
		if d.LastUse = a.newestIn(s, 0); d.LastUse == math.MinInt64 {
			return nil
		}
		next := d.Next()
		a.r.setHidden(a.group, group.DictionaryKey(prefix, next.First), next.Encode())
		a.group.DictionariesOf(a.findLayer(s, 0)).Keep(a.group.Current().Slots[a.device], &next)
	}
	d.Withdrawn = stamp
	a.r.setHidden(a.group, group.DictionaryKey(prefix, d.First), d.Encode())
	return nil
}

func (a *appender) eraseTexts(prefix []byte, codes []int64) error {
	for len(codes) > 0 {
		d, err := a.r.findDictionary(prefix, codes[0])
		if err != nil {
			return err
		}
		if !d.Holds(codes[0]) {
			codes = codes[1:]
			continue
		}
		before := d.Bytes()
		for ; len(codes) > 0 && d.Holds(codes[0]); codes = codes[1:] {
			d.Texts[codes[0]-d.First] = ""
		}
		key := group.DictionaryKey(prefix, d.First)
		a.r.noteFreedBytes(key, before-d.Bytes())
		a.r.setHidden(a.group, key, d.Encode())
	}
	return nil
}
