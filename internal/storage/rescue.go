package storage

import (
	"context"
	"fmt"
	"log/slog"

	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
)

// Rescue mends the closed store of a folder after it has failed with ErrDamaged. The files as they were end up in aside.
// A range that lost rows is marked, and comes back from Recover as damaged. One that may have lost blocks gets a hole.
func Rescue(ctx context.Context, options Options, aside string) error {
	return disk.Rescue(ctx, options.disk(), aside, []string{checkpoint.FolderName}, func(c *disk.Rescuer) error { return rescueRanges(c, options.Logger) })
}

func rescueRanges(c *disk.Rescuer, logger *slog.Logger) error {
	saved, err := readRecords(c.To)
	if err == nil && len(saved) == 0 {
		err = fmt.Errorf("%w: no range's record is left", ErrDamaged)
	}
	for i := 0; i < len(saved) && err == nil; i++ {
		if err = rescueRows(c, saved[i]); disk.IsDamage(err) {
			logger.Error("some rows of a range cannot be read", "range", saved[i].ID, "error", err)
			disk.Set(c.Batch, keyspace.RangeKey(keyspace.KindDamaged, saved[i].ID), []byte{1})
			err = nil
		}
	}
	if err != nil {
		return err
	}
	lost, err := c.CopyBlocks()
	for i := 0; i < len(saved) && err == nil; i++ {
		err = legacy.RecordLost(c, saved[i].Part, legacy.Contents{Tables: saved[i].tables, Appends: saved[i].appends}, lost)
	}
	return err
}

func rescueRows(c *disk.Rescuer, record *savedRange) error {
	var prefixes [][]byte
	for _, shelf := range record.shelves {
		for _, table := range record.tables {
			prefixes = append(prefixes, keyspace.RowPrefix(shelf, table))
		}
	}
	err := c.CopyRows(record.Span, prefixes, func(key, chain []byte) error {
		// The markers are made anew, so damage among them costs nothing.
		_, err := storeChain(c.Batch, key, chain, 0, nil)
		return err
	})
	if err != nil || c.Records[string(keyspace.RangeKey(keyspace.KindAhead, record.ID))] == nil {
		return err
	}
	undo := keyspace.RangeKey(keyspace.KindUndo, record.ID)
	return c.CopyRun(undo, keyspace.PrefixEnd(undo))
}
