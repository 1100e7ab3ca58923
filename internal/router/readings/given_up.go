package readings

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// KeepGivenUp keeps as rejected some readings that only a replica's memory has. It is safe to repeat, and changes the list.
func (w *Writer) KeepGivenUp(ctx context.Context, readings []backend.Reading) error {
	for i := range readings {
		backend.Reject(&readings[i], backend.RejectedGivenUp, "")
	}
	stream := w.StreamReadings(backend.WriteOptions{})
	rejections, err := stream.Write(ctx, readings)
	if err != nil {
		return err
	} else if backend.CountRefused(rejections) > 0 {
		return errRefusedInDoubt
	}
	return stream.Finish(ctx)
}

// DeleteGivenUp applies tombstones that a replica has worked out after a snapshot was taken. No other need show their readings.
func (w *Writer) DeleteGivenUp(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, sensors []command.SensorTombstones) error {
	var ticket admission.Ticket
	if err := w.admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return err
	}
	defer ticket.Leave(0)
	slices.SortStableFunc(sensors, byDevice)
	s := readingStream{writer: w, large: true, bulk: true}
	work := deletions{command.Deletion{Table: table, Sensors: sensors, Checked: snapshot.Stamp}, map[keys.Key]bool{}, &s}
	if err := s.log(deadline.WithArrival(ctx, w.scheduler, true), &work, snapshot.Stamp, tombstoneSpan(sensors)); err != nil {
		return err
	} else if len(work.corrected) > 0 {
		return sqlstate.Errorf(sqlstate.Overloaded, "some of these sensors were corrected meanwhile; try again")
	}
	return w.asker.AwaitVisible(deadline.WithArrival(ctx, w.scheduler, true), s.highest)
}
