package replica

import (
	"fmt"
	"time"

	"shoal/internal/values/topology"
)

// raftWarningInterval is the least time between two of Raft's warnings in a node's log.
const raftWarningInterval = 10 * time.Second

// raftWarnings paces the warnings of all of a node's groups.
type raftWarnings struct {
	nextAt  time.Duration
	skipped int
}

// raftLogger is a range's raft.Logger. It leaves out what Raft says of its ordinary work.
type raftLogger struct {
	host *Host
	id   topology.RangeID
}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(v ...any) { l.Warningf("%s", fmt.Sprint(v...)) }

func (l raftLogger) Warningf(format string, v ...any) {
	h, w := l.host, &l.host.raftWarnings
	if h.now < w.nextAt {
		w.skipped++
		return
	}
	h.logger.Warn("a warning from Raft", "range", l.id, "warning", fmt.Sprintf(format, v...), "skipped_since_last", w.skipped)
	*w = raftWarnings{nextAt: h.now + raftWarningInterval}
}

func (l raftLogger) Error(v ...any)                 { l.Warning(v...) }
func (l raftLogger) Errorf(format string, v ...any) { l.Warningf(format, v...) }
func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (l raftLogger) Panic(v ...any)                 { l.Panicf("%s", fmt.Sprint(v...)) }

func (l raftLogger) Panicf(format string, v ...any) {
	panic(fmt.Sprintf("BUG: range %d: %s", l.id, fmt.Sprintf(format, v...)))
}
