package bench

import (
	"sync"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
	"shoal/internal/tools/bench/team"
)

// recorder collects measurements from many goroutines. It leaves out requests
// that were due outside the measured time, but no error and no wrong answer.
type recorder struct {
	// start is set before the load begins.
	start fleet.Time

	mutex     sync.Mutex
	recording *report.Recording
}

func newRecorder(kinds, seconds int) *recorder {
	return &recorder{recording: report.NewRecording(kinds, seconds)}
}

func (r *recorder) update(change func(*report.Recording)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.recording)
}

// at makes a change if t lies in a measured second.
func (r *recorder) at(t fleet.Time, change func(*report.Recording, *report.SecondRecording)) {
	r.update(func(recording *report.Recording) {
		if index := int((t - r.start) / fleet.Second); t >= r.start && index < len(recording.Seconds) {
			change(recording, &recording.Seconds[index])
		}
	})
}

func (r *recorder) query(kind int, due fleet.Time, latency time.Duration) {
	r.at(due, func(recording *report.Recording, second *report.SecondRecording) {
		recording.Kinds[kind].Latency.Add(latency)
		second.Queries.Add(latency)
	})
	r.at(due+fleet.Length(latency), func(_ *report.Recording, second *report.SecondRecording) {
		if latency != report.Failed {
			second.Answers++
		}
	})
}

func (r *recorder) failedAttempt(what string, err error) {
	r.update(func(recording *report.Recording) {
		recording.AddErrors(what+", "+client.Class(err), report.Errors{Count: 1, Example: err.Error()})
	})
}

func (r *recorder) wrong(description string) {
	r.update(func(recording *report.Recording) { recording.AddWrong(description) })
}

// mergeWith adds the other clients' recordings. Nothing may be recorded meanwhile.
func (r *recorder) mergeWith(t *team.Team) error {
	recordings, err := team.Gather(t, r.recording)
	for index, recording := range recordings {
		if index != t.Index {
			r.recording.Merge(recording)
		}
	}
	return err
}

// writeLatency applies the rule that an error is infinitely slow, except under faults.
func (r *run) writeLatency(due, acknowledged fleet.Time, failures int) time.Duration {
	if failures > 0 && !r.Faults {
		return report.Failed
	}
	return (acknowledged - due).Duration()
}
