package limits

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// kind is some work whose cost grows with a table. Those of a list run in order.
type kind struct {
	// covers names the statements, clauses of ALTER TABLE and jobs that it stands for, as the code does.
	covers string
	// Either sql or run is set.
	sql string
	run func(*rig) error
	// passes means that the work must succeed at any size, if the disk has room.
	passes bool
}

// ofRows works on the table t, all of whose rows refer to the one of parent.
var ofRows = []kind{
	{covers: "AT_SetRelOptions expirer.Advance free", sql: "ALTER TABLE t SET (changes = '1 s')", passes: true},
	{covers: "CopyStmt", sql: "COPY t TO STDOUT", passes: true},
	{sql: "COPY t TO STDOUT (FORMAT parquet)"},
	{sql: "COPY (SELECT * FROM shoal.changes('t')) TO STDOUT", passes: true},
	{sql: "UPDATE t SET n = n + 1 WHERE id < 100", passes: true},
	{covers: "AT_ResetRelOptions", sql: "ALTER TABLE t RESET (changes)", passes: true},
	{run: func(r *rig) error { return r.pipe("COPY t TO STDOUT", "COPY twin FROM STDIN") }},
	{covers: "SelectStmt", sql: "COPY (SELECT * FROM t ORDER BY body) TO STDOUT"},
	{sql: "SELECT max(a.body || b.body) FROM t a JOIN t b ON a.id = b.n"},
	{covers: "ExplainStmt", sql: "EXPLAIN ANALYZE SELECT * FROM t", passes: true},
	{covers: "DeclareCursorStmt FetchStmt holds.Job", sql: "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t; COMMIT; MOVE ALL c; CLOSE c"},
	{covers: "TransactionStmt", sql: "BEGIN; COPY (SELECT * FROM t FOR UPDATE) TO STDOUT; ROLLBACK"},
	{covers: "UpdateStmt", sql: "UPDATE t SET n = n + 1"},
	{covers: "InsertStmt", sql: "INSERT INTO twin SELECT * FROM t"},
	{sql: "INSERT INTO t SELECT plant, line, device, id FROM t ON CONFLICT (plant, line, device, id) DO UPDATE SET n = 0"},
	{sql: "UPDATE parent SET id = id + 1"},
	{sql: "BEGIN; DELETE FROM parent; ROLLBACK"},
	{covers: "DeleteStmt", sql: "BEGIN; DELETE FROM t; ROLLBACK"},
	{covers: "CreateTableAsStmt", sql: "CREATE TABLE copied AS SELECT * FROM t"},
	{covers: "RefreshMatViewStmt s.Run", sql: "CREATE MATERIALIZED VIEW v WITH (refresh = '1 hour') AS SELECT * FROM t"},
	{sql: "REFRESH MATERIALIZED VIEW v"},
	{sql: "DROP MATERIALIZED VIEW IF EXISTS v", passes: true},
	{covers: "AlterTableStmt AT_AddConstraint", sql: "ALTER TABLE t ADD CHECK (id >= 0), ADD FOREIGN KEY (p) REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE", passes: true},
	{covers: "AT_SetNotNull AT_AddColumn", sql: "ALTER TABLE t ALTER body SET NOT NULL, ADD IF NOT EXISTS added int DEFAULT 1 NOT NULL", passes: true},
	{covers: "AT_AlterColumnType", sql: "ALTER TABLE t ALTER n TYPE float8"},
	{covers: "AT_DropConstraint", sql: "BEGIN; ALTER TABLE t DROP CONSTRAINT t_pkey; ROLLBACK"},
	{sql: "BEGIN; CREATE INDEX ON t (body); ROLLBACK"},
	{covers: "IndexStmt", sql: "CREATE INDEX IF NOT EXISTS by_id ON t (id)"},
	{covers: "ReindexStmt", sql: "BEGIN; REINDEX TABLE t; ROLLBACK"},
	{sql: "DROP INDEX IF EXISTS by_id", passes: true},
	{run: func(r *rig) error { return r.backUpAndRestore("t") }},
	{covers: "dropped.Job", sql: "DROP TABLE IF EXISTS restored, twin, copied", passes: true},
	{run: (*rig).splitAndMerge, passes: true},
	{covers: "AT_DropColumn n.eraseColumns", sql: "ALTER TABLE t DROP IF EXISTS n", passes: true},
	{run: (*rig).addNode, passes: true},
	{covers: "TruncateStmt", sql: "BEGIN; TRUNCATE t; INSERT INTO equipment VALUES ('p', 'l', 'd'); COMMIT"},
}

