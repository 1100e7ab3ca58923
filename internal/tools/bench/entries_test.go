package bench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/tools/bench/check"
)

func TestEntriesReachOtherClientsWholeAndSmall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent, received []entry
	for range 1000 {
		write := check.Write{Source: random.IntN(20_000), State: 1.8e15 + random.Int64N(500_000)}
		if random.IntN(10) == 0 {
			write = check.Write{Orders: true, Source: random.IntN(5_000_000), State: random.Int64N(4)}
		}
		sent = append(sent, entry{Write: write, Acknowledged: random.IntN(2) == 0})
	}
	packed := packEntries(sent)
	err := unpackEntries(packed, func(e entry) { received = append(received, e) })
	if err != nil || !slices.Equal(sent, received) || len(packed) > 7*len(sent) {
		t.Errorf("%d of %d entries came in %d bytes: %v", len(received), len(sent), len(packed), err)
	}
	if unpackEntries(packed[:len(packed)-1], func(entry) {}) == nil {
		t.Error("a list that was cut short passed")
	}
}
