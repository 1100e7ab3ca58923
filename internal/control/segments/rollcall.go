package segments

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/network/transport"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

// rollCall is who has said that they have sound copies of some files.
type rollCall struct {
	// holders has an element for each file.
	holders  map[segment.ID][]topology.NodeID
	answered map[topology.NodeID]bool
}

func (en *env) hasSound(ref segment.Ref) bool {
	held, found := en.config.Folder.Find(ref.ID)
	return found && !held.Damaged && held.Bytes == ref.Bytes
}

// callRoll asks those of some nodes that are up.
func (en *env) callRoll(ctx context.Context, members []Member, files []segment.File) rollCall {
	roll := rollCall{map[segment.ID][]topology.NodeID{}, map[topology.NodeID]bool{}}
	for _, file := range files {
		roll.holders[file.ID] = nil
	}
	var mu sync.Mutex
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		ctx, cancel := context.WithTimeout(ctx, quickCall)
		defer cancel()
		held, err := transport.CallValue[[]segment.ID](ctx, en.config.Transport, node, kindHolds, files)
		mu.Lock()
		defer mu.Unlock()
		roll.answered[node] = err == nil
		for _, id := range held {
			if others, asked := roll.holders[id]; asked {
				roll.holders[id] = append(others, node)
			}
		}
	})
	return roll
}

// locate asks some likely nodes, and all if those lack a file.
func (en *env) locate(ctx context.Context, likely []Member, files []segment.File) rollCall {
	roll := en.callRoll(ctx, likely, files)
	if slices.ContainsFunc(files, func(f segment.File) bool { return roll.holders[f.ID] == nil }) {
		return en.callRoll(ctx, en.knownMembers(), files)
	}
	return roll
}

// rangeRolls has the last roll call of each led range whose voters are about to change.
type rangeRolls struct {
	mu  sync.Mutex
	all map[topology.RangeID]*rangeRoll
}

type rangeRoll struct {
	rollCall
	generation uint64
	calling    bool
	// Another is called from renew on, and it counts until rollLife later.
	renew time.Time
}

const rollLife = time.Second

// HasHistory implements replica.Config.HasHistory. It answers from a recent roll call, and starts the next.
//
// A file that a majority lacks, and no member has, holds nothing up: no change can make it less safe.
func (pl *placer) HasHistory(r *topology.Range, data statemachine.Range, node topology.NodeID) bool {
	files := filesOnDisk(entriesOf(data))
	if len(files) == 0 {
		return true
	}
	pl.rolls.mu.Lock()
	defer pl.rolls.mu.Unlock()
	roll := pl.rolls.all[r.ID]
	if roll == nil || roll.generation != r.Generation {
		roll = &rangeRoll{generation: r.Generation}
		pl.rolls.all[r.ID] = roll
	}
	if !roll.calling && time.Now().After(roll.renew) {
		roll.calling = true
		go pl.renewRoll(roll, r, files)
	}
	heard := r.HasMajority(func(voter topology.NodeID) bool { return roll.answered[voter] })
	return time.Since(roll.renew) < rollLife && !slices.ContainsFunc(files, func(f segment.File) bool {
		holders, asked := roll.holders[f.ID]
		return !slices.Contains(holders, node) && (!asked || !heard || len(holders) > 0)
	})
}

func (pl *placer) renewRoll(roll *rangeRoll, r *topology.Range, files []segment.File) {
	const pausePerFile = 100 * time.Microsecond
	called := pl.callRoll(context.Background(), pl.membersOf(r), files)
	pl.rolls.mu.Lock()
	defer pl.rolls.mu.Unlock()
	roll.rollCall, roll.calling, roll.renew = called, false, time.Now().Add(time.Duration(len(files))*pausePerFile)
}

func (rolls *rangeRolls) dropOld() {
	rolls.mu.Lock()
	defer rolls.mu.Unlock()
	maps.DeleteFunc(rolls.all, func(_ topology.RangeID, roll *rangeRoll) bool {
		return !roll.calling && time.Since(roll.renew) > rollLife
	})
}
