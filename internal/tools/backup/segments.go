package backup

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"path"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/segment"
	"shoal/internal/system/objects"
	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// keepSegments has the cluster delete none that it names from now on, until release is called.
func keepSegments(ctx context.Context, target client.Target) (release func(), _ error) {
	name := rand.Text()
	ask := func(ctx context.Context, keep bool) error {
		return target.Retry(ctx, 0, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, "SELECT shoal.keep_segments($1, $2)", name, keep)
			return err
		})
	}
	switch err := ask(ctx, true); {
	case client.Code(err) == pgerrcode.InsufficientPrivilege:
		return nil, fmt.Errorf("a backup copies the cluster's own files, and so needs the admin role: %w", err)
	case err != nil:
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for wait.Sleep(running, catalog.BackupLease/5) {
			_ = ask(running, true) // If a file goes, its copying fails.
		}
	})
	return func() {
		stop()
		renewing.Wait()
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		_ = ask(brief, false) // It lapses by itself.
	}, nil
}

func segmentObject(id string) string { return path.Join(segmentsDir, id) }

// copySegment stores one, unless the destination has it. It goes on through another node where one has stopped.
func copySegment(ctx context.Context, links streams, dest *destination, ref segment.Ref) error {
	name := segmentObject(ref.ID.String())
	if dest.has(name, ref.Bytes) {
		return nil
	}
	file, err := createTemporary()
	if err != nil {
		return err
	}
	defer file.Close() // Its bytes are no longer needed.
	var offset int64
	err = links.run(ctx, func(connection *pgx.Conn) error {
		for offset < ref.Bytes {
			frames, err := readSegment(ctx, connection, ref, offset)
			if err != nil {
				return err
			}
			if _, err := file.Write(frames); err != nil {
				return err
			}
			offset += int64(len(frames))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return dest.put(ctx, name, file, ref.Bytes)
}

// readSegment returns the next frames of one of the cluster's.
func readSegment(ctx context.Context, connection *pgx.Conn, ref segment.Ref, offset int64) (frames []byte, _ error) {
	if err := connection.QueryRow(ctx, "SELECT shoal.read_segment($1, $2)", ref.Append(nil), offset).Scan(&frames); err != nil {
		return nil, err
	}
	return frames, ref.CheckFrames(frames, offset)
}

func checkSegment(id string, bytes int64, file io.Reader) error {
	ref, buffer := segment.Ref{Bytes: bytes}, make([]byte, min(bytes, segment.TransferBytes))
	decoded, err := hex.DecodeString(id)
	copy(ref.ID[:], decoded)
	for offset := int64(0); offset < bytes && err == nil; offset += segment.TransferBytes {
		frames := buffer[:min(segment.TransferBytes, bytes-offset)]
		if _, err = io.ReadFull(file, frames); err == nil {
			err = ref.CheckFrames(frames, offset)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", segmentObject(id), err)
	}
	return nil
}

// storedSegments returns those of a backup, for one reader.
func storedSegments(ctx context.Context, store objects.Store) segment.Files {
	return bufferedSegments(segmentStore{ctx, store}, segment.TransferBytes)
}

func bufferedSegments(source segment.Source, pieceBytes int64) segment.Files {
	const cacheBytes = 96 << 20
	cache := new(segment.Cache)
	cache.SetLimit(cacheBytes)
	return segment.Files{Source: segment.Buffered{Source: source, Cache: cache, Bytes: pieceBytes}, Cache: cache}
}

type segmentStore struct {
	ctx   context.Context
	store objects.Store
}

func (s segmentStore) ReadFrames(ref segment.Ref, frames []byte, offset int64) error {
	body, err := s.store.Get(s.ctx, segmentObject(ref.ID.String()), offset, int64(len(frames)))
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.ReadFull(body, frames); err != nil {
		return err
	}
	return ref.CheckFrames(frames, offset)
}
