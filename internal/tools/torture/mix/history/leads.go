package history

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// A Failure is an error from a node that was not paused.
type Failure struct {
	What, Outcome string
	Node          int
	Sent          Instant
	Took          time.Duration
	Message       string
}

// Fail keeps the errors that only a fault or overload should cause.
func (h *History) Fail(f Failure) {
	provoked := f.What == "hasty write" || strings.Contains(f.Message, MissingTable) || strings.Contains(f.Message, "is locked by")
	if slices.Contains(Refusals, f.Outcome) && (!provoked || f.Took > 2*time.Second) || f.Outcome == "timeout" {
		h.Mutex.Lock()
		defer h.Mutex.Unlock()
		h.Failures = append(h.Failures, f)
	}
}

// Leads prints failures whose cause is worth a look, whether or not they are violations.
func (h *History) Leads(out io.Writer) {
	const most = 100 // of each kind
	for _, f := range h.Failures {
		var kind string
		if h.Quiet(f.Sent, f.Sent+f.Took) {
			kind = "lead outside faults"
		} else if f.Took > 2*time.Second && !strings.HasPrefix(f.What, Long) {
			kind = "lead after over 2 s"
		} else {
			continue
		}
		if h.Count(kind); h.Counted(kind) <= most {
			fmt.Fprintf(out, "%s: %s on node %d at %v took %v: %q\n", kind, f.What, f.Node, f.Sent, f.Took, f.Message)
		}
	}
}
