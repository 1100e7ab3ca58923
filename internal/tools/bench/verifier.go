package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
)

const (
	// maxUnchecked bounds the answers that wait for the verifier. Past it the
	// connections wait, which shows as send delay.
	maxUnchecked = 1 << 16
	// valueCheckShare is the part of a core that checks one kind value by value.
	valueCheckShare = 0.025
)

// verifier checks answers in batches, once the ledger has every write that they could hold.
type verifier struct {
	*run
	answers chan *answer
	spare   sync.Pool
}

type answer struct {
	query    *query
	node     int
	prepared bool
	question check.Question
	rows     check.Answer
}

func newVerifier(r *run) *verifier {
	return &verifier{run: r, answers: make(chan *answer, maxUnchecked), spare: sync.Pool{New: func() any { return new(answer) }}}
}

func (v *verifier) newAnswer() *answer {
	a := v.spare.Get().(*answer)
	a.rows.Reset()
	return a
}

// work returns when answers is closed and drained. Once ctx has ended, the
// ledger gets no more news, and answers are dropped.
func (v *verifier) work(ctx context.Context) {
	for first := range v.answers {
		// Sleeping first lets a batch gather, and spares the senders a wake-up each.
		time.Sleep(roundInterval)
		batch, newest := []*answer{first}, first.question.Replied
		for range len(v.answers) {
			a := <-v.answers
			batch, newest = append(batch, a), max(newest, a.question.Replied)
		}
		for fleet.Time(v.journal.complete.Load()) <= newest && ctx.Err() == nil {
			time.Sleep(roundInterval / 2)
		}
		if ctx.Err() != nil {
			continue
		}
		var workers sync.WaitGroup
		// Checks that took every core would hold up the queries that fall due meanwhile.
		for part := range slices.Chunk(batch, max(256, 1+len(batch)/max(runtime.GOMAXPROCS(0)*5/8, 1))) {
			workers.Go(func() {
				// Alike answers find their devices in the core's caches.
				slices.SortFunc(part, func(a, b *answer) int {
					return cmp.Or(a.question.Devices.First-b.question.Devices.First, a.question.Devices.End-b.question.Devices.End)
				})
				for _, a := range part {
					v.verify(a)
				}
			})
		}
		forgettable := first.question.Sent - fleet.Length(v.Timeout+time.Minute)
		workers.Wait()
		for _, a := range batch {
			v.spare.Put(a)
		}
		v.journal.ledger.Forget(forgettable)
	}
}

func (v *verifier) verify(a *answer) {
	k := a.query.kind
	err := v.checker.Bounds(&a.question, &a.rows)
	began, next := v.clock.now(), k.nextValueCheck.Load()
	sampled := err == nil && began >= fleet.Time(next) && k.nextValueCheck.CompareAndSwap(next, int64(fleet.Never))
	if sampled {
		err = v.checker.Values(&a.question, &a.rows)
		k.nextValueCheck.Store(int64(began) + int64(float64(v.clock.now()-began)/valueCheckShare))
	}
	undecided := errors.Is(err, check.ErrUndecided)
	v.recorder.update(func(recording *report.Recording) {
		counts := &recording.Kinds[k.index]
		counts.BoundsChecked++
		if undecided {
			counts.Undecided++
		} else if sampled {
			counts.ValuesChecked++
		}
	})
	if err != nil && !undecided {
		text := a.query.appendPasted(nil, v.fleet)
		if a.prepared && k.usesNow {
			text = fmt.Appendf(text, "\nIt was sent with a window that ends at now(), so check that this machine's clock keeps to the store's. It has stepped by %v during the run.", v.clock.stepped())
		}
		v.recorder.wrong(fmt.Sprintf("%s query: %v\nnode %d, prepared %t, sent %s, answered %v later\n%s\n%s", k.Name, err,
			a.node+1, a.prepared, a.question.Sent.UTC().Format(time.RFC3339Nano), (a.question.Replied - a.question.Sent).Duration(),
			text, &a.rows))
	}
}
