package balance

import (
	"math"
	"time"

	"shoal/internal/system/cpu"
)

const (
	// machineInterval is how often the machine's CPU is read.
	machineInterval = 2 * time.Second
	// A node that uses under quietShare of its cores reads it only every quietInterval.
	quietShare, quietInterval = 0.02, 10 * time.Second
	// busyMemory is the time over which it is averaged. Voters move too slowly to help with a burst.
	busyMemory = 20 * time.Second
	// Stolen time fades over stolenMemory, since it comes in spells, and leaders would go to and fro with each.
	stolenMemory = 2 * time.Minute
	// leastSample keeps a few stolen ticks of an idle machine from counting for much.
	leastSample = 0.05
)

// machineMeter measures the cores that this process may run on, whoever uses them: the
// kernel for packets, other nodes, other programs, or a virtual machine's host.
type machineMeter struct {
	measuredAt time.Duration
	spent      cpu.MachineTime
	// last and mean are shares of the cores' time.
	last, mean float64
	// stolen is a share of the time that was not idle.
	stolen   float64
	readings int
}

// busy returns a share that rises slowly and falls at once. It is at least the share of its own
// cores that the node uses, and 0 on a system with no /proc.
func (m *machineMeter) busy(now time.Duration, own float64) float64 {
	if elapsed := now - m.measuredAt; elapsed >= quietInterval || elapsed >= machineInterval && own >= quietShare {
		m.record(now, cpu.ReadMachineTime(), own)
	}
	return min(m.last, m.mean)
}

func (m *machineMeter) record(now time.Duration, spent cpu.MachineTime, own float64) {
	if total := spent.Total - m.spent.Total; m.spent.Total > 0 && total > 0 {
		weight := func(memory time.Duration) float64 {
			return -math.Expm1(-(now - m.measuredAt).Seconds() / memory.Seconds())
		}
		m.last = max(1-(spent.Idle-m.spent.Idle)/total, min(own, 1))
		m.mean += (m.last - m.mean) * weight(busyMemory)
		rise := (spent.Stolen-m.spent.Stolen)/total/max(m.last, leastSample) - m.stolen
		m.stolen += max(rise*weight(busyMemory), rise*weight(stolenMemory))
	}
	m.measuredAt, m.spent, m.readings = now, spent, m.readings+1
}

// latest returns the share with no averaging, and 1 until that is known. For a while after a
// restart, busy makes even a saturated machine look like a quiet one.
func (m *machineMeter) latest() float64 {
	if m.readings < 2 {
		return 1
	}
	return m.last
}
