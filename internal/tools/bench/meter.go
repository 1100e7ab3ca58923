package bench

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"shoal/internal/tools/bench/report"
)

// Process is a node that runs on this machine.
type Process struct {
	PID int
	Dir string
}

// meter measures what the store uses. Whatever it cannot find out is 0.
type meter interface {
	// usage covers the time since the last call.
	usage(ctx context.Context) report.Usage
	// disk returns bytes by the name of what holds them.
	disk(ctx context.Context) map[string]int64
}

// processMeter asks the operating system. It leaves out processes that have ended.
type processMeter struct {
	processes  []Process
	cpuSeconds map[int]float64
	sampled    time.Time
}

func (m *processMeter) usage(context.Context) report.Usage {
	before, elapsed := m.cpuSeconds, time.Since(m.sampled).Seconds()
	m.cpuSeconds, m.sampled = map[int]float64{}, time.Now()
	var cores []float64
	var memory int64
	for _, process := range m.processes {
		proc, err := procfs.NewProc(process.PID)
		if err != nil {
			continue
		}
		if stat, err := proc.Stat(); err == nil {
			m.cpuSeconds[process.PID] = stat.CPUTime()
			cores = append(cores, (stat.CPUTime()-before[process.PID])/elapsed)
			memory += int64(stat.ResidentMemory())
		}
	}
	return usageOf(cores, memory)
}

func (m *processMeter) disk(context.Context) map[string]int64 {
	parts := map[string]int64{}
	for _, process := range m.processes {
		// Files come and go while the nodes run, so errors are expected.
		_ = fs.WalkDir(os.DirFS(process.Dir), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					top, _, _ := strings.Cut(path, "/")
					parts[top] += info.Size()
				}
			}
			return nil
		})
	}
	return parts
}

// viewMeter believes shoal.nodes.
type viewMeter struct {
	peek func(ctx context.Context, sql string) [][]string
}

func (m viewMeter) usage(ctx context.Context) report.Usage {
	var cores []float64
	var memory int64
	for _, row := range m.peek(ctx, "SELECT cpu_ms_per_s, memory_bytes FROM shoal.nodes WHERE state = 'live'") {
		cores, memory = append(cores, number(row[0])/1000), memory+int64(number(row[1]))
	}
	return usageOf(cores, memory)
}

func (m viewMeter) disk(ctx context.Context) map[string]int64 {
	parts := map[string]int64{}
	for _, row := range m.peek(ctx, "SELECT disk_bytes FROM shoal.nodes WHERE state = 'live'") {
		parts["nodes"] += int64(number(row[0]))
	}
	return parts
}

// postgresMeter knows only the size of the tables.
type postgresMeter struct {
	peek func(ctx context.Context, sql string) [][]string
}

func (postgresMeter) usage(context.Context) report.Usage { return report.Usage{} }

func (m postgresMeter) disk(ctx context.Context) map[string]int64 {
	parts := map[string]int64{}
	for _, row := range m.peek(ctx, "SELECT name, pg_total_relation_size(name) FROM unnest(ARRAY['readings', 'equipment', 'work_orders']) name") {
		parts[row[0]] = int64(number(row[1]))
	}
	return parts
}

func usageOf(coresByNode []float64, memoryBytes int64) report.Usage {
	usage := report.Usage{MemoryBytes: memoryBytes}
	for _, cores := range coresByNode {
		usage.Cores += cores
	}
	if usage.Cores > 0 {
		usage.BusiestOverMean = slices.Max(coresByNode) / usage.Cores * float64(len(coresByNode))
	}
	return usage
}

// ownCPU is the time that this process has used.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
