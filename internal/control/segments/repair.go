package segments

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"golang.org/x/sync/singleflight"

	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// repairer fetches the files that the node lacks: new ones, those that its replicas name, and those that a census orders.
type repairer struct {
	*env
	// limit paces all the node's copying but that of new files.
	limit *rate.Limiter
	// copying has a call for each file that it paces.
	copying singleflight.Group
	// repairs signals a census's orders, and behind that a replica may lack files. Each has room for one.
	repairs, behind         chan struct{}
	copiedBytes, spareBytes atomic.Int64

	mu sync.Mutex
	// toFetch and toMove are what is left of the last census's orders.
	toFetch, toMove []Transfer
	// setbacks has only files that a replica here lacked at the last look.
	setbacks map[segment.ID]setback
}

func newRepairer(en *env) *repairer {
	return &repairer{env: en, limit: rate.NewLimiter(1, burstBytes), repairs: make(chan struct{}, 1), behind: make(chan struct{}, 1), setbacks: map[segment.ID]setback{}}
}

// takeOrders replaces those of the census before.
func (rp *repairer) takeOrders(fetch, move []Transfer) {
	rp.mu.Lock()
	rp.toFetch, rp.toMove = fetch, move
	rp.mu.Unlock()
	signal(rp.repairs)
}

// A file that has all its copies moves at a part in moveShare of the rate of repair.
const moveShare = 4

const burstBytes, fetchesAtOnce = 16 << 20, 4

// pace waits until some more bytes are within the rate of repair.
func (rp *repairer) pace(ctx context.Context, bytes int) {
	rp.limit.SetLimit(rate.Limit(rp.config.Meta.Catalog().Settings.RepairBytes()))
	wait.Sleep(ctx, rp.limit.ReserveN(time.Now(), min(bytes, burstBytes)).Delay())
}

// nextTransfer takes the most pressing of the last census's orders.
func (rp *repairer) nextTransfer() (_ Transfer, weight int) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	queue, weight := &rp.toFetch, 1
	if len(*queue) == 0 {
		queue, weight = &rp.toMove, moveShare
	}
	if len(*queue) == 0 {
		return Transfer{}, 0
	}
	next := (*queue)[0]
	*queue = (*queue)[1:]
	return next, weight
}

// repair fetches what the last census found lacking, until ctx ends.
func (rp *repairer) repair(ctx context.Context) {
	var fetching errgroup.Group
	fetching.SetLimit(fetchesAtOnce)
	defer func() { _ = fetching.Wait() }() // None fails.
	var started sync.Map
	for ctx.Err() == nil {
		next, weight := rp.nextTransfer()
		if weight == 0 {
			select {
			case <-rp.repairs:
			case <-ctx.Done():
			}
			continue
		}
		if _, running := started.LoadOrStore(next.File.ID, true); running {
			continue
		}
		fetching.Go(func() error {
			defer started.Delete(next.File.ID)
			if err := rp.copyOnce(ctx, next, weight); err != nil && ctx.Err() == nil {
				rp.config.Log.Warn("cannot copy a segment yet", "error", err)
			}
			return nil
		})
	}
}

// copyOnce fetches a file at a part in weight of the rate of repair, or waits for the call that is doing so.
func (rp *repairer) copyOnce(ctx context.Context, t Transfer, weight int) error {
	_, err, _ := rp.copying.Do(t.File.ID.String(), func() (any, error) {
		return nil, rp.fetchPaced(ctx, t, func(bytes int) {
			rp.copiedBytes.Add(int64(bytes))
			rp.pace(ctx, bytes*weight)
		})
	})
	return err
}

// fetch makes sure that the node has a sound copy of a file, synced.
func (rp *repairer) fetch(ctx context.Context, t Transfer) (struct{}, error) {
	return struct{}{}, rp.fetchPaced(ctx, t, func(int) {})
}

// fetchPaced calls pace after each piece.
func (rp *repairer) fetchPaced(ctx context.Context, t Transfer, pace func(bytes int)) error {
	const hedge, patience = 500 * time.Millisecond, 15 * time.Second
	folder := rp.config.Folder
	if held, found := folder.Find(t.File.ID); found && !held.Damaged && held.File == t.File {
		return nil
	}
	task := rp.config.CPU.Background(ctx)
	defer task.Pause()
	sources := segment.Sources{holders{ctx, rp.config.Transport, rp.sourcesOf(t), hedge, patience, nil}, folder}
	return folder.Fetch(t.File, sources, func(bytes int) error {
		pace(bytes)
		defer task.Pause()
		return task.Enter()
	})
}

// sourcesOf orders them differently for each file, so that a repair spreads over all.
func (rp *repairer) sourcesOf(t Transfer) []topology.NodeID {
	return rp.upFirst(t.Sources, uint64(t.File.ID[1]))
}
