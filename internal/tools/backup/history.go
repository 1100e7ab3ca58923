package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/tools/client"
	"shoal/internal/values/version"
)

// A log must hold one history. A cluster that is put back to an image soon has the log's stamps again, for other changes.
// So each moment names its follower, which leaves a mark in the cluster. No moment follows one whose mark the cluster lacks.

var (
	errWentBack = errors.New("the cluster lacks some of the changes that were saved, or has forgotten them, so it needs a new backup")
	errUnmarked = errors.New("until shoal upgrade finalize, nothing shows that a cluster has not been put back while no follower saw it, so it needs a new backup")
)

// watch stands in for marks, which nodes of release 0.6.0 cannot take. A cluster that is put back breaks its connections, and its stamps are then
// behind for as long as it has lost. So that can pass unseen only if a new connection follows some time with no snapshot.
// Any goroutine may use it.
type watch struct {
	mu        sync.Mutex
	seen      time.Time
	isInDoubt bool
}

// longestUnseen allows for one node that does not answer.
const longestUnseen = snapshotPatience + 2*retryAfter

// note takes the time of a snapshot, and the data that is kept with its connection. Once it has failed, it always does.
func (w *watch) note(connection map[string]any, now time.Time) error {
	const key = "watched"
	w.mu.Lock()
	defer w.mu.Unlock()
	// The wall clock also runs while the machine sleeps.
	isLate := !w.seen.IsZero() && now.Round(0).Sub(w.seen) > longestUnseen
	w.seen, w.isInDoubt = now.Round(0), w.isInDoubt || isLate && connection[key] == nil
	if connection[key] = true; w.isInDoubt {
		return errUnmarked
	}
	return nil
}

// isMarked reports whether a moment's follower is sure to have left a mark for it.
func (m *Manifest) isMarked() bool { return m.Follower != "" && m.Moment.Version >= version.V8 }

// checkStart fails if the last moment may be of another history, and no mark can tell. A backup that has come since the program's
// start is of the history that it sees, or else two followers would answer each other's backups for ever.
func (w *logWriter) checkStart(ctx context.Context) error {
	switch {
	case w.last.isMarked() || w.last.Follower == w.sampler.follower:
		return nil
	case w.last.Moment.Stamp != w.base.Moment.Stamp:
		if w.base.name == w.inherited {
			return errUnmarked
		}
		return nil
	}
	isOwn, err := ownsBackup(ctx, w.Target, w.base)
	if err == nil && !isOwn {
		return errWentBack
	}
	return err
}

// leaveMark comes after all that the next moment needs has been read. It fails unless the cluster has the mark of the last.
func (w *logWriter) leaveMark(ctx context.Context, connection *pgx.Conn, next *Manifest) error {
	earlier, stamp := "", w.sampler.marked
	if w.last.isMarked() {
		earlier, stamp = w.last.Follower, w.last.Moment.Stamp
	} else if stamp != 0 {
		earlier = w.sampler.follower
	}
	mark, _ := json.Marshal(export.Mark{Follower: next.Follower, Stamp: next.Moment.Stamp, Place: w.store.String(), Saved: w.savedUntil})
	var isLeft bool
	err := connection.QueryRow(ctx, "SELECT shoal.mark_moment($1, $2, $3)", string(mark), earlier, int64(stamp)).Scan(&isLeft)
	switch {
	case client.Code(err) == pgerrcode.UndefinedFunction && !next.isMarked():
		// The node runs release 0.6.0.
		return nil
	case err != nil:
		return err
	case !isLeft:
		return errWentBack
	}
	w.sampler.marked = next.Moment.Stamp
	return nil
}

// checkEvery is how often a follower makes sure that the place still has its files.
const checkEvery = time.Minute

// checkSaved fails if the place has lost one, as no later moment could then be restored.
func (w *logWriter) checkSaved(ctx context.Context) error {
	if time.Since(w.checked) < checkEvery || w.savedFile == backupLink {
		return nil
	}
	w.checked = time.Now()
	log, err := openLog(ctx, w.store, w.base)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(log.files, func(f logFile) bool { return f.link() == w.savedFile })
	if i < 0 {
		return w.base.damaged(errLogBroken)
	}
	_, err = log.leadingTo(ctx, log.files[i])
	return err
}
