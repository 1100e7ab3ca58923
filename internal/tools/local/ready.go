package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	pollInterval = 25 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// readyTimeout bounds the wait for one node, and for the replicas.
	readyTimeout = 5 * time.Minute
	// joinInOrder is how many nodes join one at a time, so that their ids follow their
	// folders' names. The rest join joinWidth at a time.
	joinInOrder, joinWidth = 16, 32
	logTailBytes           = 2000
)

// errRemoved means that a node left cleanly instead of serving, as a drained one does.
var errRemoved = errors.New("the node has left the cluster")

// startNodes starts the nodes that have data together, since they need each other, and
// then has the others join.
func (c *Cluster) startNodes(ctx context.Context) error {
	var returning, joining []int
	for index, node := range c.manifest.Nodes {
		if entries, _ := os.ReadDir(node.Dir); len(entries) > 0 {
			returning = append(returning, index)
		} else {
			joining = append(joining, index)
		}
	}
	start := func(ctx context.Context, index int) error {
		node, _ := c.node(index)
		if len(returning) == 0 && index == 0 {
			node.Argv = foundingArgv(node)
		}
		if err := c.launch(index, node.Argv); err != nil {
			return err
		}
		if err := c.awaitReady(ctx, index); !errors.Is(err, errRemoved) {
			return err
		}
		return nil
	}
	inOrder := min(len(joining), joinInOrder)
	for _, wave := range []struct {
		indexes []int
		width   int
	}{{returning, -1}, {joining[:inOrder], 1}, {joining[inOrder:], joinWidth}} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(wave.width)
		for _, index := range wave.indexes {
			group.Go(func() error { return errors.Join(context.Cause(ctx), start(ctx, index)) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// awaitReady waits until the node at index serves, and notes its id.
func (c *Cluster) awaitReady(ctx context.Context, index int) error {
	node, p := c.node(index)
	var id int
	err := poll(ctx, p.exited, func(ctx context.Context) (err error) {
		id, err = c.askReady(ctx, node.HTTPURL)
		return err
	})
	select {
	case <-p.exited:
		if p.err == nil {
			return errRemoved
		}
		return fmt.Errorf("the node in %s stopped (%w). The end of %s:\n%s", node.Dir, p.err, node.Log, logTail(node.Log))
	default:
	}
	if err != nil {
		return fmt.Errorf("the node in %s is not ready; see %s: %w", node.Dir, node.Log, err)
	}
	c.noteID(index, id)
	return nil
}

func (c *Cluster) noteID(index, id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.manifest.Nodes[index].ID = id
}

// poll repeats check until it passes, time is up, or abort is closed.
func poll(ctx context.Context, abort <-chan struct{}, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		once, cancel := context.WithTimeout(ctx, pollTimeout)
		err := check(once)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-abort:
			return err
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) askReady(ctx context.Context, httpURL string) (id int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, httpURL+"/ready", nil)
	if err != nil {
		return 0, err
	}
	request.Close = true
	response, err := c.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var reply struct {
		NodeID  int    `json:"node_id"`
		Message string `json:"message"`
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, errors.New(reply.Message)
	}
	return reply.NodeID, nil
}

// awaitReplicas waits until the cluster can lose a node.
func (c *Cluster) awaitReplicas(ctx context.Context) error {
	serving := slices.DeleteFunc(c.Manifest().Nodes, func(node Node) bool { return node.ID == 0 })
	if len(serving) == 0 {
		return errRemoved
	}
	return poll(ctx, nil, func(ctx context.Context) (err error) {
		if len(serving) < c.config.Nodes {
			err = c.nameDrained(ctx, serving[0])
		}
		if err == nil {
			err = checkReplicas(ctx, serving)
		}
		// Only a cluster that has served can have changed its admin, and each of its nodes has said that it is ready.
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && (refusal.Code == pgerrcode.InvalidPassword || refusal.Code == pgerrcode.InsufficientPrivilege) && c.config.OnOldLogin != nil {
			c.config.OnOldLogin(c.layout.keysDir())
			return nil
		}
		return err
	})
}

// nameDrained notes the ids of the nodes that left instead of serving. Each was the last to join from its machine.
func (c *Cluster) nameDrained(ctx context.Context, serving Node) error {
	connection, err := pgx.Connect(ctx, serving.SQLURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for index, node := range c.Manifest().Nodes {
		if node.ID != 0 {
			continue
		}
		if err := connection.QueryRow(ctx, "SELECT coalesce(max(node_id), 0) FROM shoal.nodes WHERE machine = $1", filepath.Base(node.Dir)).Scan(&node.ID); err != nil {
			return err
		}
		c.noteID(index, node.ID)
	}
	return nil
}

func checkReplicas(ctx context.Context, serving []Node) error {
	connection, err := pgx.Connect(ctx, serving[0].SQLURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var live, keepers []topology.NodeID
	err = connection.QueryRow(ctx, "SELECT array_agg(node_id), array_agg(node_id) FILTER (WHERE keeper) FROM shoal.nodes WHERE state = 'live'").Scan(&live, &keepers)
	if err != nil {
		return err
	}
	if len(live) < len(serving) {
		return fmt.Errorf("%d of %d nodes are live", len(live), len(serving))
	}
	rows, _ := connection.Query(ctx, "SELECT range_id, coalesce(leader, 0), voters FROM shoal.ranges") // Collecting reports a failure.
	ranges, err := pgx.CollectRows(rows, pgx.RowToStructByPos[backend.RangeVotes])
	if err != nil {
		return err
	}
	return backend.CheckReplicated(live, keepers, ranges)
}

func logTail(path string) []byte {
	text, _ := os.ReadFile(path)
	return bytes.TrimSpace(text[max(0, len(text)-logTailBytes):])
}
