package storage

import (
	"errors"
	"testing"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// pausedOutput lets something happen once its writer has read the first readings.
type pausedOutput struct {
	Output
	meanwhile func()
}

func (o pausedOutput) NewDraft() (*segment.Draft, error) {
	o.meanwhile()
	return o.Output.NewDraft()
}

func TestASealThatAnotherOvertakesReportsNoDifference(t *testing.T) {
	for _, splits := range []bool{false, true} {
		w := startWorld(t, 1, true)
		deposed, voter := w.nodes[0].ranges[0], w.nodes[1].ranges[0]
		readings := steady(deviceA, epoch, 75)
		readings[73].Sensor, readings[74].Sensor = "t", "t"
		w.correct(sensorA, command.EncodeReadings(nil, readings))
		w.stamp++
		w.proposeSealing(&command.Sealing{Kind: command.Cut, Span: deposed.span})
		terms := must(deposed.SealTerms(deposed.store.Expired))
		vote := must(voter.DigestUnsealed(t.Context(), terms))
		_, own, err := deposed.WriteUnsealed(t.Context(), terms, 0, pausedOutput{w.output(), func() {
			if span, bound := voter.span, keys.Prefix("z").Start; splits {
				w.propose(entry{key: span.Start, parts: []statemachine.Part{{ID: 1, Span: keys.Span{Start: span.Start, End: bound}}, {ID: 2, Span: keys.Span{Start: bound, End: span.End}}}})
			}
			w.tend(w.nodes[1].ranges[0])
		}})
		if !errors.Is(err, ErrCutAgain) && !errors.Is(err, ErrRetired) {
			t.Errorf("the range split: %t, and its old leader finds %d readings of %d, with the error %v", splits, own.Readings, vote.Readings, err)
		}
		w.close()
	}
}
