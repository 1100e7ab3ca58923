package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestARegclassInAViewFollowsARenaming(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE a (x int); INSERT INTO a VALUES (1);
		CREATE VIEW names AS SELECT attname::text FROM pg_attribute WHERE attrelid = 'a'::regclass AND attnum > 0;
		CREATE VIEW forms AS SELECT 'a' AS word, 'a'::text::regclass::text AS late, (regclass 'public.A')::text AS qualified, /* é */ $$"a"$$::regclass::text AS quoted,
			'{a,NULL,names}'::regclass[]::text AS list, 'pg_class'::regclass::text AS other FROM a WHERE E'a'::regclass = 'a'::regclass;
		CREATE VIEW above AS TABLE forms`)
	s.Must(`ALTER TABLE a RENAME TO "it's Old"; CREATE TABLE a (y int); ALTER VIEW names RENAME TO listed`)
	expect(t, s, "TABLE listed", "x")
	expect(t, s, "TABLE above", `a|a|"it's Old"|"it's Old"|{"\"it's Old\"",NULL,listed}|pg_class`)
	s.Must(`BEGIN; ALTER TABLE "it's Old" RENAME TO undone; ROLLBACK`)
	s.Must(`ALTER TABLE "it's Old" RENAME TO b; ALTER TABLE b RENAME x TO z`)
	expect(t, s, "TABLE listed", "z")
	expect(t, s, "TABLE above", "a|a|b|b|{b,NULL,listed}|pg_class")
}
