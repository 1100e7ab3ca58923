package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock/clocktest"
	"shoal/internal/storage/wal"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// liveCluster runs Hosts on Loops, with real time and real files.
type liveCluster struct {
	t       testing.TB
	keepers clocktest.Clock
	hosts   []atomic.Pointer[Host]
	frames  atomic.Int64
	// filter, if set, says which frames arrive.
	filter atomic.Pointer[frameFilter]
}

type liveNetwork struct {
	c    *liveCluster
	from topology.NodeID
}

func (n liveNetwork) Send(to topology.NodeID, frame []byte) {
	n.c.frames.Add(1)
	if keep := n.c.filter.Load(); keep != nil {
		if _, messages, _ := decodeFrame(n.from, frame, nil); !(*keep)(n.from, to, messages) {
			return
		}
	}
	if host := n.c.host(to); host != nil {
		host.Receive(n.from, frame)
	}
}

func (n liveNetwork) SendWithin(to topology.NodeID, frame []byte, _ time.Duration) { n.Send(to, frame) }

func (n liveNetwork) SendBulk(to topology.NodeID, frame []byte) { n.Send(to, frame) }

// onLoop runs the test store's disk work as steps, since that store has no locks.
type onLoop struct{ *Loop }

func (l onLoop) Go(work func()) { l.Post(work) }

func newLiveCluster(t testing.TB, nodes int, adjust ...func(*Config)) *liveCluster {
	c := &liveCluster{t: t, keepers: clocktest.Clock{Now: wait.Uptime}, hosts: make([]atomic.Pointer[Host], nodes)}
	for i := range nodes {
		id, loop := topology.NodeID(i+1), NewLoop()
		config := Config{
			Node: id, Store: &testStore{scheduler: onLoop{loop}, disk: map[topology.RangeID]savedRange{}},
			FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "log"), Identify: wal.IdentifyFile, Bootstrap: id == 1,
			Scheduler: loop, Network: liveNetwork{c, id}, Clock: &c.keepers, Seed: rand.Uint64(),
		}
		for _, change := range adjust {
			change(&config)
		}
		host, err := Open(config)
		if err != nil {
			t.Fatal(err)
		}
		c.hosts[i].Store(host)
		t.Cleanup(func() {
			if err := host.Close(context.Background()); err != nil {
				t.Error(err)
			}
			loop.Close()
		})
	}
	return c
}

func (c *liveCluster) host(id topology.NodeID) *Host { return c.hosts[id-1].Load() }

// atLeader tries an operation on every node until one accepts it.
func (c *liveCluster) atLeader(operation func(*Host) error) {
	c.t.Helper()
	var err error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for i := range c.hosts {
			err = operation(c.hosts[i].Load())
			if err == nil {
				return
			}
		}
	}
	c.t.Fatal(err)
}

// change makes a change once. One that a stalled disk has left in doubt is no longer valid if it has happened.
func (c *liveCluster) change(id topology.RangeID, change Change) {
	c.t.Helper()
	inDoubt := false
	c.atLeader(func(h *Host) error {
		err := h.Change(c.t.Context(), id, change)
		refusal, refused := errors.AsType[*Refusal](err)
		if inDoubt && refused && refusal.Reason == Invalid {
			return nil
		}
		inDoubt = inDoubt || !refused
		return err
	})
}

// Readers on their own goroutines must never find data whose range has ended,
// or that is not their Local's.
func TestReadersRaceSplitsAndMerges(t *testing.T) {
	c := newLiveCluster(t, 1)
	host, span := c.host(1), keys.Prefix()
	c.atLeader(func(h *Host) error {
		_, result, err := h.Write(t.Context(), Proposal{Range: devices, Command: mustMarshal(record{Key: testKey(1)})})
		if err == nil && !bytes.Equal(result, []byte("ok")) {
			t.Errorf("the result is %q", result)
		}
		return err
	})
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var reads atomic.Int64
	for range 2 {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Microsecond) {
				end := span.Start
				for _, local := range host.Overlapping(span, nil) {
					if local.Range.Span.Start != end {
						t.Errorf("the table has a gap or an overlap at %s", end)
					}
					end = local.Range.Span.End
					if local.Pin(0) == Readable {
						if data := local.Data.(*testRange); data.ended || data.span != local.Range.Span {
							t.Errorf("range %d was pinned with the wrong data", local.Range.ID)
						}
						reads.Add(1)
						local.Unpin()
					}
				}
			}
		})
	}
	for id := topology.RangeID(10); id < 30; id++ {
		c.change(devices, Split{Cuts: []Cut{{Key: testKey(5), ID: id}}})
		c.change(devices, Merge{})
	}
	cancel()
	readers.Wait()
	status, err := host.Status(t.Context())
	if err != nil || len(status.Ranges) != 3 || host.LookupID(devices).Range.Span != span || reads.Load() == 0 {
		t.Fatalf("after %d reads, the status is %+v, %v", reads.Load(), status, err)
	}
	if err := host.Handover(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// BenchmarkUpkeep measures the cores that six nodes spend on closing stamps for
// ranges that are all being read. Frames cost a function call here, not a socket.
func BenchmarkUpkeep(b *testing.B) {
	for _, ranges := range []int{60, 600} {
		b.Run(fmt.Sprint(ranges), func(b *testing.B) {
			c := newLiveCluster(b, 6)
			c.spread(ranges)
			second := func() {
				for i := range c.hosts {
					for _, local := range c.hosts[i].Load().Overlapping(keys.Prefix(), nil) {
						local.reads.Add(100)
					}
				}
				time.Sleep(time.Second)
			}
			second()
			cpu, frames := processCPU(b), c.frames.Load()
			b.ReportAllocs()
			for b.Loop() {
				second()
			}
			b.ReportMetric((processCPU(b)-cpu).Seconds()/b.Elapsed().Seconds(), "cores")
			b.ReportMetric(float64(c.frames.Load()-frames)/b.Elapsed().Seconds(), "frames/s")
		})
	}
}

// spread makes ranges, led by each node in turn, whose voters link all the nodes.
func (c *liveCluster) spread(ranges int) {
	nodes := len(c.hosts)
	cut := func(i int) Cut {
		return Cut{Key: keys.Device("p", "l", fmt.Sprintf("d%05d", i)), ID: topology.RangeID(10 + i)}
	}
	for group := nodes - 1; group >= 0; group-- {
		first := cut(group * ranges / nodes)
		c.change(devices, Split{Cuts: []Cut{first}})
		node := func(offset int) topology.NodeID { return topology.NodeID((group+offset)%nodes + 1) }
		voters := map[topology.NodeID]bool{node(0): true, node(1): true, node(3): true}
		for voter := range voters {
			if voter != 1 {
				c.change(first.ID, AddVoter{voter})
			}
		}
		c.change(first.ID, TransferLeader{node(0)})
		if !voters[1] {
			c.change(first.ID, Remove{Node: 1})
		}
		var cuts []Cut
		for i := 1; i < ranges/nodes; i++ {
			cuts = append(cuts, cut(group*ranges/nodes+i))
		}
		c.change(first.ID, Split{Cuts: cuts})
	}
}

func processCPU(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
