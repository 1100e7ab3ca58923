package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/storage/segment"
)

const (
	// A request for blockBytes takes little longer than the smallest. A line's summaries by day, and its index, fit in one or two.
	blockBytes = 64 * segment.FrameBytes
	// A read that follows a cached block fetches aheadBlocks more.
	aheadBlocks = 4
	// Only copies of whole files read bulkBytes at once, and they pass the cache by.
	bulkBytes = 4 * blockBytes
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
		into    []byte
		skip    int64
		arrival <-chan singleflight.Result
	}
	var misses []missed
	for len(frames) > 0 {
		b, skip := block{ref.ID, offset / blockBytes}, offset%blockBytes
		into := frames[:min(int64(len(frames)), blockBytes-skip)]
		if !a.cache.read(b, into, skip) || ref.CheckFrames(into, offset) != nil {
			misses = append(misses, missed{into, skip, a.fetch(ref, b)})
			a.fetchAhead(ref, b)
		}
		frames, offset = frames[len(into):], offset+int64(len(into))
	}
	if misses == nil {
		return nil
	}
	limit := time.After(patience)
	if a.failure.Load() != nil {
		limit = time.After(briefly)
	}
	for _, miss := range misses {
		select {
		case got := <-miss.arrival:
			if got.Err != nil {
				return got.Err
			}
			copy(miss.into, got.Val.([]byte)[miss.skip:])
		case <-limit:
			a.failure.CompareAndSwap(nil, &readFailure{ref, errSlow})
			return cmp.Or(a.Failure(), errSlow)
		}
	}
	return nil
}

func (a *Archive) fetchAhead(ref segment.Ref, b block) {
	if before := (block{b.id, b.number - 1}); !a.cache.has(before) {
		// A reader starts at a file's end, and the last block may be short.
		if b.number > 0 && (b.number+1)*blockBytes >= ref.Bytes {
			a.fetch(ref, before)
		}
		return
	}
	for range aheadBlocks {
		if b.number++; b.number*blockBytes < ref.Bytes && !a.cache.has(b) {
			a.fetch(ref, b)
		}
	}
}

// fetch brings a block into the cache, once for all who ask meanwhile.
func (a *Archive) fetch(ref segment.Ref, b block) <-chan singleflight.Result {
	return a.fetching.DoChan(fmt.Sprint(ref.Bin, b), func() (any, error) {
		select {
		case a.downloads <- struct{}{}:
			defer func() { <-a.downloads }()
		case <-time.After(patience):
			return nil, errSlow
		}
		frames := make([]byte, min(blockBytes, ref.Bytes-b.number*blockBytes))
		err := a.download(ref, frames, b.number*blockBytes)
		if err == nil {
			a.cache.add(b, frames)
		}
		return frames, err
	})
}

func (a *Archive) download(ref segment.Ref, frames []byte, offset int64) (err error) {
	try := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(a.life, limit)
		defer cancel()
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
	for limit := firstTry; limit < fetchLimit; limit *= 2 {
		if err = try(limit); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, segment.ErrDamaged) {
			break
		} else if limit > firstTry && !errors.Is(err, segment.ErrDamaged) {
			a.failure.Store(&readFailure{ref, err})
		}
	}
	// One bad object says nothing of the bucket.
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, segment.ErrDamaged) {
		a.failure.Store(nil)
		a.Fetched.Add(int64(len(frames)))
	} else {
		a.failure.Store(&readFailure{ref, err})
	}
	return err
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
		a.fetch(failure.ref, block{id: failure.ref.ID})
	}
}
