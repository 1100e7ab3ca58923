package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/backup/legacy"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// schemaMaker does all that comes before a restore's data.
type schemaMaker struct {
	target    client.Target
	manifest  *Manifest
	isPartial bool
	// found has the cluster's definitions before the first try that could change them.
	found []client.Definition
	// omitted is the result of replaceSchema, and maxFuture that of swapMaxFuture.
	omitted   []error
	maxFuture string
	closed    closedTables
	// counters has the cluster's sequences as of found.
	counters map[string]counter
	// canOwe says that the cluster can remember the rules that a table is yet to get.
	canOwe     bool
	ruleTables map[string]string
}

// try starts again from whatever an earlier one has left.
func (s *schemaMaker) try(ctx context.Context, connection *pgx.Conn) error {
	existing, err := client.Definitions(ctx, connection)
	if err != nil {
		return err
	} else if s.found == nil {
		if s.counters, err = readCounters(ctx, connection); err != nil {
			return err
		}
		cluster, err := client.ClusterVersion(ctx, connection)
		if err != nil {
			return err
		}
		s.found, s.canOwe = existing, cluster >= version.V8
		if cluster >= version.V8 {
			s.manifest.keepStatuses()
		}
		return s.make(ctx, connection)
	}
	if err = s.dropOwnViews(ctx, connection, existing); err == nil {
		err = s.make(ctx, connection)
	}
	// A dead node's locks last for some seconds, and its commit may end meanwhile.
	return client.PassingIf(err, pgerrcode.SerializationFailure, pgerrcode.DuplicateTable, pgerrcode.UndefinedTable)
}

func (s *schemaMaker) dropOwnViews(ctx context.Context, connection *pgx.Conn, existing []client.Definition) error {
	for _, d := range slices.Backward(existing) {
		same := func(other client.Definition) bool {
			return other.Name == d.Name && (other.Kind == client.View || other.Kind == client.Rollup)
		}
		if same(d) && slices.ContainsFunc(s.manifest.Definitions, same) && !slices.ContainsFunc(s.found, same) {
			if _, err := connection.Exec(ctx, "DROP "+viewNoun(d)+" IF EXISTS "+client.Table(d.Name)+" CASCADE"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *schemaMaker) make(ctx context.Context, connection *pgx.Conn) (err error) {
	if err := keepOldFunctions(ctx, connection, s.manifest); err != nil {
		return err
	}
	if s.isPartial {
		if err := s.keepRetentions(ctx, connection); err != nil {
			return err
		}
	}
	if s.omitted, err = s.replaceSchema(ctx, connection); err != nil {
		return err
	}
	if err := s.closeTables(ctx, connection, s.manifest.Definitions); err != nil {
		return err
	}
	// A table that is truncated after the restore has stopped must still read its writes rightly. Any that are refused are listed at the end.
	if _, err := restoreSettings(ctx, connection, slices.DeleteFunc(slices.Clone(s.manifest.Definitions), s.mustWait)); err != nil {
		return err
	}
	// History that was in a bucket may not fit on the disks.
	archiving := slices.DeleteFunc(slices.Clone(s.manifest.Definitions), func(d client.Definition) bool {
		return d.Name != "shoal.archive" && !isArchiveAfter(d)
	})
	if err := define(ctx, connection, archiving, client.Setting); err != nil || s.isPartial {
		return err
	}
	// The backup's readings were accepted under whatever limit held at the time.
	old, err := swapMaxFuture(ctx, connection, longestMaxFuture)
	s.maxFuture = cmp.Or(s.maxFuture, old)
	return err
}

// replaceSchema gives an empty cluster the backup's tables and views in place of its own, or only of those with the same names. It returns
// the views and defaults that the cluster refused or that may have changed, which keep no data from being loaded.
func (s *schemaMaker) replaceSchema(ctx context.Context, connection *pgx.Conn) (omitted []error, err error) {
	existing, err := client.Definitions(ctx, connection)
	if err != nil {
		return nil, err
	}
	if s.isPartial {
		return nil, s.replaceTables(ctx, connection, existing)
	}
	if err := dropAll(ctx, connection, existing, nil, false, "", func() error { return nil }); err != nil {
		return nil, err
	}
	for _, d := range inCreationOrder(s.manifest.Definitions) {
		var refused []error
		if d.Kind == client.View {
			refused, err = createView(ctx, connection, d, s.manifest)
		} else {
			d.Statement = s.statement(d, s.manifest.Definitions)
			refused, err = createTable(ctx, connection, d)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
		omitted = append(omitted, refused...)
	}
	return omitted, nil
}

// statement returns what makes a definition. Its sequences get the names that some definitions have for them, or else free ones.
func (s *schemaMaker) statement(d client.Definition, sequences []client.Definition) string {
	return withSequenceNames(d, sequences) + s.closing(d) + s.owing(d)
}

// dropAll drops the tables among some definitions, but for those that are kept, unless there is a view or any data. It calls then in the same transaction.
func dropAll(ctx context.Context, connection *pgx.Conn, existing, kept []client.Definition, haveViews bool, cascade string, then func() error) error {
	var tables, quoted, drops []string
	for _, definition := range slices.Backward(existing) {
		switch definition.Kind {
		case client.Setting, client.Retention, client.Sequence, client.Resume, client.Rule:
			continue
		case client.View, client.Rollup:
			return fmt.Errorf("the cluster has the view %s; restore into a new cluster", client.Quote(definition.Name))
		case client.SeriesTable, client.RowTable:
			if !slices.Contains(kept, definition) {
				drops = append(drops, "DROP TABLE "+client.Table(definition.Name)+cascade)
			}
		}
		// Frozen buckets take no lock, and come only from their table.
		if tables = append(tables, definition.Name); definition.Kind != client.FrozenTable {
			quoted = append(quoted, client.Table(definition.Name))
		}
	}
	if len(tables) == 0 {
		return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error { return then() })
	}
	if err := checkNothingHidden(ctx, connection, existing, tables, haveViews); err != nil {
		return err
	}
	return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
		// The first look spares a cluster in use its locks, and nothing is written after the second.
		for _, step := range []string{"LOCK TABLE " + strings.Join(quoted, ", "), strings.Join(drops, "; ")} {
			if err := checkEmpty(ctx, connection, existing, tables, haveViews); err != nil {
				return err
			}
			if _, err := connection.Exec(ctx, step); err != nil {
				return err
			}
		}
		return then()
	})
}

func checkEmpty(ctx context.Context, connection *pgx.Conn, existing []client.Definition, tables []string, haveViews bool) error {
	for _, name := range tables {
		var holdsData bool
		if err := connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+client.Table(name)+")").Scan(&holdsData); err != nil {
			return err
		}
		if holdsData && haveViews {
			return fmt.Errorf("the cluster's table %s holds data; restore into a new cluster, or copy what you need from that table, run %s, and restore again, which keeps its views on the restored data",
				client.Quote(name), emptying(existing, name))
		} else if holdsData {
			return fmt.Errorf("the cluster's table %s holds data; restore into a new cluster, or rename that table and use --table", client.Quote(name))
		}
	}
	return nil
}

