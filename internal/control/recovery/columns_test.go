package recovery_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
)

func (c scene) editCatalog(slot int, edit func(*catalog.Catalog)) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		return c.Node(slot).Meta().ChangeCatalog(ctx, func(edited *catalog.Catalog) error {
			edit(edited)
			return nil
		})
	})
}

// loseColumns leaves slot 2 alone, with rows that have values of the columns and a catalog that never had them.
func (c scene) loseColumns(table, columns, write string) {
	c.t.Helper()
	width := len(c.Node(0).Meta().Catalog().Tables[table].Columns)
	c.run(0, fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s", table, strings.ReplaceAll(columns, ", ", ", ADD COLUMN IF NOT EXISTS ")))
	c.run(0, write)
	c.editCatalog(0, func(edited *catalog.Catalog) { edited.Tables[table].Columns = edited.Tables[table].Columns[:width] })
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(2).Exec(ctx, "TABLE "+table)
		return err
	})
	c.Crash(0, 1)
	c.recover(2, 1, 2)
}

func TestANewColumnShowsNoValueOfOneThatARecoveryLost(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, key := range map[string]string{"of devices": ", PRIMARY KEY (plant, line, device)", "small": ", PRIMARY KEY (device)", "with no key": ""} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			c.run(0, "CREATE TABLE IF NOT EXISTS pumps (plant text, line text, device text, n int"+key+")")
			c.run(0, "INSERT INTO pumps SELECT 'p', 'l', 'd' || i, i FROM generate_series(1, 4) i WHERE NOT EXISTS (TABLE pumps)")
			c.loseColumns("pumps", "a float8, b text, c int2, d bool, e date, f time, g timestamptz, h numeric, i interval, j float8[], k uuid, l int",
				`UPDATE pumps SET a = 250.5, b = 'acme', c = 7, d = true, e = '2020-01-02', f = '03:04', g = '2020-01-02', h = 1.50,
					i = '1 month 2 s', j = '{1.5,NULL}', k = gen_random_uuid() WHERE n < 4`)
			c.run(2, "UPDATE pumps SET n = 10 WHERE device = 'd1'")
			c.run(2, "BEGIN; UPDATE pumps SET n = 11 WHERE device = 'd1'; UPDATE pumps SET n = 12 WHERE n = 11; COMMIT")
			if key != "" {
				c.run(2, "INSERT INTO pumps VALUES ('p', 'l', 'd2', 0) ON CONFLICT ON CONSTRAINT pumps_pkey DO UPDATE SET n = 20")
				c.expectCount(2, "pumps WHERE n = 20", 1)
			}
			c.run(2, "ALTER TABLE pumps ADD COLUMN IF NOT EXISTS hottest float8 NOT NULL DEFAULT 80, ADD COLUMN IF NOT EXISTS lost int")
			c.expectCount(2, "pumps WHERE hottest = 80 AND lost IS NULL", 4)
			c.run(2, "UPDATE pumps SET lost = n")
			c.expectCount(2, "pumps WHERE hottest = 80 AND lost = n", 4)
			c.expectCount(2, "pumps WHERE n = 12", 1)
			c.expectCount(2, "information_schema.columns WHERE table_name = 'pumps'", 6)
		})
	}
}

func TestATableOfRowsThatLostAColumnIsNotRestoredAsOneOfReadings(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.run(0, "CREATE TABLE IF NOT EXISTS alike (LIKE readings INCLUDING ALL) WITH (append_only = false)")
	c.loseColumns("alike", "note text", "INSERT INTO alike VALUES ('p', 'l', 'd', 's', '2020-01-01', 1, 'x') ON CONFLICT DO NOTHING")
	c.expectCount(2, "shoal.definitions d WHERE statement LIKE 'CREATE TABLE alike %value%append_only = false%' AND statement NOT LIKE '%lost%'", 1)
}

func TestNoColumnIsAddedUntilARecoveryThatStoppedIsRunAgain(t *testing.T) {
	c := start(t, 1)
	const add = "ALTER TABLE equipment ADD COLUMN IF NOT EXISTS owner text"
	open := c.Connect(0)
	if _, err := open.Exec(t.Context(), "BEGIN; "+add); err != nil {
		t.Fatal(err)
	}
	c.editCatalog(0, func(edited *catalog.Catalog) { edited.ColumnsInDoubt = true })
	if _, err := open.Exec(t.Context(), "COMMIT"); err == nil {
		t.Fatal("a transaction that was open added its column")
	}
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(0).Exec(ctx, add)
		if err == nil {
			t.Fatal("a column was added")
		}
		if strings.Contains(err.Error(), "until shoal recover") {
			return nil
		}
		return err
	})
	c.recover(0)
	c.run(0, add)
}
