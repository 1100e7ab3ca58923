// Package runner runs a local cluster of any build's program, as a user would: by `shoal local`, and by what its
// cluster.json says. Nodes inherit the environment.
//
// Any goroutine may call it, but only one at a time may start a node or change how it starts.
package runner

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Cluster is what a cluster.json says, and the processes that run by it.
type Cluster struct {
	Token string  `json:"token"`
	CA    string  `json:"ca,omitempty"`
	Nodes []*Node `json:"nodes"`
	// Dir is the cluster's folder, and Program what its nodes ran at first.
	Dir     string `json:"-"`
	Program string `json:"-"`

	http *http.Transport
	// local is the `shoal local` that Start ran. It holds the folder and the ports, also once its nodes have been replaced.
	local *Process
}

// Config describes a new cluster.
type Config struct {
	Program, Dir string
	Nodes        int
	// BasePort is the first of its ports, or 0 for free ones.
	BasePort int
	// NodeFlags are given to every node, each as --name or --name=value.
	NodeFlags []string
}

// Start starts a cluster, and returns once it can lose a node.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	command := exec.Command(config.Program, "local", "--dir", dir, "--nodes", strconv.Itoa(config.Nodes), "--base-port", strconv.Itoa(config.BasePort))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // It then stops its nodes.
	command.Env = os.Environ()
	for _, flag := range config.NodeFlags { // The first processes can get them only so.
		name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
		command.Env = append(command.Env, "SHOAL_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+cmp.Or(value, "true"))
	}
	if c.local, err = c.Spawn("local", command); err != nil {
		return nil, err
	}
	if err = c.awaitLine(ctx, "local", c.local, "ready"); err == nil {
		err = c.read()
	}
	if err == nil {
		err = c.Adopt()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, config.NodeFlags...)
	}
	return c, nil
}

// awaitLine waits until a process has logged a line that begins with prefix.
func (c *Cluster) awaitLine(ctx context.Context, name string, p *Process, prefix string) error {
	for ctx.Err() == nil {
		ended := p.EndsWithin(10 * time.Millisecond)
		if log, _ := os.ReadFile(c.LogOf(name)); strings.Contains("\n"+string(log), "\n"+prefix) {
			return nil
		} else if ended {
			return fmt.Errorf("shoal %s ended early (%w): %s", name, p.Err, tail(c.LogOf(name)))
		}
	}
	return ctx.Err()
}

func tail(path string) []byte {
	text, _ := os.ReadFile(path) // It only adds to a complaint.
	return bytes.TrimSpace(text[max(0, len(text)-2000):])
}

// Open returns the cluster that already runs in a folder. It refuses addresses off loopback.
func Open(dir string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	return c, c.read()
}

func (c *Cluster) read() error {
	text, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, c); err != nil || len(c.Nodes) == 0 {
		return errors.Join(errors.New("cluster.json lists no nodes"), err)
	}
	for _, n := range c.Nodes {
		for _, address := range []string{n.SQLURL, n.HTTPURL} {
			if u, err := url.Parse(address); err != nil || !net.ParseIP(u.Hostname()).IsLoopback() {
				return fmt.Errorf("node %d is not at a loopback address", n.ID)
			}
		}
		if n.member.Store(int64(n.ID)); len(n.Argv) > 0 {
			c.Program = n.Argv[0]
		}
	}
	c.http = &http.Transport{DisableKeepAlives: true}
	if c.CA != "" {
		pem, err := os.ReadFile(c.CA)
		c.http.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		c.http.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem)
		return err
	}
	return nil
}

// Adopt takes hold of the nodes' processes. A stale cluster.json must not get a stranger killed or wiped.
func (c *Cluster) Adopt() error {
	resolve := func(path string) string { // It returns "" for a path that leads nowhere.
		path, _ = filepath.Abs(path)
		path, _ = filepath.EvalSymlinks(path)
		return path
	}
	for _, n := range c.Nodes {
		if root := resolve(c.Dir); n.Dir == "" || root == "" || !strings.HasPrefix(resolve(n.Dir), root+"/") {
			return fmt.Errorf("node %d: %q is not a folder inside %q", n.ID, n.Dir, c.Dir)
		}
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
		args := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
		if len(n.Argv) == 0 || !slices.Equal(args, n.Argv) && !bytes.Contains(line, []byte(n.Dir)) {
			return fmt.Errorf("pid %d is not node %d: cluster.json is out of date", n.PID, n.ID)
		}
		handle, err := os.FindProcess(n.PID)
		if err != nil {
			return err
		}
		n.process.Store(&Process{Process: handle})
	}
	return nil
}

// RestartEach makes one node after another a process of this program's own, with its present Argv. Each has limit to serve again.
func (c *Cluster) RestartEach(ctx context.Context, limit time.Duration) error {
	for _, n := range c.Nodes {
		stop(n.Process())
		if err := c.Launch(n); err != nil {
			return err
		}
		if err := c.AwaitReady(ctx, n, limit); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the processes that this program started.
func (c *Cluster) Close() {
	var ours []*Process
	for _, n := range c.Nodes {
		if p := n.Process(); p != nil && p.Ended != nil {
			ours = append(ours, p)
		}
	}
	if c.local != nil {
		ours = append(ours, c.local)
	}
	stop(ours...)
}

// Command runs one of the program's commands to its end.
func (c *Cluster) Command(ctx context.Context, limit time.Duration, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if output, err := exec.CommandContext(ctx, c.Program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("shoal %s: %w: %s", args[0], err, output)
	}
	return nil
}

// IsolatedVariable is set by scripts/isolated, which gives a command a network and a /dev/shm of its own.
const IsolatedVariable = "TORTURE_ISOLATED"

// CheckIsolated fails unless what is named can harm no network and take no port but this program's own.
func CheckIsolated(what string) error {
	devices, err := net.Interfaces()
	shared := func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }
	if err != nil || os.Getenv(IsolatedVariable) == "" || slices.ContainsFunc(devices, shared) {
		return fmt.Errorf("%s needs a network namespace of its own, with only loopback: use scripts/isolated", what)
	}
	return nil
}
