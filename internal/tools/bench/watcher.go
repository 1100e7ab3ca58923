package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
)

// watcher follows the run second by second: it samples what the store uses,
// collects its events, and prints progress. Only the first client asks the store.
type watcher struct {
	*run
	// meter is nil on the other clients.
	meter      meter
	diskBefore map[string]int64
	usage      []report.Usage
	jumps      []report.Jump
	// messages has the rates of those between nodes.
	messages map[string]float64

	// mutex guards what survey finds, and Progress while measuring.
	mutex  sync.Mutex
	ranges int
	events []report.Event
	seen   map[report.Event]bool
}

func newWatcher(ctx context.Context, r *run) *watcher {
	w := &watcher{run: r, seen: map[report.Event]bool{}, usage: make([]report.Usage, r.stepSeconds()*len(r.QueryRates))}
	switch {
	case r.Team.Index > 0:
		return w
	case r.Target.Postgres:
		w.meter = postgresMeter{w.peek}
	case len(r.Processes) > 0:
		w.meter = &processMeter{processes: r.Processes}
	default:
		w.meter = viewMeter{w.peek}
	}
	w.diskBefore = w.meter.disk(ctx)
	return w
}

// peek asks the store about itself. It returns no rows if no answer comes soon.
func (w *watcher) peek(ctx context.Context, sql string) [][]string {
	limited, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
	defer cancel()
	result, err := w.cluster.Query(limited, w.nodes.pick(w.clock.now(), noNode), sql)
	if err != nil && ctx.Err() == nil {
		w.recorder.failedAttempt("watch the store", err)
	}
	return result.Rows
}

func (w *watcher) work(ctx context.Context) error {
	if err := w.clock.sleepUntil(ctx, w.start); err != nil {
		return err
	}
	if w.Measuring != nil {
		w.Measuring()
	}
	if w.AfterWarmUp != "" && w.Team.Index == 0 {
		if _, err := w.query(ctx, "the statement after the warm-up", w.AfterWarmUp); err != nil {
			return err
		}
	}
	cpuBefore := ownCPU()
	defer w.recorder.update(func(recording *report.Recording) { recording.GeneratorCPU = ownCPU() - cpuBefore })
	var surveying sync.WaitGroup
	defer surveying.Wait()
	if w.meter != nil {
		w.meter.usage(ctx)
		surveying.Go(func() { w.keepSurveying(ctx) })
		if !w.Target.Postgres {
			surveying.Go(func() { w.messages = w.countMessages(ctx) })
		}
	}
	for second := 0; w.start+fleet.Time(second)*fleet.Second < w.end(); second++ {
		began := w.start + fleet.Time(second)*fleet.Second
		if err := w.clock.sleepUntil(ctx, began+fleet.Second); err != nil {
			return err
		}
		if w.meter != nil {
			w.usage[second] = w.meter.usage(ctx)
		}
		w.show(second, w.fleet.HotSpotAt(began))
		if second > 0 && second%w.stepSeconds() == 0 {
			w.judgeStep(second/w.stepSeconds() - 1)
		}
	}
	return nil
}

// judgeStep runs a second into the next step, when the answers are in, and goes
// by this client's queries alone.
func (w *watcher) judgeStep(index int) {
	var step report.Step
	w.recorder.update(func(recording *report.Recording) { step = w.step(recording, index) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	fmt.Fprintln(w.Progress, step)
	if w.StopAbove > 0 && !step.Holds(w.StopAbove) {
		w.journal.endBy(w.start + fleet.Time(index+1)*fleet.Length(w.Duration))
	}
}

func (w *watcher) step(recording *report.Recording, index int) report.Step {
	return recording.Step(w.QueryRates[index], index*w.stepSeconds(), (index+1)*w.stepSeconds(), w.usage)
}

// show prints a second as far as its answers have come in.
func (w *watcher) show(second int, spot *fleet.HotSpot) {
	var line report.Second
	w.recorder.update(func(recording *report.Recording) { line = recording.Second(second) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	jump := report.Jump{Second: (spot.From - w.start).Duration().Seconds(), Where: "scattered over the fleet"}
	if spec := w.Workload.HotSpot; (spec.Share > 0 || spec.WriteFactor > 1) && (len(w.jumps) == 0 || w.jumps[len(w.jumps)-1].Second != jump.Second) {
		if spot.Line != nil {
			plantName, lineName, firstName := w.fleet.Names(spot.Line, slices.Min(spot.Devices))
			jump.Where = fmt.Sprintf("%d devices from /%s/%s/%s", len(spot.Devices), plantName, lineName, firstName)
		}
		w.jumps = append(w.jumps, jump)
		fmt.Fprintln(w.Progress, jump)
	}
	w.usage[second].Ranges = w.ranges
	line.Usage = w.usage[second]
	fmt.Fprintln(w.Progress, line)
}

// keepSurveying asks rarely unless events are shown, as the views ask every node.
func (w *watcher) keepSurveying(ctx context.Context) {
	every := 5 * fleet.Second
	if w.ShowEvents {
		every = fleet.Second
	}
	for due := w.start; due < w.end() && w.clock.sleepUntil(ctx, due) == nil; due += every {
		w.survey(ctx)
	}
}

func (w *watcher) survey(ctx context.Context) {
	if w.Target.Postgres {
		return
	}
	counts := w.peek(ctx, "SELECT count(*) FROM shoal.ranges")
	events := w.peek(ctx, fmt.Sprintf("SELECT at, kind, range_id, reason FROM shoal.events WHERE at >= '%s' ORDER BY at",
		w.warmUp.UTC().Format(time.RFC3339Nano)))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(counts) > 0 {
		w.ranges = int(number(counts[0][0]))
	}
	known := len(w.events)
	for _, row := range events {
		at, err := time.Parse(check.TimeLayout, row[0])
		event := report.Event{Second: at.Sub(w.start.UTC()).Seconds(), Kind: row[1], Range: row[2], Reason: row[3]}
		if err != nil || w.seen[event] {
			continue
		}
		w.seen[event], w.events = true, append(w.events, event)
	}
	if w.ShowEvents {
		w.showEvents(slices.Clone(w.events[known:]))
	}
}

// showEvents prints a few of the changes to ranges, so that the figures stay in sight.
func (w *watcher) showEvents(events []report.Event) {
	const most = 4
	events = slices.DeleteFunc(events, func(e report.Event) bool { return e.Second < 0 || e.Kind == "transfer_leader" })
	for _, event := range events[:min(len(events), most)] {
		fmt.Fprintln(w.Progress, event)
	}
	if len(events) > most {
		fmt.Fprintf(w.Progress, "         * and %d more in shoal.events\n", len(events)-most)
	}
}

// number reads a figure from a view; NULL is 0.
func number(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (w *watcher) report(ctx context.Context, summary report.Run) *report.Report {
	store := report.Store{Replicas: min(3, len(w.Target.Nodes)), MessagesPerSecond: w.messages}
	if w.meter != nil {
		w.survey(ctx)
		store.DiskParts = w.meter.disk(ctx)
		for name := range store.DiskParts {
			store.DiskParts[name] -= w.diskBefore[name]
			store.DiskBytes += store.DiskParts[name]
		}
	}
	var names []string
	for _, query := range w.Workload.Queries {
		names = append(names, query.Name)
	}
	result := report.New(summary, names, w.recorder.recording, w.usage, store)
	for index := 0; len(w.QueryRates) > 1 && index < summary.Seconds/w.stepSeconds(); index++ {
		result.Steps = append(result.Steps, w.step(w.recorder.recording, index))
	}
	result.Jumps, result.Events = w.jumps, w.events
	return result
}
