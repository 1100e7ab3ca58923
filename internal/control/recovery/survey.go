package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"shoal/internal/clock"
	"shoal/internal/contract/statemachine"
	"shoal/internal/control/meta"
	"shoal/internal/control/segments"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	surveyTimeout = 5 * time.Second
	maxSurveys    = 64
	// rivalTimeout bounds the question whether another order still runs. It is asked within a survey.
	rivalTimeout = 1500 * time.Millisecond
	// maxUnknownNodes is how far a lost node's id may lie past those that the survivors know. Each between is listed as removed.
	maxUnknownNodes = 4096
	// A node that is starting, or saving a new replica, has settleTimeout to know what it holds.
	settleTimeout, settlePause = 3 * time.Second, 20 * time.Millisecond
	// joinTimeout is how long a node that joins during a recovery, and is given a part, has to say what it holds.
	joinTimeout = 30 * time.Second
)

// holdings is a node's answer to a survey.
type holdings struct {
	Node     topology.NodeID
	Revision uint64
	Copies   []Copy
	// Named has the segments that each of those reads, or may once it has applied its log.
	Named   map[topology.RangeID][]sealed.Entry
	Keepers clock.Set
	// Freed has Rollups.Freed for each table of which the node has freed anything.
	Freed map[catalog.TableID]int64
	// Whole is Rollups.Whole.
	Whole catalog.FrozenTimes
	// Keeping says that the node is one of those keepers, and answers.
	Keeping bool
	// Registered lists the nodes that its log of the meta range has yet to register, and Logged those in any
	// log's changes of members. Joining lists the folders that are asking it to admit them.
	Registered []meta.Node
	Logged     []topology.NodeID
	Joining    []string
	// Doubt says why the node cannot tell what it holds. That is never the same as holding nothing.
	Doubt string
	// Rival is the node that runs another order, which has claimed this one. Nothing else is then set.
	Rival topology.NodeID
}

// survey is what survives.
type survey struct {
	// view and keepers are the newest that any node has.
	view    *meta.View
	keepers clock.Set
	keeping []topology.NodeID
	copies  []Copy
	// named, freed and whole have those of the holdings, for every node that answered.
	named map[topology.NodeID]map[topology.RangeID][]sealed.Entry
	freed map[topology.NodeID]map[catalog.TableID]int64
	whole map[topology.NodeID]catalog.FrozenTimes
	// registered, logged and joining gather those of the holdings.
	registered map[topology.NodeID][]meta.Node
	logged     []topology.NodeID
	joining    []string
}

// question asks a node what it holds. A Claim that is not zero claims the node first.
type question struct {
	Claim claim
	Lost  []topology.NodeID
	// Formers is the asker's Catalog.FormerIDs, since a survivor's own may be older.
	Formers []catalog.TableID
}

func (s service) list(ctx context.Context, q question) (holdings, error) {
	if q.Claim != (claim{}) && !slices.Contains(q.Lost, s.transport.Self()) {
		if rival := s.claims.grant(q.Claim, func(holder claim) bool { return s.mayRun(ctx, holder, q.Lost) }); rival != q.Claim {
			return holdings{Rival: rival.Node}, nil
		}
	}
	unsettled := true
	status, err := s.host.Status(ctx)
	for until := time.Now().Add(settleTimeout); err == nil; status, err = s.host.Status(ctx) {
		unsettled = status.Unverified || len(status.Arriving) > 0
		if !unsettled || time.Now().After(until) || !wait.Sleep(ctx, settlePause) {
			break
		}
	}
	held := holdings{Node: s.transport.Self(), Keepers: s.clock.Keepers(), Joining: s.meta.Joining(), Named: map[topology.RangeID][]sealed.Entry{}}
	if err == nil {
		err = s.readLogs(ctx, status.Ranges, &held)
	}
	// By now the View has whatever has left the log.
	held.Revision, held.Freed, held.Whole = s.meta.View().Revision, s.freedHere(), s.rollups.Whole()
	held.Keeping = held.Keepers.Contains(held.Node) && s.clock.Ready()
	switch failure := s.host.Failure(); {
	case failure != nil:
		held.Doubt = fmt.Sprintf("its disk has failed (%v)", failure)
	case status.Stopped:
		held.Doubt = "it is stopping"
	case unsettled:
		held.Doubt = "it is starting, or saving a replica"
	}
	for i, r := range slices.Concat(status.Ranges, status.Leftovers) {
		holed := storage.IsHoled(r.Data)
		c := Copy{Range: r.Range, Node: held.Node, LastTerm: r.LastTerm, LastIndex: r.LastIndex, Complete: r.Complete && !holed, OutOfDate: r.Lost, Broken: r.Broken, Diverged: len(r.Diverged) > 0}
		c.Holed, c.Bereft, c.Halted, c.Remnant = holed, holed && r.Data.(*storage.Range).OldHistory().Bereft(), r.Halted, i >= len(status.Ranges)
		c.Absorbs, c.Frozen, c.Thawing = r.Absorbs, r.MergeLocked, r.Unlocking
		c.Formers = heldAmong(q.Formers, r.Data)
		if data, ok := r.Data.(statemachine.Revivable); ok {
			c.LacksSince = data.LacksSince()
		}
		// What has left the log since it was read is live by now.
		live := segments.LiveEntries(r.Data)
		logged := slices.DeleteFunc(held.Named[r.Range.ID], func(e sealed.Entry) bool { return slices.Contains(live, e) })
		held.Copies, held.Named[r.Range.ID] = append(held.Copies, c), append(live, logged...)
	}
	return held, err
}

