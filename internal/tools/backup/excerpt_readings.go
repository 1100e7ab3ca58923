package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// readingFilter judges each term of a condition as seldom as it can. Bounds on the time give a window, and terms about the names
// choose sensors. Neither needs a segment to be read. Only the other terms are judged for each reading.
type readingFilter struct {
	*excerpt
	columns             []string
	isText              bool
	window              scan.Window
	bySensor, byReading []term
}

func newReadingFilter(ctx context.Context, connection *pgx.Conn, e *excerpt, terms []term) (*readingFilter, error) {
	f := &readingFilter{excerpt: e, isText: e.table.Kind == client.TextTable, window: scan.Window{From: e.hidden, To: math.MaxInt64}}
	parsed, err := pg.Parse(e.create)
	if err != nil {
		return nil, err
	}
	for _, element := range parsed.Stmts[0].Stmt.GetCreateStmt().GetTableElts()[:catalog.ValueColumn+1] {
		f.columns = append(f.columns, element.GetColumnDef().GetColname())
	}
	for _, t := range terms {
		switch bounds := t.boundsOn(f.columns[catalog.TimeColumn]); {
		case bounds != nil:
			for _, b := range bounds {
				if err := f.narrow(ctx, connection, b); err != nil {
					return nil, fmt.Errorf("--where: %w", err)
				}
			}
		case t.reads(f.columns[catalog.TimeColumn]) || t.reads(f.columns[catalog.ValueColumn]):
			f.byReading = append(f.byReading, t)
		default:
			f.bySensor = append(f.bySensor, t)
		}
	}
	return f, nil
}

// narrow leaves of the window what is within a bound.
func (f *readingFilter) narrow(ctx context.Context, connection *pgx.Conn, b bound) error {
	var value pgtype.Timestamptz
	if err := connection.QueryRow(ctx, "SELECT "+parenthesized(b.value)+"::timestamptz").Scan(&value); err != nil {
		return err
	}
	at := value.Time.UnixMicro()
	if value.InfinityModifier != pgtype.Finite {
		at = int64(value.InfinityModifier) * (math.MaxInt64 - 2)
	}
	within := map[string]scan.Window{
		"<": {From: math.MinInt64, To: at - 1}, "<=": {From: math.MinInt64, To: at}, "=": {From: at, To: at},
		">=": {From: at, To: math.MaxInt64}, ">": {From: at + 1, To: math.MaxInt64},
	}[b.operator]
	if !value.Valid {
		within = scan.Window{From: 1, To: 0}
	}
	f.window = scan.Window{From: max(f.window.From, within.From), To: min(f.window.To, within.To)}
	return nil
}

