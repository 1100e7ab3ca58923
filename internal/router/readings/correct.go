package readings

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// maxDeviceTombstones bounds the separate runs of readings that one statement deletes from a
	// device. They go in one command, and every later read of their times steps around them.
	maxDeviceTombstones = 100_000
	// locateWindows is about how many windows one read turns into tombstones.
	locateWindows = 100_000
	// tombstoneBytes is what a tombstone counts toward commandBytes.
	tombstoneBytes = 24
)

// DeleteReadings removes readings, as backend.Corrector describes.
func (w *Writer) DeleteReadings(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, doomed []backend.Deletion, by backend.Author) error {
	var ticket admission.Ticket
	if err := w.admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return err
	}
	defer ticket.Leave(0)
	s := readingStream{writer: w, options: backend.WriteOptions{By: by}, tables: []catalog.TableID{table}}
	err, corrected := errFlattened, map[keys.Key]bool{}
	for tries, looks := 0, 0; tries < maxHeldRounds && looks < maxLooks && (errors.Is(err, errFlattened) || errors.Is(err, errLookRanOut)); tries++ {
		if err = s.delete(ctx, snapshot, table, doomed, corrected); errors.Is(err, errLookRanOut) {
			looks++
		}
	}
	switch err = s.blameClaims(err); {
	case err != nil && (s.highest != 0 || s.doubtful):
		return ask.Unknown("the readings of only some devices are known to be deleted; running the statement again is safe", err)
	case err != nil || s.highest == 0:
		return err
	}
	if err := w.asker.AwaitVisible(deadline.WithArrival(ctx, w.scheduler, s.large), s.highest); err != nil {
		return ask.Unknown("the readings are deleted, but that is not known to be visible", err)
	}
	if err := s.confirm(); err != nil {
		return ask.Unknown("the readings are deleted, but a copy of their table or a roll-up may still have them", err)
	}
	switch {
	case len(corrected) == 0:
		return nil
	case s.doubtful:
		// An unseen copy of the command may have come first, so the caller could not count what a new attempt leaves.
		return errors.Unwrap(backend.CorrectedError{})
	}
	return backend.CorrectedError{Devices: corrected}
}

// errFlattened means that tombstones were worked out for layers that have been merged since.
var errFlattened error = sqlstate.Errorf(sqlstate.Overloaded, "the history of these sensors is being rearranged; try again")

// delete makes one attempt, and adds to corrected the devices that it leaves alone.
func (s *readingStream) delete(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, doomed []backend.Deletion, corrected map[keys.Key]bool) error {
	w := s.writer
	// By then most replicas have seen the flattening that the last try met.
	if s.highest != 0 {
		if err := w.asker.AwaitVisible(ctx, s.highest); err != nil {
			return err
		}
	}
	work, all := deletions{command.Deletion{Table: table, Checked: snapshot.Stamp}, corrected, s}, 0
	for _, e := range doomed {
		all += len(e.Windows)
	}
	large := all > largeReadings
	var err error
	if work.Sensors, err = w.locateInParts(ctx, snapshot, table, doomed, large); len(work.Sensors) == 0 {
		return err
	}
	slices.SortStableFunc(work.Sensors, byDevice)
	if err := work.checkSize(); err != nil {
		return err
	}
	if err := s.checkLocks(); err != nil {
		return err
	}
	for _, sensor := range work.Sensors {
		for _, t := range sensor.Tombstones {
			s.oldest.note(table, t.FirstDeleted())
		}
	}
	s.large, s.bulk = large, large
	ctx = deadline.WithArrival(ctx, w.scheduler, large)
	if err := s.lookAtSender(ctx); err != nil {
		return err
	}
	return s.log(ctx, &work, snapshot.Stamp, tombstoneSpan(work.Sensors))
}

