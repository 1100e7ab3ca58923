package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"

	"shoal/internal/values/topology"
)

// protocolVersion covers frames and every message inside them.
const protocolVersion = 4

var (
	// ErrRefused means that the other end has another id than was wanted, or speaks
	// another version.
	ErrRefused = errors.New("handshake refused")
	// ErrWrongCluster means that it has the same keys, but was founded apart.
	ErrWrongCluster = errors.New("wrong cluster")
)

// greeting is the first frame from the dialler.
type greeting struct {
	Version int
	Identity
	// Wanted is the node being dialled, or 0 for any.
	Wanted topology.NodeID
	Lane   lane
	// Introduction is set by Introduce.
	Introduction *introduction `json:",omitempty"`
}

// verdict is the first frame from the listener.
type verdict struct {
	Identity
	Refusal string
	// Removed says that the dialler has been removed from the cluster.
	Removed bool
	// Introduction answers the dialler's. Younger says that the listener has the dialler's id, and has run for less long.
	Introduction *introduction `json:",omitempty"`
	Younger      bool          `json:",omitempty"`
}

func (t *Transport) connect(ctx context.Context, address string, hello greeting) (*connection, error) {
	hello.Version, hello.Identity = protocolVersion, t.config.Identity
	if address == "" {
		return nil, errors.New("its address is not known yet")
	}
	if t.removed(hello.Wanted) {
		return nil, errors.New("it has been removed from the cluster")
	}
	raw, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.handshake(ctx, raw, tls.Client, func(c *connection) error {
		if err := c.writeJSON(hello); err != nil {
			return err
		}
		var answer verdict
		if err := c.readJSON(&answer); err != nil {
			return err
		}
		if t.config.Cluster != "" && answer.Cluster != t.config.Cluster {
			return fmt.Errorf("%w: the node at %s belongs to cluster %s, not %s", ErrWrongCluster, address, answer.Cluster, t.config.Cluster)
		}
		if answer.Removed && t.config.OnRemoved != nil {
			t.config.OnRemoved()
		}
		if answer.Refusal != "" {
			return fmt.Errorf("%w: %s", ErrRefused, answer.Refusal)
		}
		if t.isTwin(answer.Identity, answer.Introduction) {
			if !answer.Younger {
				t.yieldTo(answer.Identity)
			}
			return fmt.Errorf("%w: the process at %s is node %d too", ErrRefused, address, answer.Node)
		}
		if answer.Introduction != nil {
			t.takeIntroduction(answer.Introduction)
		}
		c.peer = answer.Node
		return nil
	})
}

func (t *Transport) welcome(raw net.Conn) (*connection, greeting, error) {
	var hello greeting
	c, err := t.handshake(t.lifetime, raw, tls.Server, func(c *connection) error {
		if err := c.readJSON(&hello); err != nil {
			return err
		}
		refusal := t.refusal(hello)
		answer := verdict{Identity: t.config.Identity, Refusal: refusal, Removed: t.removed(hello.Node)}
		if refusal == "" && hello.Introduction != nil {
			t.takeIntroduction(hello.Introduction)
			answer.Introduction = t.introduction()
			answer.Younger = t.isTwin(hello.Identity, hello.Introduction) && answer.Introduction.Age < hello.Introduction.Age
		}
		if answer.Younger {
			// The verdict leaves first, since this ends the node.
			defer t.yieldTo(hello.Identity)
		}
		if err := c.writeJSON(answer); err != nil || refusal == "" {
			return err
		}
		return fmt.Errorf("%w: %s", ErrRefused, refusal)
	})
	return c, hello, err
}

func (t *Transport) refusal(hello greeting) string {
	joining := hello.Node == 0 && hello.Cluster == ""
	switch {
	case hello.Version != protocolVersion:
		return fmt.Sprintf("node %d speaks peer protocol version %d, not %d", t.Self(), protocolVersion, hello.Version)
	case !joining && hello.Cluster != t.config.Cluster:
		return "the dialler belongs to cluster " + hello.Cluster
	case hello.Wanted != 0 && hello.Wanted != t.Self():
		return fmt.Sprintf("the node at %s is node %d, not node %d", t.config.Address, t.Self(), hello.Wanted)
	case t.removed(hello.Node):
		return fmt.Sprintf("node %d has been removed from the cluster", hello.Node)
	case hello.Lane >= laneCount:
		return fmt.Sprintf("lane %d is unknown", hello.Lane)
	}
	return ""
}

func (t *Transport) removed(node topology.NodeID) bool {
	return t.config.Removed != nil && t.config.Removed(node)
}

// handshake runs TLS and then greet, and closes raw if either fails or is slow.
func (t *Transport) handshake(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, greet func(*connection) error) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	s, err := newSocket(raw.(*net.TCPConn))
	if err == nil {
		c := &connection{socket: s, secure: side(s, t.config.TLS)}
		err = greet(c)
		if err == nil {
			s.gather()
			return c, nil
		}
	}
	_ = raw.Close()
	return nil, err
}

func (c *connection) writeJSON(value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = c.secure.Write(append(appendHeader(nil, frame{form: handshakeFrame, payload: encoded}), encoded...))
	return err
}

func (c *connection) readJSON(value any) error {
	f, err := c.readFrame()
	if err != nil {
		return err
	}
	return json.Unmarshal(f.payload, value)
}
