package balance

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/replication/replica"
	"shoal/internal/router/rangeload"
	"shoal/internal/storage"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// rate smooths a figure that is measured at every tick. It takes the median of the
// last three first, so that one stall of the process does not look like load.
type rate struct {
	earlier [2]float64
	value   float64
}

func (r *rate) add(measured float64) {
	a, b := r.earlier[0], r.earlier[1]
	median := max(min(a, b), min(max(a, b), measured))
	r.earlier = [2]float64{b, measured}
	r.value = (r.value + median) / 2
	if r.value < 0.001 {
		r.value = 0
	}
}

// replicaUsage is the load of one local replica.
type replicaUsage struct {
	span                           keys.Span
	size                           replicaSize
	read, write, queries, readings rate
	// These are set for a copy.
	nextReport time.Duration
	follows    bool
}

// processMeter measures the whole process.
type processMeter struct {
	measuredAt time.Duration
	cpuTime    time.Duration
	cpu        rate
	// resident is read again at nextRead, or whenever the process is not quiet.
	resident int64
	nextRead time.Duration
}

func millisPerSecond(spent, elapsed time.Duration) float64 {
	return 1000 * spent.Seconds() / elapsed.Seconds()
}

// measureLocked updates the load of the node and its replicas, and returns the report
// for each leader whose ranges had any.
func (b *Balancer) measureLocked(ranges []replica.RangeStatus, usage map[topology.RangeID]rangeload.Usage) map[topology.NodeID][]byte {
	elapsed := b.now() - b.process.measuredAt
	own := b.process.measure(elapsed)

	// Work is timed by the clock, so it overstates CPU when cores are short.
	var timed time.Duration
	for _, used := range usage {
		timed += used.ReadTime
	}
	scale := min(1, own.CPUMillisPerSecond/max(1, millisPerSecond(timed, elapsed)))

	held := make(map[topology.RangeID]*replicaUsage, len(ranges))
	reports := map[topology.NodeID][]byte{}
	for _, status := range ranges {
		id := status.Range.ID
		local := b.held[id].next(status, usage[id], elapsed, scale)
		if before := b.held[id]; before != nil && before != local {
			b.remeasured = b.now() + assumeFor/2
		}
		held[id] = local
		own.Replicas++
		own.WorkMillisPerSecond += local.read.value + local.write.value
		own.Sensors += local.size.Sensors
		own.Weight += policy.Weight(max(local.size.Sensors, local.size.Devices), local.size.Bytes)
		if status.Leader == b.self {
			own.Leaders++
		}
		if status.Leader != 0 && local.queries.value+local.readings.value > 0 {
			reports[status.Leader] = appendReport(reports[status.Leader], status.Range, local, usage[id], false)
		}
	}
	own.WorkMillisPerSecond += b.measureCopiesLocked(held, reports, func(copied replica.RangeStatus) (*replicaUsage, rangeload.Usage) {
		id := copied.Range.ID
		return b.held[id].next(copied, usage[id], elapsed, scale), usage[id]
	})

	if b.now() < b.remeasured {
		own.WorkMillisPerSecond = max(own.WorkMillisPerSecond, b.own.WorkMillisPerSecond)
	}
	recent := b.Monitor.Recent()
	own.QueriesPerSecond, own.WritesPerSecond = recent.StatementsPerSecond, recent.ReadingsPerSecond
	if events := b.traffic.record(time.UnixMicro(b.Meta.Now()), b.Transport.Self(), len(b.Meta.View().Nodes), recent); events != nil {
		b.Meta.Record(events...)
	}
	own.QueryP99Millis = 1000 * recent.P99.Seconds()
	own.Fill, own.Room = b.Fill()
	own.DiskBytes, own.MachineBusy = b.DiskBytes(), b.machine.busy(b.now(), own.CPUMillisPerSecond/float64(1000*own.Cores))
	own.MachineStolen = b.machine.stolen
	b.held, b.own = held, own
	return reports
}

// next returns a replica's usage after one more tick. The receiver is nil for a new
// replica. One that has split or merged starts afresh too.
func (u *replicaUsage) next(status replica.RangeStatus, used rangeload.Usage, elapsed time.Duration, scale float64) *replicaUsage {
	size := sizeOf(status)
	if u == nil || u.span != status.Range.Span {
		return &replicaUsage{span: status.Range.Span, size: size}
	}
	u.read.add(scale * millisPerSecond(used.ReadTime, elapsed))
	u.write.add(millisPerSecond(max(0, size.ApplyTime-u.size.ApplyTime), elapsed))
	u.queries.add(float64(used.Queries) / elapsed.Seconds())
	u.readings.add(float64(used.Readings) / elapsed.Seconds())
	u.size = size
	return u
}

// replicaSize is a storage.Size whose Bytes include sealedBytes, since a replica takes its segments wherever it goes.
type replicaSize struct {
	storage.Size
	sealedBytes int64
}

// sizeOf returns a replica's size. The meta range counts as empty.
func sizeOf(status replica.RangeStatus) (size replicaSize) {
	if data, ok := status.Data.(*storage.Range); ok {
		size = replicaSize{data.Size(), data.Sealed().DiskBytes()}
		size.Bytes += size.sealedBytes
	}
	return size
}

func (p *processMeter) measure(elapsed time.Duration) backend.NodeLoad {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Cannot fail with these arguments.
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	p.cpu.add(millisPerSecond(cpuTime-p.cpuTime, elapsed))
	p.cpuTime = cpuTime
	p.measuredAt += elapsed
	if p.measuredAt >= p.nextRead || p.cpu.value >= 1000*quietShare*float64(cpu.Cores()) {
		p.resident, p.nextRead = residentBytes(), p.measuredAt+quietInterval
	}
	return backend.NodeLoad{
		Cores: cpu.Cores(), MachineCores: runtime.NumCPU(), CPUMillisPerSecond: p.cpu.value, CPUSeconds: cpuTime.Seconds(), MemoryBytes: p.resident,
	}
}

// residentBytes returns the process's memory, or 0 on a system with no /proc.
func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}
