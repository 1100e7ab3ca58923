package readings

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/txn"
	"shoal/internal/storage/command"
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
// they are there already.
func (s *readingStream) keepRejected(ctx context.Context, snapshot backend.Snapshot, rejected []rejectedReading) ([]backend.Rejection, error) {
	if len(rejected) == 0 {
		return nil, nil
	}
	type kind struct {
		table  catalog.TableID
		reason backend.RejectReason
	}
	var kinds []kind
	var readings [][]backend.Reading
	rejections := make([]backend.Rejection, len(rejected))
	for i, r := range rejected {
		rejections[i] = backend.Rejection{Line: r.Line, Reason: r.reason}
		if r.Detail != nil {
			rejections[i].Why = r.Detail.Why
		}
		position := slices.Index(kinds, kind{r.Table, r.reason})
		if position < 0 {
			position, kinds, readings = len(kinds), append(kinds, kind{r.Table, r.reason}), append(readings, nil)
		}
		readings[position] = append(readings[position], r.Reading)
	}
	for i, k := range kinds {
		keptIn := snapshot.Catalog.TableByID(k.table).Rejected
		for j := range readings[i] {
			readings[i][j].Table = keptIn
		}
		terms := command.Rejection{Reason: k.reason, Received: snapshot.Now, Cutoff: snapshot.Cutoff(keptIn)}
		if err := s.reject(ctx, terms, readings[i], snapshot.Stamp); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(rejections, func(a, b backend.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	s.writer.rejected.Add(uint64(len(rejections)))
	return rejections, nil
}

// reject adds the rows that do not exist yet.
func (s *readingStream) reject(ctx context.Context, terms command.Rejection, readings []backend.Reading, floor topology.Stamp) error {
	var blockers txn.Blockers
	sortForAppend(readings)
	for wave, rest := firstChunks(readings); len(wave) > 0; {
		work := rejects{appends: appends{readings: wave}, terms: terms}
		if err := s.log(ctx, &work, floor, spanOf(wave)); err != nil {
			return err
		}
		if len(work.blocked) == 0 {
			wave, rest = firstChunks(rest)
		} else if err := blockers.Wait(ctx, s.writer.transactions, nil, work.blocked); err != nil {
			return err
		}
	}
	return nil
}

// rejects is the commands that keep one chunk of rejected readings for each of some devices.
type rejects struct {
	appends
	terms   command.Rejection
	blocked []txn.Blockage
}

func (r *rejects) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	sent := r.leading(within)
	return r.terms.Encode(dst, sent), spanOf(sent), len(sent)
}

func (r *rejects) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Status == command.Blocked {
		r.blocked = append(r.blocked, txn.BlockedBy(result.Blocker, covered))
	}
	return nil
}
