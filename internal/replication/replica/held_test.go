package replica

import (
	"errors"
	"maps"
	"testing"
	"time"
)

type fixedMemory []byte

func (m fixedMemory) Bytes() []byte { return m }
func (fixedMemory) Grow() error     { return errors.ErrUnsupported }

func TestARestartedNodeKnowsWhetherItHasAllItsMarks(t *testing.T) {
	// runFor leaves node 1 down, and all others too.
	runFor := func(c *cluster, diskDelay time.Duration) {
		c.node(1).diskDelay = diskDelay
		c.start(1)
		c.run(time.Second)
		c.crash(1)
	}
	for name, each := range map[string]struct {
		meanwhile func(*cluster, fixedMemory)
		kept      bool
	}{
		"a kill":                      {func(*cluster, fixedMemory) {}, true},
		"a run that reached the disk": {func(c *cluster, _ fixedMemory) { runFor(c, 0) }, true},
		"runs that never reached it":  {func(c *cluster, _ fixedMemory) { runFor(c, time.Hour); runFor(c, time.Hour) }, true},
		"a reboot":                    {func(_ *cluster, memory fixedMemory) { clear(memory) }, false},
		"a program with a new layout": {func(_ *cluster, memory fixedMemory) { memory[0]++ }, false},
		"a run on another machine": {func(c *cluster, memory fixedMemory) {
			c.node(1).shared = nil
			runFor(c, 0)
			c.node(1).shared = memory
		}, false},
		"a disk that has lost a run": {func(c *cluster, _ fixedMemory) {
			old := c.image(1)
			runFor(c, 0)
			c.node(1).testDisk = old
		}, false},
		"a run that did not trust the files": {func(c *cluster, _ fixedMemory) {
			c.node(1).inode++
			runFor(c, 0)
			c.node(1).trustFiles = true
		}, false},
	} {
		c, memory := newCluster(t, 1, 3, 3), make(fixedMemory, 512)
		c.crash(1)
		c.node(1).shared = memory
		c.start(1)
		c.settle()
		c.mustWrite(devices, testKey(1))
		c.node(1).host.AwaitClosed(devices, c.leap(1000), func() {})
		c.run(time.Second)
		before := c.node(1).host.held
		if len(before.byRange) == 0 || before.forgotten == never {
			t.Fatalf("the node has %v, and has forgotten up to %d", before.byRange, before.forgotten)
		}
		c.crashAll()
		each.meanwhile(c, memory)
		c.node(1).diskDelay = time.Hour
		c.start(1)
		c.run(time.Millisecond)
		if !each.kept {
			before = heldMarks{forgotten: never}
		}
		after := c.node(1).host.held
		delete(after.byRange, unprovenKey)
		if after.forgotten != before.forgotten || !maps.EqualFunc(after.byRange, before.byRange, func(a, b heldMark) bool { return a.mark == b.mark }) {
			t.Errorf("after %s the node has %v, and has forgotten up to %d", name, after.byRange, after.forgotten)
		}
	}
}

// sampleSharedMemory has every field set.
func sampleSharedMemory() []byte {
	memory := make(fixedMemory, 96)
	h := &Host{config: Config{Shared: memory}}
	h.held.host, h.identity.runs, h.identity.epochIsNew, h.disk.writing = h, []run{{id: 3}}, true, true
	h.held.restore(4, false)
	h.held.head.forgotten.Store(2)
	h.held.hold(5, mark{6, 7, 8}, false)
	h.held.hold(5, mark{9, 10, 11}, false)
	return memory
}
