package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// excerpt is some of one table's data, which is restored under another name. The cluster judges the condition, but is given nothing to keep for that.
type excerpt struct {
	target client.Target
	// table is as the backup has it.
	table client.Definition
	as    string
	where string
	// definitions make the new table, and are among them. create is that of its owner, if it is a companion.
	definitions []client.Definition
	create      string
	// hidden is the time from which the table showed readings.
	hidden   int64
	readings *readingFilter
}

// newExcerpt takes a manifest that is narrowed to the table. It leaves only that one's parts, and fails early if it can.
func (o Options) newExcerpt(ctx context.Context, target client.Target, m *Manifest) (*excerpt, error) {
	name := o.Tables[0]
	i := slices.IndexFunc(m.Definitions, func(d client.Definition) bool { return isTable(d) && d.Name == name })
	if i < 0 || m.Definitions[i].Kind == client.FrozenTable {
		return nil, fmt.Errorf("%q is a roll-up or its frozen buckets, which --as cannot restore; restore its table into another cluster", name)
	} else if m.version < 4 {
		return nil, fmt.Errorf("--as needs a backup of release 0.4.0 or later; restore this one into another cluster")
	}
	e := &excerpt{target: target, table: m.Definitions[i], as: o.As, where: o.Where, hidden: catalog.NoCutoff}
	m.only, m.Parts = name, slices.DeleteFunc(m.Parts, func(part Part) bool { return part.Table != name })
	if err := e.rename(m.Definitions); err != nil {
		return nil, err
	}
	return e, target.Retry(ctx, 0, func(connection *pgx.Conn) error { return e.check(ctx, connection) })
}

// rename gives the excerpt the definitions of a plain table, with no options, rules, grants or roll-ups.
func (e *excerpt) rename(definitions []client.Definition) error {
	kinds := tableKinds{}
	e.definitions = nil
	for _, d := range definitions {
		if isTable(d) && d.Kind != client.FrozenTable {
			kinds[d.Name] = d.Kind
		}
	}
	head := kinds.head(e.table.Name)
	prefix := strings.TrimSuffix(e.table.Name, head)
	newHead, hasPrefix := strings.CutPrefix(e.as, prefix)
	if !hasPrefix || newHead == "" {
		return fmt.Errorf("%q is a companion, so its new name must start as that does, as in --as %srestored", e.table.Name, prefix)
	}
	for _, d := range definitions {
		switch {
		case d.Kind == client.Resume && d.Name == e.table.Name:
			var resumed struct{ Hidden int64 }
			if err := json.NewDecoder(strings.NewReader(d.Statement[strings.LastIndex(d.Statement, `'{"Hidden":`)+1:])).Decode(&resumed); err != nil {
				return err
			}
			e.hidden = resumed.Hidden
			continue
		case d.Kind == client.Sequence:
			d.Statement = strings.Replace(d.Statement, literal(client.Table(head)), literal(client.Table(newHead)), 1)
		case kinds[d.Name] == "" || !isTable(d):
			continue
		case d.Name == head:
			scanned, err := pg.Scan(d.Statement)
			if err != nil {
				return err
			}
			d.Name, d.Statement = newHead, "CREATE TABLE "+client.Quote(newHead)+d.Statement[scanned.Tokens[2].End:]
			e.create = d.Statement
		default:
			d.Name = strings.TrimSuffix(d.Name, head) + newHead
		}
		if len(d.Name) > catalog.MaxNameBytes {
			return fmt.Errorf("the name %q has over %d bytes; give --as a shorter one", d.Name, catalog.MaxNameBytes)
		}
		e.definitions = append(e.definitions, d)
	}
	return nil
}

// check fails if a name is taken, or the condition is wrong.
func (e *excerpt) check(ctx context.Context, connection *pgx.Conn) error {
	present, err := client.Definitions(ctx, connection)
	if err != nil {
		return err
	}
	for _, d := range present {
		if (isTable(d) || d.Kind == client.View || d.Kind == client.Rollup) && hasTable(e.definitions, d.Name) {
			return fmt.Errorf("the cluster has %s already; drop it, or give --as another name", client.Quote(d.Name))
		}
	}
	var terms []term
	if e.where != "" {
		if terms, err = splitCondition(e.where); err != nil {
			return err
		}
		if _, err := e.chooseRows(ctx, connection, nil); err != nil {
			return fmt.Errorf("--where: %w", err)
		}
	}
	if e.table.Kind == client.SeriesTable || e.table.Kind == client.TextTable {
		e.readings, err = newReadingFilter(ctx, connection, e, terms)
	}
	return err
}

// chooseRows returns those of some that pass the condition. They are loaded into a table that is never committed.
func (e *excerpt) chooseRows(ctx context.Context, connection *pgx.Conn, rows []byte) (chosen []byte, err error) {
	if _, err = connection.Exec(ctx, "BEGIN; "+e.create); err == nil && len(rows) > 0 {
		all := io.MultiReader(strings.NewReader(client.CopyHeader), bytes.NewReader(rows), strings.NewReader(client.CopyTrailer))
		_, err = connection.PgConn().CopyFrom(ctx, all, "COPY "+client.Table(e.as)+" FROM STDIN (FORMAT binary, VERBATIM)")
	}
	if err == nil {
		query := fmt.Sprintf("SELECT * FROM %s AS %s WHERE %s", client.Table(e.as), client.Quote(e.table.Name), parenthesized(e.where))
		err = client.CopyOut(ctx, connection, query, func(fields [][]byte) error {
			chosen = client.AppendCopyRow(chosen, fields)
			return nil
		})
	}
	if err == nil {
		_, err = connection.Exec(ctx, "ROLLBACK")
	}
	return chosen, client.PassingIf(err, sqlstate.SnapshotTooOld)
}

// take makes the manifest that of the new table.
func (e *excerpt) take(ctx context.Context, store *staging, m *Manifest) (err error) {
	// The rows may have changed their table's definition.
	if err := e.rename(m.Definitions); err != nil {
		return err
	}
	link := client.Link{Target: e.target}
	defer link.Close()
	if ctx = client.Reached(ctx); e.readings != nil {
		m.Parts, err = e.readings.filter(ctx, &link, store, m.Parts)
	} else if e.where != "" {
		m.Parts, err = e.filterRows(ctx, &link, store, m.Parts)
	}
	for i := range m.Parts {
		m.Parts[i].Table = e.as
	}
	m.Definitions, m.Extended, m.loosened, m.referring = e.definitions, true, nil, nil
	return err
}

func (e *excerpt) filterRows(ctx context.Context, link *client.Link, store *staging, parts []Part) ([]Part, error) {
	const batchBytes = 2 << 20
	part, err := store.add(Part{Table: e.as}, func(w *partWriter) error {
		out := rowWriter{partWriter: w}
		var batch, chosen []byte
		send := func() error {
			err := link.Retry(ctx, func(connection *pgx.Conn) (err error) {
				chosen, err = e.chooseRows(ctx, connection, batch)
				return err
			})
			if batch = batch[:0]; err != nil {
				return fmt.Errorf("--where: %w", err)
			}
			return eachRow(chosen, func(row, _ []byte) error { return out.addRow(row) })
		}
		for _, part := range parts {
			err := part.eachRecord(ctx, store, func(record []byte) error {
				if batch = append(batch, record...); len(batch) < batchBytes {
					return nil
				}
				return send()
			})
			if err != nil {
				return err
			}
		}
		return cmp.Or(send(), out.flush())
	})
	return []Part{part}, err
}
