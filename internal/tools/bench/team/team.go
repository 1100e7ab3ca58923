// Package team joins the client processes of one benchmark run. They work in
// lock step: in each round every member says one thing and hears what all said.
//
// Member 0 listens and the others dial it. Both ends prove over TLS that they
// know the cluster's token. A Team is used by one goroutine at a time.
package team

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// Team is one member's view of the team.
type Team struct {
	// Index is this member's number, below Size.
	Index, Size int
	// links lead to all the others for member 0, and to member 0 for the others.
	links []link
}

type link struct {
	conn    net.Conn
	encoder *json.Encoder
	decoder *json.Decoder
}

func newLink(conn net.Conn) link { return link{conn, json.NewEncoder(conn), json.NewDecoder(conn)} }

// protocol is negotiated by TLS, which refuses a member of another version.
const protocol = "shoal-bench/4"

// roundTimeout is how long a member waits for the others in a round.
const roundTimeout = 2 * time.Minute

// Solo returns a team of one.
func Solo() *Team { return &Team{Size: 1} }

// Host waits until size-1 members have joined, and closes the listener.
func Host(ctx context.Context, listener net.Listener, size int, token string) (*Team, error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	config, err := tlsConfig(token)
	if err != nil {
		return nil, err
	}
	t := &Team{Size: size}
	for len(t.links) < size-1 {
		conn, err := listener.Accept()
		if err != nil {
			t.Close()
			return nil, errors.Join(ctx.Err(), err)
		}
		secured := tls.Server(conn, config)
		handshake, cancel := context.WithTimeout(ctx, 5*time.Second)
		if secured.HandshakeContext(handshake) == nil {
			t.links = append(t.links, newLink(secured))
		} else {
			conn.Close()
		}
		cancel()
	}
	for i, l := range t.links {
		if err := l.encoder.Encode(Team{Index: i + 1, Size: size}); err != nil {
			t.Close()
			return nil, err
		}
	}
	return t, nil
}

// Join dials the host until it listens, and returns once the team is complete.
func Join(ctx context.Context, address, token string) (*Team, error) {
	config, err := tlsConfig(token)
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: config}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	for deadline := time.Now().Add(roundTimeout); errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		conn, err = dialer.DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, fmt.Errorf("join %s: %w", address, err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	t := &Team{links: []link{newLink(conn)}}
	if err := t.links[0].decoder.Decode(t); err != nil {
		t.Close()
		return nil, fmt.Errorf("join %s: %w", address, err)
	}
	return t, nil
}

// Close leaves the team, which fails the others' next round. It may be called
// while a round is under way.
func (t *Team) Close() {
	for _, l := range t.links {
		l.conn.Close()
	}
}

// Gather runs one round, and returns what each member said, by index. It
// returns only after every member has called it.
func Gather[T any](t *Team, mine T) ([]T, error) {
	if t.Size == 1 {
		return []T{mine}, nil
	}
	said, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	heard, err := t.exchange(said)
	if err != nil {
		return nil, fmt.Errorf("lost another client of this run: %w", err)
	}
	var all []T
	err = json.Unmarshal(heard, &all)
	return all, err
}

// exchange returns a JSON array of what all said.
func (t *Team) exchange(said json.RawMessage) (json.RawMessage, error) {
	for _, l := range t.links {
		if err := l.conn.SetDeadline(time.Now().Add(roundTimeout)); err != nil {
			return nil, err
		}
	}
	var heard json.RawMessage
	if t.Index > 0 {
		if err := t.links[0].encoder.Encode(said); err != nil {
			return nil, err
		}
		err := t.links[0].decoder.Decode(&heard)
		return heard, err
	}
	all := append([]byte{'['}, said...)
	for _, l := range t.links {
		if err := l.decoder.Decode(&heard); err != nil {
			return nil, err
		}
		all = append(append(all, ','), heard...)
	}
	all = append(all, ']')
	for _, l := range t.links {
		if _, err := l.conn.Write(all); err != nil {
			return nil, err
		}
	}
	return all, nil
}
