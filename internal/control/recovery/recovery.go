// Package recovery brings a cluster back after a majority of some range, or of the
// clock's keepers, is gone for good. It gives up the promise that acknowledged writes
// survive, so it runs only on an operator's order.
//
// The order comes over the peer port, because logging in may need what was lost. The
// node that takes it asks every other node what it holds, and refuses unless exactly the
// named nodes are silent. Every step may be repeated. An order that is applied first claims
// every survivor, and a node takes steps only for the order that has claimed it.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/control/segments"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	kindOrder = transport.RecoveryKinds + iota
	kindSurvey
	kindRevive
	kindSalvage
	kindHistory
	kindUnlockMerge
	kindAdopt
	kindHalt
	kindRunning
	kindHeld
	kindSetAside
	kindGiveUp
)

const (
	// stepTimeout bounds one range's revival, and the transfer of one piece of history.
	stepTimeout = 2 * time.Minute
	// clockTries is how many reads new keepers are given to answer.
	clockTries = 5
	// maxPasses bounds the surveys of one order. Each finds the ranges that the logs revived in the last one have split off.
	maxPasses = 32
	passPause = 250 * time.Millisecond
)

// Order names the nodes that will never return.
type Order struct {
	Lost []topology.NodeID
	// Apply carries the plan out. Without it, nothing changes.
	Apply bool
}

// Send gives an order to the node at a peer address.
func Send(ctx context.Context, t *transport.Transport, address string, order Order) (Plan, error) {
	return transport.WhileAnswering(ctx, func(ctx context.Context) bool {
		_, err := transport.CallValueAt[bool](ctx, t, address, kindRunning, claim{})
		return err == nil
	}, func(ctx context.Context) (Plan, error) {
		return transport.CallValueAt[Plan](ctx, t, address, kindOrder, order)
	})
}

// Rows reads the rows that survive, which are those outside some spans.
type Rows interface {
	// RaiseSequence moves the sequence of a table's column past the highest value that the column has.
	RaiseSequence(ctx context.Context, table string, column catalog.Column, gone []keys.Span) error
	// StoredKinds returns the kind of the values at each position of a table's rows, as far as the widest goes.
	StoredKinds(ctx context.Context, table *catalog.Table, gone []keys.Span) ([]types.Kind, error)
}

type service struct {
	transport *transport.Transport
	host      *replica.Host
	meta      *meta.Client
	clock     *clock.Clock
	claims    *claims
	shown     *shownLosses
	rows      Rows
	files     *segments.Service
	rollups   Rollups
	// claim is set while an order is applied, and lastSurveyed to the highest id that its first survey knew.
	claim        claim
	lastSurveyed topology.NodeID
	// rewrites is set while an order is obeyed, for Catalog.WithRewrites.
	rewrites []string
}

type revival struct {
	Range topology.RangeID
	replica.Recover
}

// Drained follows the removal of a node by a drain, and gives up any history that only it held. It may be repeated.
type Drained func(context.Context, topology.NodeID) error

// Serve makes a node take orders, and its part in those that other nodes take.
func Serve(t *transport.Transport, host *replica.Host, client *meta.Client, rows Rows, files *segments.Service, rollups Rollups) Drained {
	s := service{transport: t, host: host, meta: client, clock: client.Clock(), claims: new(claims), shown: new(shownLosses), rows: rows, files: files, rollups: rollups}
	transport.ServeValues(t, kindOrder, s.obey)
	transport.ServeValues(t, kindSurvey, s.list)
	transport.ServeValues(t, kindRunning, func(_ context.Context, c claim) (bool, error) { return s.claims.runs(c), nil })
	transport.ServeValues(t, kindHistory, s.serveHistory)
	transport.ServeValues(t, kindHeld, func(context.Context, bool) (map[segment.ID][]int64, error) { return files.Held() })
	serveStep(s, kindSetAside, func(_ context.Context, revivals []segments.Revival) (bool, error) { return files.SetAside(revivals) })
	serveStep(s, kindGiveUp, func(ctx context.Context, lost map[segment.Ref]bool) (bool, error) {
		return true, files.GiveUp(ctx, lost)
	})
	serveStep(s, kindRevive, func(ctx context.Context, r revival) (bool, error) {
		err := host.Change(ctx, r.Range, r.Recover)
		if refusal, ok := errors.AsType[*replica.Refusal](err); ok && refusal.Reason == replica.Stale && len(r.Pieces) > 0 {
			return false, nil
		}
		return true, err
	})
	serveStep(s, kindUnlockMerge, func(ctx context.Context, locked topology.Range) (bool, error) {
		return true, host.Change(ctx, locked.ID, replica.UnlockMerge{Generation: locked.Generation})
	})
	serveStep(s, kindHalt, func(_ context.Context, id topology.RangeID) (bool, error) {
		host.Halt(id)
		return true, nil
	})
	serveStep(s, kindSalvage, func(ctx context.Context, order salvageOrder) (bool, error) { return true, s.salvage(ctx, order) })
	transport.ServeValues(t, kindAdopt, func(ctx context.Context, from topology.NodeID) (bool, error) {
		if err := s.syncView(ctx, from); err != nil {
			return false, err
		}
		return true, client.Save()
	})
	return func(ctx context.Context, id topology.NodeID) error {
		return s.endHistories(ctx, &Plan{Lost: []topology.NodeID{id}})
	}
}

