package clock

import (
	"testing"
	"time"
)

func TestTheTempoFollowsTheLoadAndDoesNotSwingWithItsOwnGain(t *testing.T) {
	tempo := Usual
	for i, step := range []struct {
		load Load
		want Tempo
	}{
		{Load{Requests: 50, Cores: 0.05, Fullness: 0.1}, Idle},
		{Load{Requests: 50, Cores: 0.05, Fullness: 0.95}, Usual},
		{Load{Requests: 50, Cores: 2, Fullness: 0.1}, Usual},
		{Load{Requests: 350, Cores: 0.3, Fullness: 0.1}, Usual},
		{Load{Requests: 700, Cores: 0.3, Fullness: 0.1}, Brisk},
		{Load{Requests: 350, Cores: 0.3, Fullness: 0.55}, Brisk},
		{Load{Requests: 350, Cores: 0.1, Fullness: 0.7}, Busy},
		{Load{Requests: 5000, Cores: 1, Fullness: 0.9}, Full},
		{Load{Requests: 5000, Cores: 0.8, Fullness: 0.7}, Full},
		{Load{Requests: 5000, Cores: 0.8, Fullness: 0.65}, Busy},
		{Load{Requests: 5000, Cores: 0.8, Fullness: 0.5}, Busy},
		{Load{Requests: 5000, Cores: 0.8, Fullness: 0.45}, Brisk},
		{Load{}, Idle},
	} {
		if tempo = tempo.Under(step.load); tempo != step.want {
			t.Fatalf("step %d, %+v: the tempo is %d, and should be %d", i, step.load, tempo, step.want)
		}
	}
}

func TestASlowTempoSparesRoundsOnlyForPatientReaders(t *testing.T) {
	for _, c := range []struct {
		tempo   Tempo
		patient bool
		every   time.Duration
	}{{Usual, true, pace}, {Brisk, true, pace}, {Busy, true, 2 * pace}, {Full, true, 4 * pace}, {Full, false, pace}} {
		w := newWorld(t, 1, 3, 1, 2, 3)
		w.run(time.Second)
		clock := w.node(1).clock
		clock.SetTempo(c.tempo)
		before, waiting := clock.Stats(), 0
		for range 2000 {
			waiting++
			clock.StartRead(c.patient, func(Reading, error) { waiting-- })
			w.run(time.Second / 2000)
		}
		w.run(2 * c.every)
		after := clock.Stats()
		rounds, want := int(after.Rounds-before.Rounds-(after.Pushes-before.Pushes)), int(time.Second/c.every)
		if waiting > 0 || rounds < want*8/10 || rounds > want*11/10 {
			t.Errorf("%+v: %d rounds in a second, and %d reads are unanswered", c, rounds, waiting)
		}
	}
}
