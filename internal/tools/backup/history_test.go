package backup_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
)

// history writes, overwrites, deletes and replays readings at random, in a cluster and then also in its copy.
type history struct {
	*rand.Rand
	t        *testing.T
	clusters []*pgx.Conn
	// sent has the plain writes, and done all statements.
	sent, done []string
}

func startHistory(t *testing.T, random *rand.Rand, original *pgx.Conn) *history {
	mustRun(t, original, "CREATE TABLE story (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')")
	h := &history{Rand: random, t: t, clusters: []*pgx.Conn{original}}
	for range 60 {
		h.step()
	}
	return h
}

func (h *history) step() {
	table, value := "story", fmt.Sprint("n + ", len(h.done))
	if h.IntN(2) == 0 {
		table, value = "text_story", "'lot ' || "+value
	}
	line, from := h.IntN(3), h.IntN(300+5*len(h.done))
	to := from + h.IntN(200)
	insert := fmt.Sprintf("INSERT INTO %s SELECT 'p', 'l%d', 'd', 's', to_timestamp(n), %s FROM generate_series(%d, %d, %d) n ON CONFLICT ", table, line, value, from, to, 1+h.IntN(3))
	switch h.IntN(10) {
	case 0:
		h.run(fmt.Sprintf("DELETE FROM %s WHERE line = 'l%d'", table, line))
	case 1, 2, 3:
		h.run(fmt.Sprintf("DELETE FROM %s WHERE line = 'l%d' AND ts BETWEEN to_timestamp(%d) AND to_timestamp(%d)", table, line, from, to))
	case 4:
		h.run(insert + "(plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value")
	default:
		h.sent = append(h.sent, insert+"DO NOTHING")
		h.run(insert + "DO NOTHING")
	}
}

func (h *history) run(statement string) {
	h.done = append(h.done, statement)
	outcomes := map[string]bool{}
	for _, connection := range h.clusters {
		tag, err := connection.Exec(h.t.Context(), statement)
		if outcomes[tag.String()+client.Code(err)] = true; len(outcomes) > 1 || strings.HasPrefix(client.Code(err), "42") {
			h.t.Fatalf("the last of these gives %v:\n%s", outcomes, strings.Join(h.done, ";\n"))
		}
	}
}

// goOn checks that a copy fares as its original does.
func (h *history) goOn(restored *pgx.Conn) {
	h.clusters = append(h.clusters, restored)
	for _, replay := range h.sent {
		h.step()
		h.run(replay)
	}
	expectSame(h.t, h.clusters[0], restored, "TABLE story ORDER BY line, ts", "TABLE text_story ORDER BY line, ts",
		"SELECT line, ts, value, reason FROM rejected_story ORDER BY 1, 2, 3, 4")
}

// A backup of format 4 has the readings 0 to 99 of testdata/format-4.sql. Of those, 40 to 59 were deleted, and 80 was overwritten.
func TestTheTombstonesOfAnEarlierBackupKeepDeletedReadingsOut(t *testing.T) {
	t.Parallel()
	_, restored, err := restoreNew(t, "testdata/format-4")
	if err != nil {
		t.Fatal(err)
	}
	answer(t, restored, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), 9999 FROM generate_series(40, 59) n UNION ALL SELECT 'p', 'l', 'd', 's', to_timestamp(79.5), 0")
	if got := valueOf(t, restored, "SELECT count(*) || ' ' || max(value) FROM readings"); got != "81 99" {
		t.Errorf("the count and the maximum are %s", got)
	}
}

func TestDeletedStretchesOutlastASecondRestoreOfALineWithNoReadings(t *testing.T) {
	t.Parallel()
	const send = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(%d, %d) n"
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "ALTER TABLE readings SET (late_readings = 'store')", fmt.Sprintf(send, 10, 19), "DELETE FROM readings")
	for range 2 {
		dir := backUp(t, c)
		c = nodetest.Start(t, 1)
		mustRestore(t, c, dir)
		c.Crash(0)
		c.Restart(0)
		c.Await(0, "0", "SELECT count(*) FROM readings")
	}
	mustRun(t, c.Connect(0), fmt.Sprintf(send, 30, 30))
	answer(t, c.Connect(0), fmt.Sprintf(send, 9, 20))
	if got := valueOf(t, c.Connect(0), "SELECT array_agg(value ORDER BY ts) FROM readings"); got != "{9,20,30}" {
		t.Errorf("a replay has left %s", got)
	}
}
