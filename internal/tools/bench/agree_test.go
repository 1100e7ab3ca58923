package bench

import (
	"net"
	"testing"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/team"
	"shoal/internal/tools/bench/workload"
)

func TestAClientThatJoinsAPoolAvoidsASilentNodeUntilItAnswers(t *testing.T) {
	first := plan{Settings: DefaultSettings()}
	first.Pool, first.Scale = true, 0.025
	var err error
	if first.Workload, err = workload.Load("veltra"); err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var hosting errgroup.Group
	hosting.Go(func() error {
		host, err := team.Host(t.Context(), listener, 2, "token")
		if err == nil {
			defer host.Close()
			_, err = team.Gather(host, first)
		}
		return err
	})
	guest := &run{clock: newClock()}
	if guest.Team, err = team.Join(t.Context(), listener.Addr().String(), "token"); err != nil {
		t.Fatal(err)
	}
	defer guest.Team.Close()
	guest.nodes = newNodes(guest.clock, make([]client.Place, 3), guest.Team)
	if err := guest.agree(t.Context()); err != nil || hosting.Wait() != nil {
		t.Fatal(err, hosting.Wait())
	}
	if guest.nodes.avoidFor != fleet.Length(untilItAnswers) {
		t.Errorf("it avoids one for %v", guest.nodes.avoidFor.Duration())
	}
}