// answers returns a check that a node still runs.
func (s service) answers(node topology.NodeID) func(context.Context) bool {
	return func(ctx context.Context) bool {
		_, err := transport.CallValue[bool](ctx, s.transport, node, kindRunning, claim{})
		return err == nil
	}
}

// syncView brings this node's View up to another's.
func (s service) syncView(ctx context.Context, from topology.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.meta.Sync(ctx, from)
}

func (s service) obey(ctx context.Context, order Order) (Plan, error) {
	if order.Apply {
		s.claim = claim{Node: s.transport.Self(), Order: rand.Uint64()}
		defer s.claims.begin(s.claim)()
		if err := s.claimFirst(ctx, order.Lost); err != nil {
			return Plan{}, err
		}
	}
	if !order.Apply {
		// A plan is also shown without the meta range.
		s.rewrites, _ = s.readRewrites(ctx)
	}
	found, err := s.survey(ctx, order.Lost)
	if err != nil {
		return Plan{}, err
	}
	plan := makePlan(order.Lost, found)
	known := found.view.Catalog
	plan.RaiseSequences = known.CountersInDoubt || known.HasSequences() && slices.ContainsFunc(plan.Revive, Copy.setsCountersBack)
	if err := found.checkLost(plan); err != nil {
		return plan, err
	}
	suspects, err := s.waitingFor(ctx, order.Lost, found.copies)
	if err != nil {
		return plan, err
	}
	for _, word := range suspects {
		plan.Vouched = append(plan.Vouched, word.Node)
	}
	if slices.Sort(plan.Vouched); !order.Apply {
		plan.Reindex = s.needsReindex(ctx, known, &plan)
		plan.Unmendable, plan.Gaps = found.unmendable(plan.Revive), describeGaps(known)
		plan.Kept = found.keepFormers(known.WithRewrites(s.rewrites), plan.Revive, nil)
		return s.planLosses(ctx, found, plan)
	}
	if plan.MetaGone {
		return plan, sqlstate.Errorf(sqlstate.Unavailable, "no replica of the meta range survives; restore a backup into a new cluster")
	}
	done := Plan{Gone: plan.Gone, Vouched: plan.Vouched}
	if len(suspects) > 0 {
		if err := s.endWaits(ctx, suspects); err != nil {
			return plan, err
		}
		// The clock's keepers may have been waiting too.
		if found, err = s.survey(ctx, order.Lost); err != nil {
			return plan, err
		}
		plan = makePlan(order.Lost, found)
		done.Gone = plan.Gone
	}
	s.lastSurveyed = topology.NodeID(len(found.view.Nodes))
	if err := s.apply(ctx, found, plan, &done); err != nil {
		done.Failure = err.Error()
	} else {
		s.shown.forget()
	}
	done.Reindex = s.meta.Catalog().HasLostIndexes()
	return done, nil
}

