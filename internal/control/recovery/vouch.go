package recovery

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/system/life"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// The recovery's own kinds are all taken.
const (
	kindVouchFor = transport.ReplicaKinds + 14 + iota
	kindVouch
)

// Vouching is an operator's word that a node's disk was not rolled back before a life began.
// Without a Life it only asks for the present one.
type Vouching struct {
	Node topology.NodeID
	Life life.ID
	// In an answer, Suspect says that the node needed the word, and OutOfDate that it has replicas which no word can help.
	Suspect, OutOfDate bool
}

// Vouch clears the present lives of some nodes, through the node at a peer address. It needs no majority, and
// does nothing unless they all answer. It names the lives, so a request that is held up clears no later one.
func Vouch(ctx context.Context, t *transport.Transport, address string, nodes []topology.NodeID) ([]Vouching, error) {
	var words []Vouching
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		words = append(words, Vouching{Node: node})
	}
	ctx, cancel := context.WithTimeout(ctx, 3*surveyTimeout)
	defer cancel()
	found, err := transport.CallValueAt[[]Vouching](ctx, t, address, kindVouchFor, words)
	if sqlstate.Is(err, sqlstate.Unsupported) {
		return nil, sqlstate.Errorf(sqlstate.Unsupported, "the node at %s runs the last release; give the peer address of one that has been upgraded", address)
	}
	if err == nil {
		_, err = transport.CallValueAt[[]Vouching](ctx, t, address, kindVouchFor, found)
	}
	return found, err
}

type voucher struct {
	transport *transport.Transport
	host      *replica.Host
	meta      *meta.Client
	lives     *life.Lives
}

// ServeVouching makes a node take an operator's word, and pass it on to others.
func ServeVouching(t *transport.Transport, host *replica.Host, client *meta.Client, lives *life.Lives) {
	v := voucher{t, host, client, lives}
	transport.ServeValues(t, kindVouchFor, v.passOn)
	transport.ServeValues(t, kindVouch, v.take)
}

func (v voucher) passOn(ctx context.Context, words []Vouching) ([]Vouching, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers, failures := make([]Vouching, len(words)), make([]error, len(words))
	var calls sync.WaitGroup
	for i, word := range words {
		calls.Go(func() { answers[i], failures[i] = v.tell(ctx, word) })
	}
	calls.Wait()
	return answers, allOf(failures)
}

func (v voucher) tell(ctx context.Context, word Vouching) (Vouching, error) {
	node, known := v.meta.View().Node(word.Node)
	if !known || node.State == meta.Removed {
		return word, sqlstate.Errorf(pgerrcode.UndefinedObject, "node %d is no member of the cluster", word.Node)
	}
	answer, err := transport.CallValue[Vouching](ctx, v.transport, word.Node, kindVouch, word)
	if sqlstate.Is(err, sqlstate.Unsupported) {
		// A node of release 0.5.0 waits for nobody's word.
		return word, nil
	}
	if err != nil && !sqlstate.Is(err, pgerrcode.ObjectNotInPrerequisiteState) {
		err = sqlstate.Errorf(sqlstate.Unavailable, "node %d at %s does not answer (%v); name only nodes that are running, and not the one that they wait for", node.ID, node.PeerAddress, err)
	}
	return answer, err
}

func (v voucher) take(ctx context.Context, word Vouching) (Vouching, error) {
	if word.Life == 0 {
		return v.describe(ctx)
	}
	taken, err := v.host.Vouch(ctx, word.Life)
	if err == nil && !taken {
		err = sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "node %d has just rebooted or stood still once more; run this again if it was not rolled back", word.Node)
	}
	if err == nil {
		v.meta.Clock().Vouch(word.Life)
	}
	return word, err
}

func (v voucher) describe(ctx context.Context) (Vouching, error) {
	// The replicas may end the life as they start.
	status, err := v.host.Status(ctx)
	own := Vouching{Node: v.transport.Self(), Life: v.lives.Current(), Suspect: v.meta.Clock().Suspect()}
	for _, r := range status.Ranges {
		own.Suspect, own.OutOfDate = own.Suspect || r.Suspect, own.OutOfDate || r.Lost
	}
	return own, err
}

// waitingFor returns the suspects of ranges that keep a majority, since those would wait for the lost nodes for ever. They wait
// only if no majority is without any of them, so a word for them gives up only what the lost nodes alone held.
func (s service) waitingFor(ctx context.Context, lost []topology.NodeID, copies []Copy) ([]Vouching, error) {
	survives := func(node topology.NodeID) bool { return !slices.Contains(lost, node) }
	var words []Vouching
	for _, c := range copies {
		hasLost := slices.ContainsFunc(c.Range.Replicas, func(m topology.Replica) bool { return m.Role.Votes() && !survives(m.Node) })
		if word := (Vouching{Node: c.Node}); hasLost && c.Range.HasMajority(survives) && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	words, err := voucher{transport: s.transport, meta: s.meta}.passOn(ctx, words)
	return slices.DeleteFunc(words, func(word Vouching) bool { return !word.Suspect }), err
}

// endWaits vouches for suspects, and gives their ranges a moment to go on.
func (s service) endWaits(ctx context.Context, suspects []Vouching) error {
	_, err := voucher{transport: s.transport, meta: s.meta}.passOn(ctx, suspects)
	wait.Sleep(ctx, passPause)
	return err
}
