package runner

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// ErrDeaf marks a process that has not obeyed a signal.
var ErrDeaf = errors.New("did not obey")

// Process is a handle, which a later owner of the pid does not inherit.
type Process struct {
	*os.Process
	// Ended is closed once the process has ended. It is nil for one that this program did not start.
	Ended <-chan struct{}
	// Err is set before Ended is closed.
	Err error
}

// LogOf returns the file to which Spawn sends the output of a name's processes.
func (c *Cluster) LogOf(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

// Spawn starts a process that ends with this program at the latest. Whatever output the command does not take is logged.
func (c *Cluster) Spawn(name string, command *exec.Cmd) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(c.LogOf(name)), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(c.LogOf(name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if command.Stderr = log; command.Stdout == nil {
		command.Stdout = log
	}
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	if command.SysProcAttr.Pdeathsig == 0 {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started, ended := make(chan error), make(chan struct{})
	p := &Process{Ended: ended}
	go func() {
		// Linux sends Pdeathsig when the thread that started the process ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(ended)
		err := command.Start()
		if started <- err; err == nil {
			p.Err = command.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.Process = command.Process
	return p, nil
}

// EndsWithin waits for a process that Spawn started.
func (p *Process) EndsWithin(limit time.Duration) bool {
	select {
	case <-p.Ended:
		return true
	case <-time.After(limit):
		return false
	}
}

// Gone reports whether the process has ended, and its parent has seen that.
func (p *Process) Gone() bool { return p.Signal(syscall.Signal(0)) != nil }

// AwaitObeyed waits until every thread has stopped for a SIGSTOP, or has ended for a SIGKILL or SIGTERM.
func (p *Process) AwaitObeyed(signal syscall.Signal, limit time.Duration) error {
	states := "ZX"
	if signal == syscall.SIGSTOP {
		states = "TtZX"
	}
	lags := func(path string) bool {
		stat, _ := os.ReadFile(path) // A thread that has gone lags no more.
		i := bytes.LastIndexByte(stat, ')')
		return i >= 0 && !strings.Contains(states, string(stat[i+2]))
	}
	for begin := time.Now(); time.Since(begin) < limit; time.Sleep(time.Millisecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.Pid))
		// The list can skip threads while others exit, and the last one holds the folder's lock.
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid))
		dying := signal != syscall.SIGSTOP && bytes.Contains(status, []byte("\nThreads:")) && !bytes.Contains(status, []byte("\nThreads:\t1\n"))
		if p.Gone() || !dying && !slices.ContainsFunc(threads, lags) {
			return nil
		}
	}
	return fmt.Errorf("process %d %w signal %d within %v", p.Pid, ErrDeaf, signal, limit)
}

// stopTime is how long a process has to save its state before it is killed.
const stopTime = time.Minute

// stop ends processes, paused or not, and waits for them.
func stop(processes ...*Process) {
	for _, p := range processes {
		_, _ = p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT) // They fail only if it has gone already.
	}
	for _, p := range processes {
		if p.AwaitObeyed(syscall.SIGTERM, stopTime) != nil {
			_, _ = p.Kill(), p.AwaitObeyed(syscall.SIGKILL, stopTime) // Nothing is stronger.
		}
	}
}
