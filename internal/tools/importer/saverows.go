package importer

import (
	"bytes"
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// The import stops after mostRefusedRows. mostRefusals is how often in a row a statement is sent again after 53000.
const mostRefusedRows, mostRefusals = 20, 3

// rowFile is a file for a table that holds no readings. key is that of its series.
type rowFile struct {
	name, key, table, statement string
	fields                      []*field
}

// tableRow is one of its rows, in COPY's binary format.
type tableRow struct {
	file    *rowFile
	line    int64
	encoded string
	// needsNext says that it is in a cycle of references with the next, so that one statement must take both.
	needsNext bool
}

// rowSender saves rows in order, by one connection.
type rowSender struct {
	*Importer
	connection  *pgx.Conn
	fence       client.Fence
	refusedRows int
	// isReordered says that the rows do not go in the order of their files.
	isReordered bool
}

func (im *Importer) saveRowFiles(ctx context.Context) error {
	if len(im.rowFiles) == 0 {
		return nil
	}
	return im.target.With(ctx, 0, func(connection *pgx.Conn) error {
		s := rowSender{Importer: im, connection: connection}
		references, err := readSelfReferences(ctx, connection, im.rowFiles)
		if err != nil {
			return err
		} else if len(references) == 0 {
			return im.visitRows(func(rows []tableRow) error { return s.save(ctx, rows) })
		}
		var all []tableRow
		if err := im.visitRows(func(rows []tableRow) error {
			all = append(all, rows...)
			return nil
		}); err != nil {
			return err
		}
		all, s.isReordered = parentsFirst(all, references)
		return s.save(ctx, all)
	})
}

// visitRows passes on the rows of all files in parts.
func (im *Importer) visitRows(take func([]tableRow) error) error {
	for _, file := range im.rowFiles {
		if im.series[file.key] == nil {
			continue
		}
		if err := im.visit(im.series[file.key], func(records []record) error {
			rows := make([]tableRow, len(records))
			for i, r := range records {
				rows[i] = tableRow{file: file, line: r.at, encoded: r.value}
			}
			return take(rows)
		}); err != nil {
			return err
		}
	}
	return nil
}

// save tries again only after a refusal, since rows must not be saved twice. It halves rows that the table refuses until it has
// found the one at fault, and gives up if there are many.
func (s *rowSender) save(ctx context.Context, rows []tableRow) error {
	for most, refusals := rowsPerStatement, 0; len(rows) > 0; {
		count, first := leadingRows(rows, most), rows[0]
		err := s.copyRows(ctx, rows[:count])
		code := client.Code(err)
		isOfRows := pgerrcode.IsIntegrityConstraintViolation(code) || pgerrcode.IsDataException(code) || code == pgerrcode.ProgramLimitExceeded
		switch {
		case err == nil:
			s.report.Saved, rows, most = s.report.Saved+int64(count), rows[count:], min(2*most, rowsPerStatement)
			refusals = 0
		case code == sqlstate.Overloaded && refusals < mostRefusals:
			// If it was too slow for its deadline, the next has a later one.
			refusals++
		case (!isOfRows || s.refusedRows == mostRefusedRows) && s.isReordered:
			return fmt.Errorf("%s: stopped at line %d, with parents saved before their children wherever they stand: %w", first.file.name, first.line, err)
		case !isOfRows || s.refusedRows == mostRefusedRows:
			return fmt.Errorf("%s: stopped at line %d: %w", first.file.name, first.line, err)
		case count > leadingRows(rows, 1):
			most = max(min(most, count)/2, 1)
		case count > 1:
			s.report.add(int64(count), fmt.Sprintf("%s, line %d, and %d more rows that refer to each other with it: %v", first.file.name, first.line, count-1, err))
			s.refusedRows, rows = s.refusedRows+1, rows[count:]
		default:
			s.report.add(1, fmt.Sprintf("%s, line %d: %v", first.file.name, first.line, err))
			s.refusedRows, rows = s.refusedRows+1, rows[1:]
		}
	}
	return nil
}

// leadingRows returns how many rows the next statement takes. Only a cycle makes that more than most.
func leadingRows(rows []tableRow, most int) (count int) {
	for size := 0; count < len(rows) && rows[count].file.statement == rows[0].file.statement; count++ {
		isFull := count >= most || size >= bytesPerStatement || rows[count].file != rows[0].file
		if count > 0 && isFull && !rows[count-1].needsNext {
			break
		}
		size += len(rows[count].encoded)
	}
	return count
}

func (s *rowSender) copyRows(ctx context.Context, rows []tableRow) error {
	body := bytes.NewBufferString(client.CopyHeader)
	for _, r := range rows {
		body.WriteString(r.encoded)
	}
	body.WriteString(client.CopyTrailer)
	// If the import stops here, its user will send these rows again.
	return s.fence.Write(ctx, s.connection, func(setting string) error {
		_, err := s.connection.PgConn().CopyFrom(ctx, body, setting+rows[0].file.statement)
		return err
	})
}