// apply shuts the lost nodes out before it revives any range that holds data. It notes each step in done.
func (s service) apply(ctx context.Context, found *survey, plan Plan, done *Plan) error {
	if plan.revivesMeta() {
		order := meta.Recovery{Lost: plan.Lost, LastNode: slices.Max(append(found.mentioned(), plan.Lost...)), At: time.Now().UnixMicro()}
		order.Copied = plan.Revive[0].OutOfDate && !plan.Revive[0].Diverged
		if err := s.revive(ctx, plan.Revive[0], replica.Recover{First: meta.RestoreCommand(found.view, found.keepers, order, plan.Revive[0].Diverged)}, done); err != nil {
			return err
		}
		if err := s.syncView(ctx, plan.Revive[0].Node); err != nil {
			return err
		}
	}
	for _, id := range plan.Lost {
		if err := s.meta.SetNodeState(ctx, id, meta.Removed); err != nil {
			return err
		}
		done.Lost = append(done.Lost, id)
	}
	// A revival also removes the nodes that were waiting to join, and had got as far as the meta range's log.
	for _, node := range s.meta.View().Nodes {
		if node.ID > s.lastSurveyed && node.State == meta.Removed && node.Folder != "" && !slices.Contains(done.Lost, node.ID) {
			done.Lost = append(done.Lost, node.ID)
		}
	}
	if err := s.spreadView(ctx); err != nil {
		return err
	}
	if plan.RestartClock {
		if err := s.meta.RestartClock(ctx); err != nil {
			return err
		}
		done.RestartClock = true
	}
	if err := errors.Join(s.restartFeeds(ctx), s.loseIndexes(ctx, plan)); err != nil {
		return err
	}
	if err := s.reviveData(ctx, plan.Lost, done); err != nil {
		return err
	}
	if err := errors.Join(s.meta.Flush(ctx), s.awaitClock(ctx)); err != nil {
		return err
	}
	return errors.Join(s.giveUpLost(ctx, plan.Lost, done), s.acceptGaps(ctx, found.view.Catalog, done), s.meta.Flush(ctx),
		s.endHistories(ctx, done), s.raiseSequences(ctx, done), s.coverLostColumns(ctx, done.Gone), s.awaitDismissal(ctx, plan.Lost))
}

// announce changes the catalog, and returns once every survivor knows.
func (s service) announce(ctx context.Context, edit func(*catalog.Catalog)) error {
	if err := s.awaitClock(ctx); err != nil {
		return err
	}
	var announced uint64
	err := s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		announced = c.Version + 1
		edit(c)
		return nil
	})
	if err == nil {
		_, err = s.meta.CatalogAt(ctx, announced)
	}
	if err != nil {
		return err
	}
	return s.spreadView(ctx)
}

// spreadView has every survivor save this node's View, so that none lets a lost node in, even after a restart.
func (s service) spreadView(ctx context.Context) error {
	var telling errgroup.Group
	telling.SetLimit(maxSurveys)
	for _, node := range s.meta.View().Nodes {
		if node.State == meta.Removed {
			continue
		}
		telling.Go(func() error {
			brief, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			// A newcomer has been given a View of its own, and the next survey asks for it if it matters.
			if _, err := transport.CallValue[bool](brief, s.transport, node.ID, kindAdopt, s.transport.Self()); err != nil && !s.isNewcomer(node.ID) {
				return fmt.Errorf("telling node %d which nodes are lost: %w", node.ID, err)
			}
			return nil
		})
	}
	return telling.Wait()
}

