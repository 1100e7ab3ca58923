package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/control/meta"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const (
	minJoinPause = 20 * time.Millisecond
	// A node whose seeds refuse it outright asks again within quickJoinPause. Silent
	// seeds may have a thousand others waiting, and get up to maxJoinPause.
	quickJoinPause = 2 * time.Second
	maxJoinPause   = 12 * time.Second
)

// establish reads the node's identity, or gets one by joining or founding a cluster.
// It reports whether the identity is new.
func (n *Node) establish(ctx context.Context) (isNew bool, err error) {
	n.identity, err = n.folder.identity()
	if err != nil || n.identity.Node != 0 {
		return false, err
	}
	// The folder may be a copy, and another copy may have joined under its name.
	if place := n.config.Machine + " " + n.peerPort.advertised; n.identity.Place != place {
		n.identity = newIdentity(place)
	}
	if len(n.config.Join) == 0 {
		return true, n.foundAlone()
	}
	if err := n.folder.saveIdentity(n.identity); err != nil {
		return false, err
	}
	return n.joinOrFound(ctx)
}

// seeds returns the Join addresses of other nodes, in random order.
func (n *Node) seeds() []string {
	seeds := slices.DeleteFunc(slices.Clone(n.config.Join), func(address string) bool {
		return address == n.peerPort.advertised || address == n.peerPort.Addr().String()
	})
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	return seeds
}

// join keeps trying, since the other nodes may be starting too.
func (n *Node) join(ctx context.Context) (meta.Admission, error) {
	seeds := n.seeds()
	network := transport.New(transport.Config{TLS: n.keys.PeerTLS(), Logger: n.log})
	defer network.Close()
	for pause := minJoinPause; ; pause *= 2 {
		admission, crowded, err := n.askSeeds(ctx, network, seeds)
		if _, foreign := errors.AsType[x509.UnknownAuthorityError](err); foreign {
			return admission, fmt.Errorf("wrong cluster: a node in --join has other keys than those in %s; copy its keys folder here, or correct --join: %w", n.config.KeysDir, err)
		}
		if err == nil || errors.Is(err, transport.ErrRefused) {
			return admission, err
		}
		pause = min(pause, maxJoinPause)
		if !crowded {
			pause = min(pause, quickJoinPause)
		}
		if pause >= quickJoinPause {
			n.log.Warn("waiting to join the cluster; a new cluster also needs `shoal found`, once", "error", err)
		}
		if !wait.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return admission, fmt.Errorf("could not join the cluster: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// askSeeds tries each seed, and reports whether any was slow to fail.
func (n *Node) askSeeds(ctx context.Context, network *transport.Transport, seeds []string) (_ meta.Admission, crowded bool, failures error) {
	if len(seeds) == 0 {
		return meta.Admission{}, false, errors.New("--join names only this node")
	}
	for _, address := range seeds {
		began := time.Now()
		admission, err := meta.Join(ctx, network, address, n.description(), n.folder.fs, n.folder.path(viewName))
		if err == nil {
			return admission, false, nil
		}
		if refusal, ok := errors.AsType[*sqlstate.Error](err); ok && refusal.Code == pgerrcode.ObjectNotInPrerequisiteState {
			// The folder was registered, and removed before it heard, as by a recovery. It holds nothing, so it is as good as emptied.
			n.identity = newIdentity(n.identity.Place)
			err = errors.Join(err, n.folder.saveIdentity(n.identity))
		}
		failures, crowded = errors.Join(failures, err), crowded || time.Since(began) >= time.Second
	}
	return meta.Admission{}, crowded, failures
}

func (n *Node) description() meta.Node {
	return meta.Node{Folder: n.identity.Folder, Keys: []pki.Fingerprint{n.keys.Fingerprint()}, Node: topology.Node{
		ID: n.identity.Node, Machine: n.config.Machine, Zone: n.config.Zone, Program: version.Own(),
		PeerAddress: n.peerPort.advertised, SQLAddress: n.sqlPort.advertised, HTTPAddress: n.httpPort.advertised,
	}}
}
