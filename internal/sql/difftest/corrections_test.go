package difftest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// correctAndRestore deletes readings in several ways, backfills wrong ones and deletes those, and
// then backfills the deleted ones. Every answer must be as before.
func correctAndRestore(t *testing.T, url string) {
	conn := connect(t, url)
	must(t, conn.Exec(t.Context(), "ALTER TABLE readings SET (backfill = on)").Close())
	copyOut := func(query string) *bytes.Buffer {
		var rows bytes.Buffer
		_, err := conn.CopyTo(t.Context(), &rows, "COPY ("+query+") TO STDOUT")
		must(t, err)
		return &rows
	}
	backfill := func(rows *bytes.Buffer) {
		_, err := conn.CopyFrom(t.Context(), rows, "COPY readings FROM STDIN (BACKFILL)")
		must(t, err)
	}
	remove := func(condition string) *bytes.Buffer {
		rows := copyOut("SELECT * FROM readings WHERE " + condition)
		results, err := conn.Exec(t.Context(), "DELETE FROM readings WHERE "+condition).ReadAll()
		must(t, err)
		if count := bytes.Count(rows.Bytes(), []byte("\n")); count == 0 || results[0].CommandTag.String() != fmt.Sprint("DELETE ", count) {
			t.Fatalf("%s matches %d readings, and gave %s", condition, count, results[0].CommandTag)
		}
		return rows
	}
	const percentile = "(SELECT percentile_disc(%v) WITHIN GROUP (ORDER BY ts) FROM readings)"
	removed := []*bytes.Buffer{
		remove("ts < " + fmt.Sprintf(percentile, 0.2)),
		remove("ts >= " + fmt.Sprintf(percentile, 0.9)),
		remove("md5(ts::text || value) < '4'"),
		remove("device = (SELECT min(device) FROM readings)"),
		remove(fmt.Sprintf("ts BETWEEN "+percentile+" AND "+percentile, 0.4, 0.5)),
	}
	const wrong = "1e300"
	backfill(copyOut("SELECT plant, line, device, sensor, ts - interval '1 microsecond', " + wrong + " FROM readings"))
	for _, rows := range slices.Backward(removed) {
		backfill(rows)
	}
	remove("value = " + wrong)
}