// reviveData surveys again after each pass. A revived replica applies its whole log, which may split
// it into ranges that need reviving too, or merge it with one that then does not.
// Two surveys must agree on a range, since one that falls within a split sees pieces that only seem to lack a majority.
func (s service) reviveData(ctx context.Context, lost []topology.NodeID, done *Plan) (err error) {
	err = untilSettled(ctx, func() (err error) {
		s.rewrites, err = s.readRewrites(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("looking for tables that were stored again: %w", err)
	}
	var earlier, lockedEarlier []Copy
	for range maxPasses {
		found, err := s.survey(ctx, lost)
		if err != nil {
			return err
		}
		plan, before := makePlan(lost, found), len(done.Revive)
		done.Gone = plan.Gone
		due := plan.due(earlier)
		if err := s.setAside(ctx, found, due, done); err != nil {
			return err
		}
		if err := errors.Join(s.announceMendings(ctx, found, due), s.keepRewritten(ctx, found, due, done), s.unfillViews(ctx, due)); err != nil {
			return err
		}
		for _, survivor := range due {
			err = errors.Join(err, s.reviveRange(ctx, survivor, found.copies, plan.knownTo(survivor), done))
		}
		done.Unmendable = append(done.Unmendable, found.unmendable(done.Revive[before:])...)
		for _, running := range plan.halt {
			if slices.ContainsFunc(earlier, running.sameDescription) {
				s.halt(ctx, running)
			}
		}
		for _, locked := range plan.unlock {
			if slices.ContainsFunc(lockedEarlier, locked.sameDescription) {
				s.unlock(ctx, locked.Range)
			}
		}
		if len(plan.Revive)+len(plan.unlock) == 0 && !plan.splitting || err != nil && len(done.Revive) == before {
			return err
		}
		if earlier, lockedEarlier = plan.Revive, plan.unlock; !wait.Sleep(ctx, passPause) {
			return context.Cause(ctx)
		}
	}
	return errors.New("some ranges still lack a majority, or wait for a split or merge")
}

// halt leaves it to the next survey to show whether the replica has stopped.
func (s service) halt(ctx context.Context, running Copy) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, _ = callStep(ctx, s, running.Node, kindHalt, running.Range.ID)
}

// unlock asks each member in turn, since only the leader can. If none does, the next survey shows that.
func (s service) unlock(ctx context.Context, locked *topology.Range) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, member := range locked.Replicas {
		if _, err := callStep(ctx, s, member.Node, kindUnlockMerge, *locked); err == nil {
			return
		}
	}
}

func (s service) reviveRange(ctx context.Context, survivor Copy, copies []Copy, known []*topology.Range, done *Plan) error {
	if others := donors(survivor, copies); len(others) > 0 {
		_, err := transport.WhileAnswering(ctx, s.answers(survivor.Node), func(ctx context.Context) (bool, error) {
			return callStep(ctx, s, survivor.Node, kindSalvage, salvageOrder{survivor, others})
		})
		if err != nil {
			return fmt.Errorf("range %d on node %d: %w", survivor.Range.ID, survivor.Node, err)
		}
	}
	if survivor.setsCountersBack() && s.meta.Catalog().HasSequences() {
		if err := s.doubtCounters(ctx, true); err != nil {
			return fmt.Errorf("stopping the sequences: %w", err)
		}
	}
	now, err := s.readClock(ctx)
	if err != nil {
		return err
	}
	change := replica.Recover{Known: known, Answered: now.Stamp}
	for _, span := range survivor.Pieces {
		// The copy's own id may live on in another piece.
		id, err := s.meta.AllocateRangeIDs(ctx, 1)
		if err != nil {
			return err
		}
		change.Pieces = append(change.Pieces, replica.Piece{ID: id, Span: span})
	}
	return s.revive(ctx, survivor, change, done)
}

// revive leaves a survivor that turns out to have changed to the next survey.
func (s service) revive(ctx context.Context, survivor Copy, change replica.Recover, done *Plan) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	revived, err := callStep(ctx, s, survivor.Node, kindRevive, revival{survivor.Range.ID, change})
	if err != nil {
		return fmt.Errorf("range %d on node %d: %w", survivor.Range.ID, survivor.Node, err)
	}
	if !revived {
		return nil
	}
	done.Revive = append(done.Revive, survivor)
	event := backend.Event{
		Kind: "recover", Range: survivor.Range.ID, Node: survivor.Node,
		Reason: fmt.Sprintf("its majority was lost for good; writes after log entry %d are gone", survivor.LastIndex),
	}
	if survivor.Current {
		event.Reason = "no replica had all its archived readings; those that none has are given up"
	}
	for i, span := range survivor.Spans() {
		if event.Span = span; survivor.Pieces != nil {
			event.Range = change.Pieces[i].ID
		}
		s.meta.Record(event)
	}
	return nil
}

func (s service) awaitClock(ctx context.Context) error {
	_, err := s.readClock(ctx)
	return err
}

func (s service) readClock(ctx context.Context) (now clock.Reading, err error) {
	for range clockTries {
		if now, err = s.clock.Read(ctx); err == nil {
			break
		}
	}
	return now, err
}
