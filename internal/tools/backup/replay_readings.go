package backup

import (
	"context"
	"errors"

	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// A page is cut once its sensors have pageChanges between them.
const pageChanges = 2 << 20

// apply walks the table's sensors beside their changes. Both come in order.
func (t *readingChanges) apply(ctx context.Context, store *staging, parts []Part) ([]Part, error) {
	if t.isEmpty() && !t.hasRisen {
		return parts, nil
	}
	sorted, err := t.sorted()
	if err != nil {
		return nil, err
	}
	return store.addPages(t.table, t.isText, func(add func(*export.Page) error) error {
		e := pageEditor{files: storedSegments(ctx, store), add: add, page: export.Page{From: t.window.From}}
		// addNewBefore adds the sensors that the copy lacks.
		addNewBefore := func(limit *export.Sensor) error {
			for device, name, found := sorted.peek(); found && limit.Compare(device, name) > 0; device, name, found = sorted.peek() {
				if err := e.addSensor(export.NewSensor(device, name), sorted); err != nil {
					return err
				}
			}
			return ctx.Err()
		}
		var last export.Sensor
		err := eachWholePage(ctx, store, parts, func(page *export.Page) error {
			// A backup may have taken over the page from one under a shorter retention.
			if err := errors.Join(e.flush(), page.Widen(t.window.From), page.Narrow(e.files, t.window)); err != nil {
				return err
			}
			e.page = export.Page{From: page.From, Segments: page.Segments, Layered: page.Layered, Barred: page.Barred}
			for _, s := range page.Sensors {
				if s.Compare(last.Device, last.Name) <= 0 {
					return errors.New("the backup's sensors are out of order")
				}
				if err := addNewBefore(&s); err != nil {
					return err
				}
				if err := e.addSensor(s, sorted); err != nil {
					return err
				}
				last = s
			}
			return nil
		})
		if err == nil {
			err = addNewBefore(&export.Sensor{Device: keys.Max})
		}
		if err != nil {
			return err
		}
		return e.flush()
	})
}

// pageEditor gathers a page's sensors with their changes.
type pageEditor struct {
	files   segment.Files
	add     func(*export.Page) error
	page    export.Page
	changes []*export.Changes
	count   int
}

func (e *pageEditor) addSensor(s export.Sensor, sorted runs) error {
	changes, err := sorted.take(s.Device, s.Name)
	if e.page.Sensors, e.changes = append(e.page.Sensors, s), append(e.changes, changes); err != nil || changes == nil {
		return err
	}
	const sensorWeight = 64
	e.count += sensorWeight + len(changes.Came) + len(changes.Went)
	for _, text := range changes.Texts {
		e.count += len(text) / 8
	}
	if e.count < pageChanges {
		return nil
	}
	return e.flush()
}

// flush ends the page. The next has the same segments.
func (e *pageEditor) flush() error {
	page, changes := e.page, e.changes
	e.page.Sensors, e.page.Barred, e.changes, e.count = nil, nil, nil, 0
	if err := page.Apply(e.files, changes); err != nil {
		return err
	}
	return e.add(&page)
}
