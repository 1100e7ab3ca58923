package backend

import (
	"context"

	"shoal/internal/values/catalog"
)

// Exporter lets a backup and a restore copy readings in the form in which they are stored. Its arguments and results are those of package export.
type Exporter interface {
	// ExportLines returns a name that only this table of this cluster has, and then a cursor for each of its lines in a snapshot.
	ExportLines(ctx context.Context, snapshot Snapshot, table *catalog.Table) ([]byte, error)
	// Export returns the cursor that follows a page, and then that page.
	Export(ctx context.Context, cursor []byte) ([]byte, error)
	// Outline returns a page with its outlines. It needs no snapshot.
	Outline(ctx context.Context, page []byte) ([]byte, error)
	// ReadSegment returns a segment's next frames from an offset on.
	ReadSegment(ctx context.Context, ref []byte, offset int64) ([]byte, error)
	// WriteSegment adds the next frames to an upload, and returns that.
	WriteSegment(ctx context.Context, upload, frames []byte) ([]byte, error)
	// Adopt logs a command.Adoption or a command.Barring for a table that is being restored.
	Adopt(ctx context.Context, table catalog.TableID, adoption []byte) error
	// Snapshot is that of Reader.
	Snapshot(ctx context.Context) (Snapshot, error)
}
