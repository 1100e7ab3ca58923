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
		patient bool
	}{{0, false}, {time.Second, true}, {0, true}, {0, true}, {5 * time.Millisecond, true}, {0, true}, {0, true}, {0, false}, {0, false}} {
		if rhythm.Note(step.pause); IsPatient(ctx) != step.patient {
			t.Fatalf("after pause %d, patient should be %v", i, step.patient)
		}
	}
}
