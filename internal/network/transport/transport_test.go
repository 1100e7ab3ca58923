package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/network/pki"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const (
	kindEcho Kind = iota
	kindOther
)

// network makes Transports that can find each other.
type network struct {
	t         testing.TB
	keys      *pki.Keys
	cluster   string
	addresses *sync.Map
}

func newNetwork(t testing.TB) network {
	keys, err := pki.Init(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	return network{t, keys, "test", new(sync.Map)}
}

func (n network) start(id topology.NodeID, setUp ...func(*Transport)) *Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	n.addresses.Store(id, listener.Addr().String())
	t := New(Config{
		Identity: Identity{n.cluster, id, listener.Addr().String()}, TLS: n.keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler),
		Resolve: func(id topology.NodeID) string {
			address, _ := n.addresses.LoadOrStore(id, "")
			return address.(string)
		},
	})
	t.Handle(kindEcho, func(m Message) { m.Reply(m.Payload) })
	for _, set := range setUp {
		set(t)
	}
	t.Listen(listener)
	n.t.Cleanup(t.Close)
	return t
}

func mustEcho(t testing.TB, from *Transport, to topology.NodeID, kind Kind, payload []byte) {
	t.Helper()
	if reply, err := from.Call(t.Context(), to, kind, payload); err != nil || !bytes.Equal(reply, payload) {
		t.Errorf("an echo of %d bytes gave %d bytes and %v", len(payload), len(reply), err)
	}
}

func TestConcurrentCallsOfAllSizes(t *testing.T) {
	n := newNetwork(t)
	nodes := []*Transport{n.start(1), n.start(2)}
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			for size := 0; size < 3<<20; size = 2*size + caller + 1 {
				mustEcho(t, nodes[caller%2], topology.NodeID(1+caller/2%2), kindEcho|Kind(caller/4)*Bulk, bytes.Repeat([]byte{byte(caller), byte(size)}, size/2))
			}
		})
	}
	callers.Wait()
}

func TestOneWayMessagesKeepTheirOrder(t *testing.T) {
	const count = 20_000
	n := newNetwork(t)
	received := make(chan uint32, count)
	n.start(2, func(t *Transport) {
		t.Handle(kindOther, func(m Message) { received <- binary.BigEndian.Uint32(m.Payload) })
	})
	sender := n.start(1)
	for i := range uint32(count) {
		if err := sender.Send(2, kindOther, binary.BigEndian.AppendUint32(nil, i)); err != nil {
			t.Fatal(err)
		}
	}
	for i := range uint32(count) {
		if got := <-received; got != i {
			t.Fatalf("message %d arrived in place %d", got, i)
		}
	}
}

func TestErrorsKeepTheirCode(t *testing.T) {
	n := newNetwork(t)
	n.start(2, func(t *Transport) {
		t.Serve(kindOther, func(context.Context, topology.NodeID, []byte) ([]byte, error) {
			return nil, sqlstate.Errorf(sqlstate.Conflict, "no")
		})
	})
	caller := n.start(1)
	if _, err := caller.Call(t.Context(), 2, kindOther, nil); !sqlstate.Is(err, sqlstate.Conflict) {
		t.Errorf("a failed call gave %v", err)
	}
	if _, err := caller.Call(t.Context(), 2, 99, nil); !sqlstate.Is(err, sqlstate.Unsupported) {
		t.Errorf("an unknown kind gave %v", err)
	}
	if err := caller.Send(2, kindOther, make([]byte, MaxPayload+1)); !errors.Is(err, ErrNotSent) {
		t.Errorf("a huge message gave %v", err)
	}
}

func TestACallThatItsServersStopCutsShortIsLost(t *testing.T) {
	// A reply races with the end of its link, so there are many.
	const calls = 32
	for range 20 {
		n, arrived, ended := newNetwork(t), make(chan struct{}), make(chan error, calls)
		server := n.start(2, func(t *Transport) {
			t.Serve(kindOther, func(ctx context.Context, _ topology.NodeID, _ []byte) ([]byte, error) {
				arrived <- struct{}{}
				<-ctx.Done()
				return nil, ctx.Err()
			})
		})
		caller := n.start(1)
		for range calls {
			go func() {
				_, err := caller.Call(t.Context(), 2, kindOther, nil)
				ended <- err
			}()
			select {
			case <-arrived:
			case err := <-ended:
				t.Fatal(err)
			}
		}
		server.Close()
		for range calls {
			if err := <-ended; !errors.Is(err, ErrLost) {
				t.Fatalf("a call gave %v", err)
			}
		}
	}
}

func TestLossIsToldFromNotSending(t *testing.T) {
	n := newNetwork(t)
	arrived, disconnected := make(chan struct{}), make(chan topology.NodeID, 8)
	server := n.start(2, func(t *Transport) { t.Handle(kindOther, func(Message) { close(arrived) }) })
	caller := n.start(1, func(t *Transport) { t.OnDisconnect(func(id topology.NodeID) { disconnected <- id }) })
	go func() {
		<-arrived
		server.Close()
	}()
	if _, err := caller.Call(t.Context(), 2, kindOther, nil); !errors.Is(err, ErrLost) {
		t.Errorf("a call that arrived gave %v", err)
	}
	if id := <-disconnected; id != 2 {
		t.Errorf("node %d was reported", id)
	}
	if _, err := caller.Call(t.Context(), 2, kindOther, nil); !errors.Is(err, ErrNotSent) {
		t.Errorf("a call to a stopped node gave %v", err)
	}
	// A node that returns at another address is found as soon as it speaks.
	mustEcho(t, n.start(2), 1, kindEcho, nil)
	mustEcho(t, caller, 2, kindEcho, nil)
}

