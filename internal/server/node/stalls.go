package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/choose/roles"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

const (
	// noticedStall is the length from which a pause or a sync is an event.
	noticedStall = 50 * time.Millisecond
	// A node looks at its timer this often. A pause is seen to be shorter by up to as much.
	busyWatch, idleWatch = 20 * time.Millisecond, time.Second
	// After an event, others of its kind are gathered for a while, which doubles as long as they go on.
	// In a large cluster, where many nodes may share the cause, it starts at quietPerNode for each.
	leastQuiet, mostQuiet, quietPerNode = 2 * time.Second, 10 * time.Minute, 100 * time.Millisecond
)

// stallKind gathers stalls into events, so that a bad spell neither floods the log nor goes unseen.
type stallKind struct {
	// count and longest are of those that no event has told of. worst is when the longest ended, and describes it.
	count   int
	longest time.Duration
	worst   backend.Event
	// told is the longest of the last event, which came at toldAt, and after which the node keeps quiet that long.
	told, toldAt, quiet time.Duration
}

func (k *stallKind) note(length time.Duration, event backend.Event) {
	if k.count++; length > k.longest {
		k.longest, k.worst = length, event
	}
}

// due returns an event once the quiet has passed, or at once for a stall that is much longer than the last.
func (k *stallKind) due(now, least time.Duration) (event backend.Event, isDue bool) {
	since := now - k.toldAt
	if k.count == 0 || since < k.quiet && k.longest < 2*k.told {
		return event, false
	}
	if event = k.worst; k.count > 1 {
		event.Reason += fmt.Sprintf("; that is the longest of %d in %v", k.count, since.Round(time.Second))
	}
	quiet := least
	if since < 2*k.quiet {
		quiet = max(min(2*max(since, k.quiet/2), mostQuiet), least)
	}
	*k = stallKind{told: k.longest, toldAt: now, quiet: quiet}
	return event, true
}

// longestSync is the longest write of the log since it was last taken.
type longestSync struct{ atomic.Int64 }

// note has one caller at a time.
func (l *longestSync) note(took time.Duration) {
	if took >= noticedStall && int64(took) > l.Load() {
		l.Store(int64(took))
	}
}

// watchStalls records the node's own pauses and slow syncs. Only a node that has its process to itself can tell its pauses.
func (n *Node) watchStalls(ctx context.Context) {
	var pauses, syncs stallKind
	var pausedAt, pause, measuredAt time.Duration
	period, used := idleWatch, cpu.ProcessTime()
	for due := wait.Uptime(); ; {
		now, usedNow := wait.Uptime(), cpu.ProcessTime()
		if late := now - due; late >= noticedStall {
			pausedAt, pause = now, late
			pauses.note(late, n.stallEvent(backend.EventPause, "stood still for %v: %s", late, pauseCause(usedNow-used, late)))
		}
		// A sync that spanned a pause says nothing of the disk.
		if took := time.Duration(n.syncs.Swap(0)); took > 0 && (now-pausedAt > took || took-pause >= noticedStall) {
			syncs.note(took, n.stallEvent(backend.EventSlowSync, "took %v to write and sync its log, %s", took, "which writers waited for"))
		}
		for _, kind := range []*stallKind{&pauses, &syncs} {
			if event, isDue := kind.due(now, max(leastQuiet, time.Duration(len(n.meta.View().Nodes))*quietPerNode)); isDue {
				n.log.Warn(event.Reason)
				n.meta.Record(event)
			}
		}
		if now-measuredAt >= idleWatch/2 {
			// Wake-ups are most of what an idle node costs, and hundreds may share a machine.
			if period, measuredAt = idleWatch, now; n.balancer.Load().CPUMillisPerSecond >= busyMillis || len(n.meta.View().Nodes) <= roles.DirectLimit {
				period = busyWatch
			}
		}
		sleep := wait.UntilTick(period)
		used, due = usedNow, wait.Uptime()+sleep
		if n.paused.expect(due); !wait.Sleep(ctx, sleep) {
			return
		}
	}
}

// busyMillis is the CPU in a second from which a node of a large cluster watches closely.
const busyMillis = 100

func (n *Node) stallEvent(kind, format string, length time.Duration, detail string) backend.Event {
	event := backend.Event{Kind: kind, Node: n.ID(), Reason: fmt.Sprintf("node %d "+format, n.ID(), length.Round(time.Millisecond), detail)}
	// A node that has no cluster time yet leaves the date to Record.
	if now := n.meta.Now(); now != 0 {
		event.At = time.UnixMicro(now)
	}
	return event
}

// pauseCause tells by the CPU that the process used meanwhile.
func pauseCause(used, pause time.Duration) string {
	switch {
	case used < pause/2:
		return "its process was stopped, or the machine gave it little CPU"
	case cpu.Collecting():
		return "its cores were busy, and it was collecting garbage"
	}
	return "its cores were busy"
}
