package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/export"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// moment is a backup or, if it has files, a later moment in a backup's log.
type moment struct {
	*Manifest
	log   changeLog
	files []logFile
}

// copies has the newest copy of each table along a chain of files.
type copies map[catalog.TableID]storedCopy

type storedCopy struct {
	Copy
	parts []Part
}

// note takes the next moment's.
func (c copies) note(m *Manifest) {
	for id, own := range m.Copies {
		if own.Stamp == m.Moment.Stamp {
			c[id] = storedCopy{Copy: own}
		}
	}
	for _, part := range m.Parts {
		id := m.table(part.Table).ID
		c[id] = storedCopy{c[id].Copy, append(c[id].parts, part)}
	}
}

// partsFor fails unless they are the copies that a moment names. The chain has no changes that lead up to any other.
func (c copies) partsFor(m *Manifest) (parts []Part, _ error) {
	for _, table := range m.Moment.Tables {
		if table.Closed {
			continue
		}
		stored, found := c[table.ID]
		if !found || stored.Copy != m.Copies[table.ID] {
			return nil, fmt.Errorf("its changes up to %s lack a copy of the table %q", m.TakenAt.UTC().Format(time.RFC3339Nano), table.Name)
		}
		for _, part := range stored.parts {
			part.Table = table.Name
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// findParts gives a later moment the copy of each table that its changes follow.
func (m moment) findParts(ctx context.Context) error {
	if m.files == nil {
		return nil
	}
	stored := copies{}
	stored.note(m.log.base.asFirstMoment())
	err := m.log.eachCopying(ctx, m.files, func(from *Manifest) {
		if from.Moment.Stamp <= m.Moment.Stamp {
			stored.note(from)
		}
	})
	if err != nil {
		return err
	}
	if m.Parts, err = stored.partsFor(m.Manifest); err != nil {
		return m.log.base.damaged(err)
	}
	return nil
}

// replayer gathers one table's changes, and then applies them to its parts.
type replayer interface {
	add(went bool, change []byte) error
	apply(ctx context.Context, store *staging, parts []Part) ([]Part, error)
}

// replay brings the parts up to the moment, of those tables that the manifest still wants. It may leave out the readings outside a window.
func (m moment) replay(ctx context.Context, store *staging, wanted scan.Window, streams int) error {
	if m.files == nil {
		return nil
	}
	file, err := createTemporary()
	if err != nil {
		return err
	}
	defer file.Close() // Its bytes are no longer needed.
	spill := &spool{File: file}
	sorter, replayers := &sorter{spool: spill}, map[catalog.TableID]replayer{}
	for _, d := range m.Definitions {
		if !isTable(d) || m.only != "" && d.Name != m.only {
			continue
		}
		table := m.table(d.Name)
		if table.Closed {
			m.Emptied = append(m.Emptied, d.Name)
		} else if d.Kind == client.RowTable || d.Kind == client.RejectedTable {
			replayers[table.ID] = &rowChanges{table: table, hasRisen: table.From > m.Copies[table.ID].From, spool: spill}
		} else {
			window := scan.Window{From: max(table.From, wanted.From), To: wanted.To}
			replayers[table.ID] = sorter.newTable(table.Name, window, d.Kind == client.TextTable, table.From > m.Copies[table.ID].From)
		}
	}
	err = m.eachFile(ctx, streams, func(f logFile, file io.Reader) error {
		return f.eachMoment(file, func(id catalog.TableID, stamp topology.Stamp, changes []byte) error {
			if replayers[id] == nil || stamp <= m.Copies[id].Stamp || stamp > f.through {
				return nil
			}
			return export.EachChange(changes, func(c export.Change) error {
				if c.Stamp > m.Moment.Stamp {
					return nil
				}
				return replayers[id].add(c.Went, c.Data)
			})
		}, func([]byte) error { return ctx.Err() })
	})
	if err != nil {
		return err
	}
	byTable := map[string][]Part{}
	for _, part := range m.Parts {
		byTable[part.Table] = append(byTable[part.Table], part)
	}
	m.Parts = nil
	for _, table := range m.Moment.Tables {
		if r := replayers[table.ID]; r != nil {
			parts, err := r.apply(ctx, store, byTable[table.Name])
			if err != nil {
				return fmt.Errorf("replaying the changes of the table %q: %w", table.Name, err)
			}
			m.Parts = append(m.Parts, parts...)
		}
	}
	return nil
}

// eachFile visits the moment's in order. It fetches several at a time.
func (m moment) eachFile(ctx context.Context, streams int, visit func(logFile, io.Reader) error) error {
	const filesPerStream = 8
	file, err := createTemporary()
	if err != nil {
		return err
	}
	for files := range slices.Chunk(m.files, filesPerStream*max(1, streams)) {
		offsets := make([]int64, len(files)+1)
		for i, f := range files {
			offsets[i+1] = offsets[i] + f.Bytes
		}
		err = Options{Streams: streams}.each(ctx, len(files), func(ctx context.Context, i int) error {
			return files[i].fetch(ctx, m.log.store, io.NewOffsetWriter(file, offsets[i]))
		})
		for i := 0; i < len(files) && err == nil; i++ {
			err = visit(files[i], io.NewSectionReader(file, offsets[i], files[i].Bytes))
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}
