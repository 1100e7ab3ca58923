package cpu

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// MachineTime is how the cores that this process may run on have spent their seconds, whoever used them.
type MachineTime struct{ Idle, Stolen, Total float64 }

// ReadMachineTime returns zeros on a system with no /proc.
func ReadMachineTime() (sum MachineTime) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sum
	}
	stat, _ := proc.Stat() // It then lists no cores.
	for core, spent := range stat.CPU {
		if allowed.IsSet(int(core)) {
			sum.Idle += spent.Idle + spent.Iowait
			sum.Stolen += spent.Steal
			sum.Total += spent.Idle + spent.Iowait + spent.User + spent.Nice + spent.System + spent.IRQ + spent.SoftIRQ + spent.Steal
		}
	}
	return sum
}

const (
	// The kernel counts in ticks of 10 ms, so a contention is judged over contentionInterval.
	contentionInterval = 100 * time.Millisecond
	// Cores are contended while under leastIdle of them are idle, and other processes use over mostForeign.
	leastIdle, mostForeign = 1.0 / 8, 1.0 / 4
)

// contention tells whether the process's threads have to wait for those of others. It belongs to one goroutine.
type contention struct {
	// read returns the machine's time, and the part of it that the process has used.
	read      func() (MachineTime, time.Duration)
	machine   MachineTime
	own, at   time.Duration
	contended bool
}

func (*process) machineTime() (MachineTime, time.Duration) { return ReadMachineTime(), ProcessTime() }

// holds needs calls for a whole interval before it can report true.
func (c *contention) holds(now time.Duration) bool {
	elapsed := now - c.at
	if elapsed < contentionInterval || c.read == nil {
		return c.contended
	}
	machine, own := c.read()
	total, idle := machine.Total-c.machine.Total, machine.Idle-c.machine.Idle
	foreign := total - idle - (machine.Stolen - c.machine.Stolen) - (own - c.own).Seconds()
	c.contended = elapsed < 4*contentionInterval && idle < leastIdle*total && foreign > mostForeign*total
	c.machine, c.own, c.at = machine, own, now
	return c.contended
}
