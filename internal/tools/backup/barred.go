package backup

import (
	"context"

	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
)

// bar keeps late readings out of the stretches that were deleted from some parts of a table.
func (a adopter) bar(ctx context.Context, table int64, parts []Part, extended bool) (err error) {
	files := storedSegments(ctx, a.store)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = parts[i].eachRecord(ctx, a.store, func(record []byte) error {
			page, err := export.ReadPage(record)
			if err == nil && !extended {
				err = page.DeriveBarred(files)
			}
			if err != nil {
				return err
			}
			page.MarkOverwrittenTexts()
			for step := range command.Barrings(0, page.Barred) {
				if err := a.exec(ctx, adoptCall, table, step.Encode(nil)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}
