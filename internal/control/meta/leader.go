package meta

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"shoal/internal/clock"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// idSkip is the least number of table and range ids that are left to a history which may exist. Up to as
// many again are skipped by chance, since that history may have begun with a skip too.
const idSkip = catalog.LeastSkip

// Leader admits commands to the meta range while this node leads it.
//
// A range that goes on after a leap of its term may have lost entries, whose holder can return. Nodes and the clock
// take the highest revision and version for the newest, and ids name stored data. So before any other command,
// the Leader moves all those counters beyond the ones that the lost entries can have reached.
type Leader struct {
	client *Client
	store  *Store
	log    Log
	wall   func() time.Time

	// mu is held for reading while a command waits for the Log, and for writing while the counters are moved.
	mu sync.RWMutex
	// term is the last one in which they were known to be beyond all others.
	term uint64
}

// hearsay is what a node knows of the meta range from its peers and the clock.
type hearsay struct {
	view    *View
	version uint64
	keepers clock.Set
}

func (l *Leader) hearsay() hearsay {
	return hearsay{l.client.View(), l.client.clock.Version(), l.client.clock.Keepers()}
}

// outruns reports whether counters may be in use that a View has not reached. A history that
// a recovery gave up may have skipped to any version up to the time of that, which is its era.
func (h hearsay) outruns(own *View) bool {
	return h.view.Era == own.Era &&
		(h.view.Revision > own.Revision || max(h.version, own.Era) > own.Catalog.Version || h.keepers.Epoch > own.Keepers.Epoch)
}

// Tend moves the counters if that is due, without waiting for a command.
func (l *Leader) Tend(ctx context.Context) error {
	return wait.ForError(ctx, func(done func(error)) {
		go func() { done(l.prepare(ctx)) }()
	})
}

func (l *Leader) append(ctx context.Context, command []byte) ([]byte, error) {
	return wait.For(ctx, func(done func([]byte, error)) {
		go func() {
			err := l.prepare(ctx)
			l.mu.RLock()
			defer l.mu.RUnlock()
			if err != nil || ctx.Err() != nil {
				done(nil, ErrRefused)
				return
			}
			done(l.write(ctx, l.term, command))
		}()
	})
}

// write outlasts ctx, so that no command can enter the log once mu has been released.
func (l *Leader) write(ctx context.Context, term uint64, command []byte) ([]byte, error) {
	if term == 0 {
		return nil, ErrRefused
	}
	return l.log.Append(context.WithoutCancel(ctx), term, command)
}

// prepare returns nil once the range may take commands in its present term.
func (l *Leader) prepare(ctx context.Context) error {
	tenure, err := l.log.Tenure(ctx)
	if err != nil {
		return err
	}
	local := l.store.current.Load()
	if local == nil {
		return ErrRefused
	}
	prepared := func() bool { return l.term == tenure.Term && !l.hearsay().outruns(local.currentView()) }
	l.mu.RLock()
	ready := prepared()
	l.mu.RUnlock()
	if ready {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if ctx.Err() != nil || prepared() {
		return ctx.Err()
	}
	l.term = 0
	if err := l.passOthers(ctx, local, tenure.Term); err != nil {
		return err
	}
	l.term = tenure.Term
	return nil
}

func (l *Leader) passOthers(ctx context.Context, local *state, term uint64) error {
	heard := l.hearsay()
	// Once it has applied a command of its own, the replica has all of its history that anyone had heard of.
	if _, err := l.write(ctx, term, encodeCommand(command{})); err != nil {
		return err
	}
	tenure, err := l.log.Tenure(ctx)
	if err != nil {
		return err
	}
	own, leapTerm := local.currentView(), tenure.LeapTerm
	if tenure.SinceLeap >= rememberedCommands || local.remembers(leapTerm, rememberedCommands) {
		leapTerm = 0
	}
	// The cluster may have yet to be founded, or a recovery may have given this history up.
	if own.Catalog.Version == 0 || heard.view.Era > own.Era || leapTerm == 0 && !heard.outruns(own) {
		return nil
	}
	pass, err := heard.passing(own, leapTerm, l.wall())
	if err == nil {
		_, err = l.write(ctx, term, encodeCommand(pass))
	}
	return err
}

// passing returns the command that moves a View's counters beyond what has been heard.
// leapTerm, unless it is 0, is a leap that has yet to be followed by one. It serves as the command's id.
func (h hearsay) passing(own *View, leapTerm uint64, now time.Time) (command, error) {
	next, pass := *own, command{ID: cmp.Or(leapTerm, rand.Uint64())}
	if leapTerm != 0 && h.view.Revision > own.Revision {
		// The range has changed nothing since the leap, so this View adds only lost changes, which are thus kept.
		next = *h.view
		next.Meta = own.Meta
	}
	highest := max(own.Revision, own.Catalog.Version, h.view.Revision, h.view.Catalog.Version, h.version)
	// The time passes a history that has itself skipped from here.
	next.Revision = max(highest+revisionLeap+rand.Uint64N(revisionLeap), uint64(max(now.UnixMicro(), 0)))
	skipped := next.Catalog.Clone()
	skipped.Version = next.Revision
	nextTable := max(own.Catalog.NextTableID, h.view.Catalog.NextTableID)
	if leapTerm != 0 {
		nextTable += idSkip + rand.N[catalog.TableID](idSkip)
		pass.AllocateRanges = idSkip + rand.N(idSkip)
	}
	skipped.SkipIDs(nextTable)
	encoded, err := json.Marshal(skipped)
	if err == nil {
		err = next.setCatalog(encoded, next.Revision, nil)
	}
	pass.Restore = next.whole(h.keepers)
	return pass, err
}
