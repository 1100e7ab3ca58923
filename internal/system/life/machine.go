package life

import (
	"encoding/binary"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ThisMachine returns the Machine that the process runs on.
var ThisMachine = sync.OnceValue(func() Machine { return openLinux("/dev/vmclock0") })

type linux struct {
	// generation lies in the hypervisor's page, or else stays 0.
	generation *atomic.Uint64
	// continuedAt is the Uptime of the last SIGCONT.
	continuedAt atomic.Int64
}

func openLinux(vmclock string) *linux {
	m, continued := &linux{generation: mapGeneration(vmclock)}, make(chan os.Signal, 1)
	signal.Notify(continued, unix.SIGCONT)
	go func() {
		for range continued {
			m.continuedAt.Store(int64(m.Uptime()))
		}
	}()
	return m
}

func (*linux) Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Every Linux has that clock.
	return time.Duration(now.Nano())
}

func (m *linux) Generation() uint64 { return m.generation.Load() }

func (m *linux) Continued(since, patience time.Duration) bool {
	for deadline := m.Uptime() + patience; m.continuedAt.Load() < int64(since); time.Sleep(time.Millisecond) {
		if m.Uptime() > deadline {
			return false
		}
	}
	return true
}

// Linux shows programs no generation id but the counter in the page of its vmclock device. These are from vmclock-abi.h.
const (
	vmclockMagic, vmclockHasGeneration                  = 0x4b4c4356, 1 << 8
	vmclockFlagsAt, vmclockGenerationAt, vmclockMinSize = 24, 104, 112
)

// mapGeneration maps the counter for good. It can only add suspicion, so a node does without one that it cannot read.
func mapGeneration(vmclock string) *atomic.Uint64 {
	file, err := os.Open(vmclock)
	if err != nil {
		return new(atomic.Uint64)
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return new(atomic.Uint64)
	}
	magic, size, flags := binary.LittleEndian.Uint32(page), binary.LittleEndian.Uint32(page[4:]), binary.LittleEndian.Uint64(page[vmclockFlagsAt:])
	if magic != vmclockMagic || size < vmclockMinSize || flags&vmclockHasGeneration == 0 {
		_ = unix.Munmap(page) // It fails only for what is not mapped.
		return new(atomic.Uint64)
	}
	return (*atomic.Uint64)(unsafe.Pointer(&page[vmclockGenerationAt]))
}
