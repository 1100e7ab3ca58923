package cpu

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is a timer for delays of a few milliseconds. Go's own are late by up to one, and wake a second
// thread as they are set and as they fire. Any goroutine may call it.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
	// coarse stands in if the process has no descriptor left.
	coarse *time.Timer
}

// NewAlarm returns an Alarm that is not set. It may also ring when nothing is due.
func NewAlarm(ring func()) *Alarm {
	file, raw, err := newTimerFile()
	if err != nil {
		return &Alarm{coarse: time.AfterFunc(0, ring)}
	}
	go func() {
		// This ends when the file is closed.
		_ = raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
	return &Alarm{file: file, raw: raw}
}

func newTimerFile() (*os.File, syscall.RawConn, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return file, raw, err
}

// Set has the Alarm ring after a delay, in place of any time set before.
func (a *Alarm) Set(delay time.Duration) { a.set(max(delay, 1)) }

// Stop undoes Set.
func (a *Alarm) Stop() { a.set(0) }

func (a *Alarm) set(delay time.Duration) {
	switch {
	case a.coarse == nil:
		// Only a closed Alarm fails.
		_ = a.raw.Control(func(fd uintptr) {
			_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil)
		})
	case delay == 0:
		a.coarse.Stop()
	default:
		a.coarse.Reset(delay)
	}
}

// Close may wait for a ring to return.
func (a *Alarm) Close() {
	if a.Stop(); a.file != nil {
		_ = a.file.Close()
	}
}
