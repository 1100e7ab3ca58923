package readings

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/router/txn"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// rejectedReading is a reading that cannot join its sensor's others.
type rejectedReading struct {
	backend.Reading
	reason backend.RejectReason
}

// keepRejected stores rejected readings in their tables' rejected readings, unless
// they are there already. Those that a leader has no room for come back as refused.
func (s *readingStream) keepRejected(ctx context.Context, snapshot backend.Snapshot, rejected []rejectedReading) ([]backend.Rejection, error) {
	if len(rejected) == 0 {
		return nil, nil
	}
	// Its sender may have sent them another way since, and they may be late only because that copy was deleted.
	if err := s.options.By.CheckWantedNow(ctx, s.writer.asker.Snapshot); err != nil {
		return nil, err
	}
	type kind struct {
		table  catalog.TableID
		reason backend.RejectReason
	}
	var kinds []kind
	var readings [][]backend.Reading
	rejections := make([]backend.Rejection, 0, len(rejected))
	for _, r := range rejected {
		if r.reason == backend.RejectedNoRoom {
			rejections = append(rejections, refusalOf(&r.Reading, s.options.ReturnsRefused))
			continue
		}
		position := slices.Index(kinds, kind{r.Table, r.reason})
		if position < 0 {
			position, kinds, readings = len(kinds), append(kinds, kind{r.Table, r.reason}), append(readings, nil)
		}
		readings[position] = append(readings[position], r.Reading)
	}
	for i, k := range kinds {
		keptIn := snapshot.Catalog.TableByID(k.table).Rejected
		var name string
		if keptIn != 0 {
			name = snapshot.Catalog.TableByID(keptIn).Name
		}
		if keptIn == 0 || s.options.FromRejected {
			// A roll-up's frozen table keeps none, and a row that is stored again could undo its deletion.
			for _, r := range readings[i] {
				rejections = append(rejections, backend.Rejection{Line: r.Line, Reason: k.reason, KeptIn: name})
			}
			continue
		}
		for j := range readings[i] {
			readings[i][j].Table = keptIn
		}
		if err := backend.AdmitWrite(s.options.By, s.writer.asker.NewestCatalog(), keptIn); err != nil {
			return nil, err
		}
		s.rejectedInto = backend.TablesOf(s.rejectedInto, readings[i][:1])
		terms := command.Rejection{Reason: k.reason, Received: snapshot.Now, Cutoff: snapshot.Cutoff(keptIn), Since: cmp.Or(s.since, snapshot.Stamp)}
		if snapshot.Stamp > terms.Since+command.RejectLifetime {
			// No range remembers so far back which rows were deleted.
			terms.Since = snapshot.Stamp
		}
		var err error
		first := len(rejections)
		if rejections, err = s.reject(ctx, terms, snapshot.Stamp, readings[i], rejections); err != nil {
			return nil, err
		}
		for j := first; j < len(rejections); j++ {
			if r := &rejections[j]; r.Reason != backend.RejectedNoRoom {
				r.KeptIn = name
			} else if r.Refused != nil {
				r.Refused.Table = k.table
			}
		}
	}
	refused := backend.CountRefused(rejections)
	if refused > 0 && s.doubtful {
		return nil, errRefusedInDoubt
	}
	slices.SortStableFunc(rejections, func(a, b backend.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	s.writer.rejected.Add(uint64(len(rejections) - refused))
	return rejections, nil
}

// reject adds the rows that do not exist yet, and appends what became of each reading to rejections.
func (s *readingStream) reject(ctx context.Context, terms command.Rejection, floor topology.Stamp, readings []backend.Reading, rejections []backend.Rejection) ([]backend.Rejection, error) {
	var blockers txn.Blockers
	sortForAppend(readings)
	if !fitsOneChunk(readings) {
		ctx = s.enlarge(ctx)
	}
	for wave, rest := asRejected.firstChunks(readings); len(wave) > 0; {
		terms.Guard = s.lease()
		work := rejects{appends: appends{readings: wave, scale: asRejected, returnsRefused: s.options.ReturnsRefused}, terms: terms}
		if err := s.log(ctx, &work, floor, spanOf(wave)); err != nil {
			return nil, err
		}
		switch {
		case work.expired && terms.Guard.IsPast(s.highest):
			return nil, errLeaseEnded
		case work.expired:
			// The request is not over until the clock has passed this, so any deletion after it still counts.
			terms.Since = s.highest
			if err := s.options.By.CheckWanted(terms.Since); err != nil {
				return nil, err
			}
		case len(work.blocked) > 0:
			if err := blockers.Wait(ctx, s.writer.transactions, nil, work.blocked); err != nil {
				return nil, err
			}
		default:
			rejections = work.appendOutcomes(rejections)
			wave, rest = asRejected.firstChunks(rest)
		}
	}
	return rejections, nil
}

// rejects is the commands that keep one chunk of rejected readings for each of some devices.
type rejects struct {
	appends
	terms   command.Rejection
	blocked []txn.Blockage
	expired bool
	// noRoom holds the positions of the readings that a leader had no room for.
	noRoom []int
}

func (r *rejects) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	sent := r.leading(within)
	return r.terms.Encode(dst, sent), spanOf(sent), len(sent)
}

func (r *rejects) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Status == command.Blocked {
		r.blocked = append(r.blocked, txn.BlockedBy(result.Blocker, covered))
	}
	r.expired = r.expired || result.Status == command.Expired
	first := len(r.readings) - len(readingsFrom(r.readings, covered.Start))
	for _, position := range result.Refused {
		r.noRoom = append(r.noRoom, first+position)
	}
	return nil
}

func (r *rejects) appendOutcomes(dst []backend.Rejection) []backend.Rejection {
	first := len(dst)
	for i := range r.readings {
		reading := &r.readings[i]
		dst = append(dst, backend.Rejection{Line: reading.Line, Reason: r.terms.Reason, Status: reading.IsStatus()})
		if reading.Detail != nil {
			dst[first+i].Why = reading.Detail.Why
		}
	}
	for _, position := range r.noRoom {
		dst[first+position] = refusalOf(&r.readings[position], r.returnsRefused)
	}
	return dst
}

// RemoveRejected deletes the rows of rejected readings, as backend.Corrector describes.
func (w *Writer) RemoveRejected(ctx context.Context, since topology.Stamp, readings []backend.Reading, by backend.Author) error {
	large := len(readings) > largeReadings
	s := readingStream{writer: w, options: backend.WriteOptions{By: by}, large: large, bulk: large, tables: backend.TablesOf(nil, readings)}
	ctx = deadline.WithArrival(ctx, w.scheduler, large)
	inTurn(cpu.From(ctx), func() { sortForAppend(readings) })
	for wave, rest := asSaved.firstChunks(readings); len(wave) > 0; wave, rest = asSaved.firstChunks(rest) {
		err := s.checkLocks()
		if err == nil {
			err = s.log(ctx, &unrejects{appends{readings: wave}, since, s.lease()}, since, spanOf(wave))
		}
		if err != nil {
			return s.explain(err)
		}
	}
	return s.Finish(ctx)
}

// unrejects is the commands that delete one chunk of rejected readings for each of some devices.
type unrejects struct {
	appends
	since topology.Stamp
	lease command.Guard
}

func (u *unrejects) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	sent := u.leading(within)
	return command.EncodeUnreject(dst, u.since, u.lease, sent), spanOf(sent), len(sent)
}

func (u *unrejects) Applied(_ keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Status == command.Expired {
		return errLeaseEnded
	}
	return nil
}
