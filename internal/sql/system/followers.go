package system

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/storage/export"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

func checkV8(s Session) error {
	if s.Committed().ClusterVersion >= version.V8 {
		return nil
	}
	return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "this function works only after shoal upgrade finalize")
}

func exportLogPage(s Session, args []types.Value) (types.Value, error) {
	if err := checkV8(s); err != nil {
		return types.Null(), err
	}
	page, err := s.Backup().Changes(s.Context(), []byte(args[0].Text()))
	return types.NewText(string(page)), err
}

func markMoment(s Session, args []types.Value) (types.Value, error) {
	const mostBytes = 4 << 10
	var mark export.Mark
	if text := args[0].Text(); len(text) > mostBytes || json.Unmarshal([]byte(text), &mark) != nil || mark.Follower == "" {
		return invalid("that is no mark of a following backup")
	}
	isLeft, err := s.Backup().LeaveMark(s.Context(), mark, args[1].Text(), topology.Stamp(args[2].Int()))
	return types.NewBool(isLeft), err
}

// listFollowed returns the mark that has saved most, for each place. It does not wait long for the range that keeps them.
func listFollowed(s Session) (places []export.Mark, _ error) {
	const patience = 2 * time.Second
	if s.Committed().Settings.BackupChanges == 0 || checkV8(s) != nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	marks, err := s.Backup().Marks(ctx)
	if err != nil {
		return nil, sqlstate.Errorf(sqlstate.Unavailable, "the marks of following backups cannot be read now: %v", err)
	}
	slices.SortStableFunc(marks, func(a, b export.Mark) int { return b.Saved.Compare(a.Saved) })
	for _, mark := range marks {
		if !slices.ContainsFunc(places, func(other export.Mark) bool { return other.Place == mark.Place }) {
			places = append(places, mark)
		}
	}
	return places, nil
}

func followedBackups() *View {
	return newView(catalog.ReadRole, listFollowed,
		text("place", func(m export.Mark) string { return m.Place }),
		field[export.Mark]{"saved_until", types.Timestamptz, func(m export.Mark) types.Value { return types.NewInt(m.Saved.UnixMicro()) }},
	)
}
