// Package migrate brings a cluster of any earlier release to cluster version 6, which is the oldest that the rest of
// the program knows. Only a node's start calls it, and the node serves no client until it has ended.
//
// It keeps no state of its own. Each round looks at what is left to do, and every step may be repeated, so a node
// may be killed at any moment. The version rises last, in one commit.
//
// Any goroutine may call a Migration.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/system/wait"
	"shoal/internal/values/version"
)

const (
	// roundPause lies between two rounds, and noticePause between two warnings that the migration waits.
	roundPause, noticePause = 100 * time.Millisecond, 10 * time.Second
)

// Config is what a Migration needs of its node.
type Config struct {
	Transport *transport.Transport
	Meta      *meta.Client
	Host      *replica.Host
	Rows      Rows
	Log       *slog.Logger
	// Skip leaves the data as it is, and the node open. It lets tests make the data of earlier releases.
	Skip bool
}

// Migration is one node's part in it.
type Migration struct {
	config Config
	// awaited is what the last round has left to do.
	awaited atomic.Pointer[error]
	// unreadSince is since when the tables of rows could not be read, or zero. It belongs to Run.
	unreadSince time.Time
}

var errNoMajority = errors.New("a majority of the nodes to run this release, as no earlier one can run beside it until its own upgrade is finalized")

// New returns a Migration that has yet to run.
func New(config Config) *Migration {
	m := &Migration{config: config}
	m.awaited.Store(&errNoMajority)
	return m
}

// Pending returns what the node waits for before it serves clients, or nil.
func (m *Migration) Pending() error {
	// A node that has yet to hear of any catalog knows no user either.
	if active := m.config.Meta.Catalog().ClusterVersion; m.config.Skip || active == 0 || active >= version.V6 {
		return nil
	}
	return fmt.Errorf("the data of an earlier release is being migrated, which waits for %w", *m.awaited.Load())
}

// Run returns once the migration or ctx has ended.
func (m *Migration) Run(ctx context.Context) {
	for notice := time.Now().Add(noticePause / 4); !m.config.Skip && m.config.Meta.Catalog().ClusterVersion < version.V6 && wait.Sleep(ctx, roundPause); {
		if err := m.round(ctx); err != nil {
			m.awaited.Store(&err)
		}
		if err := m.Pending(); err != nil && time.Now().After(notice) {
			m.config.Log.Warn("this node serves no client yet", "reason", err)
			notice = time.Now().Add(noticePause)
		}
	}
}

// round returns what it waits for.
func (m *Migration) round(ctx context.Context) error {
	if _, err := m.config.Meta.Clock().Read(ctx); err != nil {
		return errNoMajority
	}
	if !m.leadsMeta() {
		return errors.New("the leader of the meta range")
	}
	return m.raiseVersion(ctx)
}
