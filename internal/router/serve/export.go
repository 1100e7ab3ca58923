package serve

import (
	"shoal/internal/router/protocol"
	"shoal/internal/storage/export"
	"shoal/internal/values/wire"
)

// exporter is a View of a real store.
type exporter interface {
	ExportLines(c export.Cursor, dst []byte) ([]byte, error)
	Export(c export.Cursor, dst []byte) ([]byte, error)
}

// export lists the lines of all the open views, or reads a page of the one at which the cursor is.
func (s *scanner) export(out []byte) (_ []byte, err error) {
	in := wire.NewReader(s.query.Args)
	cursor, err := export.ReadCursor(&in), in.Err()
	for i := 0; i < len(s.open) && err == nil; i++ {
		if view := s.open[i].View.(exporter); s.query.Task == protocol.TaskExportLines {
			out, err = view.ExportLines(cursor, out)
		} else if s.open[i].span.Start == cursor.Span.Start {
			return view.Export(cursor, out)
		}
	}
	return out, err
}
