package importer

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/types"
)

// A table checks its references to itself with each statement, and a file has its rows in any order. So a row's parents are sent before it.

// selfReference is a foreign key from some columns of a table to others.
type selfReference struct{ from, to []string }

// readSelfReferences returns those of the files' tables.
func readSelfReferences(ctx context.Context, connection *pgx.Conn, files []*rowFile) (all []selfReference, _ error) {
	table := client.Table(files[0].table)
	names := map[int16]string{}
	var number int16
	var name string
	rows, _ := connection.Query(ctx, "SELECT attnum, attname::text FROM pg_catalog.pg_attribute WHERE attrelid = $1::text::regclass", table)
	_, err := pgx.ForEachRow(rows, []any{&number, &name}, func() error {
		names[number] = name
		return nil
	})
	if err == nil {
		var from, to []int16
		rows, _ = connection.Query(ctx, "SELECT conkey, confkey FROM pg_catalog.pg_constraint WHERE conrelid = $1::text::regclass AND confrelid = conrelid", table)
		_, err = pgx.ForEachRow(rows, []any{&from, &to}, func() error {
			var r selfReference
			for i := range from {
				r.from, r.to = append(r.from, names[from[i]]), append(r.to, names[to[i]])
			}
			all = append(all, r)
			return nil
		})
	}
	if err != nil {
		return nil, fmt.Errorf("the foreign keys of %s cannot be read: %w", files[0].table, err)
	}
	return all, nil
}

// key returns what a row has in some columns. It reports false if one is null, or is not in the row's file.
func (r *tableRow) key(columns []string) (_ string, ok bool) {
	const countBytes, lengthBytes = 2, 4
	parts, found := make([]string, len(columns)), 0
	rest := r.encoded[countBytes:]
	for _, f := range r.file.fields {
		length := int32(binary.BigEndian.Uint32([]byte(rest[:lengthBytes])))
		cell := rest[lengthBytes:][:max(length, 0)]
		rest = rest[lengthBytes+len(cell):]
		if i := slices.Index(columns, f.name); i >= 0 && length >= 0 {
			// Integers of different sizes can refer to each other.
			value, err := types.ParseBinary(f.dataType, []byte(cell))
			if err != nil {
				return "", false
			}
			parts[i], found = string(types.AppendText(nil, f.dataType, value, nil)), found+1
		}
	}
	return fmt.Sprintf("%q", parts), found == len(columns)
}

// parentsFirst returns the rows in their own order, except that each follows those that it refers to, and that a cycle stands together.
func parentsFirst(rows []tableRow, references []selfReference) (_ []tableRow, isReordered bool) {
	o := ordering{rows: rows, parents: make([][]int, len(rows)), reached: make([]int, len(rows))}
	for _, reference := range references {
		positions := map[string]int{}
		// Of two rows with one key, the table takes the first.
		for i := range slices.Backward(rows) {
			if key, ok := rows[i].key(reference.to); ok {
				positions[key] = i
			}
		}
		for i := range rows {
			key, ok := rows[i].key(reference.from)
			if parent, isInFiles := positions[key]; ok && isInFiles {
				o.parents[i], isReordered = append(o.parents[i], parent), isReordered || parent > i
			}
		}
	}
	for i := range rows {
		o.visit(i)
	}
	return o.sorted, isReordered
}

// ordering is Tarjan's search for strongly connected components, which finds each after all that it reaches.
type ordering struct {
	rows, sorted []tableRow
	parents      [][]int
	// open has the rows that have been reached and are not sorted yet. reached has each row's depth in it, counted from 1, or 0 before that, or done after.
	open, reached []int
}

const done = math.MaxInt

// visit returns the least depth that can be reached from a row.
func (o *ordering) visit(row int) (least int) {
	if o.reached[row] != 0 {
		return o.reached[row]
	}
	o.open = append(o.open, row)
	depth := len(o.open)
	o.reached[row], least = depth, depth
	for _, parent := range o.parents[row] {
		least = min(least, o.visit(parent))
	}
	if least < depth {
		return least
	}
	cycle := o.open[depth-1:]
	for i, member := range cycle {
		o.rows[member].needsNext, o.reached[member] = i < len(cycle)-1, done
		o.sorted = append(o.sorted, o.rows[member])
	}
	o.open = o.open[:depth-1]
	return done
}
