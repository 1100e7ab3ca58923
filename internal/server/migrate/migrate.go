// Package migrate brings the data of any earlier release to cluster version 6 with all its history in segments, which is the oldest
// state that the rest of the program serves. Only a node's start calls it, and the node serves no client until it has ended.
//
// The replicas replay their old logs as they start. Then come three steps:
//
//  1. Each replica that may lack blocks of 0.3.0 or earlier asks every other voter for them.
//  2. The ranges' leaders seal those blocks into segments, as package segments does with any readings.
//  3. Once no node that answers has any left, the meta range's leader raises the version, in one commit.
//
// The migration stores nothing of its own. Each round looks at what is left to do, and every step may be repeated, so a node may be
// killed at any moment. A node that was down meanwhile opens once its own replicas have applied the seals.
//
// Any goroutine may call a Migration.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const (
	kindBlocks = transport.GossipKinds + 8 + iota
	kindProgress
)

// roundPause lies between two rounds, and noticePause between two warnings that the migration waits.
const roundPause, noticePause = 100 * time.Millisecond, 10 * time.Second

// Config is what a Migration needs of its node.
type Config struct {
	Transport *transport.Transport
	Meta      *meta.Client
	Host      *replica.Host
	Rows      Rows
	// Wait describes which nodes the clock or a range waits for, since others cannot prove their disks current, or returns "".
	Wait func() string
	Log  *slog.Logger
	// Skip leaves the data as it is, and the node open. It lets tests make the data of earlier releases.
	Skip bool
}

// Migration is one node's part in it.
type Migration struct {
	config Config
	// sealed says that the node's own replicas have had no old history. It never falls.
	sealed atomic.Bool
	// awaited is what the last round has left to do. It is never nil.
	awaited atomic.Pointer[error]

	// The rest belongs to Run.

	// asked has, for each replica with a hole, the voters that lack it too.
	asked map[*storage.Range][]topology.NodeID
	// unreadSince is since when the tables of rows could not be read, or zero.
	unreadSince time.Time
}

var errNoMajority = errors.New("a majority of the nodes to run this release; one before 0.5.0, or a 0.5.0 that is not finalized, cannot run beside it")

// New returns a Migration that has yet to run. It must come before the transport listens.
func New(config Config) *Migration {
	m := &Migration{config: config}
	m.awaited.Store(&errNoMajority)
	transport.ServeValues(config.Transport, kindBlocks, m.serveBlocks)
	transport.ServeValues(config.Transport, kindProgress, m.serveProgress)
	return m
}

// Survey looks at the node's replicas, so that one with nothing to migrate refuses no client.
func (m *Migration) Survey(ctx context.Context) error {
	_, err := m.oldReplicas(ctx)
	return err
}

// Pending returns what the node waits for before it serves clients, or nil.
func (m *Migration) Pending() error {
	// A node that has yet to hear of any catalog knows no user either.
	if active := m.version(); m.config.Skip || m.sealed.Load() && (active == 0 || active >= version.V6) {
		return nil
	}
	return fmt.Errorf("the data of an earlier release is being migrated, which waits for %w", *m.awaited.Load())
}

func (m *Migration) version() version.Cluster { return m.config.Meta.Catalog().ClusterVersion }

// Run returns once the migration or ctx has ended.
func (m *Migration) Run(ctx context.Context) {
	for notice := time.Now().Add(noticePause / 4); m.version() == 0 || m.Pending() != nil; {
		if err := m.round(ctx); err != nil {
			if suspects := m.config.Wait(); suspects != "" {
				err = fmt.Errorf("%w; %s", err, suspects)
			}
			err = cmp.Or(m.awaitedChoice(ctx), err)
			m.awaited.Store(&err)
		}
		if err := m.Pending(); err != nil && time.Now().After(notice) && ctx.Err() == nil {
			m.config.Log.Warn("this node serves no client yet", "reason", err)
			notice = time.Now().Add(noticePause)
		}
		if !wait.Sleep(ctx, roundPause) {
			return
		}
	}
}

// awaitedChoice returns nil unless a range of this node has two histories, with which the meta range may take no change.
func (m *Migration) awaitedChoice(ctx context.Context) error {
	status, _ := m.config.Host.Status(ctx)
	for _, r := range status.Ranges {
		if len(r.Diverged) > 0 {
			return fmt.Errorf("one of the two histories of range %d to be chosen with shoal recover; nodes %v hold the one that has stopped", r.Range.ID, r.Diverged)
		}
	}
	return nil
}

// round returns what it waits for.
func (m *Migration) round(ctx context.Context) error {
	if m.Pending() == nil {
		return nil
	}
	now, err := m.config.Meta.Clock().Read(ctx)
	if err != nil {
		return errNoMajority
	}
	if err := m.tendHistory(ctx, now.Stamp); err != nil || m.Pending() == nil {
		return err
	}
	if !m.leadsMeta() {
		return m.askLeader(ctx)
	}
	if err := m.askAll(ctx); err != nil {
		return err
	}
	return m.raiseVersion(ctx)
}
