package meta

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/system/durable"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// These pauses keep a burst of changes from rewriting a large View for each one.
const (
	savePausePerNode = 5 * time.Millisecond
	savePausePerByte = 200 * time.Nanosecond
)

// Config is what a Client needs.
type Config struct {
	Transport *transport.Transport
	Clock     *clock.Clock
	// FS and Path say where the View is kept, so that a node that restarts can find
	// its peers before the meta range has a majority.
	FS     vfs.FS
	Path   string
	Logger *slog.Logger
}

// Client is a node's access to the meta range. It implements backend.Schema.
type Client struct {
	// spreadWantedAt is the uptime from which spreadCanWait has put a change off, or 0.
	spreadWantedAt atomic.Int64

	transport *transport.Transport
	clock     *clock.Clock
	file      durable.File
	logger    *slog.Logger
	view      atomic.Pointer[View]
	// leader and reader are the nodes to ask first for a command and for a read, or 0.
	leader, reader atomic.Uint32
	// server, unless it is 0, is asked for a newer catalog before they are.
	server atomic.Uint32
	// presentAt is when a replica last answered as part of a majority.
	presentAt atomic.Pointer[time.Time]
	// unheard means that no replica has answered since a whole call went by.
	unheard atomic.Bool

	// saving is held while the View is written.
	saving sync.Mutex
	// admitting is held while a party is registered.
	admitting sync.Mutex

	// newerPeer holds the peer to sync from next, and outdated is signalled to sync from the meta
	// range. Neither waits for the other, since only a peer can help a View that lacks the meta range.
	newerPeer chan topology.NodeID
	outdated  chan uint64
	// pending is signalled when there is something to publish.
	pending chan struct{}
	// flushing is the lock of batch, which is sent under one id until it is taken.
	flushing chan struct{}
	batch    *command
	// fetching is held while a past catalog is fetched.
	fetching chan struct{}

	mu sync.Mutex
	// changed is closed and replaced with the View.
	changed     chan struct{}
	unpublished map[topology.RangeID]*topology.Range
	unrecorded  map[backend.Log][]queuedEvent
	// recent holds the last catalogs that the node has had.
	recent []*catalog.Catalog
	// nextParty gathers the nodes that ask to join meanwhile.
	nextParty *party
	// joining lists the folders that wait for this node to admit them.
	joining []string
}

func versionedFile(fs vfs.FS, path string) durable.File {
	return durable.File{FS: fs, Path: path, Version: formatVersion}
}

// NewClient returns a Client with the View that was last saved, if there is one.
func NewClient(config Config) (*Client, error) {
	c := &Client{
		transport: config.Transport, clock: config.Clock, file: versionedFile(config.FS, config.Path), logger: config.Logger,
		newerPeer: make(chan topology.NodeID, 1), outdated: make(chan uint64, 1), pending: make(chan struct{}, 1), flushing: make(chan struct{}, 1),
		fetching: make(chan struct{}, 1), changed: make(chan struct{}), unpublished: map[topology.RangeID]*topology.Range{},
		unrecorded: map[backend.Log][]queuedEvent{},
	}
	c.view.Store(emptyView())
	encoded, err := c.file.Read()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		// The first peer to gossip with this node supplies another.
		return c, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := wire.Decode[delta](encoded)
	if err == nil {
		err = c.absorb(&saved)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.Path, err)
	}
	return c, nil
}

// Run syncs, publishes and saves in the background until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { c.syncFromPeers(ctx) })
	workers.Go(func() { c.syncFromMetaRange(ctx) })
	workers.Go(func() { c.publishPending(ctx) })
	c.saveViews(ctx)
	workers.Wait()
}

// View returns the newest View that this node has.
func (c *Client) View() *View { return c.view.Load() }

// Watch returns the newest View, and a channel that is closed once there is a newer.
func (c *Client) Watch() (*View, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.View(), c.changed
}

func (c *Client) absorb(d *delta) error {
	next, err := c.View().with(d)
	if err == nil {
		c.offer(next)
	}
	return err
}

