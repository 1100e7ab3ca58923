package node

import "testing"

func TestOnlyANodeWithFewCoresSpendsSpareMemoryOnRarerCollections(t *testing.T) {
	const mib = 1 << 20
	for name, test := range map[string]struct {
		recent, limit uint64
		cores         int
		slack         uint64
	}{
		"one core":      {30 * mib, 4096 * mib, 1, 240 * mib},
		"little memory": {30 * mib, 512 * mib, 1, 100 * mib},
		"no garbage":    {mib, 4096 * mib, 1, 20 * mib},
		"many cores":    {30 * mib, 4096 * mib, 8, 50 * mib},
	} {
		const live = 200 * mib
		if got := slackPercent(live, test.recent, test.limit, test.cores) * live / 100; got != test.slack {
			t.Errorf("%s: the heap may grow by %d MiB", name, got/mib)
		}
	}
}
