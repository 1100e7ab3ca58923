package exec_test

import (
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestALineSeesEachLateReading(t *testing.T) {
	conn := nodetest.Start(t, 1).Connect(0)
	run := func(sql string) {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	const insert = `INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(%d), 1 FROM generate_series(10, 29) d`
	run(`ALTER TABLE readings SET (late_readings = 'store')`)
	run(fmt.Sprintf(insert, 1000))
	for second := 1; second < 6; second++ {
		run(fmt.Sprintf(insert, second))
		var count int
		query := fmt.Sprintf(`SELECT count(*) FROM readings WHERE plant = 'p' AND line = 'l' AND ts >= to_timestamp(%d)`, second)
		if err := conn.QueryRow(t.Context(), query).Scan(&count); err != nil || count != 40 {
			t.Errorf("%s gave %d and %v, want 40", query, count, err)
		}
	}
}
