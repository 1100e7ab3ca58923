package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/storage/segment"
)

const (
	// One device's readings lie a block or more apart, so larger ones would only fetch its neighbours'.
	blockBytes = 16 * segment.FrameBytes
	// A read that follows two cached blocks fetches aheadBlocks more. One of a file's last block fetches tailBlocks, which have a line's summaries by day.
	aheadBlocks, tailBlocks = 8, 4
	// Only copies of whole files read bulkBytes at once, and they pass the cache by.
	bulkBytes = segment.TransferBytes
	// A read waits for patience, or briefly while the bucket is failing. Its blocks are fetched for up to fetchLimit, for the next one.
	patience, briefly, fetchLimit = 4 * time.Second, 250 * time.Millisecond, 30 * time.Second
	// A request has firstTry, and then each time twice as long, as another one is usually quicker than a slow one.
	firstTry = time.Second
)

type readFailure struct {
	ref segment.Ref
	err error
}

var errSlow = errors.New("the bucket does not answer")

// ReadFrames implements segment.Source, for a segment whose bin is an archive's.
func (a *Archive) ReadFrames(ref segment.Ref, frames []byte, offset int64) error {
	if offset < 0 || offset+int64(len(frames)) > ref.Bytes {
		return ref.CheckFrames(frames, offset)
	}
	if len(frames) >= bulkBytes {
		return a.download(ref, frames, offset)
	}
	type missed struct {
		into   []byte
		offset int64
	}
	var misses []missed
	for len(frames) > 0 {
		into := frames[:min(int64(len(frames)), blockBytes-offset%blockBytes)]
		if b := (block{ref.ID, offset / blockBytes}); !a.cache.read(b, into, offset%blockBytes) || ref.CheckFrames(into, offset) != nil {
			misses = append(misses, missed{into, offset})
		}
		frames, offset = frames[len(into):], offset+int64(len(into))
	}
	if misses == nil {
		return nil
	}
	first, end := a.widen(ref, misses[0].offset/blockBytes, misses[len(misses)-1].offset/blockBytes+1)
	requests := a.fetch(ref, first, end)
	limit := time.After(patience)
	if a.failure.Load() != nil {
		limit = time.After(briefly)
	}
	for _, miss := range misses {
		r := requests[miss.offset/blockBytes-first]
		select {
		case <-r.done:
			if r.err != nil {
				return r.err
			}
			copy(miss.into, r.frames[miss.offset-r.first*blockBytes:])
		case <-limit:
			a.failure.CompareAndSwap(nil, &readFailure{ref, errSlow})
			return cmp.Or(a.Failure(), errSlow)
		}
	}
	return nil
}

// widen adds to some blocks those that will likely be read next.
func (a *Archive) widen(ref segment.Ref, first, end int64) (int64, int64) {
	has := func(number int64) bool { return a.cache.has(block{ref.ID, number}) }
	if end*blockBytes >= ref.Bytes {
		for end-first < tailBlocks && first > 0 && !has(first-1) {
			first--
		}
	} else if has(first-1) && has(first-2) {
		for limit := end + aheadBlocks; end < limit && end*blockBytes < ref.Bytes && !has(end); {
			end++
		}
	}
	return first, end
}

// request is the fetching of some blocks in a row. Its result is set before done is closed.
type request struct {
	first, end int64
	done       chan struct{}
	frames     []byte
	err        error
}

type requestKey struct {
	segment.Bin
	block
}

// fetch brings some blocks into the cache, each once for all who ask meanwhile. It returns the request of each.
func (a *Archive) fetch(ref segment.Ref, first, end int64) (requests []*request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := func(number int64) requestKey { return requestKey{ref.Bin, block{ref.ID, number}} }
	for number := first; number < end; number++ {
		if a.requests[key(number)] == nil {
			r := &request{first: number, end: number, done: make(chan struct{})}
			for ; r.end < end && a.requests[key(r.end)] == nil; r.end++ {
				a.requests[key(r.end)] = r
			}
			go a.serve(ref, r)
		}
		requests = append(requests, a.requests[key(number)])
	}
	return requests
}

func (a *Archive) serve(ref segment.Ref, r *request) {
	select {
	case a.downloads <- struct{}{}:
		r.frames = make([]byte, min(r.end*blockBytes, ref.Bytes)-r.first*blockBytes)
		r.err = a.download(ref, r.frames, r.first*blockBytes)
		defer func() { <-a.downloads }()
	case <-time.After(patience):
		r.err = errSlow
	}
	defer close(r.done)
	for number := r.first; number < r.end; number++ {
		if rest := r.frames[min((number-r.first)*blockBytes, int64(len(r.frames))):]; r.err == nil {
			a.cache.add(block{ref.ID, number}, rest[:min(blockBytes, len(rest))])
		}
		a.mu.Lock()
		delete(a.requests, requestKey{ref.Bin, block{ref.ID, number}})
		a.mu.Unlock()
	}
}

func (a *Archive) download(ref segment.Ref, frames []byte, offset int64) (err error) {
	try := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(a.life, limit)
		defer cancel()
		return a.readFromBucket(ctx, ref, frames, offset)
	}
	for limit := firstTry; limit < fetchLimit; limit *= 2 {
		if err = try(limit); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, segment.ErrDamaged) {
			break
		} else if limit > firstTry && !errors.Is(err, segment.ErrDamaged) {
			a.failure.Store(&readFailure{ref, err})
		}
	}
	a.noteRead(ref, stretch{offset, offset + int64(len(frames))}, err)
	// One bad object says nothing of the bucket.
	if err == nil || IsLoss(err) {
		a.failure.Store(nil)
		a.Fetched.Add(int64(len(frames)))
	} else {
		a.failure.Store(&readFailure{ref, err})
	}
	return err
}

func (a *Archive) readFromBucket(ctx context.Context, ref segment.Ref, frames []byte, offset int64) error {
	store, err := a.store(ctx, ref.Bin)
	if err != nil {
		return err
	}
	body, err := store.Get(ctx, ref.ID.String(), offset, int64(len(frames)))
	if err != nil {
		return err
	}
	defer body.Close()
	return readChecked(body, ref, frames, offset)
}

// Failure says why reads are failing, or is nil.
func (a *Archive) Failure() error {
	if failure := a.failure.Load(); failure != nil {
		return failure.err
	}
	return nil
}

// Probe finds out whether a Failure has passed.
func (a *Archive) Probe() {
	if failure := a.failure.Load(); failure != nil {
		a.fetch(failure.ref, 0, 1)
	}
}
