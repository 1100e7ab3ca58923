package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"shoal/internal/network/pki"
	"shoal/internal/sql"
	"shoal/internal/sql/auth"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	// foundingName is the TLS server name by which Found tells a waiting node that it is no peer.
	// It is also the protocol in which Found gives its order.
	foundingName = "found.shoal"
	// seedsProtocol has a waiting node send its Join addresses instead.
	seedsProtocol   = "seeds.found.shoal"
	foundingTimeout = 10 * time.Second
)

// firstAdmin is a new cluster's administrator, without the secrets.
type firstAdmin struct {
	User, Verifier, TokenHash string
}

func newFirstAdmin(admin pki.Credentials) firstAdmin {
	return firstAdmin{admin.User, auth.NewVerifier(admin.Password), auth.HashToken(admin.Token)}
}

// foundingOrder is a call of Found, which waits for an answer on connection.
type foundingOrder struct {
	admin      firstAdmin
	connection net.Conn
}

// readFoundingOrder reads an order from a new connection to the peer port. Peers are
// refused at their first message.
func (n *Node) readFoundingOrder(connection net.Conn) (foundingOrder, error) {
	config := n.keys.PeerTLS()
	config.NextProtos = []string{seedsProtocol, foundingName}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != foundingName {
			return nil, errors.New("this node is in no cluster yet")
		}
		return nil, nil
	}
	secured := tls.Server(connection, config)
	if err := cmp.Or(connection.SetDeadline(time.Now().Add(foundingTimeout)), secured.Handshake()); err != nil {
		return foundingOrder{}, err
	}
	if secured.ConnectionState().NegotiatedProtocol == seedsProtocol {
		return foundingOrder{}, cmp.Or(json.NewEncoder(secured).Encode(n.config.Join), errors.New("the caller only asked for the seeds"))
	}
	order := foundingOrder{connection: secured}
	err := json.NewDecoder(secured).Decode(&order.admin)
	return order, err
}

// joinOrFound gives the node an identity by joining a cluster, or by founding one if Found asks first.
// It reports whether no node has had that identity before.
func (n *Node) joinOrFound(ctx context.Context) (isNew bool, _ error) {
	joining, stop := context.WithCancel(ctx)
	defer stop()
	orders := make(chan foundingOrder, 1)
	n.peerPort.answerEarly(func(connection net.Conn) {
		if order, err := n.readFoundingOrder(connection); err == nil {
			select {
			case orders <- order:
				stop()
				return
			default:
			}
		}
		_ = connection.Close()
	})
	admission, err := n.join(joining)
	n.peerPort.answerEarly(nil)
	if err == nil {
		n.identity.Cluster, n.identity.Node, n.identity.Era = admission.Cluster, admission.Node, admission.Era
		n.identity.Newcomer = true
		return !admission.Repeated, n.folder.saveIdentity(n.identity)
	}
	select {
	case order := <-orders:
		defer order.connection.Close()
		if err := n.becomeFounder(order.admin); err != nil {
			return false, err
		}
		_ = json.NewEncoder(order.connection).Encode(true) // The cluster exists, whether or not the caller hears of it.
		return true, nil
	default:
		return false, err
	}
}

// foundAlone founds a cluster on the authority of the node's own keys folder, which must be no copy.
func (n *Node) foundAlone() error {
	err := n.keys.CheckOriginal()
	if err == nil {
		err = n.keys.ClaimFounding(n.peerPort.advertised)
	}
	if err != nil {
		return fmt.Errorf("the data folder is empty, and there is no --join. Pass --join to add this node to a cluster, "+
			"or to have it wait for `shoal found`. It cannot found one itself: %w", err)
	}
	return n.becomeFounder(newFirstAdmin(n.keys.Admin))
}

func (n *Node) becomeFounder(admin firstAdmin) error {
	n.identity.Cluster, n.identity.Node, n.identity.Founding, n.identity.Admin = rand.Text(), 1, true, admin
	n.log.Info("founding a cluster", "cluster", n.identity.Cluster)
	return n.folder.saveIdentity(n.identity)
}

// found stores the first node and catalog in the new meta range.
func (n *Node) found(ctx context.Context) error {
	first, err := sql.NewCatalog()
	if err != nil {
		return err
	}
	first.ClusterVersion = cmp.Or(n.config.FoundAt, first.ClusterVersion)
	admin := n.identity.Admin
	if admin.User == "" {
		return fmt.Errorf("%s names no administrator for the cluster that it began to found; empty it, and found the cluster again", n.config.Dir)
	}
	first.Users[admin.User] = &catalog.User{Name: admin.User, Role: catalog.AdminRole, Verifier: admin.Verifier}
	first.Tokens[admin.User] = &catalog.Token{Name: admin.User, Role: catalog.AdminRole, Hash: admin.TokenHash}
	for {
		err := n.meta.Found(ctx, n.description(), *first)
		if err == nil && n.leadsFirstRanges() {
			err = n.meta.Flush(ctx)
			if err == nil {
				break
			}
		}
		if !wait.Sleep(ctx, minJoinPause) {
			return fmt.Errorf("could not found the cluster: %w", errors.Join(ctx.Err(), err))
		}
	}
	n.identity.Founding, n.identity.Admin = false, firstAdmin{}
	return n.folder.saveIdentity(n.identity)
}

func (n *Node) leadsFirstRanges() bool {
	return n.leads(topology.MetaRange) && n.leads(topology.GlobalRange) && n.leads(topology.FirstDeviceRange)
}