// locateInParts is locate for any number of windows.
func (w *Writer) locateInParts(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, doomed []backend.Deletion, large bool) (all []command.SensorTombstones, _ error) {
	for len(doomed) > 0 {
		count, windows := 0, 0
		for ; count < len(doomed) && windows < locateWindows; count++ {
			windows += len(doomed[count].Windows)
		}
		found, err := w.locate(deadline.WithArrival(ctx, w.scheduler, large), snapshot, table, doomed[:count], true)
		if all, doomed = append(all, found...), doomed[count:]; err == nil {
			err = checkListed(all)
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// locate has replicas work out the tombstones that remove what a snapshot shows in some windows. Those that are to be applied
// come with their readings, if the range logs those. The request says so by its Checked.
func (w *Writer) locate(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, doomed []backend.Deletion, toApply bool) (found []command.SensorTombstones, _ error) {
	request, listed := command.Deletion{Table: table, Sensors: make([]command.SensorTombstones, len(doomed))}, 0
	if toApply {
		request.Checked = snapshot.Stamp
	}
	for i, e := range doomed {
		request.Sensors[i] = command.SensorTombstones{Device: e.Device, Sensor: e.Sensor}
		for _, window := range e.Windows {
			request.Sensors[i].Tombstones = append(request.Sensors[i].Tombstones, scan.Tombstone{Window: window})
		}
	}
	span := tombstoneSpan(request.Sensors)
	asked := protocol.Query{
		Task: protocol.TaskLocate, Stamp: snapshot.Stamp, Heavy: true,
		Extent: span, Args: request.Encode(wire.AppendInt(nil, snapshot.Cutoff(table))),
	}
	spans := w.spansHolding(len(doomed), func(i int) keys.Key { return doomed[i].Device })
	_, err := w.asker.Gather(ctx, &asked, spans, func(served protocol.Part) error {
		in := wire.NewReader(served.Result)
		for in.Len() > 0 {
			found = append(found, command.ReadSensorTombstones(&in))
			if listed += listedBytes(&found[len(found)-1]); listed > scan.MaxListedBytes {
				return scan.ErrTooMuchToList()
			}
		}
		return in.Err()
	})
	return found, cmp.Or(err, checkListed(found))
}

func listedBytes(s *command.SensorTombstones) (bytes int) {
	for i := range s.Tombstones {
		bytes += len(s.Tombstones[i].Readings)
	}
	return bytes
}

// checkListed takes some sensors of which each device's are together.
func checkListed(sensors []command.SensorTombstones) error {
	all, ofDevice := 0, 0
	for i := range sensors {
		if i > 0 && sensors[i].Device != sensors[i-1].Device {
			ofDevice = 0
		}
		bytes := listedBytes(&sensors[i])
		if all, ofDevice = all+bytes, ofDevice+bytes; all > scan.MaxListedBytes || ofDevice > scan.MaxDeviceListedBytes {
			return scan.ErrTooMuchToList()
		}
	}
	return nil
}

// Locate is a replica's part in DeleteReadings. It appends the tombstones of those sensors of a
// request that the views hold.
func Locate(args []byte, views []scan.View, out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	cutoff, encoded := in.Int(), in.Take(in.Len())
	if _, err := command.KindOf(encoded); err != nil {
		return nil, err
	}
	request, err := command.DecodeDeletion(encoded)
	scan.Narrow(views, scan.TableScope{Table: request.Table, Cutoff: cutoff})
	listed := 0
	visit := func(batch scan.Batch) (err error) {
		plant, line := batch.Line()
		for device, name := range batch.Devices() {
			key := keys.Device(plant, line, name)
			for _, s := range tombstonesIn(request.Sensors, keys.Point(key)) {
				sensor, exists := slices.BinarySearch(batch.Sensors(request.Table), s.Sensor)
				if !exists || len(s.Tombstones) == 0 {
					continue
				}
				windows := make([]scan.Window, len(s.Tombstones))
				for i, t := range s.Tombstones {
					windows[i] = t.Window
				}
				if s.Tombstones, err = batch.Tombstones(request.Table, sensor, int32(device), windows, cutoff); err != nil {
					return err
				}
				if lister, lists := batch.(scan.ListingBatch); lists && request.Checked != 0 {
					if err := lister.ListReadings(request.Table, sensor, int32(device), s.Tombstones, cutoff); err != nil {
						return err
					}
					if listed += listedBytes(&s); listed > scan.MaxListedBytes {
						return scan.ErrTooMuchToList()
					}
				}
				out = s.Append(out)
			}
		}
		return nil
	}
	for i := 0; i < len(views) && err == nil; i++ {
		err = views[i].Batches(visit)
	}
	return out, err
}

// LastCorrections asks every range, as backend.Corrector describes.
func (w *Writer) LastCorrections(ctx context.Context, stamp topology.Stamp) (map[catalog.TableID]topology.Stamp, error) {
	last, fleet := map[catalog.TableID]topology.Stamp{}, keys.Prefix()
	asked := protocol.Query{Task: protocol.TaskLastCorrections, Stamp: stamp, Heavy: true, Extent: fleet}
	_, err := w.asker.Gather(ctx, &asked, []keys.Span{fleet}, func(served protocol.Part) error {
		in := wire.NewReader(served.Result)
		for in.Len() > 0 {
			table := catalog.TableID(in.Uint())
			last[table] = max(last[table], min(topology.Stamp(in.Uint()), stamp))
		}
		return in.Err()
	})
	return last, err
}

// FindLastCorrections is a replica's part in LastCorrections.
func FindLastCorrections(views []scan.View, out []byte) (_ []byte, err error) {
	last := map[catalog.TableID]topology.Stamp{}
	scan.Narrow(views, scan.TableScope{})
	for i := 0; i < len(views) && err == nil; i++ {
		err = views[i].Batches(func(batch scan.Batch) error { return batch.LastCorrections(last) })
	}
	for table, stamp := range last {
		out = wire.AppendUint(wire.AppendUint(out, table), stamp)
	}
	return out, err
}

func byDevice(a, b command.SensorTombstones) int { return cmp.Compare(a.Device, b.Device) }

func tombstoneSpan(sorted []command.SensorTombstones) keys.Span {
	return keys.Span{Start: sorted[0].Device, End: sorted[len(sorted)-1].Device.Next()}
}

func tombstonesIn(sorted []command.SensorTombstones, span keys.Span) []command.SensorTombstones {
	position := func(key keys.Key) int {
		return sort.Search(len(sorted), func(i int) bool { return sorted[i].Device >= key })
	}
	return sorted[position(span.Start):position(span.End)]
}

// deletions is the commands of one DeleteReadings. A device's tombstones all go in one.
type deletions struct {
	command.Deletion
	corrected map[keys.Key]bool
	stream    *readingStream
}

func sensorBytes(s *command.SensorTombstones) int {
	return len(s.Device) + len(s.Sensor) + tombstoneBytes*len(s.Tombstones)
}

func (d *deletions) checkSize() error {
	size := 0
	for i := range d.Sensors {
		s := &d.Sensors[i]
		if i > 0 && s.Device != d.Sensors[i-1].Device {
			size = 0
		}
		size += sensorBytes(s)
		if size > maxDeviceTombstones*tombstoneBytes {
			err := sqlstate.Errorf(sqlstate.PastLimit, "one statement can delete about %d separate runs of readings from a device, and %s has more; nothing was deleted",
				maxDeviceTombstones, s.Device)
			err.Hint = "Delete fewer sensors or a shorter time in each statement."
			return err
		}
	}
	return nil
}

func (d *deletions) First(from keys.Key) keys.Key {
	if rest := tombstonesIn(d.Sensors, keys.Span{Start: from, End: keys.Max}); len(rest) > 0 {
		return rest[0].Device
	}
	return keys.Max
}

func (d *deletions) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	part := command.Deletion{Table: d.Table, Sensors: tombstonesIn(d.Sensors, within), Checked: d.Checked, Guard: d.stream.whileWanted()}
	for i, size := 0, 0; i < len(part.Sensors); i++ {
		if size >= commandBytes/4 && part.Sensors[i].Device != part.Sensors[i-1].Device {
			part.Sensors = part.Sensors[:i]
			break
		}
		size += sensorBytes(&part.Sensors[i]) + listedBytes(&part.Sensors[i])
	}
	return part.Encode(dst), tombstoneSpan(part.Sensors), len(part.Sensors)
}

func (d *deletions) Applied(covered keys.Span, result *command.Result, stamp topology.Stamp) error {
	switch result.Status {
	case command.Conflicted:
		return errFlattened
	case command.Expired:
		return d.stream.whyExpired(stamp)
	default:
	}
	_ = d.stream.lookAt(stamp) // If it has been given up, the guard stops its further commands.
	sent := tombstonesIn(d.Sensors, covered)
	for _, position := range result.Held {
		d.corrected[sent[position].Device] = true
	}
	return nil
}
