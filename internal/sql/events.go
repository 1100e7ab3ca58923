package sql

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
)

// recordingSchema logs the events that a committed edit of the catalog has noted.
type recordingSchema struct {
	backend.Schema
	record func(...backend.Event)
}

func (s recordingSchema) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	var events []catalog.Event
	err := s.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		err := edit(c)
		events, c.Events = c.Events, nil
		return err
	})
	if err != nil {
		return err
	}
	for _, event := range events {
		s.record(backend.Event{Kind: event.Kind, Reason: event.Reason})
	}
	return nil
}
