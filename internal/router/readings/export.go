package readings

import (
	"context"

	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/export"
	"shoal/internal/values/keys"
)

// ExportLines returns a cursor for each line of a cursor's span, one after another. A line may be there more than once.
func (w *Writer) ExportLines(ctx context.Context, c export.Cursor) ([]byte, error) {
	return w.export(ctx, protocol.TaskExportLines, c, c.Span)
}

// Export returns the cursor that follows a page, and then that page.
func (w *Writer) Export(ctx context.Context, c export.Cursor) ([]byte, error) {
	within, _ := w.asker.Locate(c.Span)
	return w.export(ctx, protocol.TaskExport, c, within.Span)
}

func (w *Writer) export(ctx context.Context, task protocol.Task, c export.Cursor, span keys.Span) (all []byte, _ error) {
	asked := protocol.Query{Task: task, Stamp: c.Stamp, Heavy: true, Extent: span, Args: c.Append(nil)}
	_, err := w.asker.Gather(deadline.WithArrival(ctx, w.scheduler, true), &asked, []keys.Span{span}, func(served protocol.Part) error {
		all = append(all, served.Result...)
		return nil
	})
	return all, err
}
