// Package archive keeps sealed segments in buckets, each as one object that is named by its id, and reads them through a
// cache on disk. It does not know which belong there. Any goroutine may use an Archive. journal/bucket.md has the reasons.
package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/segment"
	"shoal/internal/system/objects"
)

// Config is what an Archive needs of its node.
type Config struct {
	// Address returns where a bin's objects are.
	Address func(context.Context, segment.Bin) (string, error)
	Env     objects.Env
	// The cache is in Dir. Room returns how many more bytes its disk should take.
	FS   vfs.FS
	Dir  string
	Room func() int64
}

// Archive is a node's way to the buckets.
type Archive struct {
	// Fetched counts the bytes that reads have needed of a bucket, and Uploaded those of the segments that were put.
	Fetched, Uploaded atomic.Int64

	config Config
	// life ends with Close.
	life context.Context
	stop context.CancelFunc
	// stores has an objects.Store for each bin that has been used.
	stores sync.Map
	cache  *cache
	// downloads has one element for each request that is under way.
	downloads chan struct{}
	mu        sync.Mutex
	requests  map[requestKey]*request
	damaged   map[segment.Ref]stretch
	// failure is that of the last read.
	failure atomic.Pointer[readFailure]
}

// Open touches no bucket, and writes nothing.
func Open(config Config) *Archive {
	const mostDownloads = objects.MostConnections
	life, stop := context.WithCancel(context.Background())
	return &Archive{config: config, life: life, stop: stop, cache: openCache(config), downloads: make(chan struct{}, mostDownloads), requests: map[requestKey]*request{}, damaged: map[segment.Ref]stretch{}}
}

// Close fails the reads that wait for a bucket.
func (a *Archive) Close() { a.stop() }

func (a *Archive) store(ctx context.Context, bin segment.Bin) (objects.Store, error) {
	if known, found := a.stores.Load(bin); found {
		return known.(objects.Store), nil
	}
	address, err := a.config.Address(ctx, bin)
	if err != nil {
		return nil, err
	}
	store, err := objects.Open(address, a.config.Env)
	if err != nil {
		return nil, err
	}
	known, _ := a.stores.LoadOrStore(bin, store)
	return known.(objects.Store), nil
}

// pieceBytes is how much of a file is held at once as it is put or verified.
const pieceBytes = 256 * segment.FrameBytes

// Upload copies a segment from a source to a bin, unless it is there. It returns nil once all of it has been read back sound.
// pace is told of each piece, and stops it with an error.
func (a *Archive) Upload(ctx context.Context, source segment.Source, ref segment.Ref, bin segment.Bin, pace func(bytes int) error) error {
	store, err := a.store(ctx, bin)
	if err != nil {
		return err
	}
	// The pieces of a range that has split share their files.
	if err := verify(ctx, store, ref, pace); !IsLoss(err) {
		return err
	}
	if err := store.Put(ctx, ref.ID.String(), &fileReader{source: source, ref: ref, pace: pace}, ref.Bytes); err != nil {
		return err
	}
	a.Uploaded.Add(ref.Bytes)
	return verify(ctx, store, ref, pace)
}

func verify(ctx context.Context, store objects.Store, ref segment.Ref, pace func(int) error) error {
	body, err := store.Get(ctx, ref.ID.String(), 0, -1)
	if err != nil {
		return err
	}
	defer body.Close()
	buffer := make([]byte, min(pieceBytes, ref.Bytes))
	for offset := int64(0); offset < ref.Bytes && err == nil; offset += pieceBytes {
		frames := buffer[:min(pieceBytes, ref.Bytes-offset)]
		err = errors.Join(readChecked(body, ref, frames, offset), pace(len(frames)))
	}
	return err
}

func readChecked(body io.Reader, ref segment.Ref, frames []byte, offset int64) error {
	// A failure of the store may wrap these.
	switch _, err := io.ReadFull(body, frames); err {
	case nil:
		return ref.CheckFrames(frames, offset)
	case io.EOF, io.ErrUnexpectedEOF:
		return fmt.Errorf("%w: %s is cut short", segment.ErrDamaged, ref.ID)
	default:
		return err
	}
}

// fileReader is an io.ReaderAt over a segment, for reads that mostly follow each other.
type fileReader struct {
	source segment.Source
	ref    segment.Ref
	pace   func(int) error

	mu     sync.Mutex
	offset int64
	piece  []byte
}

func (r *fileReader) ReadAt(data []byte, offset int64) (n int, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(data) {
		at := offset + int64(n)
		if at >= r.ref.Bytes {
			return n, io.EOF
		}
		if start := at - at%pieceBytes; start != r.offset || len(r.piece) == 0 {
			size := int(min(pieceBytes, r.ref.Bytes-start))
			r.offset, r.piece = start, slices.Grow(r.piece[:0], size)
			if err := errors.Join(r.source.ReadFrames(r.ref, r.piece[:size], start), r.pace(size)); err != nil {
				return n, err
			}
			r.piece = r.piece[:size]
		}
		n += copy(data[n:], r.piece[at-r.offset:])
	}
	return n, nil
}

// Listing is what a bin has. Any other object is left out.
type Listing struct {
	Sizes map[segment.ID]int64
	// Signs has when each was last put, by the bucket's clock.
	Signs map[string]time.Time
}

// SignPrefix starts the name of a sign, which is an empty object that says who uses a bin.
const SignPrefix = "used-by-"

// List returns the zero Listing if it fails.
func (a *Archive) List(ctx context.Context, bin segment.Bin) (Listing, error) {
	store, err := a.store(ctx, bin)
	if err != nil {
		return Listing{}, err
	}
	listed, err := store.List(ctx, "")
	if err != nil {
		return Listing{}, err
	}
	found := Listing{map[segment.ID]int64{}, map[string]time.Time{}}
	for _, info := range listed {
		if sign, isSign := strings.CutPrefix(info.Name, SignPrefix); isSign {
			found.Signs[sign] = info.Modified
		} else if id, err := hex.DecodeString(info.Name); err == nil && len(id) == len(segment.ID{}) {
			found.Sizes[segment.ID(id)] = info.Bytes
		}
	}
	return found, nil
}

// SetSign puts a sign, or deletes it.
func (a *Archive) SetSign(ctx context.Context, bin segment.Bin, sign string, present bool) error {
	store, err := a.store(ctx, bin)
	if err != nil {
		return err
	} else if present {
		return objects.Write(ctx, store, SignPrefix+sign, nil)
	}
	return store.Delete(ctx, SignPrefix+sign)
}

// Delete removes a segment from a bin.
func (a *Archive) Delete(ctx context.Context, bin segment.Bin, id segment.ID) error {
	store, err := a.store(ctx, bin)
	if err != nil {
		return err
	}
	return store.Delete(ctx, id.String())
}
