package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/team"
)

// roundInterval is how often clients tell each other of their writes.
const roundInterval = 25 * time.Millisecond

// journal keeps the ledger, with this client's writes and those of the others.
//
// It compares no two machines' clocks. What another client says in round n, it
// did after it had spoken in round n-1, and so after this client spoke in round
// n-2, and before this client heard round n. Its writes are entered with those times.
type journal struct {
	clock  clock
	team   *team.Team
	ledger *check.Ledger
	// complete is a time before which every write that was sent is in the ledger.
	complete atomic.Int64
	// end is the run's end. Any client may bring it forward.
	end atomic.Int64
	// spoke holds when this client spoke in the last round and the one before.
	spoke [2]fleet.Time

	mutex  sync.Mutex
	untold []entry
}

type round struct {
	// Entries are from packEntries.
	Entries []byte
	End     int64
	Done    bool
	Error   string
}

func newJournal(clock clock, t *team.Team, ledger *check.Ledger) *journal {
	return &journal{clock: clock, team: t, ledger: ledger}
}

// sending must be called before a write is first sent.
func (j *journal) sending(write check.Write) { j.note(entry{Write: write}) }

func (j *journal) acknowledged(write check.Write) { j.note(entry{Write: write, Acknowledged: true}) }

func (j *journal) note(e entry) {
	now := j.clock.now()
	j.enter(e, now, now)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.untold = append(j.untold, e)
}

func (j *journal) enter(e entry, earliest, latest fleet.Time) {
	if e.Acknowledged {
		j.ledger.Acknowledged(e.Write, latest)
	} else {
		j.ledger.Sent(e.Write, earliest)
	}
}

func (j *journal) endBy(t fleet.Time) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.end.Store(min(j.end.Load(), int64(t)))
}

// share does one phase of the run, and holds rounds until every client has
// finished it or one has failed.
func (j *journal) share(ctx context.Context, phase func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	var phaseErr error
	go func() {
		defer close(finished)
		phaseErr = phase(ctx)
	}()
	defer func() { cancel(); <-finished }()

	ticker := time.NewTicker(roundInterval)
	defer ticker.Stop()
	for {
		var mine round
		select {
		case <-finished:
			mine.Done = true
			if phaseErr != nil {
				mine.Error = phaseErr.Error()
			}
		default:
		}
		allDone, err := j.holdRound(mine)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case mine.Error != "":
			return phaseErr
		case allDone || err != nil:
			return err
		}
		<-ticker.C
	}
}

func (j *journal) holdRound(mine round) (allDone bool, err error) {
	speaking := j.clock.now()
	j.mutex.Lock()
	mine.Entries, j.untold = packEntries(j.untold), j.untold[:0]
	j.mutex.Unlock()
	mine.End = j.end.Load()
	rounds, err := team.Gather(j.team, mine)
	if err != nil {
		return false, err
	}
	heard, allDone := j.clock.now(), true
	for index, theirs := range rounds {
		if theirs.Error != "" {
			return false, fmt.Errorf("client %d: %s", index+1, theirs.Error)
		}
		j.endBy(fleet.Time(theirs.End))
		allDone = allDone && theirs.Done
		if index == j.team.Index {
			continue
		}
		if err := unpackEntries(theirs.Entries, func(e entry) { j.enter(e, j.spoke[1], heard) }); err != nil {
			return false, fmt.Errorf("client %d: %w", index+1, err)
		}
	}
	j.complete.Store(int64(j.spoke[0]))
	j.spoke = [2]fleet.Time{speaking, j.spoke[0]}
	return allDone, nil
}
