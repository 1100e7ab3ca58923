package storage

import (
	"encoding/binary"
	"errors"
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Staged reports whether the range has ever kept a Stage. Any goroutine may call it.
func (r *Range) Staged() bool {
	return slices.Contains(r.published.Load().tables, keyspace.StagedTable)
}

// ExpireStages hands propose a command that does nothing, if the disk has a Stage that expired before a stamp. A range
// forgets no stamp after its last write, so an idle one would keep that for ever. Any goroutine may call it.
func (r *Range) ExpireStages(through topology.Stamp, propose func(command []byte) error) error {
	expired, seen := false, map[keyspace.Shelf]bool{}
	p := diskPin(r.span)
	if err := r.store.pins.add(p, r); err != nil {
		return err
	}
	var err error
	for _, e := range r.published.Load().groups {
		if seen[e.Shelf] || err != nil {
			continue
		}
		seen[e.Shelf] = true
		from, end := keyspace.Bounds(keyspace.RowPrefix(e.Shelf, keyspace.StagedTable), r.span)
		err = r.store.db.Each(from, end, func(_, encoded []byte) error {
			var chain rows.Chain
			err := chain.Decode(encoded)
			expired = expired || chain.Prune(through)
			return err
		})
	}
	r.store.pins.remove(p)
	if err != nil {
		return r.store.db.ReadFailed(err)
	}
	if !expired {
		return nil
	}
	return propose((&command.Reclamation{Table: keyspace.StagedTable}).Encode(nil))
}

// stager applies one Stage or Reveal.
type stager struct {
	command.Staging
	r     *Range
	stamp topology.Stamp
	// refused holds the sensors that some Stage lacks. Their later readings would make the missing ones late.
	refused map[command.StagedSensor]bool
}

func (r *Range) applyStaging(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	staging, err := command.DecodeStaging(encoded)
	s := stager{staging, r, stamp, map[command.StagedSensor]bool{}}
	switch {
	case err != nil:
		return command.Result{}, err
	case !group.IsDevice(s.Device):
		return command.Result{}, wire.ErrMalformed
	case !r.span.Contains(s.Device):
		return status(command.OutOfSpan), nil
	case len(s.Write) == 0:
		return s.reveal()
	}
	s.set(s.Number, encoded)
	return status(command.Done), nil
}

// reveal applies all the request's Writes, or none if one is missing.
func (s *stager) reveal() (command.Result, error) {
	if earlier, err := s.get(s.Number); err != nil {
		return command.Result{}, err
	} else if earlier != nil {
		return command.DecodeResult(earlier)
	}
	a, held := s.r.appender, command.Done
	a.revealing = true
	defer func() {
		a.revealing = false
		a.end()
	}()
	for number := range s.Number {
		row, err := s.get(number)
		if err != nil || row == nil {
			return status(command.Expired), err
		}
		staged, err := command.DecodeStaging(row)
		if err != nil {
			return command.Result{}, err
		}
		for _, sensor := range staged.Refused {
			s.refused[sensor] = true
		}
		if held == command.Done {
			if held, err = s.findHeld(staged.Write); err != nil {
				return command.Result{}, err
			}
		}
	}
	outcome := status(held)
	for number, whole := 0, true; number < s.Number; number++ {
		if held == command.Done {
			var err error
			if whole, err = s.apply(number, whole); err != nil {
				return outcome, err
			} else if !whole {
				outcome.Status = command.Unfinished
			}
		}
		s.set(number, nil)
	}
	s.set(s.Number, outcome.Encode())
	return outcome, a.noteMet(s.stamp)
}

// findHeld returns Done unless a staged Write holds its device back.
func (s *stager) findHeld(write []byte) (command.Status, error) {
	a := s.r.appender
	if inSpan, err := a.begin(write); err != nil || !inSpan {
		return command.Done, err
	}
	defer a.end()
	switch err := a.findHeld(s.stamp); {
	case err != nil || len(a.held) == 0:
		return command.Done, err
	case a.overtaken:
		return command.Overtaken, nil
	}
	return command.Held, nil
}

// apply reports whether one Stage has added all the readings that were sent with it.
func (s *stager) apply(number int, afterWhole bool) (whole bool, _ error) {
	row, err := s.get(number)
	if err != nil {
		return false, err
	}
	staged, err := command.DecodeStaging(row)
	if err != nil || staged.Continues && !afterWhole {
		return false, err
	}
	write, removed := staged.Write, []int(nil)
	if len(s.refused) > 0 {
		write, removed, err = command.Filter(write, func(o command.Offer) bool {
			return !s.refused[command.StagedSensor{Table: o.Table, Name: o.Sensor}]
		})
	}
	if errors.Is(err, command.ErrIndivisible) {
		return false, nil
	} else if err != nil || write == nil {
		return false, err
	}
	a := s.r.appender
	if inSpan, err := a.begin(write); err != nil || !inSpan {
		return false, err
	}
	defer a.end()
	result, err := a.add(s.stamp)
	return len(staged.Refused)+len(removed) == 0 && len(result.Skipped) == 0, err
}

func (s *stager) key(g *group.Group, number int) []byte {
	return keyspace.RowID{Table: keyspace.StagedTable, Device: s.Device, Key: string(binary.BigEndian.AppendUint32(s.ID[:], uint32(number)))}.DiskKey(g.Shelf)
}

// get returns one of the request's rows, or nil.
func (s *stager) get(number int) ([]byte, error) {
	g := s.r.groups.Holding(s.Device)
	if g == nil {
		return nil, nil
	}
	return s.r.getHiddenAt(s.key(g, number), s.stamp)
}

// set replaces one of the request's rows. An empty row deletes it.
func (s *stager) set(number int, row []byte) {
	a := s.r.appender
	defer a.end()
	if a.seek([]byte(s.Device)) && s.r.noteTable(keyspace.StagedTable) {
		s.r.setHiddenUntil(a.group, s.key(a.group, number), row, s.stamp+command.StageLifetime)
	}
}
