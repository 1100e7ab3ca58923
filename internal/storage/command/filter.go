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

// Offer is a run of one sensor's readings in a command. It is valid only during a SensorTest.
type Offer struct {
	Device []byte
	Table  catalog.TableID
	Sensor string
	Times  []int64
	// Backfill says that the times were found vacant.
	Backfill bool
}

// SensorTest says whether the readings of a sensor stay in a command.
type SensorTest func(Offer) bool

// Filter returns an Append, a Write or a Reject without the readings of the sensors that fail a test, and
// the positions that those had. The command that is left is nil if it would have no readings.
func Filter(command []byte, keep SensorTest) (left []byte, removed []int, err error) {
	var envelope Envelope
	if kind, _ := KindOf(command); kind == Reject {
		_, err = DecodeRejection(command, &envelope)
	} else {
		err = envelope.Reset(command)
	}
	if err != nil {
		return nil, nil, err
	}
	var runs Runs
	if len(envelope.Late) > 0 {
		for runs.Reset(envelope.Late); runs.Next(); {
			if named := runs.Sensors[runs.Sensor]; !keep(Offer{runs.Device, named.Table, string(named.Name), runs.Times, true}) {
				return nil, nil, ErrIndivisible
			}
		}
	}
	if len(envelope.Append) == 0 {
		return command, nil, runs.Err()
	}
	var kept []backend.Reading
	var device keys.Key
	var names []string
	runs.Reset(envelope.Append)
	for runs.Next() {
		table := runs.Sensors[runs.Sensor].Table
		for _, named := range runs.Sensors[len(names):] {
			names = append(names, string(named.Name))
		}
		if string(device) != string(runs.Device) {
			device = keys.Key(runs.Device)
		}
		wanted := keep(Offer{runs.Device, table, names[runs.Sensor], runs.Times, envelope.Checked > Unchecked})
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
	case envelope.Checked > Unchecked:
		return nil, nil, ErrIndivisible
	case len(kept) > 0:
		left = envelope.encodeReadings(slices.Clone(command[:len(command)-len(envelope.Append)]), kept)
	}
	return left, removed, runs.Err()
}

// Failing returns the positions of an Append's or a Write's readings that fail a test. As in a Result, the late ones come first.
func Failing(command []byte, keep SensorTest) (positions []int, _ error) {
	var envelope Envelope
	if err := envelope.Reset(command); err != nil {
		return nil, err
	}
	var runs Runs
	position := 0
	for part, encoded := range [...][]byte{envelope.Late, envelope.Append} {
		if len(encoded) == 0 {
			continue
		}
		for runs.Reset(encoded); runs.Next(); position += len(runs.Times) {
			named := runs.Sensors[runs.Sensor]
			if !keep(Offer{runs.Device, named.Table, string(named.Name), runs.Times, part == 0 || envelope.Checked > Unchecked}) {
				for i := range runs.Times {
					positions = append(positions, position+i)
				}
			}
		}
		if err := runs.Err(); err != nil {
			return nil, err
		}
	}
	return positions, nil
}

// FilterStage is Filter for a Stage. One is always left, and it says itself which sensors it lacks.
func FilterStage(command []byte, keep SensorTest) ([]byte, error) {
	staging, err := DecodeStaging(command)
	if err != nil {
		return nil, err
	}
	left, removed, err := Filter(staging.Write, func(o Offer) bool {
		kept := keep(o)
		if !kept {
			staging.Refused = append(staging.Refused, StagedSensor{o.Table, o.Sensor})
		}
		return kept
	})
	if err != nil || len(removed) == 0 {
		return command, err
	}
	if left == nil {
		left = EncodeWrite(nil, Terms{}, nil)
	}
	staging.Write = left
	return staging.Encode(nil), nil
}

// Unfilter makes the result of a command that Filter left stand for the whole.
func (r *Result) Unfilter(removed []int) {
	for _, positions := range [...][]int{r.Skipped, r.Held} {
		before := 0
		for i, position := range positions {
			for before < len(removed) && removed[before] <= position+before {
				before++
			}
			positions[i] += before
		}
	}
	r.Refused = removed
}
