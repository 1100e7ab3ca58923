// Package local runs a cluster of node processes on one machine's loopback.
//
// It never restarts a node by itself. Any goroutine may call a Cluster.
package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/network/pki"
	"shoal/internal/system/durable"
)

// stopTimeout is how long a node has to save its state before it is killed.
const stopTimeout = 30 * time.Second

// Config describes a local cluster.
type Config struct {
	// Program is the path of the shoal program.
	Program string
	Dir     string
	Nodes   int
	// Zones is how many the nodes are dealt out to. If it is 0, a cluster that is reopened keeps those that it had.
	Zones int
	// BasePort is the first of the ports, three for each node. If it is 0, free ones
	// are picked. A cluster that is reopened keeps the ports that it had.
	BasePort int
	// CoresPerNode pins each node to that many cores, unless it is 0.
	CoresPerNode int
	// MemoryPerNode is each node's budget in bytes, unless it is 0.
	MemoryPerNode int64
	// ExtraArgs, if set, adds to the arguments of the node at each index.
	ExtraArgs func(index int, addresses Addresses) []string
	// OnExit, if set, is told of a process that ends before Stop.
	OnExit func(node Node, err error)
	// OnOldLogin, if set, lets a cluster reopen whose keys folder no longer has an admin's login. Start then waits only for the nodes.
	OnOldLogin func(keysDir string)
}

// Cluster is a running local cluster.
type Cluster struct {
	config Config
	lock   *os.File
	layout *layout
	http   *http.Client

	mu        sync.Mutex
	manifest  Manifest
	processes []*process
	stopping  bool
}

type process struct {
	handle *os.Process
	exited chan struct{}
	// err is set before exited is closed.
	err error
}

// Start starts or reopens a cluster. It returns once every node serves and every range
// has its replicas, having written the manifest.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.Nodes < 1 {
		return nil, errors.New("a cluster needs at least one node")
	}
	var err error
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, processes: make([]*process, config.Nodes)}
	if c.lock, err = lockFolder(config.Dir); err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	plan, err := newLayout(c.config)
	if err != nil {
		return err
	}
	c.layout = plan
	keys, err := pki.Init(plan.keysDir(), nil)
	if errors.Is(err, pki.ErrExists) {
		keys, err = pki.Load(plan.keysDir())
	}
	if err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(c.config.Dir, ManifestName)); err != nil {
		return err
	}
	c.manifest.Token, c.manifest.CA = keys.Admin.Token, plan.authority()
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: keys.ClientTLS()}}
	for index := range c.config.Nodes {
		c.manifest.Nodes = append(c.manifest.Nodes, plan.node(index, keys.Admin))
	}
	if err := c.startNodes(ctx); err != nil {
		return err
	}
	if err := c.awaitReplicas(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.manifest.write(c.config.Dir)
}

// Manifest returns the cluster's present manifest.
func (c *Cluster) Manifest() Manifest {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Manifest{Token: c.manifest.Token, CA: c.manifest.CA, Nodes: slices.Clone(c.manifest.Nodes)}
}

func (c *Cluster) node(index int) (Node, *process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.manifest.Nodes[index], c.processes[index]
}

// launch starts a process for the node at index.
func (c *Cluster) launch(index int, argv []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopping {
		return errors.New("the cluster is stopping")
	}
	log, err := os.OpenFile(c.manifest.Nodes[index].Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	p := &process{handle: command.Process, exited: make(chan struct{})}
	c.processes[index], c.manifest.Nodes[index].PID = p, command.Process.Pid
	go func() {
		p.err = command.Wait()
		close(p.exited)
		c.mu.Lock()
		node, expected := c.manifest.Nodes[index], c.stopping
		c.mu.Unlock()
		if c.config.OnExit != nil && !expected {
			c.config.OnExit(node, p.err)
		}
	}()
	return nil
}

// Stop ends every node, and waits for them.
func (c *Cluster) Stop() {
	c.mu.Lock()
	c.stopping = true
	running := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p == nil })
	c.mu.Unlock()

	signal := func(signals ...os.Signal) {
		for _, p := range running {
			for _, each := range signals {
				_ = p.handle.Signal(each) // Fails only if it has gone already.
			}
		}
	}
	signal(syscall.SIGTERM, syscall.SIGCONT)
	killer := time.AfterFunc(stopTimeout, func() { signal(os.Kill) })
	defer killer.Stop()
	for _, p := range running {
		<-p.exited
	}
	if c.layout != nil && c.layout.releasePorts != nil {
		c.layout.releasePorts()
	}
	_ = syscall.Flock(int(c.lock.Fd()), syscall.LOCK_UN) // A child that was just forked shares the lock until its exec.
	c.lock.Close()
}

func lockFolder(dir string) (*os.File, error) {
	if err := durable.MakeDirs(vfs.Default, filepath.Join(dir, logsDir)); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another `shoal local` is using %s; stop it, or choose another --dir", dir)
	}
	return lock, nil
}
