package cpu

import (
	"testing"
	"time"
)

// scripted is a Runtime whose time and usage a test sets.
type scripted struct {
	Runtime
	now  time.Duration
	used usage
}

func (s *scripted) Now() time.Duration { return s.now }
func (s *scripted) usage() usage       { return s.used }

func TestATaskCostsItsCPUAndItsDiskButNotItsStalls(t *testing.T) {
	const steps, step = 5, 10 * time.Millisecond
	for name, c := range map[string]struct {
		each usage
		want time.Duration
	}{
		"stalled":       {usage{cpu: brief}, turnLength + (steps-1)*brief},
		"moved":         {usage{thread: 1}, steps * turnLength},
		"computing":     {usage{cpu: step}, turnLength + (steps-1)*step},
		"reading files": {usage{cpu: brief, blocks: 8}, turnLength + (steps-1)*step},
	} {
		runtime := &scripted{Runtime: RealRuntime(), now: time.Hour, used: usage{thread: 1}}
		task := New(1, runtime).Start(t.Context(), "a")
		for i := 0; task.Yield() == nil && i < steps; i++ {
			was := runtime.used
			runtime.now, runtime.used = runtime.now+step, usage{was.thread + c.each.thread, was.cpu + c.each.cpu, was.blocks + c.each.blocks}
		}
		if task.Pause(); task.Worked() != c.want {
			t.Errorf("%s: it cost %v, want %v", name, task.Worked(), c.want)
		}
	}
}
