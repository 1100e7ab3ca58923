package segments

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// A node reports a copy as sound until a read meets its damage. So a surplus copy goes only once those that stay have been read through.

// spareUnverified takes back a census's orders to delete the copies that may be the last sound ones.
func (cs *census) spareUnverified(ctx context.Context, members []Member, f *Findings) {
	var mu sync.Mutex
	unverified := maps.Clone(f.reliedOn)
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		refs := f.reliedOn[node]
		if len(refs) == 0 {
			return
		}
		if left, err := transport.CallValue[[]segment.Ref](ctx, cs.config.Transport, node, kindVerify|transport.Bulk, refs); err == nil {
			refs = left
		}
		mu.Lock()
		defer mu.Unlock()
		unverified[node] = refs
	})
	spared := map[segment.ID]bool{}
	for _, refs := range unverified {
		for _, ref := range refs {
			spared[ref.ID], f.Settled = true, false
		}
	}
	for _, orders := range f.Orders {
		orders.Surplus = slices.DeleteFunc(orders.Surplus, func(id segment.ID) bool { return spared[id] })
	}
}

// serveVerify returns those of some copies that the node cannot vouch for yet.
func (hd *holder) serveVerify(ctx context.Context, refs []segment.Ref) ([]segment.Ref, error) {
	left := hd.verifier.unverified(ctx, refs)
	return append(left, slices.DeleteFunc(refs, hd.hasSound)...), hd.checkDisk()
}

// verifyCopies reads the copies that censuses have asked about, until ctx ends.
func (hd *holder) verifyCopies(ctx context.Context) {
	pace := func(bytes int) error {
		hd.repairer.pace(ctx, bytes)
		return ctx.Err()
	}
	hd.verifier.run(ctx, func(ref segment.Ref) error { return hd.config.Folder.Scrub(ref, pace) })
}

// verifier has copies read in the background, as that may take far longer than a census.
type verifier struct {
	// life is how long a read counts once no census asks about it. Until then it must outlast the reads of the file's other copies.
	life  time.Duration
	asked chan struct{}

	mu sync.Mutex
	// queue starts with the copy that is being read.
	queue []segment.Ref
	// usedAt has the copies that have been read whole, and when each was last read or asked about.
	usedAt map[segment.Ref]time.Time
}

func newVerifier(life time.Duration) *verifier {
	return &verifier{life: life, asked: make(chan struct{}, 1), usedAt: map[segment.Ref]time.Time{}}
}

// unverified returns those of some copies that have not been read whole, after a short wait for that.
// They take the place of any others in the queue.
func (v *verifier) unverified(ctx context.Context, refs []segment.Ref) []segment.Ref {
	const patience, pause = 500 * time.Millisecond, 5 * time.Millisecond
	isRead := func(ref segment.Ref) bool { return !v.usedAt[ref].IsZero() }
	v.forgetOld()
	v.mu.Lock()
	for _, ref := range refs {
		if isRead(ref) {
			v.usedAt[ref] = time.Now()
		}
	}
	refs = slices.DeleteFunc(slices.Clone(refs), isRead)
	v.queue = slices.Clone(refs)
	v.mu.Unlock()
	signal(v.asked)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, busy := v.next(); busy && wait.Sleep(ctx, pause); {
		_, busy = v.next()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(refs, isRead)
}

func (v *verifier) run(ctx context.Context, read func(segment.Ref) error) {
	for ctx.Err() == nil {
		if c, found := v.next(); found {
			v.note(c, read(c) == nil)
			continue
		}
		select {
		case <-v.asked:
		case <-ctx.Done():
		}
	}
}

func (v *verifier) next() (_ segment.Ref, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.queue) == 0 {
		return segment.Ref{}, false
	}
	return v.queue[0], true
}

func (v *verifier) note(c segment.Ref, sound bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.queue) > 0 && v.queue[0] == c {
		v.queue = v.queue[1:]
	}
	if sound {
		v.usedAt[c] = time.Now()
	}
}

func (v *verifier) forgetOld() {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.usedAt, func(_ segment.Ref, at time.Time) bool { return time.Since(at) > v.life })
}
