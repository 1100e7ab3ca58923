package lobby

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/system/wait"
)

// client is a connection that closes as soon as it is evicted.
type client struct {
	*Guest
	evicted bool
}

func connect(l *Lobby, host byte) *client {
	c := new(client)
	c.Guest = l.Enter(&net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}, func() {
		c.evicted = true
		c.Leave()
	})
	return c
}

func TestBurstOfRealClientsOnlyQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(10)
		for range 200 {
			c := connect(l, 1)
			time.AfterFunc(time.Second, func() {
				if !c.TakeSeat() {
					t.Error("a client that logged in within a second was evicted")
				}
			})
		}
		time.Sleep(2 * time.Second)
	})
}

func TestSlowLoginsThatMoveKeepTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(64)
		var logins sync.WaitGroup
		for range 300 {
			c := connect(l, 1)
			logins.Go(func() {
				for range 4 {
					time.Sleep(1500 * time.Millisecond)
					c.NoteStep()
				}
				if !c.TakeSeat() {
					t.Error("a login that kept moving was evicted")
				}
			})
		}
		logins.Wait()
	})
}

func TestStrangersThatOnlySeemToLogInHoldOthersUpOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, started := New(64), time.Now()
		first := connect(l, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for wait.Sleep(ctx, time.Second) {
				first.NoteStep()
			}
		}()
		for range 2000 {
			connect(l, 1).NoteStep()
		}
		if took := time.Since(started); took > staleAge+4*time.Second {
			t.Errorf("they kept newcomers waiting for %v", took)
		}
	})
}

func TestFloodGivesWayQuicklyAndEvictsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(64)
		member, slow := connect(l, 1), connect(l, 2)
		member.TakeSeat()
		started := time.Now()
		for range 2000 {
			connect(l, 1)
		}
		if took := time.Since(started); took > 4*time.Second || member.evicted || slow.evicted || l.waiting.Len() != 64 {
			t.Errorf("after %v, %d are waiting; evicted: the member %v, another host's stranger %v", took, l.waiting.Len(), member.evicted, slow.evicted)
		}
	})
}

func TestDescriptorsAreKeptBack(t *testing.T) {
	for files, wantSQL := range map[int64]int{1024: 300, 20_000: maxSeats, 65_536: maxSeats} {
		ports, open := NewPorts(files, 64<<30), map[*Lobby]int{}
		total := 0
		for _, l := range []*Lobby{ports.SQL, ports.HTTP} {
			for connect(l, 1).TakeSeat() {
				open[l]++
			}
			total += open[l] + l.places*3/2
		}
		if left := files - int64(total+ports.Peer.places*3/2); left < min(files/3, 4096) || open[ports.SQL] < wantSQL || open[ports.HTTP] == 0 {
			t.Errorf("of %d files, SQL clients got %d, HTTP clients %d, and %d are left", files, open[ports.SQL], open[ports.HTTP], left)
		}
	}
}