// emptying returns the statement that empties a table. A roll-up's frozen buckets go only with their readings.
func emptying(definitions []client.Definition, table string) string {
	family := familiesOf([]string{table}, definitions)
	var statements []string
	var isFrozen bool
	for _, d := range definitions {
		isFrozen = isFrozen || d.Name == table && d.Kind == client.FrozenTable
		if (d.Kind == client.SeriesTable || d.Kind == client.TextTable) && slices.Contains(family, d.Name) {
			statements = append(statements, "TRUNCATE "+client.Table(d.Name)+" CASCADE")
		}
	}
	if !isFrozen {
		return "TRUNCATE " + client.Table(table)
	}
	return strings.Join(statements, "; ")
}

// checkNothingHidden fails if a table shows nothing, and yet has readings that a longer retention would bring back.
func checkNothingHidden(ctx context.Context, connection *pgx.Conn, existing []client.Definition, tables []string, haveViews bool) error {
	rows, _ := connection.Query(ctx, "SELECT table_name FROM shoal.retention WHERE undo_until IS NOT NULL AND table_name = ANY($1)", tables)
	undoable, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, name := range undoable {
		table := client.Table(name)
		results, err := connection.PgConn().Exec(ctx, "BEGIN; ALTER TABLE "+table+" RESET (retention); SELECT 1 FROM "+table+" LIMIT 1; ROLLBACK").ReadAll()
		if err != nil {
			return err
		} else if len(results[2].Rows) > 0 {
			return cmp.Or(checkEmpty(ctx, connection, existing, tables, haveViews),
				fmt.Errorf("the cluster's table %s holds data that its retention hides; a longer retention brings that back, and shoal.free_expired gives it up", client.Quote(name)))
		}
	}
	return nil
}

func createView(ctx context.Context, connection *pgx.Conn, view client.Definition, manifest *Manifest) (refused []error, err error) {
	var doubts []error
	if manifest.Format == 0 {
		var made bool
		if made, doubts, err = legacy.NarrowView(ctx, connection, view, manifest.Definitions); made || err != nil {
			return nil, err
		}
	}
	if _, err = connection.Exec(ctx, view.Statement); !client.IsRefusal(err) {
		return doubts, err
	}
	return []error{fmt.Errorf("the view %s: %w\n    %s", view.Name, err, view.Statement)}, nil
}

