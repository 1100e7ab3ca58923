package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A child is a process that ends with this program at the latest.
type child struct {
	*os.Process
	ended chan struct{}
}

// spawn starts a child, which logs to promises-NAME.log.
func (c *cluster) spawn(name string, cmd *exec.Cmd) (*child, error) {
	log, err := os.OpenFile(filepath.Join(c.dir, "promises-"+name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	started := &child{cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Most end by a signal.
		close(started.ended)
	}()
	return started, nil
}

func (c *child) endsWithin(limit time.Duration) bool {
	select {
	case <-c.ended:
		return true
	case <-time.After(limit):
		return false
	}
}
