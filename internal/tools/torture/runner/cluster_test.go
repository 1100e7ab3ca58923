package runner

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func sleeper(t *testing.T, c *Cluster, script string) *Process {
	p, err := c.Spawn("sleeper", exec.Command("sh", "-c", script+"echo ready; exec sleep 600"))
	if err == nil {
		t.Cleanup(func() { _ = p.Kill(); <-p.Ended })
		err = c.awaitLine(t.Context(), "sleeper", p, "ready")
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestOnlyAClustersOwnProcessesAndFoldersAreTaken(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*Node)
		want  string
	}{
		"its own":          {func(*Node) {}, ""},
		"another's pid":    {func(n *Node) { n.Argv = []string{"shoal", "node"} }, "out of date"},
		"a folder outside": {func(n *Node) { n.Dir = t.TempDir() }, "not a folder inside"},
		"off loopback":     {func(n *Node) { n.HTTPURL = "http://db.invalid:1" }, "not at a loopback address"},
	} {
		dir := t.TempDir()
		n := &Node{ID: 1, PID: os.Getpid(), Argv: os.Args, Dir: filepath.Join(dir, "node1"), SQLURL: "postgres://127.0.0.1:1", HTTPURL: "http://127.0.0.1:1"}
		made := os.Mkdir(n.Dir, 0o700)
		c.spoil(n)
		text, err := json.Marshal(&Cluster{Nodes: []*Node{n}})
		if err := errors.Join(made, err, os.WriteFile(filepath.Join(dir, "cluster.json"), text, 0o600)); err != nil {
			t.Fatal(err)
		}
		cluster, err := Open(dir)
		if err == nil {
			err = cluster.Adopt()
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v; want %q", name, err, c.want)
		}
	}
}

func TestAProcessThatIgnoresASignalIsDeaf(t *testing.T) {
	p := sleeper(t, &Cluster{Dir: t.TempDir()}, "trap '' TERM; ")
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.AwaitObeyed(syscall.SIGTERM, 50*time.Millisecond)); !errors.Is(err, ErrDeaf) {
		t.Errorf("after SIGTERM: %v", err)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		if err := errors.Join(p.Signal(signal), p.AwaitObeyed(signal, time.Minute)); err != nil {
			t.Errorf("after signal %d: %v", signal, err)
		}
	}
}

func TestAClusterThatCannotStartSaysWhy(t *testing.T) {
	program := filepath.Join(t.TempDir(), "shoal")
	if err := exec.Command("sh", "-c", `printf '#!/bin/sh\necho "no $1 with $SHOAL_DEAD_AFTER"; exit 1\n' >"$0"; chmod +x "$0"`, program).Run(); err != nil {
		t.Fatal(err)
	}
	_, err := Start(t.Context(), Config{Program: program, Dir: t.TempDir(), Nodes: 3, NodeFlags: []string{"--dead-after=1s"}})
	if err == nil || !strings.Contains(err.Error(), "no local with 1s") {
		t.Errorf("got %v", err)
	}
}