// createTable leaves out those of the table's defaults that the cluster refuses.
func createTable(ctx context.Context, connection *pgx.Conn, table client.Definition) (refused []error, err error) {
	if _, err := connection.Exec(ctx, table.Statement); !client.IsRefusal(err) {
		return nil, err
	}
	pieces, err := cutDefaults(table.Statement)
	if err != nil {
		return nil, err
	}
	kept := slices.Clone(pieces)
	for i := 1; i < len(kept); i += 2 {
		kept[i] = ""
	}
	for i := 1; i < len(kept); i += 2 {
		kept[i] = pieces[i]
		tried, err := client.Rehearse(ctx, connection, strings.Join(kept, ""))
		if err != nil {
			return nil, err
		}
		if tried != nil {
			kept[i], refused = "", append(refused, fmt.Errorf("a default of the table %s: %w\n    %s", table.Name, tried, pieces[i]))
		}
	}
	_, err = connection.Exec(ctx, strings.Join(kept, ""))
	return refused, err
}

// withSequenceNames returns a table's statement with the names of its sequences, which would otherwise
// depend on which names are free.
func withSequenceNames(table client.Definition, definitions []client.Definition) string {
	var options []string
	for _, d := range definitions {
		if d.Kind != client.Sequence || table.Kind != client.RowTable && table.Kind != client.SeriesTable {
			continue
		}
		if _, column := d.SequenceOwner(); belongsTo(d, table.Name) {
			options = append(options, fmt.Sprintf("%s.%s = %s", catalog.SequenceNameOption, client.Quote(column), literal(d.Name)))
		}
	}
	if options == nil {
		return table.Statement
	}
	const ofRows = "append_only = false"
	statement, hasOption := strings.CutSuffix(table.Statement, " WITH ("+ofRows+")")
	if hasOption {
		options = append(options, ofRows)
	}
	return statement + " WITH (" + strings.Join(options, ", ") + ")"
}

// cutDefaults cuts a CREATE TABLE into pieces, of which every second is a DEFAULT (...).
func cutDefaults(statement string) (pieces []string, _ error) {
	scanned, err := pg.Scan(statement)
	if err != nil {
		return nil, err
	}
	var depth, cut int32
	for i, token := range scanned.Tokens {
		switch token.Token {
		case pg.Token_ASCII_40:
			depth++
			if depth == 2 && scanned.Tokens[i-1].Token == pg.Token_DEFAULT {
				start := scanned.Tokens[i-1].Start
				pieces, cut = append(pieces, statement[cut:start]), start
			}
		case pg.Token_ASCII_41:
			depth--
			if depth == 1 && len(pieces)%2 == 1 {
				pieces, cut = append(pieces, statement[cut:token.End]), token.End
			}
		default:
		}
	}
	return append(pieces, statement[cut:]), nil
}

// define runs the definitions of one kind.
func define(ctx context.Context, connection *pgx.Conn, definitions []client.Definition, kind string) error {
	for _, definition := range definitions {
		if definition.Kind != kind {
			continue
		}
		if _, err := connection.Exec(ctx, definition.Statement); err != nil {
			return fmt.Errorf("%s: %w", definition.Name, err)
		}
	}
	return nil
}

// inCreationOrder returns the definitions that come before the data. No companion for text may take
// a name that the backup uses. So tables of readings follow all tables with longer names, and
// a placeholder keeps the name of a view, which may need those tables, until they exist.
func inCreationOrder(definitions []client.Definition) []client.Definition {
	byKind := map[string][]client.Definition{}
	var placeholders, drops []client.Definition
	for _, d := range definitions {
		byKind[d.Kind] = append(byKind[d.Kind], d)
		if (d.Kind == client.View || d.Kind == client.Rollup) && strings.Contains(d.Name, catalog.TextPrefix) {
			d.Statement = "CREATE VIEW " + client.Quote(d.Name) + " AS SELECT 1"
			placeholders = append(placeholders, d)
			d.Statement = "DROP VIEW " + client.Quote(d.Name)
			drops = append(drops, d)
		}
	}
	slices.SortStableFunc(byKind[client.SeriesTable], func(a, b client.Definition) int { return len(b.Name) - len(a.Name) })
	return slices.Concat(byKind[client.RowTable], placeholders, byKind[client.SeriesTable], drops, byKind[client.Rollup], byKind[client.View])
}

// hasKey reports whether one of a backup's tables of rows has a primary key.
func hasKey(manifest *Manifest, table string) bool {
	i := slices.IndexFunc(manifest.Definitions, func(d client.Definition) bool { return d.Kind == client.RowTable && d.Name == table })
	if i < 0 {
		return true // It holds rejected readings.
	}
	scanned, _ := pg.Scan(manifest.Definitions[i].Statement)
	return slices.ContainsFunc(scanned.GetTokens(), func(token *pg.ScanToken) bool { return token.Token == pg.Token_PRIMARY })
}
