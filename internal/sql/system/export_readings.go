package system

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// These functions are for shoal backup. docs/internals/formats/backup.md describes them.

func withExporter(s Session, get func(backend.Exporter) ([]byte, error)) (types.Value, error) {
	if s.Exporter() == nil {
		return types.Null(), sqlstate.NotSupported("an export from this engine")
	}
	data, err := get(s.Exporter())
	return types.NewText(string(data)), err
}

func exportLines(s Session, args []types.Value) (types.Value, error) {
	snapshot, err := s.ExportedSnapshot()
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
