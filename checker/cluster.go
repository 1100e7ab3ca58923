package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

type cluster struct {
	Token string  `json:"token"`
	Nodes []*node `json:"nodes"`
	dir   string

	program string // the store's
}

type node struct {
	ID      int      `json:"id"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Argv    []string `json:"argv"`
	SQLURL  string   `json:"sql_url"`
	HTTPURL string   `json:"http_url"`

	readers, writers, others *pool // apart, so that a backlog of queries holds up nothing else

	process *os.Process  // a handle, which a later owner of the pid does not inherit
	ours    bool         // started by this program
	group   uint32       // if set, the gid by which the firewall knows its sockets
	away    atomic.Bool  // for so long that most clients have learned to avoid it
	pauses  atomic.Int64 // odd while it is paused
}

func openCluster(dir string) (*cluster, error) {
	c := &cluster{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, c); err != nil || len(c.Nodes) == 0 {
		return nil, errors.Join(errors.New("cluster.json lists no nodes"), err)
	}
	for _, n := range c.Nodes {
		for _, address := range []string{n.SQLURL, n.HTTPURL} {
			if u, err := url.Parse(address); err != nil || !net.ParseIP(u.Hostname()).IsLoopback() {
				return nil, fmt.Errorf("node %d is not at a loopback address", n.ID)
			}
		}
		if len(n.Argv) > 0 {
			c.program = n.Argv[0]
		}
		n.readers, n.writers, n.others = newPool(n.SQLURL, 32), newPool(n.SQLURL, 16), newPool(n.SQLURL, 96)
	}
	return c, nil
}

// adopt takes hold of the processes. A stale cluster.json must not get a stranger killed or wiped.
func (c *cluster) adopt() (err error) {
	for _, n := range c.Nodes {
		root, _ := filepath.Abs(c.dir)
		dir, _ := filepath.Abs(n.Dir)
		root, _ = filepath.EvalSymlinks(root)
		if dir, _ = filepath.EvalSymlinks(dir); n.Dir == "" || root == "" || !strings.HasPrefix(dir, root+"/") {
			return fmt.Errorf("node %d: %q is not a folder inside %q", n.ID, n.Dir, c.dir)
		}
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
		args := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
		if len(n.Argv) == 0 || !slices.Equal(args, n.Argv) && !bytes.Contains(line, []byte(n.Dir)) {
			return fmt.Errorf("pid %d is not node %d: cluster.json is out of date", n.PID, n.ID)
		}
		if n.process, err = os.FindProcess(n.PID); err != nil {
			return err
		}
	}
	return nil
}

// close ends the nodes that this program started.
func (c *cluster) close() {
	for _, n := range c.Nodes {
		n.hangUp()
		if n.ours && n.signal(syscall.SIGTERM) != nil {
			_ = n.signal(syscall.SIGKILL) // Fails only if it has gone already.
		}
	}
}

// signal stops or ends the node, and waits until every thread has obeyed.
func (n *node) signal(sig syscall.Signal) error {
	if err := n.process.Signal(sig); err != nil {
		return fmt.Errorf("node %d: %w", n.ID, err)
	}
	states := map[syscall.Signal]string{syscall.SIGSTOP: "TtZX", syscall.SIGKILL: "ZX", syscall.SIGTERM: "ZX"}[sig]
	lags := func(path string) bool {
		stat, _ := os.ReadFile(path)
		i := bytes.LastIndexByte(stat, ')')
		return i >= 0 && !strings.Contains(states, string(stat[i+2]))
	}
	for begin := time.Now(); time.Since(begin) < patience; time.Sleep(time.Millisecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.process.Pid))
		// The list can skip threads while others exit, and the last one holds the folder's lock.
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
		dying := states == "ZX" && bytes.Contains(status, []byte("\nThreads:")) && !bytes.Contains(status, []byte("\nThreads:\t1\n"))
		if states == "" || !dying && !slices.ContainsFunc(threads, lags) {
			if took := time.Since(begin); took > obeyWithin {
				return fmt.Errorf("node %d took %v to obey signal %d", n.ID, took, sig)
			}
			return nil
		}
	}
	return fmt.Errorf("node %d %w signal %d", n.ID, errDeaf, sig)
}

// A fault does not count if a node takes longer than obeyWithin. One that never obeys fails the run.
const obeyWithin = 10 * time.Second

var errDeaf = errors.New("did not obey")

func (c *cluster) start(n *node) error {
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	if n.group != 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: n.group}}
	}
	started, err := c.spawn(fmt.Sprint("node", n.ID), cmd)
	if err != nil {
		return err
	}
	n.process, n.ours = started.Process, true
	n.hangUp()
	return nil
}

func (n *node) hangUp() {
	n.readers.reset()
	n.writers.reset()
	n.others.reset()
}

const sqlTimeout = 5 * time.Second

// A pool bounds the connections to one node. Its slots connect when first used.
type pool struct {
	url   string
	slots chan *slot
}

type slot struct {
	conn   *pgconn.PgConn
	simple bool              // paste values into the text, as Grafana does, instead of binding them
	names  map[string]string // of the connection's prepared statements, by text
}

func (s *slot) connect(ctx context.Context, url string) (err error) {
	if s.conn == nil || s.conn.IsClosed() {
		s.conn, err = pgconn.Connect(ctx, url)
		s.names = map[string]string{}
	}
	return err
}

type result struct {
	rows     [][]string // as text, which assumes nothing about the columns' types
	affected int64
	sent     time.Time // zero if no slot came free
	asked    time.Time // after connecting; zero if the statement never left
}

func newPool(url string, size int) *pool {
	p := &pool{url, make(chan *slot, size)}
	for i := range size {
		p.slots <- &slot{simple: i%2 == 0}
	}
	return p
}

// reset closes the idle connections.
func (p *pool) reset() {
	for range cap(p.slots) {
		select {
		case s := <-p.slots:
			if s.conn != nil {
				_ = s.conn.Close(context.Background())
			}
			p.slots <- s
		default:
		}
	}
}

// with lends a slot.
func (p *pool) with(use func(*slot) error) error {
	select {
	case s := <-p.slots:
		defer func() { p.slots <- s }()
		return use(s)
	case <-time.After(sqlTimeout):
		return context.DeadlineExceeded
	}
}

func (p *pool) exec(ctx context.Context, sql string, args ...any) (res result, err error) {
	err = p.with(func(s *slot) (err error) { res, err = s.exec(ctx, p.url, sql, args...); return err })
	return res, err
}

// exec runs one statement. Its arguments are integers, and strings that need no escaping.
func (s *slot) exec(ctx context.Context, url, sql string, args ...any) (res result, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
	defer cancel()
	res.sent = time.Now()
	if err = s.connect(ctx, url); err != nil {
		return res, err
	}
	res.asked = time.Now()
	pasted, params := sql, make([][]byte, len(args))
	for i, arg := range args {
		params[i] = fmt.Append(nil, arg)
		pasted = strings.ReplaceAll(pasted, fmt.Sprint("$", i+1), strings.ReplaceAll(fmt.Sprintf("%#v", arg), `"`, "'"))
	}
	reply := &pgconn.Result{}
	if !s.simple {
		reply = s.conn.ExecParams(ctx, sql, params, nil, nil, nil).Read()
	} else if all, err := s.conn.Exec(ctx, pasted).ReadAll(); err != nil {
		return res, err
	} else if len(all) == 1 {
		reply = all[0]
	}
	res.rows = texts(reply)
	if res.affected = reply.CommandTag.RowsAffected(); reply.Err != nil {
		return res, fmt.Errorf("extended protocol: %w", reply.Err)
	}
	return res, nil
}

// code names an error: its SQLSTATE if the server gave one.
func code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	} else if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	} else if err != nil {
		return "other"
	}
	return ""
}
