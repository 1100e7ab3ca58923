package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/export"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// A cluster that is put back gives out the same stamps again, so a stamp does not say which history a moment is of.
// A follower therefore leaves a mark in the cluster after each moment. Only a history that has the moment has its mark.

// keptMarks is how many followers are remembered. One that is forgotten takes a new backup.
const keptMarks = 32

// Marks returns each follower's last, the newest first.
func (s Source) Marks(ctx context.Context) ([]export.Mark, error) {
	_, marks, err := s.readMarks(ctx)
	return marks, err
}

func marksRow() backend.Mutation {
	return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: "followers"}
}

// readMarks learns the newest row, visible or not, from a deletion that must fail.
func (s Source) readMarks(ctx context.Context) (row []types.Value, marks []export.Mark, _ error) {
	probe := marksRow()
	probe.Old = []types.Value{types.NewInt(-1), types.Null()}
	found, err := backend.SaveUnlessConflicts(ctx, s.Writer, probe)
	if err != nil || len(found) == 0 || len(found[0].Newest) < 2 {
		return nil, nil, err
	}
	if err := json.Unmarshal([]byte(found[0].Newest[1].Text()), &marks); err != nil {
		return nil, nil, fmt.Errorf("the marks of following backups cannot be read: %w", err)
	}
	return found[0].Newest, marks, nil
}

// LeaveMark reports false, and leaves none, unless the cluster has a mark of some follower at or above a stamp. An empty name asks for none.
func (s Source) LeaveMark(ctx context.Context, mark export.Mark, follower string, stamp topology.Stamp) (isLeft bool, _ error) {
	for {
		row, marks, err := s.readMarks(ctx)
		if err != nil {
			return false, err
		}
		if follower != "" && !slices.ContainsFunc(marks, func(m export.Mark) bool { return m.Follower == follower && m.Stamp >= stamp }) {
			return false, nil
		}
		// A request that was given up may come late.
		if i := slices.IndexFunc(marks, func(m export.Mark) bool { return m.Follower == mark.Follower }); i >= 0 {
			if marks[i].Stamp > mark.Stamp {
				return true, nil
			}
			marks = slices.Delete(marks, i, i+1)
		}
		text, _ := json.Marshal(slices.Insert(marks[:min(len(marks), keptMarks-1)], 0, mark))
		change := marksRow()
		change.Old, change.New = row, []types.Value{types.NewInt(0), types.NewText(string(text))}
		if found, err := backend.SaveUnlessConflicts(ctx, s.Writer, change); err != nil || found == nil {
			return err == nil, err
		}
	}
}
