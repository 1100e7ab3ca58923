package backup_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestAnExcerptHasExactlyTheRowsThatPassItsCondition(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, sealAtOnce)
	c, target := source.Connect(0), client.Target{source.SQLURL(0)}
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n % 50", 1, 600), "DELETE FROM readings WHERE device = 'd2' AND value BETWEEN 10 AND 20",
		fmt.Sprintf(addReadings, "text_readings", "'lot ' || n % 100", 1, 300), fmt.Sprintf(addReadings, "readings", "-1", 1, 3),
		`CREATE TABLE "Odd ""t" (n int8 GENERATED ALWAYS AS IDENTITY UNIQUE, tags text[], doc jsonb)`, `INSERT INTO "Odd ""t" (tags) VALUES ('{a}'), ('{a,b}'), (NULL)`,
		"INSERT INTO equipment (plant, line, device) VALUES ('a', 'l', 'd1')")
	source.Await(0, "true", "SELECT (count(*) > 0)::text FROM shoal.segments WHERE table_name = 'readings'")
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n % 50", 601, 700))
	dir := backUp(t, source)
	count := 0
	for table, conditions := range map[string][]string{
		"readings": {
			"", "plant = 'a' AND ts >= '1970-01-02' AND ts < '1970-01-03'", "ts BETWEEN '1970-01-02' AND date '1970-01-05' + 1 AND sensor <> 's' AND value > 15 -- note",
			"'1970-01-03' < readings.ts and (ts <= '1970-01-04')", "ts = '1970-01-02'", "ts > NULL", "ts < 'infinity' AND false", "plant = 'b' OR ts < '1970-01-02' AND value = 1",
			"(plant, line, device) IN (SELECT plant, line, device FROM equipment) AND ts::date = '1970-01-04'", "NOT ts > '1970-01-02' AND CASE WHEN device = 'd1' AND value > 3 THEN true END",
			"ts NOT BETWEEN '1970-01-02' AND '1970-01-05' AND ts BETWEEN SYMMETRIC '1970-01-06' AND '1970-01-01 12:00'",
		},
		"text_readings":     {"value LIKE 'lot 9%' AND plant = 'a'", "ts > '1970-01-02'"},
		"rejected_readings": {"ts < '1970-01-01 00:25'"},
		`Odd "t`:            {"", "'b' = ANY (tags) OR tags IS NULL"},
	} {
		for _, where := range conditions {
			count++
			as := fmt.Sprint(strings.TrimSuffix(table, "readings"), "Copy", count)
			if _, err := backup.Restore(t.Context(), target, dir, backup.Options{Tables: []string{table}, As: as, Where: where}); err != nil {
				t.Fatal(where, err)
			}
			if where == "" {
				where = "true"
			}
			if got, want := sortedAnswer(t, c, "TABLE "+client.Table(as)), sortedAnswer(t, c, "SELECT * FROM "+client.Table(table)+" WHERE "+where); got != want {
				t.Errorf("%s gives\n%.1000s\nand not\n%.1000s", where, got, want)
			}
			if table == `Odd "t` && !strings.HasSuffix(answer(t, c, "INSERT INTO "+client.Table(as)+" DEFAULT VALUES RETURNING n"), `"4" `) {
				t.Error("the sequence has started again")
			}
		}
	}

	before := answer(t, c, "TABLE shoal.definitions")
	for cause, options := range map[string]backup.Options{
		"has \"equipment\" already": {Tables: []string{"readings"}, As: "equipment"},
		"needs both":                {Tables: []string{"readings"}, Where: "true"},
		"needs one --table":         {Tables: []string{"readings", "equipment"}, As: "x"},
		"--as text_restored":        {Tables: []string{"text_readings"}, As: "x"},
		"a shorter one":             {Tables: []string{"readings"}, As: strings.Repeat("x", 60)},
		"nosuch":                    {Tables: []string{"readings"}, As: "x", Where: "nosuch = 1"},
		"boolean":                   {Tables: []string{"equipment"}, As: "x", Where: "model"},
		"division by zero":          {Tables: []string{"readings"}, As: "x", Where: "1 / value > 0"},
		"one SQL condition":         {Tables: []string{"equipment"}, As: "x", Where: "true) OR (true"},
		"syntax error":              {Tables: []string{"equipment"}, As: "x", Where: "true; DROP TABLE equipment"},
	} {
		if _, err := backup.Restore(t.Context(), target, dir, options); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if answer(t, c, "TABLE shoal.definitions") != before {
		t.Error("a refused restore has changed the definitions")
	}
}

func TestAMistakenDeleteIsUndoneFromAnExcerptOfTheMomentBefore(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, sealAtOnce)
	c := source.Connect(0)
	const orders = "INSERT INTO work_orders (plant, line, device, id) SELECT plant, 'l', 'd', n FROM unnest(ARRAY['a', 'b']) plant, generate_series(%d, %d) n"
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", 1, 200), fmt.Sprintf(orders, 1, 10))
	f := follow(t, source, t.TempDir(), 1)
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", 201, 400), fmt.Sprintf(orders, 11, 20))
	queries := []string{"TABLE readings", "TABLE work_orders"}
	want, at := answers(t, c, queries), f.mark()
	mistakes := map[string]string{"readings": "ts >= '1970-01-02' AND ts < '1970-01-03'", "work_orders": "plant = 'a'"}
	for table, where := range mistakes {
		mustRun(t, c, "DELETE FROM "+table+" WHERE "+where)
	}
	f.mark()
	for table, where := range mistakes {
		if _, err := backup.Restore(t.Context(), f.target, f.dir, backup.Options{At: at, Tables: []string{table}, As: "undo_" + table, Where: where}); err != nil {
			t.Fatal(err)
		}
	}
	mustRun(t, c, "INSERT INTO work_orders TABLE undo_work_orders ON CONFLICT DO NOTHING", "ALTER TABLE readings SET (late_readings = 'store')",
		"INSERT INTO readings TABLE undo_readings ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value")
	expectAnswers(t, c, queries, want)
	_, restored := restoreAt(t, f.dir, f.mark())
	queries = append(queries, "TABLE undo_readings", "TABLE undo_work_orders")
	expectAnswers(t, restored, queries, answers(t, c, queries))
}

func TestTheManualsStepsPutBackOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/operate/undo.md")
	if err != nil {
		t.Fatal(err)
	}
	_, steps, _ := strings.Cut(string(page), "```sql\n")
	steps, _, _ = strings.Cut(steps, "```")
	source := nodetest.Start(t, 1)
	c := source.Connect(0)
	mustRun(t, c, "INSERT INTO readings SELECT 'p', 'l', unnest(ARRAY['deleted', 'corrected']), 's', '2026-02-27 10:00Z', 1")
	dir := backUp(t, source)
	mustRun(t, c, "DELETE FROM readings WHERE device = 'deleted'", "ALTER TABLE readings SET (late_readings = 'store')",
		"INSERT INTO readings VALUES ('p', 'l', 'corrected', 's', '2026-02-27 10:00Z', 2) ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value")
	for table, as := range map[string]string{"readings": "lost_readings", "work_orders": "lost_orders"} {
		if _, err := backup.Restore(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{Tables: []string{table}, As: as}); err != nil {
			t.Fatal(err)
		}
	}
	mustRun(t, c, strings.Split(steps, ";")...)
	if got := valueOf(t, c, "SELECT string_agg(device || '=' || value, ' ' ORDER BY device) FROM readings"); got != "corrected=2 deleted=1" {
		t.Errorf("the readings are %s", got)
	}
}