// readLogs notes the nodes and segments that only entries which have yet to be applied may know of.
func (s service) readLogs(ctx context.Context, ranges []replica.RangeStatus, held *holdings) error {
	for _, r := range ranges {
		if r.Applied >= r.LastIndex {
			continue
		}
		unapplied, err := s.host.Unapplied(ctx, r.Range.ID)
		if err == nil && r.Range.ID == topology.MetaRange {
			held.Registered, err = meta.Registered(unapplied.Writes)
		} else {
			held.Named[r.Range.ID] = segments.AddedBy(unapplied.Writes)
		}
		if err != nil {
			return err
		}
		held.Logged = append(held.Logged, unapplied.Members...)
	}
	return nil
}

// survey asks every node, and again while only those that have joined since the order came fail to say what they hold.
func (s service) survey(ctx context.Context, lost []topology.NodeID) (*survey, error) {
	for until := time.Now().Add(joinTimeout); ; {
		found, newest, failures := s.askAll(ctx, lost)
		failed := slices.IndexFunc(failures, func(err error) bool { return err != nil })
		switch {
		case failed >= 0:
			// Nodes are in order of id, so all after a newcomer are newcomers.
			if !s.isNewcomer(found.view.Nodes[failed].ID) || time.Now().After(until) || !wait.Sleep(ctx, passPause) {
				return found, allOf(failures)
			}
		case newest == 0:
			return found, nil
		default:
			if err := s.syncView(ctx, newest); err != nil {
				return nil, err
			}
		}
	}
}

// askAll returns what the nodes of this node's View hold, any that has a newer View, and the failure of each.
// A silent newcomer is no failure unless a range or the clock lists it: it came empty, and may have died before it was admitted.
func (s service) askAll(ctx context.Context, lost []topology.NodeID) (*survey, topology.NodeID, []error) {
	found := &survey{view: s.meta.View(), keepers: s.clock.Keepers(), registered: map[topology.NodeID][]meta.Node{}}
	found.named = map[topology.NodeID]map[topology.RangeID][]sealed.Entry{}
	found.freed = map[topology.NodeID]map[catalog.TableID]int64{}
	found.whole = map[topology.NodeID]catalog.FrozenTimes{}
	var (
		mu       sync.Mutex
		newest   = holdings{Revision: found.view.Revision}
		asking   errgroup.Group
		failures = make([]error, len(found.view.Nodes))
		answered = make([]bool, len(found.view.Nodes))
	)
	asking.SetLimit(maxSurveys)
	for i, node := range found.view.Nodes {
		asking.Go(func() error {
			brief, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			held, err := s.ask(brief, node, lost)
			mu.Lock()
			defer mu.Unlock()
			found.add(held)
			if held.Node != 0 {
				found.named[held.Node], found.freed[held.Node], found.whole[held.Node] = held.Named, held.Freed, held.Whole
			}
			if held.Revision > newest.Revision {
				newest = held
			}
			failures[i], answered[i] = err, held.Node != 0 || held.Rival != 0
			return nil
		})
	}
	_ = asking.Wait()
	mentioned := found.mentioned()
	for i, node := range found.view.Nodes {
		if !answered[i] && s.isNewcomer(node.ID) && !slices.Contains(mentioned, node.ID) {
			failures[i] = nil
		}
	}
	return found, newest.Node, failures
}

