package backup

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/values/version"
)

var errNotFinalized = errors.New("a cluster takes those only after `shoal upgrade finalize`")

// bar keeps late readings out of the stretches that were deleted from some parts of a table.
func (a adopter) bar(ctx context.Context, table int64, parts []Part, extended bool) error {
	var able bool
	err := a.run(ctx, func(connection *pgx.Conn) (err error) {
		able, err = hasVersion(ctx, connection, version.V6)
		return err
	})
	files := storedSegments(ctx, a.store)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = parts[i].eachRecord(ctx, a.store, func(record []byte) error {
			page, err := export.ReadPage(record)
			if err == nil && !extended {
				err = page.DeriveBarred(files)
			}
			switch {
			case err != nil:
				return err
			case !able && page.BarsReadings():
				return errNotFinalized
			case !able:
				return nil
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
