package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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