// ofReadings works on the readings or the text readings, for which @ stands.
var ofReadings = []kind{
	{sql: "COPY @ TO STDOUT", passes: true},
	{sql: "COPY @ TO STDOUT (FORMAT parquet)"},
	{sql: "SELECT count(DISTINCT value) FROM @"},
	{sql: "COPY (SELECT last(value, ts) FROM @ GROUP BY device, time_bucket('1 s', ts)) TO STDOUT"},
	{sql: "BEGIN; INSERT INTO @ SELECT plant, 'other', device, sensor, ts, value FROM @; ROLLBACK"},
	{run: func(r *rig) error { return r.pipe("COPY @ TO STDOUT", "COPY @ FROM STDIN") }},
	{sql: "INSERT INTO @ SELECT plant, line, device, sensor, ts - interval '0.5 s', value FROM @ WHERE device = 'd0' ON CONFLICT DO NOTHING"},
	{sql: "ALTER TABLE readings SET (late_readings = 'store')", passes: true},
	{sql: "SELECT shoal.backfill('rejected_@', 'true')"},
	{sql: "INSERT INTO @ SELECT plant, line, 'd1', sensor, ts, value FROM @ WHERE device = 'd4' ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"},
	{run: func(r *rig) error { return r.backUpAndRestore("readings") }},
	{sql: "DROP TABLE IF EXISTS restored", passes: true},
	{covers: "deleted.Job", sql: "DELETE FROM @ WHERE device = 'd2' AND value <> '0'"},
	{run: (*rig).addNode, passes: true},
	{sql: "CREATE MATERIALIZED VIEW IF NOT EXISTS m WITH (timescaledb.continuous) AS SELECT plant, line, device, sensor, time_bucket('1 day', ts), count(*) FROM @ GROUP BY 1, 2, 3, 4, 5", passes: true},
	{covers: "n.expirer.Job", sql: "ALTER TABLE readings SET (retention = '1 day')", passes: true},
	{sql: "SELECT shoal.free_expired('readings')", passes: true},
	// Mending stores what freezing does, by the same steps.
	{covers: "freezing.Freeze freezing.Mend", sql: "SELECT 1 / count(*) FROM shoal.rollups WHERE frozen_before > '2000-01-01'", passes: true},
}

// ofNoTable lists the kinds that read and write no table's rows, or only those of the kinds above.
const ofNoTable = `AlterRoleSetStmt AlterRoleStmt AlterSeqStmt AlterSystemStmt CallStmt ClosePortalStmt CommentStmt ConstraintsSetStmt CreateRoleStmt
	CreateSchemaStmt CreateStmt DeallocateStmt DiscardStmt DropRoleStmt DropStmt ExecuteStmt GrantRoleStmt GrantStmt LockStmt PrepareStmt RenameStmt
	UnlistenStmt VariableSetStmt VariableShowStmt ViewStmt
	AT_ColumnDefault AT_DropIdentity AT_DropNotNull
	n.tempoJob n.dealRoles n.newReaper segments.FollowArchiveSetting sweep.Abandoned sweep.Strays sweep.Verdicts`

func TestEachKindOfStatementAndJobIsListed(t *testing.T) {
	listed := strings.Fields(ofNoTable)
	for _, k := range slices.Concat(ofRows, ofReadings) {
		listed = append(listed, strings.Fields(k.covers)...)
	}
	found := map[string]bool{}
	for files, pattern := range map[string]string{
		"../../sql/statement.go": `pg\.Node_(\w+Stmt)`,
		"../../sql/bind/*.go":    `pg\.Node_((?:Select|Insert|Update|Delete)Stmt)`,
		"../../sql/define/*.go":  `pg\.Node_(\w+Stmt)|AlterTableType_(AT_\w+)`,
		"../../server/node/*.go": `jobs\.Register\((?:upkeep\.Job\{Round: (?:upkeep\.OverReplicas\(n\.host, )?)?([\w.]+)`,
	} {
		paths, err := filepath.Glob(files)
		check(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			check(t, err)
			for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(source), -1) {
				found[strings.Join(match[1:], "")] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if !slices.Contains(listed, name) {
			t.Errorf("%s needs a kind that covers it, or a place in ofNoTable", name)
		}
	}
	for _, name := range listed {
		if !found[name] {
			t.Errorf("the code has no %s", name)
		}
	}
}
