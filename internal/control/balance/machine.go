package balance

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// machineInterval is how often the machine's CPU is read.
	machineInterval = 2 * time.Second
	// A node that uses under quietShare of its cores reads it only every quietInterval.
	quietShare, quietInterval = 0.02, 10 * time.Second
	// busyMemory is the time over which it is averaged. Voters move too slowly to help with a burst.
	busyMemory = 20 * time.Second
)

// machineMeter measures the cores that this process may run on, whoever uses them: the
// kernel for packets, other nodes, other programs, or a virtual machine's host.
type machineMeter struct {
	measuredAt  time.Duration
	idle, total float64
	// last and mean are shares of the cores' time.
	last, mean float64
	readings   int
}

// busy returns a share that rises slowly and falls at once. It is at least the share of its own
// cores that the node uses, and 0 on a system with no /proc.
func (m *machineMeter) busy(now time.Duration, own float64) float64 {
	if elapsed := now - m.measuredAt; elapsed >= quietInterval || elapsed >= machineInterval && own >= quietShare {
		idle, total := coreSeconds()
		if m.total > 0 && total > m.total {
			m.last = max(1-(idle-m.idle)/(total-m.total), min(own, 1))
			m.mean += (m.last - m.mean) * -math.Expm1(-elapsed.Seconds()/busyMemory.Seconds())
		}
		m.measuredAt, m.idle, m.total, m.readings = now, idle, total, m.readings+1
	}
	return min(m.last, m.mean)
}

// latest returns the share with no averaging, and 1 until that is known. For a while after a
// restart, busy makes even a saturated machine look like a quiet one.
func (m *machineMeter) latest() float64 {
	if m.readings < 2 {
		return 1
	}
	return m.last
}

func coreSeconds() (idle, total float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // It then lists no cores.
	for core, spent := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += spent.Idle + spent.Iowait
			total += spent.Idle + spent.Iowait + spent.User + spent.Nice + spent.System + spent.IRQ + spent.SoftIRQ + spent.Steal
		}
	}
	return idle, total
}
