package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is one place in the cluster, and whichever process runs in it.
type Node struct {
	// ID is the id of the first member in this place, and PID that of its first process.
	ID      int      `json:"id"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Argv    []string `json:"argv"`
	SQLURL  string   `json:"sql_url"`
	HTTPURL string   `json:"http_url"`
	// Group, if set, is the gid under which it starts.
	Group uint32 `json:"-"`

	process atomic.Pointer[Process]
	member  atomic.Int64
}

// Process returns the node's newest process, or nil if it was neither adopted nor launched.
func (n *Node) Process() *Process { return n.process.Load() }

// Member returns the id that the node had when it was last found ready. One that loses its disk may get another.
func (n *Node) Member() int { return int(n.member.Load()) }

// Flag returns the value that Argv gives a flag, or "".
func (n *Node) Flag(name string) string {
	if i := slices.Index(n.Argv, name); i >= 0 && i+1 < len(n.Argv) {
		return n.Argv[i+1]
	}
	return ""
}

func (n *Node) name() string { return fmt.Sprint("node", n.ID) }

// Log returns the file that has the output of all a node's processes.
func (c *Cluster) Log(n *Node) string { return c.LogOf(n.name()) }

// Launch runs the Argv of a node whose process has ended.
func (c *Cluster) Launch(n *Node) error {
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	if n.Group != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: n.Group}}
	}
	p, err := c.Spawn(n.name(), command)
	if err == nil {
		n.process.Store(p)
	}
	return err
}

// Ready asks a node once whether it serves.
func (c *Cluster) Ready(ctx context.Context, n *Node, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTPURL+"/ready", nil)
	if err != nil {
		return err
	}
	response, err := cmp.Or(c.http, &http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		NodeID  int64  `json:"node_id"`
		Message string `json:"message"`
	}
	_ = json.NewDecoder(response.Body).Decode(&reply) // The status is the answer.
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("node %d is not ready: %s", n.ID, reply.Message)
	}
	n.member.Store(reply.NodeID)
	return nil
}

// AwaitReady waits until a node serves, unless its process ends first.
func (c *Cluster) AwaitReady(ctx context.Context, n *Node, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for p := n.Process(); ; {
		err := c.Ready(ctx, n, 2*time.Second)
		switch {
		case p.Gone():
			return fmt.Errorf("the node in %s has stopped. The end of %s:\n%s", n.Dir, c.Log(n), tail(c.Log(n)))
		case err == nil && n.Member() == 0:
			return fmt.Errorf("the node in %s is ready, but names no id", n.Dir)
		case err == nil:
			return nil
		case !Sleep(ctx, 25*time.Millisecond):
			return fmt.Errorf("the node in %s is not ready; see %s: %w", n.Dir, c.Log(n), err)
		}
	}
}
