package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// crowd is five keepers, and relays and servers in three zones, on machines about 2 ms apart.
type crowd struct {
	cores, relays, servers int
	// The first hot servers each read hotRate times a second, and the others coldRate times.
	hot               int
	hotRate, coldRate float64
	noisyShare        float64
}

// crowdRun is a crowd that is reading.
type crowdRun struct {
	*world
	keepers, relays, servers []*testNode
	// reads are those of the servers on calm hosts.
	reads []time.Duration
}

func (c crowd) start(t testing.TB, seed uint64) *crowdRun {
	w := newWorld(t, seed, MaxKeepers+c.relays+c.servers, 1, 2, 3, 4, 5)
	run := &crowdRun{world: w, keepers: w.nodes[:MaxKeepers], relays: w.nodes[MaxKeepers:][:c.relays], servers: w.nodes[MaxKeepers+c.relays:]}
	w.maxDelay = 400 * time.Microsecond
	for _, n := range w.nodes {
		n.sendDelay, n.clock.reader.quick = 750*time.Microsecond, c.cores >= quickCores
		n.machine = newMachine(rand.New(rand.NewPCG(seed, uint64(n.id))), c.cores, c.noisyShare)
	}
	for i, n := range run.relays {
		n.clock.UseSeat(Seat{Nth: i, Of: c.relays})
	}
	for i, n := range run.servers {
		var usual []topology.NodeID
		inZone := c.relays / 3
		for next := range min(inZone, 8) {
			usual = append(usual, run.relays[i%3*inZone+(i/3+next)%inZone].id)
		}
		for next := 0; len(usual) < 4; next++ {
			usual = append(usual, run.relays[(i+1+next/inZone)%3*inZone+(i/3+next)%inZone].id)
		}
		n.clock.UseRelays(usual, []topology.NodeID{run.servers[0].id}[:min(i, 1)]...)
		rate := c.coldRate
		if i < c.hot {
			rate = c.hotRate
		}
		w.after(w.upTo(200*time.Millisecond), func() { run.readAt(n, rate) })
	}
	w.run(1500 * time.Millisecond)
	return run
}

func (r *crowdRun) readAt(n *testNode, rate float64) {
	n.work(0, func() {
		began := r.now
		n.clock.ReadFunc(func(Reading, error) {
			if n.machine.stolen < 0.1 && !n.cutOff {
				r.reads = append(r.reads, r.now-began)
			}
		})
	})
	r.after(time.Duration(r.random.ExpFloat64()/rate*float64(time.Second)), func() { r.readAt(n, rate) })
}

// measure returns the median and the p99 of the reads that end within some time.
func (r *crowdRun) measure(length time.Duration) (median, p99 time.Duration) {
	r.reads = nil
	r.run(length)
	slices.Sort(r.reads)
	return r.reads[len(r.reads)/2], r.reads[len(r.reads)*99/100]
}

// busiest returns the share of a core that the busiest of some nodes has used.
func (r *crowdRun) busiest(nodes []*testNode) (most float64) {
	for _, n := range nodes {
		most = max(most, float64(n.machine.busy)/float64(r.now))
	}
	return most
}

var ninetyMachines = crowd{cores: 1, relays: 12, servers: 72, hot: 36, hotRate: 222, coldRate: 40}

func TestARelayAndItsAskersPauseOnlyOnceWhateverFails(t *testing.T) {
	for name, fail := range map[string]func(*crowdRun){
		"nothing":     func(*crowdRun) {},
		"two keepers": func(r *crowdRun) { r.keepers[0].cutOff, r.keepers[3].cutOff = true, true },
		"three relays": func(r *crowdRun) {
			r.relays[0].cutOff, r.relays[5].cutOff, r.relays[10].sendDelay = true, true, 30*time.Millisecond
		},
	} {
		r := ninetyMachines.start(t, 1)
		fail(r)
		if median, p99 := r.measure(300 * time.Millisecond); median > 11*time.Millisecond || p99 > 22*time.Millisecond || r.busiest(r.keepers) > 0.4 {
			t.Errorf("when %s failed, reads took %v and up to %v, and a keeper %.2f cores", name, median, p99, r.busiest(r.keepers))
		}
	}
}

func TestTimetablesAreKeptAgainSoonAfterAnOutage(t *testing.T) {
	r := ninetyMachines.start(t, 2)
	for _, delay := range []time.Duration{time.Second, 750 * time.Microsecond} {
		for _, n := range r.keepers {
			n.sendDelay = delay
		}
		r.run(1500 * time.Millisecond)
	}
	if median, p99 := r.measure(300 * time.Millisecond); median > 11*time.Millisecond || p99 > 22*time.Millisecond {
		t.Errorf("reads took %v and up to %v", median, p99)
	}
}

func TestManyRelaysMakeAReadLittleSlower(t *testing.T) {
	r := crowd{cores: 1, relays: 24, servers: 72, hot: 72, hotRate: 222}.start(t, 1)
	if median, _ := r.measure(300 * time.Millisecond); median > 9*time.Millisecond || r.busiest(r.keepers) > 0.4 {
		t.Errorf("reads took %v, and a keeper %.2f cores", median, r.busiest(r.keepers))
	}
}

func TestRelaysThatFallBehindAreAskedLess(t *testing.T) {
	r := crowd{cores: 1, relays: 12, servers: 72, hot: 72, hotRate: 400}.start(t, 1)
	// Other work takes most of each relay's core, in stretches.
	for _, n := range r.relays {
		for i := range time.Duration(20) {
			r.after(i*25*time.Millisecond+r.upTo(5*time.Millisecond), func() { n.machine.reserve(r.now, 18*time.Millisecond) })
		}
	}
	if median, p99 := r.measure(500 * time.Millisecond); median > 48*time.Millisecond || p99 > 80*time.Millisecond {
		t.Errorf("reads took %v and up to %v", median, p99)
	}
}

// BenchmarkCrowds reports simulated times.
func BenchmarkCrowds(b *testing.B) {
	for name, c := range map[string]crowd{
		"90x1": ninetyMachines, "490x1": {cores: 1, relays: 24, servers: 432, hot: 72, hotRate: 222, coldRate: 20},
		"36x4": {cores: 4, relays: 6, servers: 25, hot: 25, hotRate: 2500}, "108x4": {cores: 4, relays: 12, servers: 91, hot: 91, hotRate: 1500},
	} {
		b.Run(name, func(b *testing.B) {
			c.noisyShare = 0.15
			for b.Loop() {
				r := c.start(b, 1)
				median, p99 := r.measure(3 * time.Second)
				b.ReportMetric(median.Seconds()*1000, "p50-ms")
				b.ReportMetric(p99.Seconds()*1000, "p99-ms")
				b.ReportMetric(r.busiest(r.keepers), "keeper-cores")
				b.ReportMetric(r.busiest(r.relays), "relay-cores")
			}
		})
	}
}
