package bench

import (
	"net"
	"testing"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/team"
	"shoal/internal/tools/bench/workload"
)

// BenchmarkRounds holds the rounds of 24 clients at ten times veltra's writes. With -cpu 1 it gives the work of all together.
func BenchmarkRounds(b *testing.B) {
	const clients = 24
	spec, err := workload.Load("veltra", "fleet.devices_per_line = 6", "writes.devices_per_gateway = 1", "hot_spot.devices = 4")
	if err != nil {
		b.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	clock := newClock()
	f := fleet.New(spec.Scaled(10), 1, "", clock.now())
	posts := len(f.Gateways) / clients / int(fleet.Second/fleet.Length(roundInterval))
	var group errgroup.Group
	for member := range clients {
		group.Go(func() (err error) {
			var t *team.Team
			if member == 0 {
				t, err = team.Host(b.Context(), listener, clients, "token")
			} else {
				t, err = team.Join(b.Context(), listener.Addr().String(), "token")
			}
			if err != nil {
				return err
			}
			defer t.Close()
			j := newJournal(clock, t, check.NewLedger(f))
			for n := 0; n < b.N && err == nil; n++ {
				for i := range posts {
					write := check.Write{Source: ((n*posts+i)*clients + t.Index) % len(f.Gateways), State: int64(clock.now())}
					j.sending(write)
					j.acknowledged(write)
				}
				j.ledger.Forget(clock.now())
				_, err = j.holdRound(round{})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}
