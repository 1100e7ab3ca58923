package system

import (
	"crypto/sha256"
	"encoding/json"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// backupFunctions are for shoal backup and shoal restore. docs/internals/formats/backup.md describes them.
var backupFunctions = map[string]struct {
	run    func(Session, []types.Value) (types.Value, error)
	result types.Type
	args   []types.Type
}{
	"export_lines":    {exportLines, types.Bytea, []types.Type{types.Text}},
	"export":          {exportPage, types.Bytea, []types.Type{types.Bytea}},
	"outline":         {outlinePage, types.Bytea, []types.Type{types.Bytea}},
	"read_segment":    {readSegment, types.Bytea, []types.Type{types.Bytea, types.Int8}},
	"keep_segments":   {keepSegments, types.Bool, []types.Type{types.Text, types.Bool}},
	"begin_restore":   {beginRestore, types.Int8, []types.Type{types.Text}},
	"write_segment":   {writeSegment, types.Bytea, []types.Type{types.Bytea, types.Bytea}},
	"adopt":           {adopt, types.Bool, []types.Type{types.Int8, types.Bytea}},
	"owe_rules":       {oweRules, types.Bool, []types.Type{types.Text, types.TextArray}},
	"join_restore":    {joinRestore, types.Bool, nil},
	"load_restore":    {loadRestore, types.Bool, []types.Type{types.Int8}},
	"note_backup":     {noteBackup, types.Bool, []types.Type{types.Timestamptz}},
	"owns_backup":     {ownsBackup, types.Bool, []types.Type{types.Timestamptz}},
	"export_claims":   {exportClaims, types.Text, nil},
	"import_claims":   {importClaims, types.Bool, []types.Type{types.Text}},
	"export_moment":   {exportMoment, types.Text, nil},
	"start_log":       {startLog, types.Bool, []types.Type{types.Text}},
	"export_log":      {exportLog, types.Bytea, []types.Type{types.Text, types.Text}},
	"export_log_page": {exportLogPage, types.Bytea, []types.Type{types.Bytea}},
	"mark_moment":     {markMoment, types.Bool, []types.Type{types.Text, types.Text, types.Int8}},
	"end_restore":     {endRestore, types.Bool, []types.Type{types.Int8}},
}

func withExporter(s Session, get func(backend.Exporter) ([]byte, error)) (types.Value, error) {
	if s.Backup().Exporter == nil {
		return types.Null(), sqlstate.NotSupported("an export from this engine")
	}
	data, err := get(s.Backup().Exporter)
	return types.NewText(string(data)), err
}

func exportLines(s Session, args []types.Value) (types.Value, error) {
	snapshot, err := s.Backup().Snapshot()
	if err != nil {
		return types.Null(), err
	}
	table := snapshot.Catalog.Tables[args[0].Text()]
	if table == nil || table.Kind != catalog.SeriesTable {
		return types.Null(), sqlstate.Errorf(pgerrcode.UndefinedTable, "no table of readings is named %q", args[0].Text())
	}
	return withExporter(s, func(x backend.Exporter) ([]byte, error) { return x.ExportLines(s.Context(), snapshot, table) })
}

func exportPage(s Session, args []types.Value) (types.Value, error) {
	return withExporter(s, func(x backend.Exporter) ([]byte, error) { return x.Export(s.Context(), []byte(args[0].Text())) })
}

func outlinePage(s Session, args []types.Value) (types.Value, error) {
	return withExporter(s, func(x backend.Exporter) ([]byte, error) { return x.Outline(s.Context(), []byte(args[0].Text())) })
}

func readSegment(s Session, args []types.Value) (types.Value, error) {
	return withExporter(s, func(x backend.Exporter) ([]byte, error) {
		return x.ReadSegment(s.Context(), []byte(args[0].Text()), args[1].Int())
	})
}

// keepSegments takes or renews a lease, or ends it.
func keepSegments(s Session, args []types.Value) (types.Value, error) {
	_, err := withExporter(s, func(x backend.Exporter) ([]byte, error) {
		now, err := x.Snapshot(s.Context())
		if err != nil {
			return nil, err
		}
		return nil, s.ChangeCatalog(func(c *catalog.Catalog) error {
			c.KeepSegments(args[0].Text(), args[1].Bool(), now.Stamp, now.Now)
			return nil
		})
	})
	return types.NewBool(true), err
}

func noteBackup(s Session, args []types.Value) (types.Value, error) {
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		c.NoteBackup(args[0].Int())
		return nil
	})
}

func ownsBackup(s Session, args []types.Value) (types.Value, error) {
	var owns bool
	_, err := withExporter(s, func(x backend.Exporter) ([]byte, error) {
		now, err := x.Snapshot(s.Context())
		owns = err == nil && now.Catalog.MayOwnBackup(args[0].Int())
		return nil, err
	})
	return types.NewBool(owns), err
}

func exportMoment(s Session, _ []types.Value) (types.Value, error) {
	moment, err := s.Backup().Moment()
	if err != nil {
		return types.Null(), err
	}
	accounts, err := exportAccounts(s, nil)
	moment.SetAccounts(sha256.Sum256([]byte(accounts.Text())))
	text, _ := json.Marshal(moment)
	return types.NewText(string(text)), err
}

func startLog(s Session, args []types.Value) (types.Value, error) {
	isKept, err := s.Backup().StartLog(s.Context(), s.Committed(), args[0].Text())
	return types.NewBool(isKept), err
}

func exportLog(s Session, args []types.Value) (types.Value, error) {
	page, err := s.Backup().Log(s.Context(), args[0].Text(), args[1].Text())
	return types.NewText(string(page)), err
}