func (f *readingFilter) filter(ctx context.Context, link *client.Link, store *staging, parts []Part) ([]Part, error) {
	// The readings that are judged singly are held, compressed, for one page at a time.
	const pageReadings = 8 << 20
	files := storedSegments(ctx, store)
	return store.addPages(f.as, f.isText, func(add func(*export.Page) error) error {
		return eachWholePage(ctx, store, parts, func(page *export.Page) error {
			// Nothing was ever deleted from the new table.
			page.Barred = nil
			if err := f.chooseSensors(ctx, link, page); err != nil {
				return err
			}
			if err := page.Narrow(files, f.window); err != nil {
				return err
			} else if f.byReading == nil {
				return add(page)
			}
			page.Tidy()
			for rest := page.Sensors; len(rest) > 0; rest = rest[len(page.Sensors):] {
				page.Sensors = nil
				for count := int64(0); len(page.Sensors) < len(rest) && count < pageReadings; page.Sensors = rest[:len(page.Sensors)+1] {
					count += rest[len(page.Sensors)].Outline.Count
				}
				chosen, err := f.chooseReadings(ctx, link, files, page)
				if err == nil {
					err = add(chosen)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (f *readingFilter) chooseSensors(ctx context.Context, link *client.Link, page *export.Page) error {
	if f.bySensor == nil {
		return nil
	}
	var all candidates
	for i := range page.Sensors {
		all.add(&page.Sensors[i], 0, 0)
	}
	passed, err := f.judge(ctx, link, f.bySensor, &all)
	for i, position := range passed {
		page.Sensors[i] = page.Sensors[position]
	}
	page.Sensors = page.Sensors[:len(passed)]
	return err
}

// chooseReadings returns a page that has only those that pass, and no segments.
func (f *readingFilter) chooseReadings(ctx context.Context, link *client.Link, files segment.Files, page *export.Page) (*export.Page, error) {
	const batchReadings, batchBytes = 100_000, 16 << 20
	kept := map[*export.Sensor]*export.Sensor{}
	var batch candidates
	var encoder block.Encoder
	var times []int64
	var values []float64
	send := func() error {
		passed, err := f.judge(ctx, link, f.byReading, &batch)
		for i, position := range passed {
			from := batch.sensors[position]
			if times, values = append(times, batch.times[position]), append(values, batch.values[position]); i+1 < len(passed) && batch.sensors[passed[i+1]] == from {
				continue
			}
			if kept[from] == nil {
				kept[from] = new(export.NewSensor(from.Device, from.Name))
				kept[from].Texts = from.Texts
			}
			kept[from].Add(&encoder, times, values)
			times, values = times[:0], values[:0]
		}
		batch = candidates{sensors: batch.sensors[:0], times: batch.times[:0], values: batch.values[:0]}
		return err
	}
	err := page.Each(files, func(s *export.Sensor, times []int64, values []float64) error {
		for i := range times {
			if batch.add(s, times[i], values[i]); len(batch.times) < batchReadings && batch.bytes < batchBytes {
				continue
			}
			if err := send(); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = send()
	}
	chosen := &export.Page{From: page.From}
	for _, s := range kept {
		chosen.Sensors = append(chosen.Sensors, *s)
	}
	return chosen, err
}

// candidates are readings that are to be judged.
type candidates struct {
	sensors []*export.Sensor
	times   []int64
	values  []float64
	// bytes counts those of their names and texts.
	bytes int
}

func (c *candidates) add(s *export.Sensor, time int64, value float64) {
	text, _ := s.Text(value)
	c.sensors, c.times, c.values, c.bytes = append(c.sensors, s), append(c.times, time), append(c.values, value), c.bytes+len(s.Device)+len(s.Name)+len(text)
}

// column returns the values of one, and their type.
func (c *candidates) column(position int, isText bool) (_ any, typeName string) {
	switch {
	case position == catalog.TimeColumn:
		times := make([]time.Time, len(c.times))
		for i, at := range c.times {
			times[i] = time.UnixMicro(at)
		}
		return pgtype.FlatArray[time.Time](times), "timestamptz"
	case position == catalog.ValueColumn && !isText:
		return c.values, "float8"
	}
	texts := make([]string, len(c.sensors))
	for i, s := range c.sensors {
		if position == catalog.ValueColumn {
			texts[i], _ = s.Text(c.values[i])
		} else {
			plant, line, device := s.Device.Names()
			texts[i] = [...]string{plant, line, device, s.Name}[position]
		}
	}
	return texts, "text"
}

// judge returns the positions of those that pass some terms, in order. It sends only the columns that those may read.
func (f *readingFilter) judge(ctx context.Context, link *client.Link, terms []term, c *candidates) (passed []int32, _ error) {
	if len(c.sensors) == 0 {
		return nil, nil
	}
	var arrays, names, conditions []string
	var args []any
	for position, name := range f.columns {
		if slices.ContainsFunc(terms, func(t term) bool { return t.reads(name) }) || position == catalog.ValueColumn && args == nil {
			values, typeName := c.column(position, f.isText)
			args, names, arrays = append(args, values), append(names, client.Quote(name)), append(arrays, fmt.Sprintf("$%d::%s[]", len(args)+1, typeName))
		}
	}
	for _, t := range terms {
		conditions = append(conditions, parenthesized(t.text))
	}
	query := fmt.Sprintf(`SELECT array_agg("(position)"::int4 - 1) FROM unnest(%s) WITH ORDINALITY AS %s (%s, "(position)") WHERE %s`,
		strings.Join(arrays, ", "), client.Quote(f.table.Name), strings.Join(names, ", "), strings.Join(conditions, " AND "))
	err := link.Retry(ctx, func(connection *pgx.Conn) error {
		return client.PassingIf(connection.QueryRow(ctx, query, args...).Scan(&passed), sqlstate.SnapshotTooOld)
	})
	if err != nil {
		return nil, fmt.Errorf("--where: %w", err)
	}
	slices.Sort(passed)
	return passed, nil
}
