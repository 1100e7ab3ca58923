package sim

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// fence is a request's, around a table. Each device of the range has a copy, which follows it through splits and merges.
type fence struct {
	table   catalog.TableID
	request command.Request
}

func (r *storedRange) fence(c *command.Change) (result command.Result) {
	if r.last > c.Request.Deadline {
		return command.Result{Status: command.Expired}
	}
	for _, device := range devicesIn(r.span) {
		held := &r.contents[device]
		held.fences = append(slices.Clip(held.fences), fence{c.Table, c.Request})
		for _, stored := range held.rows {
			if chain := stored.decode(); stored.table == c.Table && chain.Locked && chain.Request.ID.Commit() != c.Request.ID.Commit() {
				result = command.Result{Status: command.Blocked, Blocker: chain.Request}
			}
		}
	}
	return result
}

// fencedBy returns the other commit's request that keeps a mutation out, if there is one.
func (r *storedRange) fencedBy(m backend.Mutation, own command.Request) (_ command.Request, fenced bool) {
	for _, f := range r.contents[deviceNumber(m.Device)].fences {
		if f.table == m.Table && f.request.ID.Commit() != own.ID.Commit() && r.last <= f.request.Deadline {
			return f.request, true
		}
	}
	return command.Request{}, false
}

func (r *storedRange) liftFences(request command.Request) {
	for _, device := range devicesIn(r.span) {
		held := &r.contents[device]
		held.fences = slices.DeleteFunc(slices.Clone(held.fences), func(f fence) bool { return f.request.ID.Commit() == request.ID.Commit() })
	}
}

// transactBehindFence is transact that also reads all other rows, as a TRUNCATE does. What it finds must still hold at its commit.
func (c *simulation) transactBehindFence(s *server, devices ...int) error {
	var answers []answer
	op, err := c.transactBy(s, devices, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
		check := func() error {
			snapshot, err := r.Snapshot(ctx)
			if err != nil {
				return err
			}
			answers = nil
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{everything()}, Fragment: question{rows: true, page: deviceCount}.encode()}
			_, err = r.Read(ctx, read, func(result []byte) (err error) {
				answers, err = readAnswers(result, answers)
				return err
			})
			return err
		}
		stamp, err := r.SaveAfter(ctx, mutations, backend.Prelude{Fence: backend.Fence{Tables: []backend.FencedTable{{ID: listTable, Span: everything()}}, Check: check}})
		if err == nil && r.AwaitVisible(ctx, stamp) != nil {
			return errLost
		}
		return err
	})
	if err != nil {
		return err
	}
	c.report.Fenced++
	for _, found := range answers {
		if !slices.Contains(devices, found.device) {
			op.found = append(op.found, observation{object: object{found.device, true}, ids: found.row})
		}
	}
	return nil
}

func (c *simulation) fenceAtRandom() {
	_ = c.transactBehindFence(c.anyServer(), c.random.Perm(deviceCount)[:pick(c.world, 1, 1, 2)]...)
}
