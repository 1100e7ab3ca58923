package mix

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// A failure is an error from a node that was not paused.
type failure struct {
	what, outcome string
	node          int
	sent          instant
	took          time.Duration
	message       string
}

// fail keeps the errors that only a fault or overload should cause.
func (h *history) fail(f failure) {
	provoked := f.what == "hasty write" || strings.Contains(f.message, missingTable) || strings.Contains(f.message, "is locked by")
	if slices.Contains(refusals, f.outcome) && (!provoked || f.took > 2*time.Second) || f.outcome == "timeout" {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.failures = append(h.failures, f)
	}
}

// leads prints failures whose cause is worth a look, whether or not they are violations.
func (h *history) leads(out io.Writer) {
	const most = 100 // of each kind
	for _, f := range h.failures {
		var kind string
		if h.quiet(f.sent, f.sent+f.took) {
			kind = "lead outside faults"
		} else if f.took > 2*time.Second && !strings.HasPrefix(f.what, long) {
			kind = "lead after over 2 s"
		} else {
			continue
		}
		if h.Count(kind); h.Counted(kind) <= most {
			fmt.Fprintf(out, "%s: %s on node %d at %v took %v: %q\n", kind, f.what, f.node, f.sent, f.took, f.message)
		}
	}
}
