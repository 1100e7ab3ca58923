package readings

import (
	"context"

	"github.com/jackc/pgerrcode"

	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Adopt logs a step of a restore, above a stamp that was read after it arrived. It is safe to repeat.
func (w *Writer) Adopt(ctx context.Context, floor topology.Stamp, a *command.Adoption) error {
	return w.restore(ctx, floor, adoptions{a}, a.Span(), len(a.Sensors) > 0)
}

// Bar is Adopt for the last steps of a table's restore.
func (w *Writer) Bar(ctx context.Context, floor topology.Stamp, b *command.Barring) error {
	return w.restore(ctx, floor, barrings{b}, b.Span(), true)
}

func (w *Writer) restore(ctx context.Context, floor topology.Stamp, step gather.Commands, span keys.Span, shows bool) error {
	var ticket admission.Ticket
	if err := w.admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return err
	}
	defer ticket.Leave(0)
	s := readingStream{writer: w, large: true, bulk: true}
	if err := s.log(deadline.WithArrival(ctx, w.scheduler, true), step, floor, span); err != nil || !shows {
		return err
	}
	return w.asker.AwaitVisible(deadline.WithArrival(ctx, w.scheduler, true), s.highest)
}

// adoptions is the commands of one Adopt.
type adoptions struct{ whole *command.Adoption }

func (a adoptions) First(from keys.Key) keys.Key {
	return a.whole.Within(keys.Span{Start: from, End: keys.Max}).Span().Start
}

func (a adoptions) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	part := a.whole.Within(within)
	return part.Encode(dst), within, len(part.Entries) + len(part.Sensors)
}

func (adoptions) Applied(span keys.Span, result *command.Result, _ topology.Stamp) error {
	switch result.Status {
	case command.Done:
		return nil
	case command.Conflicted:
		return sqlstate.Errorf(pgerrcode.ObjectInUse, "something else has written to the table in %s, or has dropped it", span)
	case command.Held:
		return sqlstate.Errorf(sqlstate.Overloaded, "the history of %s is still being migrated from an earlier release", span)
	default:
		return sqlstate.Errorf(sqlstate.Overloaded, "a step of the restore has reached %s too late", span)
	}
}

// barrings is the commands of one Bar.
type barrings struct{ whole *command.Barring }

func (b barrings) First(from keys.Key) keys.Key {
	return b.whole.Within(keys.Span{Start: from, End: keys.Max}).Span().Start
}

func (b barrings) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	part := b.whole.Within(within)
	return part.Encode(dst), within, len(part.Sensors)
}

func (barrings) Applied(span keys.Span, result *command.Result, stamp topology.Stamp) error {
	return adoptions{}.Applied(span, result, stamp)
}
