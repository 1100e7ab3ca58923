package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/runner"
)

func (a *arena) ranges(ctx context.Context) ([]runner.Range, error) {
	result, err := a.anyNode().query(ctx, runner.RangesSQL)
	if err != nil {
		return nil, err
	}
	return runner.ParseRanges(result.Rows)
}

// voters returns the nodes that vote in a range and are still in the cluster.
func (a *arena) voters(r runner.Range) []*node {
	return slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return !slices.Contains(r.Voters, n.Member()) })
}

// members returns the ids of the cluster's nodes. One that runs elsewhere is asked for them.
func (a *arena) members(ctx context.Context) (ids []int, err error) {
	if a.cluster != nil {
		for _, n := range a.nodes {
			ids = append(ids, n.Member())
		}
		return ids, nil
	}
	result, err := a.anyNode().query(ctx, "SELECT node_id FROM shoal.nodes WHERE state = 'live'")
	for _, row := range result.Rows {
		ids = append(ids, int(integer(row[0])))
	}
	return ids, err
}

// divide separates the members that vote in a range from those that do not.
func divide(r runner.Range, members []int) (voters, spare []int) {
	for _, id := range members {
		if slices.Contains(r.Voters, id) {
			voters = append(voters, id)
		} else {
			spare = append(spare, id)
		}
	}
	return voters, spare
}

// awaitReplicas waits while a range has fewer than three running voters, or a lost one.
func (a *arena) awaitReplicas(ctx context.Context) error {
	return eventually(ctx, "get every range's replicas back", func() error {
		members, err := a.members(ctx)
		if err != nil {
			return err
		}
		ranges, err := a.ranges(ctx)
		for _, r := range ranges {
			if running, _ := divide(r, members); len(running) < 3 || len(running) < len(r.Voters) {
				return fmt.Errorf("range %d has the voters %v, of which %d run", r.ID, r.Voters, len(running))
			}
		}
		return err
	})
}

// administer calls one of the functions that change ranges. They may refuse for
// reasons of their own, so their errors are not judged.
func (a *arena) administer(ctx context.Context, function, arguments string) error {
	ctx, cancel := context.WithTimeout(ctx, silenceFactor*a.ErrorLimit)
	defer cancel()
	_, err := a.clients.Query(ctx, a.anyNode().index, fmt.Sprintf("SELECT shoal.%s(%s)", function, arguments))
	if err == nil {
		a.Count(function + "s")
	} else if client.Code(err) != "" {
		a.Count(function + "s refused")
	}
	return err
}

// shuffle splits, moves and merges ranges at random, two at a time, until ctx ends.
func (a *arena) shuffle(ctx context.Context) {
	var other sync.WaitGroup
	other.Go(func() { a.changeRanges(ctx) })
	a.changeRanges(ctx)
	other.Wait()
}

func (a *arena) changeRanges(ctx context.Context) {
	// Splits get rarer and merges more common as the ranges approach this number.
	const mostRanges = 24
	for runner.Sleep(ctx, rand.N(200*time.Millisecond)) {
		ranges, err := a.ranges(ctx)
		members, membersErr := a.members(ctx)
		if err != nil || membersErr != nil {
			continue
		}
		if a.cluster == nil {
			// The other ranges hold somebody else's data.
			ranges = slices.DeleteFunc(ranges, func(r runner.Range) bool { return r.Start < "/t1/" || r.Start >= "/t30" })
		}
		var r runner.Range
		if len(ranges) > 0 {
			r = ranges[rand.IntN(len(ranges))]
		}
		voters, spare := divide(r, members)
		switch {
		case rand.IntN(3) == 0 && len(spare) > 0 && len(voters) > 0:
			_ = a.administer(ctx, "move", fmt.Sprintf("%d, %d, %d", r.ID, voters[rand.IntN(len(voters))], spare[rand.IntN(len(spare))]))
		case rand.IntN(mostRanges) < len(ranges):
			_ = a.administer(ctx, "merge", strconv.Itoa(r.ID))
		case rand.IntN(4) == 0 && a.cluster != nil:
			_ = a.administer(ctx, "split", fmt.Sprintf("'p01', 'l%d', 'd%04d'", 1+rand.IntN(2), 1+rand.IntN(benchDevicesPerLine)))
		default:
			_ = a.administer(ctx, "split", device(rand.IntN(devices)).key())
		}
	}
}

// cutAt starts a range at each of the devices.
func (a *arena) cutAt(ctx context.Context, starts ...device) error {
	for _, d := range starts {
		if err := eventually(ctx, "split at "+d.key(), func() error { return a.administer(ctx, "split", d.key()) }); err != nil {
			return err
		}
	}
	return nil
}

// place moves the range that starts at a device to the given nodes.
func (a *arena) place(ctx context.Context, start device, wanted []*node) error {
	return eventually(ctx, fmt.Sprintf("move the range at %s to %v", start.key(), wanted), func() error {
		ranges, err := a.ranges(ctx)
		index := slices.IndexFunc(ranges, func(r runner.Range) bool { return r.Start+"/" == start.list("") })
		if index < 0 {
			return errors.Join(err, fmt.Errorf("it is not among %v", ranges))
		}
		r := ranges[index]
		voters := a.voters(r)
		from := slices.IndexFunc(voters, func(n *node) bool { return !slices.Contains(wanted, n) })
		to := slices.IndexFunc(wanted, func(n *node) bool { return !slices.Contains(voters, n) })
		if from >= 0 && to >= 0 {
			err = a.administer(ctx, "move", fmt.Sprintf("%d, %d, %d", r.ID, voters[from].Member(), wanted[to].Member()))
		}
		if from >= 0 || to >= 0 {
			return errors.Join(err, fmt.Errorf("its voters were %v", voters))
		}
		return nil
	})
}
