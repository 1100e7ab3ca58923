package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"shoal/internal/network/pki"
)

// ErrFounded is what Found returns if it meets a node that is in a cluster of the same keys.
var ErrFounded = errors.New("the cluster has already been founded")

// Found makes a cluster of the waiting node at a peer address and of those in its Join.
//
// The keys folder records that, and allows it once. A read-only folder cannot, so then every Join address must prove to be
// waiting, and the order goes to the least of them, where callers that race all meet.
func Found(ctx context.Context, keys *pki.Keys, address string) error {
	seeds, err := askForSeeds(ctx, keys, address)
	if err != nil {
		return err
	}
	doubt := surveySeeds(ctx, keys, seeds)
	if errors.Is(doubt, ErrFounded) {
		return ErrFounded
	}
	if err := keys.CheckFounding(); err != nil {
		return err
	}
	readOnly := keys.IsReadOnly()
	if readOnly {
		if doubt != nil {
			return fmt.Errorf("the keys folder is read-only and cannot record a founding, so every node in --join must be waiting: %w", doubt)
		}
		address = slices.Min(seeds)
	}
	connection, err := dialWaiting(ctx, keys, address, foundingName)
	if err != nil {
		return err
	}
	defer connection.Close()
	if !readOnly {
		if err := keys.ClaimFounding(address); err != nil {
			return err
		}
	}
	var founded bool
	if err := cmp.Or(json.NewEncoder(connection).Encode(newFirstAdmin(keys.Admin)), json.NewDecoder(connection).Decode(&founded)); err != nil {
		return fmt.Errorf("the node at %s may or may not have founded the cluster; its log says which: %w", address, err)
	}
	return nil
}

// surveySeeds returns nil if there are seeds, and all of them wait to join.
func surveySeeds(ctx context.Context, keys *pki.Keys, seeds []string) error {
	if len(seeds) == 0 {
		return errors.New("the node is of a release that does not name them")
	}
	outcomes := make([]error, len(seeds))
	var questions sync.WaitGroup
	for i, seed := range seeds {
		questions.Go(func() { _, outcomes[i] = askForSeeds(ctx, keys, seed) })
	}
	questions.Wait()
	return errors.Join(outcomes...)
}

// askForSeeds returns the Join addresses of a waiting node. One of release 0.5.0 gives none.
func askForSeeds(ctx context.Context, keys *pki.Keys, address string) (seeds []string, _ error) {
	connection, err := dialWaiting(ctx, keys, address, seedsProtocol, foundingName)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if connection.ConnectionState().NegotiatedProtocol != seedsProtocol {
		return nil, nil
	}
	if err := json.NewDecoder(connection).Decode(&seeds); err != nil {
		return nil, fmt.Errorf("the node at %s did not answer: %w", address, err)
	}
	return seeds, nil
}

// dialWaiting connects to a node that waits to join. It returns ErrFounded if the node is in a cluster.
func dialWaiting(ctx context.Context, keys *pki.Keys, address string, protocols ...string) (*tls.Conn, error) {
	config := keys.PeerTLS()
	config.ServerName, config.NextProtos = foundingName, protocols
	// All of a node's ports may show the same certificate, but only the peer port asks for one.
	isPeerPort, ownCertificate := false, config.GetClientCertificate
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		isPeerPort = true
		return ownCertificate(request)
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: foundingTimeout}, Config: config}
	dialled, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("no node with these keys is waiting at %s; start it with --join and an empty data folder, and name its --peer port: %w", address, err)
	}
	connection := dialled.(*tls.Conn)
	switch {
	case !isPeerPort:
		err = fmt.Errorf("%s is not a node's --peer port", address)
	case connection.ConnectionState().NegotiatedProtocol == "":
		err = ErrFounded
	default:
		err = connection.SetDeadline(time.Now().Add(foundingTimeout))
	}
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}
