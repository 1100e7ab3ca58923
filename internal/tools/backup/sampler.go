package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/topology"
)

const (
	// Moments are momentEvery apart, unless taking one lasts over half of that.
	momentEvery = 100 * time.Millisecond
	// A node that takes snapshotPatience to give a snapshot is left for the next. The cluster refuses sooner.
	snapshotPatience = 3 * time.Second
	// Once mostWaiting moments wait for their changes, every other one is dropped.
	mostWaiting = 1024
)

// sampler takes moments, which needs no table to be read. So they stay close together however long their changes take to save.
// Any goroutine may call it.
type sampler struct {
	// follower is the name that its moments have.
	cluster, follower string
	noUsers           bool
	// sampled is told of each.
	sampled func(*Manifest)

	watch watch
	// marked is the stamp of the last mark that the follower has left, for moments that cannot say so. It belongs to the logWriter.
	marked topology.Stamp

	mu      sync.Mutex
	waiting []*Manifest
	// accounts is the last export of them, and digest its moment's. Each export is audited.
	accounts, digest string
}

// run starts at another node than the log's writer does, so that one that pauses seldom stops both.
func (s *sampler) run(ctx context.Context, target client.Target) {
	link := client.Link{Target: target, Nth: 1}
	defer link.Close()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		var began time.Time
		err := link.Retry(ctx, func(connection *pgx.Conn) error {
			began = time.Now()
			m, err := s.take(ctx, connection)
			if err == nil {
				s.sampled(m)
				s.keep(m)
				_, err = connection.Exec(ctx, "ROLLBACK")
			}
			return err
		})
		took := time.Since(began)
		if pause = max(momentEvery-took, min(took, LongestPause/4)); err != nil {
			pause = retryAfter // The writer meets the same, and reports it.
		}
	}
}

// take begins a transaction, and returns its moment.
func (s *sampler) take(ctx context.Context, connection *pgx.Conn) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotPatience)
	defer cancel()
	m := &Manifest{Cluster: s.cluster, Follower: s.follower, Extended: true, Revised: true}
	// A restore of some tables must not leave the others with no moments.
	if err := joined(ctx, func(connection *pgx.Conn) error { return takeSnapshot(ctx, connection, m) })(connection); err != nil {
		return nil, err
	} else if m.Moment.Cluster != s.cluster {
		return nil, fmt.Errorf("the backup that is being followed is %w", errForeign)
	} else if err := s.watch.note(connection.PgConn().CustomData(), time.Now()); err != nil && !m.isMarked() {
		return nil, err
	}
	s.mu.Lock()
	known := s.digest == m.Moment.Accounts
	m.Accounts = s.accounts
	s.mu.Unlock()
	if known || s.noUsers {
		return m, nil
	} else if err := connection.QueryRow(ctx, accountsCall).Scan(&m.Accounts); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.accounts, s.digest = m.Accounts, m.Moment.Accounts
	return m, nil
}

func (s *sampler) keep(m *Manifest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Any that are later are of a history that the cluster has left, or were taken out of turn.
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Manifest) bool { return other.Moment.Stamp > m.Moment.Stamp })
	if len(s.waiting) == mostWaiting {
		for i := range mostWaiting / 2 {
			s.waiting[i] = s.waiting[2*i]
		}
		s.waiting = slices.Delete(s.waiting, mostWaiting/2, mostWaiting)
	}
	if n := len(s.waiting); n > 0 && slices.Equal(m.Definitions, s.waiting[n-1].Definitions) {
		m.Definitions = s.waiting[n-1].Definitions
	}
	s.waiting = append(s.waiting, m)
}

// before hands over the moments below a stamp, oldest first.
func (s *sampler) before(stamp topology.Stamp) (moments []*Manifest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.waiting[0].Moment.Stamp < stamp {
		moments, s.waiting = append(moments, s.waiting[0]), s.waiting[1:]
	}
	return moments
}

// withinBacklog returns the first that waits and is at least a stride after some moment, or nil. It stays among those that wait.
func (s *sampler) withinBacklog(last *Manifest, stride time.Duration) *Manifest {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.waiting {
		if m.Moment.Stamp > last.Moment.Stamp && m.TakenAt.Sub(last.TakenAt) >= stride {
			return new(*m)
		}
	}
	return nil
}
