package topology

import (
	"sort"

	"shoal/internal/values/keys"
)

// Roles is the table of a large cluster's servers and relays. It is only a hint: any node serves what it is sent.
type Roles struct {
	// Teams has one for each zone that is large enough, in order of name, or else one for all nodes.
	Teams []Team
	// Shares is empty unless the servers keep copies.
	Shares Shares
}

// Team is the nodes that work for one zone.
type Team struct {
	Zone string
	// Servers lists those of each share. Without copies, all keys are one share. A node that replaces another takes its place in the list.
	Servers [][]NodeID
	// Relays batch the servers' reads of the clock. They ask the keepers.
	Relays []NodeID
	// RelaysInUse is how many of them are asked first. Any other is only a spare, as each in use asks the keepers hundreds of times a second.
	RelaysInUse int
}

// Shares divides the keys. It is in key order.
type Shares []ShareStart

// ShareStart says that the keys from Start up to the next ShareStart are in the Nth share. If Next differs, they
// are about to change shares, and its servers are loading them.
type ShareStart struct {
	Start     keys.Key
	Nth, Next int
}

// At returns the ShareStart that holds for a key. Keys before the first are in share 0.
func (s Shares) At(key keys.Key) ShareStart {
	if after := sort.Search(len(s), func(i int) bool { return s[i].Start > key }); after > 0 {
		return s[after-1]
	}
	return ShareStart{}
}

// Of returns a key's share.
func (s Shares) Of(key keys.Key) int { return s.At(key).Nth }
