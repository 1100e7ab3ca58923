package gather

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
)

// ownJob is what the chooser needs of a read that makes no call. Its memory is reused.
type ownJob struct {
	request choose.Request
	read    choose.Read
}

// ReadOwn has runner scan all of a client's read, if the node's own copies are the ones to serve it and can do so at once.
// Such a read needs no rounds. If it is not served, whatever runner did counts for nothing, and Read must follow.
func (g *Gatherer) ReadOwn(ctx context.Context, read *Read, runner scan.Runner) (_ backend.ReadStats, served bool) {
	request := deadline.Of(ctx)
	if request.Ended() {
		return backend.ReadStats{}, false
	}
	j, _ := g.ownJobs.Get().(*ownJob)
	defer func() {
		j.read.Query.Args, j.read.Query.Fragment = nil, nil
		g.ownJobs.Put(j)
	}()
	j.request.Now, j.read.Request, j.read.Query = g.now(), &j.request, read.Query
	if !g.view.ReadsOwn(&j.read, read.Spans) {
		return backend.ReadStats{}, false
	}
	work, served := g.config.ServeOwn(ctx, &j.read.Query, j.read.Plan.Next.Pieces, runner)
	g.counters.localWork.Add(int64(work))
	cpu.From(ctx).AddScans(work)
	if !served {
		return backend.ReadStats{}, false
	}
	g.view.CountOwn()
	g.view.Peers.Budget.Earn(j.request.Now)
	waits.Of(ctx).Touch(read.Query.Extent)
	request.NoteStep(0)
	return backend.ReadStats{Ranges: j.read.Plan.Ranges, Nodes: 1}, true
}
