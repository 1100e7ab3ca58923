package limits

import (
	"fmt"
	"testing"

	"shoal/internal/tests/tier"
)

// shape is a table of many short values, or of few long ones. Held whole, either takes more than a node's memory.
type shape struct {
	name, table  string
	kinds        []kind
	count, width int
}

var shapes = []shape{
	{"wide rows", "t", ofRows, 10_000, 32_000},
	{"short rows", "t", ofRows, 250_000, 10},
	{"long texts", "text_readings", ofReadings, 5_000, 64_000},
	{"numbers", "readings", ofReadings, 3_000_000, 0},
}

// load gives the table one part in so many of its size.
func (r *rig) load(s shape, parts int) {
	insert := "INSERT INTO @ SELECT 'p', 'l', 'd' || g %% 8, 's', to_timestamp(g / 8), g || repeat('x', %d) FROM generate_series(%d, %d) g"
	switch s.table {
	case "readings":
		insert = "INSERT INTO @ SELECT 'p', 'l', 'd' || g %% 8, 's', to_timestamp(g / 8), sin(g + %d) FROM generate_series(%d, %d) g"
	case "t":
		r.must(`CREATE TABLE IF NOT EXISTS parent (id int PRIMARY KEY);
			CREATE TABLE IF NOT EXISTS t (plant text, line text, device text, id int, n int, p int, body text, PRIMARY KEY (plant, line, device, id));
			CREATE TABLE IF NOT EXISTS twin (LIKE t INCLUDING ALL)`)
		r.must("INSERT INTO parent VALUES (1) ON CONFLICT DO NOTHING")
		insert = "INSERT INTO @ SELECT 'p', 'l', 'd' || g %% 8, g, g, 1, g || repeat('x', %d) FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING"
		defer r.must("ALTER TABLE t ADD FOREIGN KEY (p) REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE")
	}
	const batches = 50
	for batch := range batches / parts {
		r.must(fmt.Sprintf(insert, s.width, batch*s.count/batches, (batch+1)*s.count/batches-1))
	}
}

func TestNoKindOfWorkTakesANodePastItsMemory(t *testing.T) {
	tier.Long(t)
	tier.NoRace(t)
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			r := start(t, t.TempDir(), s.table)
			r.load(s, 1)
			r.runAll(s.kinds)
		})
	}
}

func TestAFullDiskCanBeReadAndEmptiedAfterEachKindOfWork(t *testing.T) {
	tier.Long(t)
	tier.NoRace(t)
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			r := start(t, smallDisk(t, 500), s.table)
			r.load(s, 5)
			r.fill()
			r.runAll(s.kinds)
			r.must("COPY @ TO STDOUT")
			r.must("TRUNCATE @ CASCADE")
		})
	}
}
