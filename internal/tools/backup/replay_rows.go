package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"shoal/internal/storage/export"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// rowChanges is the replayer of a table of rows. It goes by whole rows, so it needs neither a key nor the order of the changes.
type rowChanges struct {
	table export.LoggedTable
	// hasRisen says that the table's From is above that of its copy.
	hasRisen bool
	spool    *spool
	// net says how much more often a row came than it went.
	net map[rowDigest]int32
	// The rows that came are in stored and then in open.
	stored []*io.SectionReader
	open   []byte
}

type rowDigest [sha256.Size / 2]byte

func digestOf(row []byte) rowDigest {
	sum := sha256.Sum256(row)
	return rowDigest(sum[:])
}

// count adds to a row's net.
func (c *rowChanges) count(row rowDigest, diff int32) {
	if c.net == nil {
		c.net = map[rowDigest]int32{}
	}
	if c.net[row] += diff; c.net[row] == 0 {
		delete(c.net, row)
	}
}

// isHidden reports whether a rejected reading has expired, given its last field.
func (c *rowChanges) isHidden(received []byte) bool {
	return c.table.From != catalog.NoCutoff && len(received) == 8 && int64(binary.BigEndian.Uint64(received)) < c.table.From-client.PostgresEpoch
}

func (c *rowChanges) add(went bool, change []byte) error {
	return eachRow(change, func(row, last []byte) error {
		switch {
		case c.isHidden(last):
			return nil
		case went:
			c.count(digestOf(row), -1)
			return nil
		}
		c.count(digestOf(row), 1)
		const openBytes = 64 << 10
		if c.open = append(c.open, row...); len(c.open) < openBytes {
			return nil
		}
		return c.spill()
	})
}

func (c *rowChanges) spill() error {
	section, err := c.spool.add(c.open)
	c.stored, c.open = append(c.stored, section), nil
	return err
}

func (c *rowChanges) apply(ctx context.Context, store *staging, parts []Part) ([]Part, error) {
	if len(c.net) == 0 && !c.hasRisen {
		return parts, nil
	}
	part, err := store.add(Part{Table: c.table.Name}, func(w *partWriter) error {
		out := rowWriter{partWriter: w}
		keep := func(row, last []byte) error {
			if c.isHidden(last) {
				return nil
			} else if digest := digestOf(row); c.net[digest] < 0 {
				c.count(digest, 1)
				return nil
			}
			return out.addRow(row)
		}
		for _, part := range parts {
			if err := part.eachRecord(ctx, store, func(record []byte) error { return errors.Join(eachRow(record, keep), ctx.Err()) }); err != nil {
				return err
			}
		}
		if err := c.addNew(&out); err != nil {
			return err
		} else if len(c.net) > 0 {
			return fmt.Errorf("%w: they delete a row that it lacks", export.ErrMisfit)
		}
		return out.flush()
	})
	return []Part{part}, err
}

// addNew writes the rows that came, and stayed.
func (c *rowChanges) addNew(out *rowWriter) error {
	err := c.spill()
	for i := 0; i < len(c.stored) && err == nil; i++ {
		var rows []byte
		if rows, err = io.ReadAll(c.stored[i]); err != nil {
			break
		}
		err = eachRow(rows, func(row, _ []byte) error {
			digest := digestOf(row)
			if c.net[digest] <= 0 {
				return nil
			}
			c.count(digest, -1)
			return out.addRow(row)
		})
	}
	return err
}
