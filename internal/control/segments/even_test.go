package segments

import (
	"slices"
	"testing"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

func TestOldHistorySpreadsOverNewDisksByTheirSizeAndThenRests(t *testing.T) {
	members := someMembers(12)
	bins, usage := Bins{}.Tend(members[:3], nil), Usage{Capacity: map[topology.NodeID]int64{}, Settled: true}
	usage.BinBytes = slices.Repeat([]int64{60 << 30}, len(bins))
	for _, m := range members {
		usage.Capacity[m.ID] = 1 << 40 << (m.ID / 10)
	}
	bins = bins.Tend(members, nil)
	for rounds := 0; ; rounds++ {
		next := bins.Tend(members, nil).Even(members, usage)
		if slices.EqualFunc(next, bins, slices.Equal) {
			break
		}
		if bins = next; rounds > 30 {
			t.Fatal("the bins keep moving")
		}
	}
	held := map[topology.NodeID]int{}
	for _, own := range bins[:len(usage.BinBytes)] {
		if zones := 1<<(own[0]%3) | 1<<(own[1]%3) | 1<<(own[2]%3); zones != 7 {
			t.Errorf("a bin has the nodes %v", own)
		}
		for _, id := range own {
			held[id]++
		}
	}
	for _, m := range members {
		if fair := 3 << (m.ID / 10); held[m.ID] < fair-1 || held[m.ID] > fair+1 {
			t.Fatalf("the nodes have %v of the old bins", held)
		}
	}
}

func TestALostNodesHistoryIsSharedOutByItsSize(t *testing.T) {
	members := someMembers(12)
	bins := Bins{}.Tend(members, nil)
	sizes, lost := make([]int64, len(bins)), []int64{1, 1, 6, 1, 2, 3, 1, 0, 3}
	for bin, own := range bins {
		if own[0] == 1 && len(lost) > 0 {
			sizes[bin], lost = lost[0]<<40, lost[1:]
		}
	}
	members[0].Going = true
	taken := map[topology.NodeID]int64{}
	for bin, own := range bins.Tend(members, sizes) {
		for _, id := range own {
			if !slices.Contains(bins[bin], id) {
				taken[id] += sizes[bin] >> 40
			}
		}
	}
	if taken[4] != 6 || taken[7] != 6 || taken[10] != 6 {
		t.Errorf("the nodes take %v TiB", taken)
	}
}

func TestRepairNeverFillsADiskAndItsBinGoesElsewhere(t *testing.T) {
	members, bins := someMembers(4), Bins{{1, 2, 3}}
	file := segment.File{Ref: segment.Ref{Bytes: 1000}}
	copies := []Copy{{segment.Copy{File: file}, keyspace.Everything}}
	found := Judge(1, bins, []Report{{Node: 1, Room: 999}, {Node: 2, Copies: copies, Named: []segment.File{file}}, {Node: 3, Copies: copies}, {Node: 4, Room: 2000}}, Backups{})
	if len(found.Orders[1].Fetch) > 0 || found.Unplaced != 1 {
		t.Errorf("the findings are %+v", found)
	}
	if next := bins.Even(members, found.Usage); !slices.Equal(next[0], []topology.NodeID{2, 3, 4}) {
		t.Errorf("the bin goes to %v", next)
	}
}

func TestFullDisksTakeAFileOnlyIfTooFewOthersCan(t *testing.T) {
	for full, want := range []int{3, 2, 3, 3} {
		members := someMembers(3)
		bins := Bins{}.Tend(members, nil)
		for i := range full {
			members[i].Full = true
		}
		if _, holders := bins.Place(members, ids(members), true, 0); len(holders) != want {
			t.Errorf("with %d full, the holders are %v", full, holders)
		}
	}
}
