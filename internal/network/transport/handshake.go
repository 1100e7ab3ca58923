package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"

	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

var (
	// ErrRefused means that the other end has another id than was wanted, or runs
	// a release that cannot work with this one.
	ErrRefused = errors.New("handshake refused")
	// ErrWrongCluster means that it has the same keys, but was founded apart.
	ErrWrongCluster = errors.New("wrong cluster")
	errOwnKey       = errors.New("node.key is no member's")
)

// greeting is the first frame from the dialler.
type greeting struct {
	Program version.Program
	Identity
	Eras
	// Wanted is the node being dialled, or 0 for any.
	Wanted topology.NodeID
	Lane   lane
	// Introduction is set by Introduce.
	Introduction *introduction `json:",omitempty"`
}

// verdict is the first frame from the listener.
type verdict struct {
	Program version.Program
	Identity
	Eras
	Refusal string
	// Removed says that the dialler is no member of the cluster.
	Removed bool
	// Taken says that the listener knows another folder by the dialler's id.
	Taken bool `json:",omitzero"`
	// Revoked says that the dialler's key has left the cluster.
	Revoked bool `json:",omitzero"`
	// Introduction answers the dialler's. Younger says that the listener has the dialler's id, and has run for less long.
	Introduction *introduction `json:",omitempty"`
	Younger      bool          `json:",omitempty"`
}

func (t *Transport) connect(ctx context.Context, address string, hello greeting) (*connection, error) {
	hello.Program, hello.Identity, hello.Eras = version.Own(), t.config.Identity, t.eras()
	if address == "" {
		return nil, errors.New("its address is not known yet")
	}
	if members := t.config.Members; members != nil && members.Removed(hello.Wanted) {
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
		// Nothing that it says counts.
		if err := t.revocationOf(c).err(); err != nil {
			return fmt.Errorf("%w: the node at %s is no member: %w", ErrRefused, address, err)
		}
		// A node that has not heard of the last recovery may be of the history that was given up.
		if answer.Removed && answer.Era >= t.eras().Era && t.config.OnRemoved != nil {
			t.config.OnRemoved()
		}
		if own := t.eras(); answer.Taken && answer.Era >= own.Era && answer.Revision > own.Revision && t.config.OnIDTaken != nil {
			t.config.OnIDTaken()
		}
		if err := t.checkMember(answer.Node, answer.Eras); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		if err := t.checkProgram(answer.Node, answer.Program, answer.Eras); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		if answer.Revoked {
			return fmt.Errorf("%w: %w: %s", ErrRefused, errOwnKey, answer.Refusal)
		}
		if answer.Refusal != "" {
			return fmt.Errorf("%w: %s", ErrRefused, answer.Refusal)
		}
		if t.isTwin(answer.Identity, answer.Folder, answer.Introduction) {
			if !answer.Younger {
				t.yieldTo(answer.Identity)
			}
			return fmt.Errorf("%w: the process at %s is node %d too", ErrRefused, address, answer.Node)
		}
		if answer.Introduction != nil {
			t.takeIntroduction(answer.Introduction)
		}
		c.peer, c.eras = answer.Node, answer.Eras
		return nil
	})
}

func (t *Transport) welcome(raw net.Conn) (*connection, greeting, error) {
	var hello greeting
	c, err := t.handshake(t.lifetime, raw, tls.Server, func(c *connection) error {
		if err := c.readJSON(&hello); err != nil {
			return err
		}
		c.peer, c.eras = hello.Node, hello.Eras
		outsider := t.checkMember(hello.Node, hello.Eras)
		revoked := t.revocationOf(c).err()
		refusal := t.refusal(hello, cmp.Or(outsider, revoked))
		answer := verdict{Program: version.Own(), Identity: t.config.Identity, Eras: t.eras(), Refusal: refusal, Taken: errors.Is(outsider, errIDTaken)}
		answer.Removed, answer.Revoked = outsider != nil && !answer.Taken, outsider == nil && revoked != nil
		if hello.Cluster == t.Cluster() && hello.Era > answer.Era {
			t.askEras(hello.Address)
		}
		if refusal == "" && hello.Introduction != nil {
			t.takeIntroduction(hello.Introduction)
			answer.Introduction = t.introduction()
			answer.Younger = t.isTwin(hello.Identity, hello.Folder, hello.Introduction) && answer.Introduction.Age < hello.Introduction.Age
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

func (t *Transport) refusal(hello greeting, outsider error) string {
	joining := hello.Node == 0 && hello.Cluster == ""
	switch mismatch := t.checkProgram(hello.Node, hello.Program, hello.Eras); {
	case mismatch != nil:
		return mismatch.Error()
	case !joining && hello.Cluster != t.config.Cluster:
		return "the dialler belongs to cluster " + hello.Cluster
	case hello.Wanted != 0 && hello.Wanted != t.Self():
		return fmt.Sprintf("the node at %s is node %d, not node %d", t.config.Address, t.Self(), hello.Wanted)
	case outsider != nil:
		return outsider.Error()
	case hello.Lane >= laneCount:
		return fmt.Sprintf("lane %d is unknown", hello.Lane)
	}
	return ""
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
