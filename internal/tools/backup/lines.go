package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"maps"
	"math/bits"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// line is one line of a series table, or some neighbours among many, as it stood at the snapshot.
type line struct {
	Part
	// source names the cluster and the table.
	source string
	cursor export.Cursor
	// pages are those of its export.
	pages []*io.SectionReader
	// refs holds the part's segments that the destination lacks, as the cluster names them.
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
		cursor.Extended = true
		cursors[cursor.Span.Start] = cursor
	}
	// Many lines share their segments, which each part would list and read. Cuts go by name, so that the next backup has the same.
	const usualParts = 256
	together := uint64(1) << bits.Len(uint(len(cursors)/(2*usualParts)))
	for _, start := range slices.Sorted(maps.Keys(cursors)) {
		if len(lines) > 0 && xxhash.Sum64String(string(start))%together != 0 {
			lines[len(lines)-1].cursor.Span.End = cursors[start].Span.End
			continue
		}
		lines = append(lines, &line{Part: Part{Table: table, Series: true, Text: cursors[start].Text}, source: source, cursor: cursors[start]})
	}
	return lines, in.Err()
}

// spool is a temporary file of pages. Any goroutine may add to it.
type spool struct {
	*os.File
	size atomic.Int64
}

func (s *spool) add(page []byte) (*io.SectionReader, error) {
	offset := s.size.Add(int64(len(page))) - int64(len(page))
	_, err := s.WriteAt(page, offset)
	return io.NewSectionReader(s, offset, int64(len(page))), err
}

// exportLines reads the lines' pages through all nodes, while holder keeps their snapshot.
func (o Options) exportLines(ctx context.Context, links streams, holder *pgx.Conn, pages *spool, lines []*line) error {
	return whileHolding(ctx, holder, func() error {
		return Options{Streams: o.Streams}.each(ctx, len(lines), func(ctx context.Context, i int) error {
			return links.run(ctx, func(connection *pgx.Conn) error { return lines[i].export(ctx, connection, pages) })
		})
	})
}

// whileHolding keeps a connection's snapshot during some work that does not use that connection.
func whileHolding(ctx context.Context, holder *pgx.Conn, work func() error) error {
	const idleTime = 20 * time.Second
	done := make(chan error, 1)
	go func() { done <- work() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(idleTime):
			_, _ = holder.Exec(ctx, "SELECT 1") // If the snapshot is lost, the work or what follows says so.
		}
	}
}

// export goes on where it has failed.
func (l *line) export(ctx context.Context, connection *pgx.Conn, pages *spool) error {
	for !l.cursor.Done() {
		var encoded []byte
		if err := connection.QueryRow(ctx, "SELECT shoal.export($1)", l.cursor.Append(nil)).Scan(&encoded); err != nil {
			return err
		}
		in := wire.NewReader(encoded)
		next := export.ReadCursor(&in)
		page, err := pages.add(in.Take(in.Len()))
		if err != nil {
			return err
		}
		l.cursor, l.pages = next, append(l.pages, page)
	}
	return nil
}

// storePart makes the part of the line's pages.
func (l *line) storePart(ctx context.Context, links streams, dest *destination, compare *comparer) error {
	var draft drafts
	defer draft.discard()
	if err := draft.write(l.Part, func(w *partWriter) error { return l.writePages(ctx, links, dest, w) }); err != nil {
		return err
	}
	// The same readings may have been sealed or merged since.
	l.Part = draft[0].Part
	if earlier, found := dest.earlier[l.Outline]; found && (earlier.File == l.File || compare.areSame(earlier, draft[0], l.refs)) {
		earlier.Table = l.Table
		l.Part, l.refs = earlier, nil
		return nil
	}
	_, err := draft.store(ctx, dest)
	return err
}

func (l *line) writePages(ctx context.Context, links streams, dest *destination, w *partWriter) error {
	outline, barred := sha256.New(), sha256.New()
	outline.Write(wire.AppendBytes(nil, l.source))
	l.refs, w.Segments = map[string]segment.Ref{}, map[string]int64{}
	for _, exported := range l.pages {
		page, err := outlinePage(ctx, links, exported)
		if err != nil {
			return err
		} else if len(page.Sensors)+len(page.Barred) == 0 {
			continue
		}
		readings := 0
		for _, s := range page.Sensors {
			if readings += int(s.Outline.Count); s.Outline.Count > 0 {
				outline.Write(s.AppendOutline(nil))
			}
		}
		for _, s := range page.Barred {
			barred.Write(s.Append(nil))
		}
		if len(page.Sensors) == 0 {
			page.Segments, page.Layered = nil, nil
		}
		dest.renameSegments(page)
		for _, part := range slices.Concat(page.Segments, page.Layered) {
			id := part.ID.String()
			if w.Segments[id] = part.Bytes; !dest.has(segmentObject(id), part.Bytes) {
				l.refs[id] = part.Ref
			}
		}
		if err := w.add(page.Append(nil), readings); err != nil {
			return err
		}
	}
	outline.Write(barred.Sum(nil))
	w.Outline = hex.EncodeToString(outline.Sum(nil))
	return nil
}

// outlinePage asks a node, unless the page has no segments to read.
func outlinePage(ctx context.Context, links streams, exported io.Reader) (*export.Page, error) {
	encoded, err := io.ReadAll(exported)
	if err != nil {
		return nil, err
	}
	if page, err := export.ReadPage(encoded); err == nil && len(page.Segments)+len(page.Layered) == 0 {
		return page, page.Outline(segment.Files{}, ctx.Err)
	}
	var outlined []byte
	err = links.run(ctx, func(c *pgx.Conn) error { return c.QueryRow(ctx, "SELECT shoal.outline($1)", encoded).Scan(&outlined) })
	if err != nil {
		return nil, err
	}
	return export.ReadPage(outlined)
}
