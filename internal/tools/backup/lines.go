package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// line is one line of a series table, as it stood at the snapshot.
type line struct {
	Part
	// source names the cluster and the table.
	source string
	start  export.Cursor
	// draft has the part until it is stored.
	draft drafts
	// refs holds the part's segments, as the cluster names them.
	refs map[string]segment.Ref
}

// findLines lists a table's lines in the transaction's snapshot.
func findLines(ctx context.Context, connection *pgx.Conn, table string) (lines []*line, _ error) {
	var encoded []byte
	if err := connection.QueryRow(ctx, "SELECT shoal.export_lines($1)", table).Scan(&encoded); err != nil {
		return nil, err
	}
	in := wire.NewReader(encoded)
	source, cursors := in.Text(), map[keys.Key]export.Cursor{}
	for in.Len() > 0 {
		cursor := export.ReadCursor(&in)
		cursors[cursor.Span.Start] = cursor
	}
	for _, start := range slices.Sorted(maps.Keys(cursors)) {
		lines = append(lines, &line{Part: Part{Table: table, Series: true, Text: cursors[start].Text}, source: source, start: cursors[start]})
	}
	return lines, in.Err()
}

// exportLines drafts the lines' parts through all nodes, while holder keeps their snapshot.
func (o Options) exportLines(ctx context.Context, links streams, holder *pgx.Conn, dest *destination, lines []*line) error {
	// Each draft is an open file.
	const mostDrafts, idleTime = 500, 20 * time.Second
	done := make(chan error, 1)
	go func() {
		done <- Options{Streams: o.Streams}.each(ctx, len(lines), func(ctx context.Context, i int) error {
			l := lines[i]
			err := links.run(ctx, func(connection *pgx.Conn) error {
				return l.draft.write(l.Part, func(w *partWriter) error { return l.export(ctx, connection, dest, w) })
			})
			if err != nil {
				return err
			}
			// The same readings may have been sealed or merged since.
			l.Part = l.draft[0].Part
			if earlier, found := dest.earlier[l.Outline]; found {
				earlier.Table = l.Table
				l.Part, l.refs = earlier, nil
				l.draft.discard()
			}
			if i >= mostDrafts {
				return l.storePart(ctx, dest)
			}
			return nil
		})
	}()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(idleTime):
			_, _ = holder.Exec(ctx, "SELECT 1") // If the snapshot is lost, the export says so.
		}
	}
}

// export writes each page as a record.
func (l *line) export(ctx context.Context, connection *pgx.Conn, dest *destination, w *partWriter) error {
	outline := sha256.New()
	outline.Write(wire.AppendBytes(nil, l.source))
	l.refs = map[string]segment.Ref{}
	for cursor := l.start; !cursor.Done(); {
		var encoded []byte
		if err := connection.QueryRow(ctx, "SELECT shoal.export($1)", cursor.Append(nil)).Scan(&encoded); err != nil {
			return err
		}
		in := wire.NewReader(encoded)
		cursor = export.ReadCursor(&in)
		record, readings := in.Take(in.Len()), 0
		page, err := export.ReadPage(record)
		if err != nil {
			return err
		} else if len(page.Sensors) == 0 {
			continue
		}
		for _, s := range page.Sensors {
			if readings += int(s.Outline.Count); s.Layers != nil {
				outline.Write(s.AppendOutline(nil))
			}
		}
		dest.renameSegments(page)
		copy(record, page.AppendHead(nil))
		for _, part := range slices.Concat(page.Segments, page.Layered) {
			l.refs[part.ID.String()] = part.Ref
		}
		if err := w.add(record, readings); err != nil {
			return err
		}
	}
	w.Outline, w.Segments = hex.EncodeToString(outline.Sum(nil)), map[string]int64{}
	for id, ref := range l.refs {
		w.Segments[id] = ref.Bytes
	}
	return nil
}

func (l *line) storePart(ctx context.Context, dest *destination) error {
	defer l.draft.discard()
	_, err := l.draft.store(ctx, dest)
	return err
}
