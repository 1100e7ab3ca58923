package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
)

// A backup can have a NULL in a column that it defines as NOT NULL. A recovery brings back rows from before that was set,
// and release 0.6.0 defines every serial column so. The data counts, and the definition gives way.

// nullable returns the column's element of a statement, as one that takes NULL.
func (c columnText) nullable(statement string) string {
	element := statement[c.start:c.end]
	switch {
	case c.isIdentity:
		return client.Quote(c.name) + " " + strings.Replace(c.typeName, "int", "serial", 1) + " NULL"
	case c.notNull != 0:
		return statement[c.start:c.notNull] + strings.TrimPrefix(statement[c.notNull:c.end], "NOT NULL")
	case c.isSerial() && !strings.HasSuffix(element, " NULL"):
		return element + " NULL"
	}
	return element
}

// admitNulls changes the definitions of the columns whose rows need that. It lists those that had said NOT NULL.
func (m *Manifest) admitNulls(ctx context.Context, store objects.Store) error {
	for i, d := range m.Definitions {
		if d.Kind != client.RowTable {
			continue
		}
		table := readTable(d.Statement)
		isStrict := func(c columnText) bool {
			return (c.notNull != 0 || c.isSerial()) && !slices.Contains(table.key, c.name)
		}
		if !slices.ContainsFunc(table.columns, isStrict) {
			continue
		}
		nulls, err := countNulls(ctx, store, m.Parts, d.Name, len(table.columns))
		if err != nil {
			return err
		}
		for k, c := range slices.Backward(table.columns) {
			if nulls[k] == 0 || !isStrict(c) {
				continue
			}
			d.Statement = d.Statement[:c.start] + c.nullable(d.Statement) + d.Statement[c.end:]
			if c.notNull != 0 {
				m.loosened = append(m.loosened, fmt.Errorf("ALTER TABLE %s ALTER %s SET NOT NULL: %d of the backup's rows have NULL there", client.Table(d.Name), client.Quote(c.name), nulls[k]))
			}
		}
		m.Definitions[i] = d
	}
	return nil
}

// countNulls returns how many each column of a table of rows has.
func countNulls(ctx context.Context, store objects.Store, parts []Part, table string, columns int) ([]int64, error) {
	nulls := make([]int64, columns)
	count := func(record []byte) error {
		return eachRow(record, func(row, _ []byte) error {
			for k, at := 0, 2; at < len(row) && k < columns; k++ {
				length := int(int32(binary.BigEndian.Uint32(row[at:])))
				if at += 4 + max(length, 0); length < 0 {
					nulls[k]++
				}
			}
			return nil
		})
	}
	for _, part := range parts {
		if part.Table != table {
			continue
		}
		if err := part.eachRecord(ctx, store, count); err != nil {
			return nil, err
		}
	}
	return nulls, nil
}
