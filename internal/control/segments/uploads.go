package segments

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// uploader takes a restore's files. They come through any node, which passes each piece to their first holders. The voters that adopt them
// fetch them from there. One that fails starts again under a new id.
type uploader struct {
	*env
	// arriving has an *arriving for each id.
	arriving sync.Map
}

// Write adds an upload's next frames, which have passed CheckFrames.
func (ul *uploader) Write(ctx context.Context, u export.Upload, frames []byte) (export.Upload, error) {
	if u.Offset == 0 {
		u.File = segment.File{Ref: segment.Ref{ID: u.Source.ID.Sibling(), Bytes: u.Source.Bytes}}
		var err error
		if u.Holders, err = ul.firstHolders(); err != nil {
			return u, err
		}
	}
	if u.Offset+int64(len(frames)) == u.File.Bytes {
		stamp, err := ul.replicas.Stamp(ctx)
		if err != nil {
			return u, err
		}
		u.File.Deadline = stamp + topology.Stamp(ul.lifetime(u.File.Bytes)/clock.Tick)
	}
	request := append(u.Append(nil), frames...)
	u.File.Relabel(request[len(request)-len(frames):], u.Offset)
	sending, ctx := errgroup.WithContext(ctx)
	for _, node := range u.Holders {
		sending.Go(func() error {
			hasRoom, err := transport.WhileAnswering(ctx, func(context.Context) bool { return ul.allUp([]topology.NodeID{node}) }, func(ctx context.Context) ([]byte, error) {
				return ul.config.Transport.Call(ctx, node, kindWrite|transport.Bulk, request)
			})
			if err != nil {
				return sqlstate.Errorf(sqlstate.Unavailable, "node %d cannot take a segment: %v", node, err)
			} else if len(hasRoom) == 0 {
				return errNoRoom(node)
			}
			return nil
		})
	}
	u.Offset += int64(len(frames))
	return u, sending.Wait()
}

// firstHolders returns every node with room in a cluster so small that all are voters, and otherwise any one.
func (ul *uploader) firstHolders() ([]topology.NodeID, error) {
	members := ul.knownMembers()
	holders := ids(slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return !m.takes() }))
	switch {
	case len(holders) == 0:
		return nil, errNoRoom(ul.config.Node)
	case len(members) > backend.WantedVoters:
		return holders[rand.N(len(holders)):][:1], nil
	}
	return holders, nil
}

func errNoRoom(node topology.NodeID) error {
	return sqlstate.Errorf(pgerrcode.DiskFull, "the disk of node %d has no room for further history", node)
}

// arriving is a holder's part of an upload. Whoever takes it out of uploader.arriving owns it.
type arriving struct {
	*segment.Draft
	offset int64
	expiry *time.Timer
}

// serveWrite answers nothing if the node has no room. It leaves some for the rest of the restore.
func (ul *uploader) serveWrite(_ context.Context, _ topology.NodeID, request []byte) (hasRoom []byte, err error) {
	in := wire.NewReader(request)
	u := export.ReadUpload(&in)
	frames, a := in.Take(in.Len()), new(arriving)
	if held, found := ul.arriving.LoadAndDelete(u.File.ID); found {
		a = held.(*arriving)
		a.expiry.Stop()
	} else if u.Offset == 0 && ul.config.Room() < 2*u.File.Bytes+ul.Bytes()/16 {
		return nil, nil
	} else if a.Draft, err = ul.config.Folder.NewDraft(); err != nil {
		return nil, err
	}
	if err = errors.Join(in.Err(), u.File.CheckFrames(frames, u.Offset)); a.offset != u.Offset {
		err = fmt.Errorf("it has %d bytes of it, and not %d", a.offset, u.Offset)
	} else if err == nil {
		_, err = a.Write(frames)
	}
	switch a.offset += int64(len(frames)); {
	case err != nil:
		return nil, errors.Join(err, a.Discard())
	case a.offset == u.File.Bytes:
		err = a.Keep(u.File)
	default:
		a.expiry = time.AfterFunc(uploadPatience, func() { ul.dropUpload(u.File.ID) })
		ul.arriving.Store(u.File.ID, a)
	}
	return wire.AppendBool(nil, true), err
}

// uploadPatience is how long a holder waits for the next piece.
const uploadPatience = 2 * time.Minute

func (ul *uploader) dropUpload(id any) {
	if held, found := ul.arriving.LoadAndDelete(id); found {
		held.(*arriving).expiry.Stop()
		_ = held.(*arriving).Discard() // A start deletes it.
	}
}
