package sql

import (
	"context"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
)

// recordingSchema logs the events that a committed edit of the catalog has noted.
type recordingSchema struct {
	cluster.Schema
	record func(...cluster.Event)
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
		s.record(cluster.Event{Kind: event.Kind, Reason: event.Reason})
	}
	return nil
}
