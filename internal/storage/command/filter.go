package command

import (
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// ErrIndivisible means that a backfill has readings which Filter would take out.
var ErrIndivisible = errors.New("a backfill cannot be filtered")

// Filter returns an Append or a Write without the readings of the sensors that fail a test, and the
// positions that those had. The command that is left is nil if it would have no readings.
func Filter(command []byte, keep func(device []byte, table catalog.TableID, sensor string) bool) (left []byte, removed []int, _ error) {
	var envelope Envelope
	if err := envelope.Reset(command); err != nil {
		return nil, nil, err
	}
	if len(envelope.Append) == 0 {
		return command, nil, nil
	}
	var runs Runs
	var kept []backend.Reading
	var device keys.Key
	var names []string
	runs.Reset(envelope.Append)
	for runs.Next() {
		table := runs.Sensors[runs.Sensor].Table
		if runs.Sensor == len(names) {
			names = append(names, string(runs.Sensors[runs.Sensor].Name))
		}
		if string(device) != string(runs.Device) {
			device = keys.Key(runs.Device)
		}
		wanted := keep(runs.Device, table, names[runs.Sensor])
		for i, time := range runs.Times {
			if wanted {
				kept = append(kept, backend.Reading{Device: device, Table: table, Sensor: names[runs.Sensor], Time: time, Value: runs.Values[i]})
			} else {
				removed = append(removed, len(kept)+len(removed))
			}
		}
	}
	switch {
	case len(removed) == 0:
		left = command
	case envelope.Checked != 0:
		return nil, nil, ErrIndivisible
	case len(kept) > 0:
		left = EncodeReadings(slices.Clone(command[:len(command)-len(envelope.Append)]), kept)
	}
	return left, removed, runs.Err()
}

// Unfilter makes the result of a command that Filter left stand for the whole.
func (r *Result) Unfilter(removed []int) {
	before := 0
	for i, position := range r.Skipped {
		for before < len(removed) && removed[before] <= position+before {
			before++
		}
		r.Skipped[i] += before
	}
	r.Refused = removed
}
