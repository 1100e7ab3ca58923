package bench

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/team"
)

func TestClientsGetEvenSharesOfEachZoneAndMachine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		clients, zones, machines, perMachine := 1+random.IntN(24), 1+random.IntN(5), 1+random.IntN(120), 1+random.IntN(6)
		var places []client.Place
		for machine := range machines {
			place := client.Place{Zone: fmt.Sprint("z", random.IntN(zones)), Machine: fmt.Sprint("m", machine)}
			places = append(places, slices.Repeat([]client.Place{place}, 1+random.IntN(perMachine))...)
		}
		random.Shuffle(len(places), func(a, b int) { places[a], places[b] = places[b], places[a] })

		shares, users := map[string][]int{}, make([]int, len(places))
		for index := range clients {
			for _, node := range deal(places, &team.Team{Index: index, Size: clients}) {
				users[node]++
				for _, group := range []string{"all", places[node].Zone, places[node].Machine} {
					if shares[group] == nil {
						shares[group] = make([]int, clients)
					}
					shares[group][index]++
				}
			}
		}
		if slices.Min(users) == 0 || slices.Min(users) != slices.Max(users) || slices.Min(shares["all"]) < min(fewestNodes, len(places)) {
			t.Fatalf("%d clients have %v nodes, whose users number %v", clients, shares["all"], users)
		}
		for group, counts := range shares {
			if slices.Max(counts)-slices.Min(counts) > 1 {
				t.Fatalf("of %d nodes, the clients' shares of %s are %v", len(places), group, counts)
			}
		}
	}
}

func TestAClientThatLookedEarlyTakesTheFirstOnesNodes(t *testing.T) {
	found := func(login string, count int) client.Target {
		target := client.Target{Discovered: true}
		for i := range count {
			target.Nodes = append(target.Nodes, client.Node{
				SQLURL: fmt.Sprintf("postgres://%s@db%d:7400/shoal?sslmode=require", login, i), HTTPURL: fmt.Sprintf("https://db%d:7401", i),
			})
		}
		return target
	}
	byHand := found("third", 1)
	byHand.Discovered = false
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var clients errgroup.Group
	expect := func(target, want client.Target, meet func() (*team.Team, error)) {
		clients.Go(func() error {
			member, err := meet()
			if err != nil {
				return err
			}
			defer member.Close()
			nodes, err := agreeOnNodes(target, member)
			if !slices.Equal(nodes, want.Nodes) {
				t.Errorf("client %d has %v; want %v", member.Index, nodes, want.Nodes)
			}
			return err
		})
	}
	join := func() (*team.Team, error) { return team.Join(t.Context(), listener.Addr().String(), "token") }
	expect(found("first", 5), found("first", 5), func() (*team.Team, error) { return team.Host(t.Context(), listener, 3, "token") })
	expect(found("second", 2), found("second", 5), join)
	expect(byHand, byHand, join)
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
}
