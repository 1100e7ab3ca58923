package wait

import (
	"testing"
	"time"
)

func TestOnlyAClientThatKeepsSendingAtOnceIsImpatient(t *testing.T) {
	var rhythm Rhythm
	ctx := WithRhythm(t.Context(), &rhythm)
	if IsPatient(ctx) || IsPatient(t.Context()) || !IsPatient(Patiently(t.Context())) {
		t.Fatal("a request is patient only once its client has shown that")
	}
	for i, step := range []struct {
		pause   time.Duration
		times   int
		patient bool
	}{
		{3 * time.Millisecond, 100, false}, {time.Second, 1, true}, {0, maxPauses - 1, true},
		{10 * time.Millisecond, 1, true}, {0, maxPauses - 1, true}, {0, 100, false},
	} {
		for range step.times {
			if rhythm.Note(step.pause, 0); IsPatient(ctx) != step.patient {
				t.Fatalf("in step %d, patient should be %v", i, step.patient)
			}
		}
	}
}

func TestAPatientClientsRequestFollowsOnlyIfItComesAtOnce(t *testing.T) {
	var rhythm Rhythm
	ctx := WithRhythm(t.Context(), &rhythm)
	for _, gap := range []time.Duration{time.Second, 0, followsWithin, time.Millisecond} {
		if rhythm.Note(gap, promptPause); Follows(ctx) != (gap < followsWithin) || !IsPatient(ctx) {
			t.Errorf("after %v, it follows: %t, and is patient: %t", gap, Follows(ctx), IsPatient(ctx))
		}
	}
}
