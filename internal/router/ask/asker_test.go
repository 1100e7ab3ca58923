package ask

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/admission"
	"shoal/internal/router/choose"
	"shoal/internal/router/sched"
	"shoal/internal/system/wait"
)

type pacedClock struct {
	Clock
	tempo clock.Tempo
}

func (c pacedClock) Tempo() clock.Tempo { return c.tempo }

func TestWritesWaitToShareRoundsAndBeatsOnlyBesideQueries(t *testing.T) {
	for _, each := range []struct {
		tempo          clock.Tempo
		readsPerSecond int
		large          bool
		kept, hurried  bool
	}{
		{tempo: clock.Brisk, readsPerSecond: 10, hurried: true},
		{tempo: clock.Full, readsPerSecond: 10},
		{tempo: clock.Usual, readsPerSecond: 200},
		{tempo: clock.Brisk, readsPerSecond: 200, kept: true},
		{tempo: clock.Usual, large: true, kept: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			const cores = 32
			scheduler, view := sched.New(), choose.New(choose.Config{})
			view.Large.Store(each.large)
			controller := admission.New(1, cores, scheduler, nil)
			for range each.readsPerSecond {
				if err := controller.Admit(new(admission.Ticket), admission.Work{Kind: admission.Read}); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Second)
			a, patient := New(Config{View: view, Clock: pacedClock{tempo: each.tempo}, Admission: controller}), wait.Patiently(t.Context())
			if a.MayKeep(patient) != each.kept || a.Hurries() != each.hurried || a.MayKeep(wait.Impatiently(patient)) {
				t.Errorf("%+v: kept is %v, and hurried %v", each, a.MayKeep(patient), a.Hurries())
			}
		})
	}
}

func TestALoaderThatTakesConnectionsInTurnDoesNotWaitForBeats(t *testing.T) {
	const connections, answerTime = 8, 4 * time.Millisecond
	view := choose.New(choose.Config{})
	view.Large.Store(true)
	var rhythms [connections]wait.Rhythm
	for request := range 100 * connections {
		rhythms[request%connections].Note((connections-1)*answerTime, 0)
	}
	if New(Config{View: view}).MayKeep(wait.WithRhythm(t.Context(), &rhythms[0])) {
		t.Skip("expected to fail: it never pauses, and yet is taken to be patient")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