func TestStalledBulkLaneIsBoundedAndDelaysNothing(t *testing.T) {
	n := newNetwork(t)
	release := make(chan struct{})
	defer close(release)
	n.start(2, func(t *Transport) { t.Handle(kindOther, func(Message) { <-release }) })
	sender, payload := n.start(1), make([]byte, 1<<20)
	var err error
	for sent := 0; err == nil; sent += len(payload) {
		err = sender.Send(2, kindOther|Bulk, payload)
		if sent > 4*maxQueuedBytes {
			t.Fatal("the queue has no bound")
		}
	}
	if !errors.Is(err, ErrNotSent) || !sqlstate.Is(err, sqlstate.Overloaded) {
		t.Errorf("a full queue gave %v", err)
	}
	mustEcho(t, sender, 2, kindEcho, []byte("quick"))
}

func TestOnlyTheWantedNodeIsReached(t *testing.T) {
	n := newNetwork(t)
	n.start(2)
	otherKeys, otherCluster := newNetwork(t), n
	otherKeys.addresses, otherCluster.cluster = n.addresses, "other"
	address, _ := n.addresses.Load(topology.NodeID(2))
	n.addresses.Store(topology.NodeID(3), address)
	for name, test := range map[string]struct {
		caller *Transport
		to     topology.NodeID
		want   error
	}{
		"other keys":    {otherKeys.start(7), 2, ErrNotSent},
		"other cluster": {otherCluster.start(8), 2, ErrWrongCluster},
		"other node":    {n.start(9), 3, ErrRefused},
	} {
		if _, err := test.caller.Call(t.Context(), test.to, kindEcho, nil); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestDiallerMustProveItselfToo(t *testing.T) {
	n := newNetwork(t)
	server := n.start(2)
	for name, change := range map[string]func(*Transport){
		"no certificate": func(t *Transport) { t.config.TLS.GetClientCertificate = nil },
		"foreign certificate": func(c *Transport) {
			c.config.TLS.GetClientCertificate = newNetwork(t).keys.PeerTLS().GetClientCertificate
		},
	} {
		if _, err := n.start(1, change).CallAddress(t.Context(), server.config.Address, kindEcho, nil); !errors.Is(err, ErrNotSent) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if refusal := server.refusal(greeting{Program: version.Program{Release: "9.9", Oldest: 98, Newest: 99}}, nil); !strings.Contains(refusal, "shoal "+version.Own().Release+" and shoal 9.9") {
		t.Errorf("a far newer release got %q", refusal)
	}
}

func TestIdleLinkClosesQuietlyOnceAnswered(t *testing.T) {
	n := newNetwork(t)
	held := make(chan Message, 1)
	noDisconnect := func(c *Transport) {
		c.OnDisconnect(func(topology.NodeID) { t.Error("an idle link was reported as broken") })
	}
	server := n.start(2, noDisconnect, func(t *Transport) { t.Handle(kindOther, func(m Message) { held <- m }) })
	caller := n.start(1, noDisconnect)
	answered := make(chan error, 1)
	pending, err := caller.Go(2, kindOther, nil, func(_ []byte, err error) { answered <- err })
	if err != nil {
		t.Fatal(err)
	}
	request := <-held
	for server.Connections() > 0 {
		server.eachLink((*link).retireIfIdle)
	}
	time.Sleep(retireGrace + retireGrace/2)
	request.Reply(nil)
	if err := <-answered; err != nil {
		t.Fatalf("a slow request was cut off: %v", err)
	}
	for pending.link.answer(replyFrame, 0, nil) == nil {
		time.Sleep(50 * time.Millisecond)
	}
	if open := caller.Connections() + server.Connections(); open != 0 {
		t.Errorf("%d links are left", open)
	}
}

func BenchmarkCall(b *testing.B) {
	n := newNetwork(b)
	n.start(2)
	caller, payload := n.start(1), make([]byte, 100)
	for name, callers := range map[string]int{"1": 1, "64": 64} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var running sync.WaitGroup
			for range callers {
				running.Go(func() {
					for range b.N / callers {
						mustEcho(b, caller, 2, kindEcho, payload)
					}
				})
			}
			running.Wait()
		})
	}
}

func TestAFailedDialFallsBackOnThePeersOwnConnection(t *testing.T) {
	n := newNetwork(t)
	var second *Transport
	// Node 2 has no address that works, and connects in the middle of node 1's dial.
	connect := sync.OnceFunc(func() { mustEcho(t, second, 1, kindEcho, nil) })
	first := n.start(1, func(t *Transport) {
		t.config.Resolve = func(topology.NodeID) string {
			connect()
			return ""
		}
	})
	second = n.start(2, func(t *Transport) { t.config.Address = "" })
	if _, err := first.Call(t.Context(), 2, kindEcho, nil); !errors.Is(err, ErrNotSent) {
		t.Fatalf("the dial gave %v", err)
	}
	mustEcho(t, first, 2, kindEcho, []byte("back"))
}
