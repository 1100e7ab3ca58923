package feed

import (
	"context"
	"errors"
	"maps"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	// entriesPerCommit keeps a deletion to one command, and bytesPerCommit to what a full disk can lend.
	entriesPerCommit, bytesPerCommit = 512, 1 << 20
	// A log is looked through again after recheckAfter, for what a commit that was under way has added behind.
	recheckAfter = 10 * time.Minute
)

// Expirer ends positions and frees changes. It first raises a feed's Freed in the catalog, and then deletes the entries up to
// there as a commit does rows. So a snapshot that admits a position still has all the changes after it.
type Expirer struct {
	Reader backend.Reader
	Writer backend.Writer
	Schema backend.Schema

	done map[Log]progress
}

// Log is some devices' part of a table's log.
type Log struct {
	Table catalog.TableID
	Span  keys.Span
	// Logging says that their range logs the table's readings.
	Logging bool
}

type progress struct {
	through topology.Stamp
	since   time.Time
	// emptied says that the feed was off, and all of the log has been freed.
	emptied bool
}

// Advance commits which changes have expired. Any node may.
func (e *Expirer) Advance(ctx context.Context) error {
	now := e.Schema.Now()
	if _, due := e.Schema.Catalog().AdvanceFeeds(catalog.Mark{At: now}, now); !due {
		return nil
	}
	snapshot, err := e.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	return e.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.FeedExpiries, _ = c.AdvanceFeeds(catalog.Mark{Stamp: snapshot.Stamp, At: snapshot.Now}, snapshot.SafeNow)
		return nil
	})
}

// Free deletes what has expired of some logs, and all of those whose feeds are off.
func (e *Expirer) Free(ctx context.Context, logs []Log) (err error) {
	done := make(map[Log]progress, len(logs))
	maps.DeleteFunc(e.done, func(_ Log, p progress) bool { return time.Since(p.since) > recheckAfter })
	for _, log := range logs {
		p, known := e.done[log]
		if !known {
			p.since = time.Now()
		}
		c := e.Schema.Catalog()
		table := c.TableByID(log.Table)
		isOff := table != nil && !table.Feed.IsOn()
		if p.emptied = p.emptied && isOff; c.FeedExpiries[log.Table].Freed > p.through || isOff && !p.emptied {
			if failure := e.free(ctx, log, &p); failure != nil {
				err = errors.Join(err, failure)
				continue
			}
		}
		done[log] = p
	}
	e.done = done
	return err
}

func (e *Expirer) free(ctx context.Context, log Log, p *progress) error {
	// A round may end within a stamp, so a commit of any size is freed in pieces.
	for from := (place{stamp: p.through + 1}); ; {
		snapshot, err := e.Reader.Snapshot(ctx)
		if err != nil {
			return err
		}
		table, freed := snapshot.Catalog.TableByID(log.Table), snapshot.Catalog.FeedExpiries[log.Table].Freed
		switch {
		case table == nil:
			return nil
		case !table.Feed.IsOn() && log.Logging:
			// The next round finds a log that no longer grows.
			return e.Writer.SetLogging(ctx, table, snapshot.Catalog.Version, log.Span)
		case !table.Feed.IsOn():
			freed = snapshot.Stamp
		}
		if from.stamp <= freed {
			found := excerpt{table: log.Table, from: from, end: place{stamp: freed + 1}, room: pageBytes, readAt: freed}
			read := backend.Read{Snapshot: snapshot, Spans: []keys.Span{log.Span}, Fragment: fragment, Args: found.appendRequest(nil, pageBytes)}
			if _, err := e.Reader.Read(ctx, &read, found.merge); err != nil {
				return err
			}
			// Only its entry tells that a change was uncertain, so that stays for as long as a position may have missed it.
			for _, d := range found.doubts {
				if table.Feed.IsOn() {
					freed = min(freed, d.first-1)
				}
			}
			if found.end.stamp > freed {
				found.end = place{stamp: max(freed+1, from.stamp)}
			}
			found.trim()
			if err := e.delete(ctx, log.Table, found.changes, snapshot.Stamp); err != nil {
				return err
			}
			from = found.end
		}
		if p.through = from.stamp - 1; p.through >= freed {
			p.emptied = !table.Feed.IsOn()
			return nil
		}
	}
}

// delete takes the entries of some changes out of a table's log.
func (e *Expirer) delete(ctx context.Context, table catalog.TableID, changes []scan.Change, seen topology.Stamp) error {
	var deletions []backend.Mutation
	bytes := 0
	for i, c := range changes {
		deletions = append(deletions, backend.Mutation{
			Table: keyspace.LogTable(table), Device: c.Device, RowKey: changelog.Key(c.Stamp, c.Key), Old: []types.Value{}, Seen: seen,
		})
		if bytes += sizeOf(&c); len(deletions) < entriesPerCommit && bytes < bytesPerCommit && i+1 < len(changes) {
			continue
		}
		if _, err := e.Writer.Save(ctx, deletions, backend.Author{}); err != nil {
			return err
		}
		deletions, bytes = nil, 0
	}
	return nil
}