// checkLost refuses ids that cannot have been given out. Only a meta range that has lost its majority may have forgotten some.
// Its revival would remove those, so any that is known to have a part in a range or the clock, or to have registered, must be named.
func (found *survey) checkLost(plan Plan) error {
	last := len(found.view.Nodes)
	if plan.revivesMeta() || plan.MetaGone {
		last += maxUnknownNodes
	}
	for _, id := range plan.Lost {
		if id == 0 || int(id) > last {
			return sqlstate.Errorf(pgerrcode.UndefinedObject, "node %d does not exist", id)
		}
	}
	if !plan.revivesMeta() {
		return nil
	}
	var failures []error
	mentioned := found.mentioned()
	for _, node := range found.view.After(found.registered[plan.Revive[0].Node]) {
		if !slices.Contains(plan.Lost, node.ID) && !slices.Contains(found.joining, node.Folder) && !slices.Contains(mentioned, node.ID) {
			failures = append(failures, sqlstate.Errorf(sqlstate.Unavailable, "node %d at %s may have joined, and no survivor has heard from it since; start it, or name it as lost", node.ID, node.PeerAddress))
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(mentioned))) {
		if int(id) > len(found.view.Nodes) && !slices.Contains(plan.Lost, id) {
			failures = append(failures, sqlstate.Errorf(sqlstate.Unavailable, "node %d has joined, and no survivor has its address; start it, or name it as lost", id))
		}
	}
	return allOf(failures)
}

// allOf returns one error with a line for each failure that is not nil, and the code of the first.
func allOf(failures []error) error {
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) == 0 {
		return nil
	}
	all := *sqlstate.From(failures[0])
	for _, err := range failures[1:] {
		all.Message += "\n" + sqlstate.From(err).Message
	}
	return &all
}

// mentioned returns the keepers, and the members of every copy, now or in its log.
func (found *survey) mentioned() []topology.NodeID {
	ids := slices.Concat(found.keepers.Nodes(), found.logged)
	for _, c := range found.copies {
		for _, member := range c.Range.Replicas {
			ids = append(ids, member.Node)
		}
	}
	return ids
}

func (found *survey) add(held holdings) {
	found.copies, found.registered[held.Node] = append(found.copies, held.Copies...), held.Registered
	found.logged, found.joining = append(found.logged, held.Logged...), append(found.joining, held.Joining...)
	if held.Keepers.Epoch > found.keepers.Epoch {
		found.keepers, found.keeping = held.Keepers, nil
	}
	if held.Keeping && held.Keepers.Epoch == found.keepers.Epoch {
		found.keeping = append(found.keeping, held.Node)
	}
}

// isNewcomer reports whether a node has joined since the order came. A revived meta range admits the nodes that were waiting, before they answer.
func (s service) isNewcomer(node topology.NodeID) bool {
	return s.lastSurveyed != 0 && node > s.lastSurveyed
}

func (s service) ask(ctx context.Context, node meta.Node, named []topology.NodeID) (holdings, error) {
	if node.State == meta.Removed {
		return holdings{}, nil
	}
	q := question{s.claim, named, s.formerIDs()}
	held, err := transport.CallValue[holdings](ctx, s.transport, node.ID, kindSurvey, q)
	lost := slices.Contains(named, node.ID)
	// One that has just started is dialed again only after a pause.
	for tries := 0; !lost && errors.Is(err, transport.ErrNotSent) && tries < 2 && wait.Sleep(ctx, transport.MaxRedialPause); tries++ {
		held, err = transport.CallValue[holdings](ctx, s.transport, node.ID, kindSurvey, q)
	}
	switch {
	case lost && err == nil:
		return held, sqlstate.Errorf(pgerrcode.ObjectInUse, "node %d is running, so it is not lost", node.ID)
	case !lost && err != nil:
		return held, sqlstate.Errorf(sqlstate.Unavailable, "node %d at %s does not answer; start it, or name it as lost", node.ID, node.PeerAddress)
	case held.Rival != 0:
		return held, sqlstate.Errorf(pgerrcode.ObjectInUse, "another recovery is under way through node %d; wait for it to end, or name that node as lost if it is gone", held.Rival)
	case held.Doubt != "":
		return held, sqlstate.Errorf(sqlstate.Unavailable, "node %d cannot tell what it holds, which may be the newest writes: %s; try again once it works, or stop it and name it as lost",
			node.ID, held.Doubt)
	}
	return held, nil
}
