package report

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"strings"
	"testing"
	"time"
)

// steadyRecording has 100 queries of 2 ms in each second.
func steadyRecording(seconds int) *Recording {
	recording := NewRecording(1, seconds)
	for second := range seconds {
		for range 100 {
			record(recording, second, 2*time.Millisecond)
		}
	}
	return recording
}

func record(recording *Recording, second int, latency time.Duration) {
	recording.Kinds[0].Latency.Add(latency)
	recording.Seconds[second].Queries.Add(latency)
}

func build(recording *Recording) *Report {
	seconds := len(recording.Seconds)
	return New(Run{Seconds: seconds}, []string{"line"}, recording, make([]Usage, seconds), Store{})
}

func TestWorstWindowSlides(t *testing.T) {
	// Neither burst reaches 1% of a window alone, and no aligned window has both.
	recording := steadyRecording(30)
	for range 7 {
		record(recording, 8, 50*time.Millisecond)
		record(recording, 17, 50*time.Millisecond)
	}
	r := build(recording)
	if r.Worst10s.Second != 8 || math.Abs(float64(r.Worst10s.P99)-50) > 0.5 {
		t.Errorf("worst 10 s = %+v; want 50 ms from second 8", r.Worst10s)
	}
	if r.Queries.P99 > 2.1 {
		t.Errorf("overall p99 = %v; want 2 ms", r.Queries.P99)
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	recording := steadyRecording(3)
	for range 5 {
		record(recording, 1, Failed)
	}
	text, err := json.Marshal(build(recording))
	if err != nil {
		t.Fatal(err)
	}
	var r Report
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatal(err)
	}
	if r.Queries.Failed != 5 || !r.Queries.P99.infinite() || r.Worst1s.Second != 1 || r.Queries.P50.infinite() {
		t.Errorf("queries = %+v, worst second = %+v", r.Queries, r.Worst1s)
	}
}

func TestRecordingsMergeAcrossTheWire(t *testing.T) {
	other := NewRecording(1, 2)
	for range 300 {
		record(other, 1, 40*time.Millisecond)
	}
	other.AddWrong("stale")
	text, err := json.Marshal(other)
	if err != nil {
		t.Fatal(err)
	}
	var received Recording
	if err := json.Unmarshal(text, &received); err != nil {
		t.Fatal(err)
	}
	merged := steadyRecording(2)
	merged.Merge(&received)
	r := build(merged)
	if r.Queries.Count != 500 || r.Queries.P50 < 39 || r.Timeline[0].P99 > 2.1 || r.WrongAnswers != 1 {
		t.Errorf("merged report:\n%v", r)
	}
}

func TestPlotIsWellFormed(t *testing.T) {
	r := build(steadyRecording(20))
	r.Workload, r.Jumps = "<mine>.toml", []Jump{{Second: 10, Where: "a & b"}}
	var svg strings.Builder
	if err := r.Plot(&svg); err != nil {
		t.Fatal(err)
	}
	for decoder := xml.NewDecoder(strings.NewReader(svg.String())); ; {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatalf("%v in\n%s", err, svg.String())
		}
	}
	if !strings.Contains(svg.String(), `d="M470 64V334"`) {
		t.Errorf("the jump is not marked halfway:\n%s", svg.String())
	}
}

func TestAnEventOfANodeNamesNoRange(t *testing.T) {
	if got := (Event{Second: 7, Kind: "pause", Reason: "node 8 stood still"}).String(); got != "   7 s   * pause: node 8 stood still" {
		t.Errorf("got %q", got)
	}
}

func TestEachClientsQueueingOutlastsAMerge(t *testing.T) {
	merged, other := steadyRecording(2), steadyRecording(2)
	merged.Seconds[0].Delay.Add(20 * time.Millisecond)
	other.Seconds[1].Wait.Add(3 * time.Second)
	other.Seconds[1].Dropped++
	merged.Sign(Client{Number: 2}, 2)
	other.Sign(Client{Number: 1}, 2)
	merged.Merge(other)
	r := build(merged)
	first, second := r.ByClient[0], r.ByClient[1]
	if first.Dropped != 1 || first.Timeline[1].WaitP99 < 3000 || first.Delay.Count != 0 ||
		second.Dropped != 0 || second.Timeline[0].DelayP99 < 20 || second.Wait.Count != 0 {
		t.Errorf("clients: %+v", r.ByClient)
	}
	if r.Generator.Dropped != 1 || r.Timeline[0].DelayP99 < 20 || r.Timeline[1].WaitP99 < 3000 {
		t.Errorf("in all: %+v, by second: %+v", r.Generator, r.Timeline)
	}
}
