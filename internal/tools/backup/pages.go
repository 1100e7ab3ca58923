package backup

import (
	"context"
	"slices"

	"shoal/internal/storage/export"
	"shoal/internal/system/objects"
)

// eachWholePage visits the pages of one table's parts in order, each with all of its last sensor. They are the visitor's to keep.
func eachWholePage(ctx context.Context, store objects.Store, parts []Part, visit func(*export.Page) error) error {
	var held *export.Page
	for _, part := range parts {
		err := part.eachRecord(ctx, store, func(record []byte) error {
			page, err := export.ReadPage(slices.Clone(record))
			if err != nil || held == nil {
				held = page
				return err
			}
			if held.TakeRest(page); len(page.Sensors) == 0 {
				held.Barred = append(held.Barred, page.Barred...)
				return ctx.Err()
			}
			whole := held
			held = page
			return visit(whole)
		})
		if err != nil {
			return err
		}
	}
	if held == nil {
		return nil
	}
	return visit(held)
}

// editedOutline stands for the outline of a part that a restore has made, which no backup compares.
const editedOutline = "edited"

// addPages makes one part of a table of readings, from the edited pages that fill gives to add.
func (s *staging) addPages(table string, isText bool, fill func(add func(*export.Page) error) error) ([]Part, error) {
	part, err := s.add(Part{Table: table, Series: true, Text: isText, Outline: editedOutline, Segments: map[string]int64{}}, func(w *partWriter) error {
		return fill(func(page *export.Page) error {
			if page.Tidy(); len(page.Sensors)+len(page.Barred) == 0 {
				return nil
			}
			for _, part := range slices.Concat(page.Segments, page.Layered) {
				w.Segments[part.ID.String()] = part.Bytes
			}
			readings := 0
			for i := range page.Sensors {
				readings += int(page.Sensors[i].Outline.Count)
			}
			return w.add(page.Append(nil), readings)
		})
	})
	return []Part{part}, err
}
