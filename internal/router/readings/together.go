package readings

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"
	"unique"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A device's readings appear together even if they are several chunks. Each chunk is staged in the
// range, and one more command then applies them all. That says only whether it saved every reading.
// If not, all are written again in the usual way, where the saved ones are repeats.

const (
	// maxStagedBytes bounds what one command applies, and so how long its range does nothing else.
	maxStagedBytes = 1 << 30
	// stagingTries is how often the chunks are sent. They expire only if the clock leaps, or after minutes.
	stagingTries = 3
)

// staging is one attempt to save a device's readings together.
type staging struct {
	command.Staging
	floor topology.Stamp
}

// WriteTogether implements backend.ReadingStream.
func (s *readingStream) WriteTogether(ctx context.Context, batches iter.Seq2[[]backend.Reading, error]) (all []backend.Rejection, err error) {
	// The names of all the batches do not fit in memory.
	defer func(was bool) { s.options.ReturnsRefused = was }(s.options.ReturnsRefused)
	s.options.ReturnsRefused = false
	timely := true
	outcome, err := s.together(ctx, func(st *staging) error {
		for batch, err := range batches {
			if err == nil {
				err = s.admit(deadline.WithArrival(ctx, s.writer.scheduler, true), batch, func(ctx context.Context, snapshot backend.Snapshot) error {
					sorted, rejected, err := s.prepare(ctx, snapshot, batch)
					if err == nil {
						sorted, rejected, err = s.withholdStatuses(ctx, snapshot, sorted, rejected, nil)
					}
					if err == nil {
						sorted, rejected, err = s.withholdBare(ctx, snapshot, sorted, rejected)
					}
					if err != nil {
						return err
					}
					timely = timely && len(rejected) == 0
					return s.stage(ctx, st, snapshot.Stamp, s.appendTerms(snapshot.Catalog), sorted)
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || outcome == command.Done && timely {
		return nil, s.explain(err)
	}
	if outcome == command.Held {
		return s.writeGathered(ctx, batches)
	}
	s.repeats = true
	defer func() { s.repeats = false }()
	for batch, err := range batches {
		if err != nil {
			return nil, s.explain(err)
		}
		rejections, err := s.Write(ctx, batch)
		if err != nil {
			return nil, err
		}
		all = append(all, rejections...)
	}
	return all, nil
}

// writeGathered writes a device's batches as one. It has late readings, and those are checked all at once.
func (s *readingStream) writeGathered(ctx context.Context, batches iter.Seq2[[]backend.Reading, error]) ([]backend.Rejection, error) {
	var all []backend.Reading
	var size staging
	for batch, err := range batches {
		if err == nil {
			err = size.count(batch)
		}
		if err == nil && s.options.Charge != nil {
			err = s.options.Charge(int(size.Weight))
		}
		if err != nil {
			return nil, s.explain(err)
		}
		for _, r := range batch {
			all = append(all, detach(r))
		}
	}
	return s.Write(ctx, all)
}

// detach returns a reading that outlasts its batch's memory.
func detach(r backend.Reading) backend.Reading {
	r.Device, r.Sensor = unique.Make(r.Device).Value(), unique.Make(r.Sensor).Value()
	if r.Detail != nil {
		r.Detail = new(*r.Detail)
		r.Detail.Text, r.Detail.Why = unique.Make(r.Detail.Text).Value(), strings.Clone(r.Detail.Why)
	}
	return r
}

// saveLongDevices saves the readings of each device that must appear together and are several
// chunks. It returns the readings that are left to write, and appends to rejected those that must wait for memory.
func (s *readingStream) saveLongDevices(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) ([]backend.Reading, []rejectedReading, error) {
	if s.repeats {
		return sorted, rejected, nil
	}
	var long [][2]int
	for start, end := 0, 0; start < len(sorted); start = end {
		end = start + deviceLength(sorted[start:])
		if length, _ := asSaved.measure(sorted[start:end]); start+length < end && end-start <= backend.AtomicReadings {
			if err := new(staging).count(sorted[start:end]); err != nil {
				return nil, nil, err
			}
			long = append(long, [2]int{start, end})
		}
	}
	terms := s.appendTerms(snapshot.Catalog)
	for _, device := range slices.Backward(long) {
		outcome, err := s.together(ctx, func(st *staging) error {
			return s.stage(ctx, st, snapshot.Stamp, terms, sorted[device[0]:device[1]])
		})
		switch {
		case lacksMemory(err):
			for _, r := range sorted[device[0]:device[1]] {
				s.options.Deferred.Add(&r)
				rejected = append(rejected, rejectedReading{r, backend.RejectedNoRoom})
			}
		case err != nil:
			return nil, nil, err
		case outcome != command.Done:
			continue
		}
		sorted = slices.Concat(sorted[:device[0]], sorted[device[1]:])
	}
	return sorted, rejected, nil
}

// lacksMemory reports whether a leader has refused a chunk for that reason. It says no more, and other devices need not wait for that one.
func lacksMemory(err error) bool {
	refusal, _ := errors.AsType[*sqlstate.Error](err)
	return refusal != nil && refusal.Code == pgerrcode.OutOfMemory
}

// together reveals what a function stages. It returns how the Reveal ended.
func (s *readingStream) together(ctx context.Context, stageAll func(*staging) error) (command.Status, error) {
	s.large = true
	for range stagingTries {
		var st staging
		binary.LittleEndian.PutUint64(st.ID[:8], s.writer.scheduler.Random())
		binary.LittleEndian.PutUint64(st.ID[8:], s.writer.scheduler.Random())
		if err := stageAll(&st); err != nil || st.Number == 0 {
			return command.Done, err
		}
		outcome, err := s.reveal(deadline.WithArrival(ctx, s.writer.scheduler, true), &st)
		if err != nil || outcome != command.Expired {
			return outcome, err
		}
	}
	return command.Expired, deadline.OutOfTime()
}

// reveal has the staged chunks applied. Only those with a Checked can be Held.
func (s *readingStream) reveal(ctx context.Context, st *staging) (command.Status, error) {
	work := oneCommand{device: st.Device, encoded: st.Encode(nil)}
	err := s.log(ctx, &work, st.floor, keys.Point(st.Device))
	if work.status == command.Overtaken {
		err = errHeld
	}
	return work.status, err
}

// count adds some sorted readings to the attempt's size, and fails if that is too large.
func (st *staging) count(sorted []backend.Reading) error {
	for i := range sorted {
		st.Weight += int64(asSaved.weigh(sorted, i))
	}
	if st.Weight <= maxStagedBytes {
		return nil
	}
	plant, line, name := sorted[0].Device.Names()
	err := sqlstate.Errorf(sqlstate.PastLimit, "the readings of device (%s, %s, %s) must appear together, and their texts and names have more than %d MiB", plant, line, name, maxStagedBytes>>20)
	err.Hint = "Send them in several statements."
	return err
}

// stage has a range keep some sorted readings of one device.
func (s *readingStream) stage(ctx context.Context, st *staging, floor topology.Stamp, terms command.Terms, sorted []backend.Reading) error {
	err := st.count(sorted)
	for len(sorted) > 0 && err == nil {
		length, _ := asSaved.measure(sorted)
		err = s.stageChunk(ctx, st, floor, sorted[0].Device, length, func() []byte { return command.EncodeForStoring(nil, terms, sorted[:length]) })
		sorted = sorted[length:]
	}
	return err
}

// stageChunk saves nothing, so the stream takes no note of it.
func (s *readingStream) stageChunk(ctx context.Context, st *staging, floor topology.Stamp, device keys.Key, readings int, encode func() []byte) error {
	st.Device, st.floor = device, floor
	chunk, work := st.Staging, oneCommand{device: st.Device, readings: readings}
	inTurn(cpu.From(ctx), func() {
		chunk.Write = encode()
		work.encoded = chunk.Encode(nil)
	})
	st.Number++
	j := gather.Write{Commands: &work, Floor: floor, Urgent: true, Interim: true, Large: true, Bulk: s.bulk}
	return s.writer.asker.Write(deadline.WithArrival(ctx, s.writer.scheduler, true), &j, keys.Point(st.Device))
}

// oneCommand is the gather.Commands of a command for one device.
type oneCommand struct {
	device   keys.Key
	encoded  []byte
	readings int
	status   command.Status
}

func (c *oneCommand) First(from keys.Key) keys.Key {
	if from > c.device {
		return keys.Max
	}
	return c.device
}

func (c *oneCommand) Encode(dst []byte, _ keys.Span) ([]byte, keys.Span, int) {
	return append(dst, c.encoded...), keys.Point(c.device), c.readings
}

func (c *oneCommand) Applied(_ keys.Span, result *command.Result, _ topology.Stamp) error {
	c.status = result.Status
	return nil
}