// offer adopts a View if it is newer than the node's own.
func (c *Client) offer(next *View) {
	c.mu.Lock()
	if next.Revision <= c.View().Revision {
		c.mu.Unlock()
		return
	}
	c.view.Store(next)
	c.rememberLocked(next.Catalog)
	close(c.changed)
	c.changed = make(chan struct{})
	c.mu.Unlock()
	c.clock.Adopt(next.Keepers)
	// Whoever made the change may have died before announcing it.
	c.clock.Raise(0, next.Catalog.Version)
}

// Heard tells the Client of a peer's revision, so that it can catch up from that peer.
func (c *Client) Heard(peer topology.NodeID, revision uint64) {
	if revision > c.View().Revision {
		trySend(c.newerPeer, peer)
	}
}

// Sync brings the View up to a peer's.
func (c *Client) Sync(ctx context.Context, peer topology.NodeID) error {
	_, err := c.call(ctx, peer, kindSync, request{})
	return err
}

// trySend drops the value if the queue is full.
func trySend[T any](queue chan<- T, value T) {
	select {
	case queue <- value:
	default:
	}
}

func (c *Client) syncFromPeers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case peer := <-c.newerPeer:
			brief, cancel := context.WithTimeout(ctx, 2*writeHedgeAfter)
			if err := c.Sync(brief, peer); err != nil {
				c.logger.Debug("cannot update the view of the cluster", "peer", peer, "error", err)
			}
			cancel()
		}
	}
}

func (c *Client) syncFromMetaRange(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case version := <-c.outdated:
			if c.Catalog().Version >= version || c.syncFromServer(ctx, version) {
				continue
			}
			if _, err := c.ask(ctx, request{}); err != nil {
				c.logger.Debug("cannot update the view of the cluster", "error", err)
			}
		}
	}
}

// UseServer has the node get each new catalog through another, or with 0 from the meta range. Thousands
// of nodes would otherwise all connect to that at once.
func (c *Client) UseServer(server topology.NodeID) { c.server.Store(uint32(server)) }

func (c *Client) syncFromServer(ctx context.Context, version uint64) (done bool) {
	if server := topology.NodeID(c.server.Load()); server != 0 {
		ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
		defer cancel()
		_, _ = c.call(ctx, server, kindSync, request{CatalogVersion: version}) // The meta range is asked next.
	}
	return c.Catalog().Version >= version
}

// Save returns once the newest View would outlast a restart. Run saves it a little later by itself.
func (c *Client) Save() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	return c.file.Write(wire.Encode(c.View().since(0)))
}

func (c *Client) saveViews(ctx context.Context) {
	for saved := uint64(0); ; {
		stopping := ctx.Err() != nil
		view, changed := c.Watch()
		if view.Revision > saved {
			if err := c.Save(); err != nil {
				c.logger.Warn("cannot save the view of the cluster", "error", err)
			}
			saved = view.Revision
			wait.Sleep(ctx, time.Duration(len(view.Nodes))*savePausePerNode+time.Duration(view.catalogBytes())*savePausePerByte)
		}
		if stopping {
			return
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// Ranges returns, in key order, up to limit ranges that overlap span. They are a
// hint, and may overlap each other, in which case the higher generation is newer.
func (c *Client) Ranges(ctx context.Context, span keys.Span, limit int) ([]*topology.Range, error) {
	answer, err := c.ask(ctx, request{Span: span, Limit: limit})
	return answer.Ranges, err
}

// Events returns the newest events, oldest first.
func (c *Client) Events(ctx context.Context, log backend.Log) ([]backend.Event, error) {
	client, began := backend.TimesheetOf(ctx), time.Now()
	answer, err := c.askWithin(ctx, min(callTimeout, client.Left()), request{Events: true, Log: log})
	if client != nil {
		client.Waited.Add(int64(time.Since(began)))
	}
	return answer.Events, err
}

// CurrentEvents is Events of backend.ClusterEvents, and lacks none that was stored before the call. It needs the meta range's majority.
func (c *Client) CurrentEvents(ctx context.Context) ([]backend.Event, error) {
	answer, err := c.askWithin(ctx, callTimeout, request{Events: true, Current: true})
	return answer.Events, err
}

// AllocateRangeIDs reserves n consecutive range ids, and returns the first.
func (c *Client) AllocateRangeIDs(ctx context.Context, n int) (topology.RangeID, error) {
	result, err := c.run(ctx, command{AllocateRanges: n})
	return result.FirstRange, err
}
