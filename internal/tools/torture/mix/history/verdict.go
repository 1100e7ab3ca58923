package history

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Figures prints what clients felt. An error counts as infinitely slow.
func (h *History) Figures(out io.Writer) {
	row := func(name string, start Instant, during func(from, to Instant) bool, victims []int, note string) {
		hit := func(id int) bool { return slices.Contains(victims, id) }
		windows, failed := map[Instant][]Instant{}, 0
		for _, r := range h.Reads {
			if during(r.Due, r.Replied) && !hit(r.Node) {
				latency := r.Replied - r.Due
				if r.Err != "" {
					latency, failed = Never, failed+1
				}
				second := max(r.Due, start) / time.Second // Those in flight join the first window.
				windows[second] = append(windows[second], latency)
			}
		}
		var p99, stall, survivors Instant
		for _, w := range windows {
			slices.Sort(w)
			p99 = max(p99, w[(99*len(w)+99)/100-1])
		}
		for _, w := range slices.Concat(h.Writes[:]...) {
			if !during(w.Sent, w.Acked) {
				continue
			}
			if stall = max(stall, w.Acked-w.Sent); !slices.ContainsFunc(w.Nodes, hit) {
				survivors = max(survivors, w.Acked-w.Sent)
			}
		}
		fmt.Fprintf(out, "%-26s %12s %7d %12s %14s  %s\n", name, Millis(p99), failed, Millis(stall), Millis(survivors), note)
	}
	fmt.Fprintf(out, "%-26s %12s %7s %12s %14s\n", "fault, start, nodes", "worst 1s p99", "errors", "write stall", "via survivors")
	row("none", 0, h.Quiet, nil, "")
	for _, f := range h.Faults {
		note := f.Note
		if f.Skipped != nil {
			note = fmt.Sprintf("not counted: %q", f.Skipped)
		}
		row(fmt.Sprintf("%s %.1fs %v", f.Kind, f.Start.Seconds(), f.Victims), f.Start, f.touches, f.Victims, note)
	}
}

// Millis spells a latency for the figures.
func Millis(d time.Duration) string {
	if d == 0 {
		return "-"
	} else if d > Never/2 {
		return "inf"
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}

// Meaningful says why a history with no violation still proves too little, if it does.
func (h *History) Meaningful(kinds []string) error {
	answered, calm, failed := map[string]int{}, 0, 0
	for _, r := range h.Reads {
		if r.Err == "" {
			answered[r.Kind]++
		}
		if h.Quiet(r.Due, r.Replied) {
			if calm++; r.Err != "" && !h.Starved {
				failed++
			}
		}
	}
	for _, q := range Queries {
		if answered[q.Kind] < 10 {
			return fmt.Errorf("only %d %s queries were answered", answered[q.Kind], q.Kind)
		}
	}
	if 10*failed > calm {
		return fmt.Errorf("%d of %d queries outside faults failed", failed, calm)
	}
	for s, ws := range h.Writes {
		if len(ws) < 3 {
			return fmt.Errorf("stream %d had only %d writes", s, len(ws))
		}
	}
	if slices.Contains(kinds, "release") && h.Counted(Finalized) == 0 {
		return errors.New("the upgrade was never finalized")
	}
	for _, kind := range kinds {
		if !slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Kind == kind && f.Skipped == nil }) {
			return fmt.Errorf("no %s fault counted", kind)
		}
	}
	return nil
}

// Verdict prints the first violations of each kind and the last line, and gives the exit status.
func (h *History) Verdict(out io.Writer, doubt error) (exit int) {
	found, acked, answers := map[string]int{}, 0, 0
	for _, v := range h.Violations() {
		if found[v.Kind]++; found[v.Kind] <= 200 {
			fmt.Fprintf(out, "violation %s: %s\n", v.Kind, v.Detail)
		}
	}
	for _, w := range slices.Concat(h.Writes[:]...) {
		if w.Acked != Never {
			acked++
		}
	}
	for _, r := range h.Reads {
		if r.Err == "" {
			answers++
		}
	}
	word, tail := "PASS", ""
	for _, kind := range slices.Sorted(maps.Keys(found)) {
		word, exit, tail = "FAIL", 1, tail+fmt.Sprintf(" %s=%d", kind, found[kind])
	}
	if exit == 0 && doubt != nil {
		word, exit, tail = "INCONCLUSIVE", 1, fmt.Sprintf(" reason=%q", doubt)
	}
	if h.Starved { // Such a PASS says nothing of deadlines, and must not look like one that does.
		missed := 0
		for _, kind := range Untimely {
			missed += h.Counted(unjudged + kind)
		}
		tail += fmt.Sprintf(" starved unjudged=%d", missed)
	}
	fmt.Fprintf(out, "%s: writes=%d answers=%d errors=%d faults=%d violations=%d%s\n",
		word, acked, answers, len(h.Reads)-answers, len(h.Faults), len(h.Violations()), tail)
	return exit
}

// Finalized is counted once an upgrade has been finalized.
const Finalized = "upgrade finalized"
